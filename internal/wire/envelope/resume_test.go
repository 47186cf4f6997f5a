package envelope

import (
	"bytes"
	"testing"
)

func FuzzParseResume(f *testing.F) {
	f.Add(Resume{Kind: KindCancel, Seat: 7, Patient: true, Handle: Handle{1}, Counter: 2, Offset: 3, Nonce: Nonce{4}}.Append(nil))
	f.Fuzz(func(t *testing.T, data []byte) {
		if r, err := ParseResume(data); err == nil && !bytes.Equal(data[:ResumeSize], r.Append(nil)) {
			t.Fatalf("parsed as %v", r)
		}
	})
}

func TestAPartsBucketsAreFineAndFew(t *testing.T) {
	rooms := map[int]bool{}
	for n := 0; n <= MaxPart; n += 1 + n/500 {
		room := partRoom(n)
		if room < n || room > MaxPart || (n > maxDoubling && room > n+n/16) {
			t.Fatalf("%d bytes get room for %d", n, room)
		}
		rooms[room] = true
	}
	if len(rooms) > 170 {
		t.Errorf("%d buckets", len(rooms))
	}
}
