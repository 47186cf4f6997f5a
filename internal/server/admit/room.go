package admit

import "time"

const (
	// The room is full once the callers that have waited and been refused again are fullRoom of work. With those that are in
	// their first wait, that is about six seconds of work at three times the capacity, which phones have the patience for.
	fullRoom = 2500 * time.Millisecond
	// Such a caller is back after about comesBack, and so counts for that long.
	comesBack = 3 * time.Second
	// The rate that the server is known to manage fades over capacityFades, so that a stall does not shrink the room.
	capacityFades = 20 * time.Second
)

// A room estimates how many callers are waiting to be admitted. It keeps nothing about any one of them.
type room struct {
	waiting  float64
	recent   float64 // admissions a second
	capacity float64 // the best of that, lately
}

// step ends a tick, in which so many were admitted, and so many that had waited were refused again.
func (r *room) step(passed, again float64) {
	r.waiting += again - r.waiting*tick.Seconds()/comesBack.Seconds()
	r.recent += (passed - r.recent*tick.Seconds()) / comesBack.Seconds()
	r.capacity = max(r.capacity*(1-tick.Seconds()/capacityFades.Seconds()), r.recent, leastCrowd)
}

func (r *room) full() bool { return r.waiting > r.capacity*fullRoom.Seconds() }
