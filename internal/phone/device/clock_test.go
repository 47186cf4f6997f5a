package device

import (
	"testing"
	"time"
)

func TestEachVersionOfTheClockRecordStillOpens(t *testing.T) {
	openClockRecord(t, "\x01\x00\x00\x00\x2d\xbe\x9d\x82\xd8", 45*time.Second)
	openClockRecord(t, "\x02\xff\xff\xff\x92\x51\x5a\x99\x7b", -110*time.Second)
}

func openClockRecord(t *testing.T, fixture string, want time.Duration) {
	read := func(record []byte) time.Duration {
		s := new(Memory)
		_ = s.Save(clockRecord, record)
		lead, err := ClockLead(s)
		if err != nil {
			t.Fatal(err)
		}
		return lead
	}
	if lead := read([]byte(fixture)); lead != want {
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
