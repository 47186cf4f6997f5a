package link

import "time"

// longestStep is the most that a clock advances in one round. A loop that is on time never takes longer.
const longestStep = longestWait + Coarse

// A clock is the time of the phones that run on a loop. It stands still during a round, and while the loop is held up.
//
// A phone that is starved of CPU would otherwise take its own delay for a server's silence. It would
// send again, hedge and dial over TCP, and so add to the load that starved it.
type clock struct {
	began  moment // the present round, in real time
	steady moment // that, less all the time that was lost
}

func (c *clock) beginRound(t moment) {
	c.steady += min(t-c.began, longestStep)
	c.began = t
}

// Now returns the time by which a phone on the loop must measure its waits. It must be called on the loop.
func (l *Loop) Now() time.Time { return epoch.Add(l.clock.steady) }

// Elapsed is Now, counted from the start of the process.
func (l *Loop) Elapsed() time.Duration { return l.clock.steady }

// A Timer calls a function on the loop, and goes by [Loop.Now]. Its methods must be called on the loop too.
type Timer struct {
	loop  *Loop
	due   moment
	limit moment // in real time
	// alarm is the entry in the wheel, if there is one, and was set for alarmDue.
	// That may be early, so that putting a Timer off costs nothing.
	alarm    *alarm
	alarmDue moment
	do       func()
}

type alarm struct {
	timer *Timer // nil once it is of no use, so that the wheel keeps nothing alive
}

// NewTimer returns a Timer that is stopped.
func (l *Loop) NewTimer(do func()) *Timer { return &Timer{loop: l, do: do} }

// Reset makes the Timer fire once, no sooner than after d.
func (t *Timer) Reset(d time.Duration) { t.ResetWithin(d, never) }

// Early returns how much of its wait a Timer that has just fired still had to go, by [Loop.Now].
func (t *Timer) Early() time.Duration { return max(t.due-t.loop.clock.steady, 0) }

// ResetWithin is Reset, except that on a loop which is held up the Timer fires once d and limit have both passed in real time.
func (t *Timer) ResetWithin(d, limit time.Duration) {
	t.due, t.limit = t.loop.clock.steady+min(d, never), t.loop.clock.began+min(max(d, limit), never)
	if t.alarm == nil || t.due < t.alarmDue {
		t.arm()
	}
}

func (t *Timer) arm() {
	t.Stop()
	t.alarm, t.alarmDue = &alarm{t}, t.due
	c := &t.loop.clock
	t.loop.schedule(t.alarm, tick(min(c.began+t.due-c.steady, t.limit)/t.loop.grain)+1)
}

// Stop keeps the Timer from firing.
func (t *Timer) Stop() {
	if t.alarm != nil {
		t.alarm.timer, t.alarm = nil, nil
	}
}

func (a *alarm) run(events) {
	switch t := a.timer; {
	case t == nil:
	case t.due > t.loop.clock.steady && t.limit > t.loop.clock.began:
		t.arm()
	default:
		t.Stop()
		t.do()
	}
}
