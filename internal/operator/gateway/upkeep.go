package gateway

import (
	"sync/atomic"
	"time"
)

// A new link costs about 15 packets, and a zone's return takes thousands of links. No user waits for those, so a gateway
// that is nearly full makes them at a rate that follows its traffic, of which they then take about a twentieth.

const (
	// In each second it dials one seat that phones do not use for each requestsPerDial open requests, and at least leastDials.
	requestsPerDial, leastDials = 32, 8
	// It takes so many samples of distances for each of those.
	samplesPerDial = 2 * minSamples
)

// An upkeep is the ration of a gateway's work on links that no request is waiting for.
type upkeep struct {
	dials atomic.Int64 // a second, or 0 while there is no ration
}

// step ends a tick. A gateway that has few requests is full of its own dials, as at a cold start, and those have nothing to give way to.
func (u *upkeep) step(nearlyFull bool, open int64) {
	var dials int64
	if nearlyFull && open >= leastWindow {
		dials = max(open/requestsPerDial, leastDials)
	}
	u.dials.Store(dials)
}

func (u *upkeep) rationed() bool { return u.dials.Load() > 0 }

// turn returns how long a dial holds its place among the hung ones, whatever becomes of it. It is 0 while there is no ration.
func (u *upkeep) turn() time.Duration {
	if dials := u.dials.Load(); dials > 0 {
		return max(maxHungDials*time.Second/time.Duration(dials), turnTime)
	}
	return 0
}

// allowsSample reports whether a survey that has taken so many samples may take another.
func (u *upkeep) allowsSample(taken int) bool {
	dials := u.dials.Load()
	return dials == 0 || int64(taken) < samplesPerDial*dials
}

// A catchUp follows a gateway that was cut off while it dials the nodes again. Relays keep their questions from it
// meanwhile, since those would meet seats that it has yet to reach, and would share its network with the handshakes.
type catchUp struct {
	reached  atomic.Int64
	gainedAt atomic.Pointer[time.Time] // when it last reached more seats; nil unless it is catching up
}

// It ends once all but one in caughtUpShare of the listed seats are reached, or no more have been for longestHalt.
const caughtUpShare, longestHalt = 50, time.Second

// goesOn takes the present census, and reports whether the gateway is still catching up.
func (c *catchUp) goesOn(cutOff bool, now census) bool {
	gained, last := c.reached.Swap(int64(now.reached)) < int64(now.reached), c.gainedAt.Load()
	switch {
	case !cutOff && last == nil:
		return false
	case cutOff || gained && caughtUpShare*(now.listed-now.reached) > now.listed:
		c.gainedAt.Store(new(time.Now()))
	case gained || time.Since(*last) > longestHalt || now.reached == now.listed:
		c.gainedAt.Store(nil)
		return false
	}
	return true
}
