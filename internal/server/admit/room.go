package admit

import (
	"time"

	"larchmere.example/blindlot/internal/wire/refusal"
)

const (
	// The room is full once the callers that have waited and been refused again are fullRoom of work. With those that are in
	// their first wait, that is about six seconds of work at three times the capacity, which phones have the patience for.
	fullRoom = 2500 * time.Millisecond
	// Such a caller is back after about comesBack, and so counts for that long.
	comesBack = 3 * time.Second
	// A question is refused firstTries times, at different relays, before it waits.
	firstTries = 2
	// The rate that the server is known to manage fades over capacityFades, so that a stall does not shrink the room.
	capacityFades = 20 * time.Second
)

// A room estimates how many callers are waiting to be admitted. It keeps nothing about any one of them.
type room struct {
	waiting  float64
	growth   float64 // in a tick, lately
	recent   float64 // questions admitted in a second
	capacity float64 // the best of that, lately
}

// step ends a tick, given what passed and what was refused in it.
func (r *room) step(passed, refused counts) {
	r.waiting += refused[refusal.Waiting] - r.waiting*tick.Seconds()/comesBack.Seconds()
	r.growth += (refused[refusal.New]/firstTries - passed[refusal.Waiting] - r.growth) * 2 / window
	r.recent += (passed.sum() - passed[refusal.Spare] - r.recent*tick.Seconds()) / comesBack.Seconds()
	r.capacity = max(r.capacity*(1-tick.Seconds()/capacityFades.Seconds()), r.recent, leastCrowd)
}

// draining reports whether more leave the room than come, as after a stall. The server then has time for all.
func (r *room) draining() bool { return r.growth < -r.capacity*tick.Seconds()/100 }

// overflows reports whether a question that began to wait now would most likely run out of patience.
func (r *room) overflows() bool { return r.waiting > r.capacity*fullRoom.Seconds() && !r.draining() }
