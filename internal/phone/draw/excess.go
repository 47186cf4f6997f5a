package draw

import "time"

// The operator writes the manifest, and with it can raise a victim's odds in two ways: by leaving honest seats or pools out,
// and by giving a drawn seat a release that few others run. Outages and rollouts look the same, so neither
// can be refused outright. A device goes along with both until its Excess is full.

const (
	// Share is the unit of Excess: the odds of one draw from the whole roster.
	Share = 1024
	// MaxExcess is the most that a device takes on.
	MaxExcess = 32 * Share
	// earning is what each new chat may add to its odds for nothing. So a fleet with 80% of its roster live costs none:
	// a rollout that halts may leave no more.
	earning = Share / 4
	// followCost is the price of following a seat to a release that under half of the live seats run.
	// Such payments stop at half of MaxExcess, so that no rollout leaves a device without room for an outage.
	followCost = 4 * Share
	// coverPerShare is how long a payment covers others. A busy device would else be full within seconds of a zone's loss.
	coverPerShare = 5 * time.Minute
	// floorToll is that of a pool at its floor, which is 60% of its roster. No payment covers more than that.
	floorToll = Share*2/3 - earning
	// dailyWeight multiplies the toll of a sender's draw, up to the floor's, since that draw carries a whole day's chats.
	dailyWeight = 8
)

// An Excess sums how far manifests have raised a device's odds of meeting any one seat.
type Excess struct {
	Sum uint32 // in 1/Share
	// Draws and Follows are the times until which the last payment of each kind covers others of that kind.
	Draws, Follows time.Time
}

// A Toll is what a new chat adds to the Excess by the manifest that it was drawn from.
// It is in 1/Share, and below zero if the chat earns more than it costs.
//
// An old view costs no more than a current one: it is all that honest servers have while the log is down.
type Toll int32

func tollOf(lot Lot) Toll {
	live := lot.Live()
	return Toll(int64(lot.Roster()-live)*Share/int64(live)) - earning
}

// beyondFloor returns the part of a toll that only a second choice can have, by being smaller than the first.
// The operator can push a victim there at will, so every draw pays that part, paid moves too.
func (t Toll) beyondFloor() uint32 { return uint32(max(t-floorToll, 0)) }

// MayFollow reports whether a chat may follow its seat to a release that is Scarce.
func (e *Excess) MayFollow(now time.Time) bool {
	return covers(e.Follows, now) || e.Sum+followCost <= MaxExcess/2
}

// withinFloor returns the rest of a toll that is above zero, as a draw is charged it.
func (t Toll) withinFloor(daily bool) Toll {
	if daily {
		return dailyWeight * min(t, floorToll)
	}
	return min(t, floorToll)
}

func (e *Excess) mayDraw(t Toll, daily bool, now time.Time) bool {
	return t <= 0 || covers(e.Draws, now) && e.mayMove(t) || e.Sum+uint32(t.withinFloor(daily))+t.beyondFloor() <= MaxExcess
}

func (e *Excess) mayMove(t Toll) bool {
	cost := t.beyondFloor()
	return cost == 0 || e.Sum+cost <= MaxExcess
}

func (e *Excess) pay(t Toll, daily bool, now time.Time) {
	switch {
	case t <= 0:
		e.Sum -= min(e.Sum, uint32(-t))
	case covers(e.Draws, now):
		e.Sum += t.beyondFloor()
	default:
		e.Sum += uint32(t.withinFloor(daily)) + t.beyondFloor()
		e.Draws = now.Add(coverOf(t.withinFloor(daily)))
	}
}

// follow returns what Manifest.Follow does, and pays if the seat's new release is scarce.
func (e *Excess) follow(p Pick, m Manifest, now time.Time) (Pick, bool) {
	next, allowed := m.Follow(p)
	if allowed && next.Release != p.Release && !covers(e.Follows, now) && m.Scarce(next) {
		e.Sum += followCost
		e.Follows = now.Add(coverOf(followCost))
	}
	return next, allowed
}

func coverOf(cost Toll) time.Duration { return coverPerShare * time.Duration(cost) / Share }

// covers reports whether a cover that ends at until still holds. More than the longest is left only if the clock has gone back.
func covers(until, now time.Time) bool {
	left := until.Sub(now)
	return 0 < left && left <= coverOf(followCost)
}
