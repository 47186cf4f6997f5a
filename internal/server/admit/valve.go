package admit

import "time"

const (
	// tick is how often a valve is told the delay.
	tick = 50 * time.Millisecond
	// A valve engages after standing ticks in a row over its target delay. They are counted and not timed,
	// so a pause of the process, however long, is one or two. If it then steered below the delay that
	// engages it, one relay would refuse for all those that share its gateways.
	standing = 8
	// A queue that is already shrinking, as after a burst or a stall, is given this many.
	draining = 20
	// It lets go after calm ticks in a row without a refusal.
	calm = 40

	// leastRate, a second, always passes: a delay that so little work does not cure has another cause,
	// such as a busy neighbour, and refusing more would only fail questions.
	leastRate = 30
	// gain is the most that the rate changes in a tick, as a share. While work is refused though
	// nothing waits, it grows by haste with each tick, up to maxGain.
	gain, haste, maxGain = 0.04, 0.02, 0.25
	// Refusals are counted over this many ticks. A process that is short of CPU makes them in bursts,
	// and none in between.
	window = 10
)

// A valve limits one kind of work to the rate that holds a queue's delay at a target.
// It passes everything until the queue stands. It has no clock and no lock.
type valve struct {
	target time.Duration

	engaged bool
	run     int           // of ticks toward engaging, or toward letting go
	offered int           // during that run toward engaging
	peak    time.Duration // likewise

	rate   float64 // a second, at which the delay has been on target
	flow   float64 // that rate, corrected for the latest delay
	credit float64
	stride float64 // arrivals from one that may pass to the next
	skip   float64 // what is left of that

	refused int         // in this tick
	lately  [window]int // in each of the last
	slack   int         // ticks in a row with refusals and next to no delay
}

// earn adds the credit for some time that has passed.
func (v *valve) earn(elapsed time.Duration) {
	v.credit = min(v.credit+v.flow*elapsed.Seconds(), v.burst())
}

// burst returns the most credit that can be saved, or owed.
func (v *valve) burst() float64 { return max(v.flow*2*tick.Seconds(), 10) }

// take reports whether one more may pass.
func (v *valve) take() bool {
	if !v.try() {
		v.refused++
		return false
	}
	return true
}

// borrow lets one more pass on credit that has yet to be earned, unless much is owed already.
// Nothing passes take until that is repaid, so those that may borrow go first.
func (v *valve) borrow() bool {
	if v.credit-1 < -v.burst() {
		return false
	}
	v.credit--
	return true
}

// try is take, but counts no refusal.
//
// A server that is behind meets its work in batches, and whichever kind it came to first would get
// all the credit. So only every so many arrivals may have some.
func (v *valve) try() bool {
	v.skip = max(v.skip-1, 0)
	if v.skip >= 1 {
		return false
	}
	v.skip += v.stride
	if v.credit < 1 {
		return false
	}
	v.credit--
	return true
}

// step ends a tick. While the valve is not engaged, offered is how much passed it.
func (v *valve) step(delay time.Duration, offered int) {
	x := float64(delay) / float64(v.target)
	switch {
	case v.engaged:
		v.adjust(x)
	case x < 1:
		v.run, v.offered, v.peak = 0, 0, 0
	default:
		v.run, v.offered, v.peak = v.run+1, v.offered+offered, max(v.peak, delay)
		if v.run >= standing && delay >= v.peak*9/10 || v.run == draining {
			*v = valve{target: v.target, engaged: true, rate: float64(v.offered) / float64(v.run) / tick.Seconds()}
		}
	}
	// The rate follows slowly, so the delay itself must check a queue that grows, and fill one that empties.
	v.flow = max(v.rate*1.5/(1+x*x/2), leastRate)
}

// adjust takes the delay as a multiple of the target.
func (v *valve) adjust(x float64) {
	v.slack++
	if x > 0.2 || v.refused == 0 {
		v.slack = 0
	}
	if x > 1 || v.refused > 0 {
		v.rate = max(v.rate*(1+min(gain+haste*float64(v.slack), maxGain)*max(1-x, -1)), leastRate)
	}
	refusals := v.refusalRate()
	v.stride = refusals / max(v.flow, leastRate) / 2
	v.run++
	if v.refused > 0 || x >= 1 {
		v.run = 0
	}
	v.refused = 0
	if v.run == calm {
		*v = valve{target: v.target}
	}
}

// refusalRate ends a tick's count, and returns the refusals a second over the window.
func (v *valve) refusalRate() float64 {
	copy(v.lately[1:], v.lately[:])
	v.lately[0] = v.refused
	sum := 0
	for _, n := range v.lately {
		sum += n
	}
	return float64(sum) / (window * tick).Seconds()
}
