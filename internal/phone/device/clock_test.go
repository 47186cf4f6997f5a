package device

import (
	"testing"
	"time"
)

func TestVersion1OfTheClockRecordStillOpens(t *testing.T) {
	const fixture = "\x01\x00\x00\x00\x2d\xbe\x9d\x82\xd8"
	read := func(record []byte) time.Duration {
		s := new(Memory)
		_ = s.Save(clockRecord, record)
		lead, err := ClockLead(s)
		if err != nil {
			t.Fatal(err)
		}
		return lead
	}
	if lead := read([]byte(fixture)); lead != 45*time.Second {
		t.Errorf("got %v", lead)
	}
	for i := range len(fixture) {
		damaged := []byte(fixture)
		damaged[i] ^= 1
		if read(damaged) != 0 || read([]byte(fixture[:i])) != 0 {
			t.Errorf("damage at byte %d was believed", i)
		}
	}
}
