package layout

import "testing"

func TestAPartsBucketsAreFineAndFew(t *testing.T) {
	rooms := map[int]bool{}
	for n := 0; n <= MaxPart; n += 1 + n/500 {
		room := PartRoom(n)
		if room < n || room > MaxPart || (n > MaxDoubling && room > n+n/16) {
			t.Fatalf("%d bytes get room for %d", n, room)
		}
		rooms[room] = true
	}
	if len(rooms) > 170 {
		t.Errorf("%d buckets", len(rooms))
	}
}
