// Package call decides all that a phone's call does, from the claim of its seat to the record of its end.
// It has no goroutine, lock, clock or I/O. The client and the drill's light phones are both its drivers.
//
// A driver calls [Call.Next], performs the [Action], reports what came of it, and calls Next again. Requests run in the
// background, and the driver reports on them while Next has nothing for it. After each step it calls [Call.Tell].
//
// A phone's calls share its [Device]. A driver with several goroutines holds one lock for each method of a Device and
// each method that takes a [Time], and reads the clocks under that lock. Other methods touch only their own call.
//
// A Call puts together what three other packages decide: question, what to do next; draw, which seat; and view,
// what may be sealed to. docs/protocol/client.md gives the rules in words.
package call

import (
	"cmp"
	"errors"
	"math/rand/v2"
	"slices"
	"time"

	"larchmere.example/blindlot/internal/phone/device"
	"larchmere.example/blindlot/internal/phone/draw"
	"larchmere.example/blindlot/internal/phone/question"
	"larchmere.example/blindlot/internal/phone/seal"
	"larchmere.example/blindlot/internal/verify/manifest"
	"larchmere.example/blindlot/internal/verify/trustroot"
)

// A Time is one reading of a device's two clocks.
type Time struct {
	// Steady never steps, and times the waits. It may stand still while a phone sleeps.
	Steady time.Time
	// Wall may be wrong, and may be set. All that is verified or stored goes by it.
	Wall time.Time
}

// A Driver is the world around one call. None of its methods may block, or call back.
type Driver interface {
	// Connected reports whether there is a connection to a server, or returns the guess if the transport cannot say.
	Connected(root *trustroot.Root, server string, guess bool) bool
	// Trip returns the usual round trip. ObserveTrip takes a measurement, and the usual trip at its start.
	Trip() time.Duration
	ObserveTrip(took, usual time.Duration)
	// HasToken reports whether a state has a token that may leave under a manifest, for the call's Region.
	HasToken(*device.State, *manifest.Manifest) bool
	// Stock describes the wallet as of the call's last Update.
	Stock() Stock
	// Wake asks for a call of Next soon, since another call has finished something that this one waits for.
	Wake()
}

// Stock is what a call knows of its tokens to come.
type Stock struct {
	Empty        bool // the wallet has none
	Spare        bool // the driver has taken one out for this call already
	FirstContact bool // as in question.Facts
}

// A Question is what a call asks, with all that could identify its sender taken out.
type Question struct {
	Request seal.Request
	Content draw.Content
	// Model chooses the pools that may answer. It may be empty.
	Model string
	// Chat says that it is a chat request. Said is what the assistant has already said to the last turn, as before a tool's result.
	Chat bool
	Said string
	// Prompt is how much of the start of the body the chat's next turn will repeat, or zero.
	Prompt int
	Claim
	// Streamed has Chunk return the answer's content as it comes. Otherwise the call keeps it until it is whole.
	Streamed bool
	// AnyStatus passes on a response that is not a success, as an HTTP client expects.
	AnyStatus bool
	// Named says that the answer outlives the call. Recall is set if an earlier call has asked for it.
	Named  bool
	Recall *Recall
	Trace  *Trace // is filled in, unless it is nil
}

// A phase says what a call's driver is doing.
type phase uint8

const (
	acting     phase = iota // it is performing an action, or is about to call Next
	waiting                 // it waits for a report, a Wake or a time
	backingOff              // the same, and the call counts in Device.backingOff
)

// A Call is one call of the app's on its way to its goal.
type Call struct {
	device   *Device
	driver   Driver
	goal     question.Goal
	question Question // its Request.Part is for the present seat, or nil
	machine  *question.Machine

	phase phase
	// queue holds what is decided already. The Machine is asked for more only once it is empty.
	queue []Action
	// aborted, once it is set, ends the call as soon as the queue is empty.
	aborted *Done
	notices []any // for the Watcher, oldest first

	// began is the call's start. advanced is that, or when it last had content of its answer or no room for more.
	began, advanced time.Time
	// stage is the field of the Trace that gets the time since lapped.
	stage  *time.Duration
	lapped time.Time

	route      route
	views      views
	requests   requests
	seat       seat
	prepared   prepared
	token      heldToken
	dropped    []device.Token // unused, of regions that it has left
	sealedAway []heldToken    // likewise, but in envelopes that may yet leave
	attempt    attempt
	answer     answer
}

// Begin returns a call that needs no seat: one whose goal is question.Refresh or question.Issue.
func (d *Device) Begin(now Time, driver Driver, spec question.Call) *Call {
	spec.Jitter = func(d time.Duration) time.Duration { return rand.N(max(d, 0) + 1) }
	return &Call{
		device: d, driver: driver, goal: spec.Goal, machine: question.New(spec, now.Steady),
		began: now.Steady, advanced: now.Steady, answer: newAnswer(), seat: seat{exposure: new(exposure)},
	}
}

// Next returns what the driver must do now. If that is nil, the driver calls Next again
// after its next report or Wake, or at the steady time until if that is not zero.
func (c *Call) Next(now Time) (_ Action, until time.Time) {
	if c.phase == backingOff {
		c.device.backingOff--
	}
	if c.phase != acting && c.aborted == nil {
		// A call that was held up must not take for silence what has come meanwhile.
		c.followOthers(now)
	}
	c.phase = acting
	for c.lap(now, false); ; {
		if action := c.dequeue(now); action != nil {
			return action, time.Time{}
		}
		// Whatever its deadline and its node's heartbeats, a call ends once it has not advanced for draw.MaxFlight.
		if c.aborted != nil || now.Steady.Sub(c.advanced) >= draw.MaxFlight {
			c.Abort(nil)
			return c.finish(now, c.aborted.Err), time.Time{}
		}
		c.reroute(c.snapshot())
		if c.judgeRegion(now); len(c.queue) > 0 {
			continue
		}
		c.readMeters()
		facts := c.facts(now)
		switch action := c.machine.Next(now.Steady, facts).(type) {
		case question.Draw:
			c.draw()
		case question.Move:
			c.move(action.Reserve, facts.View.Leaves)
		case question.Admit:
			c.admit(now, action.Bundle)
		case question.TakeToken:
			put(&c.device.regions.awaitingTokens, c, true)
			return TakeToken{action, c.seat.named}, time.Time{}
		case question.Seal:
			c.seal(now, action)
		case question.Restart:
			c.restart(now, action)
		case question.Settle:
			c.settle(now, action)
		case question.Send:
			c.send(now, action)
		case question.Drop:
			c.drop(action.ID)
		case question.Wait:
			if !c.followOthers(now) {
				c.lap(now, true)
				return nil, c.wait(now, action)
			}
		case question.Done:
			if action.Err == nil || !c.lookElsewhere(now) {
				return c.finish(now, action.Err), time.Time{}
			}
			if len(c.queue) == 0 && c.machine.BlamesRegion() {
				return nil, now.Steady.Add(probePoll)
			}
		}
	}
}

// dequeue returns the queue's next action for the driver, or nil. It takes the steps that come before that.
func (c *Call) dequeue(now Time) Action {
	for len(c.queue) > 0 {
		action := c.queue[0]
		c.queue = slices.Delete(c.queue, 0, 1)
		own, isStep := action.(step)
		if !isStep {
			return action
		}
		own(now)
	}
	return nil
}

func (c *Call) wait(now Time, w question.Wait) (until time.Time) {
	c.phase, until = waiting, w.Until
	if w.BackingOff {
		c.phase = backingOff
		c.device.backingOff++
	}
	if !c.machine.Hearing() {
		until = sooner(until, c.route.doubt.due)
	}
	for _, r := range c.requests.open {
		if until = sooner(until, r.nextSign); r.need == question.Part || r.meter != nil && r.meter.Gated() && c.attempt.state == attemptSealed {
			until = sooner(until, now.Steady.Add(gatePoll))
		}
	}
	return sooner(until, c.route.doubt.again)
}

// sooner takes zero for never.
func sooner(a, b time.Time) time.Time {
	if a.IsZero() || !b.IsZero() && b.Before(a) {
		return b
	}
	return a
}

func (c *Call) finish(now Time, err error) Done {
	for _, r := range c.requests.open {
		r.release()
	}
	c.requests.open = nil
	delete(c.device.regions.awaitingTokens, c)
	if err = publicError(err); CodeOf(err) == Offline && !c.route.troubled.IsZero() && !c.device.regions.replied.Before(c.route.troubled) {
		err = &Error{Unavailable, veiled{"the question's region is out of reach, while another answers", causeOf(err)}}
	} else if issued := c.device.routes.issued; errors.Is(err, question.ErrNoReply) && issued.After(c.began) && now.Steady.Sub(issued) < signalLasts {
		err = Errorf(Unavailable, "the question's token came too late")
	} else if CodeOf(err) == Offline && !noRoute(err) && c.device.routes.full(now, c.began) {
		err = &Error{Busy, veiled{"the service has no room, and has stopped replying", causeOf(err)}}
	} else if CodeOf(err) == Offline && unexplained(err) && c.goal != question.Issue {
		err = &Error{Unavailable, veiled{"no relay replied: the signal may be too weak, or the service full or out of order", causeOf(err)}}
	}
	return Done{err}
}

// Abort has the call end with cause, or if that is nil with its Reason. The driver goes on until Next returns Done.
func (c *Call) Abort(cause error) {
	if c.aborted == nil {
		c.aborted = &Done{cmp.Or(cause, c.machine.Reason())}
	}
}

func (c *Call) facts(now Time) question.Facts {
	d, snap, stock := c.device, c.snapshot(), c.driver.Stock()
	f := question.Facts{
		View:         c.describe(snap, now.Wall),
		Paid:         c.seat.sealed.paidAt(),
		Relays:       len(c.route.region.Relays),
		Elsewhere:    len(c.route.others) > 0,
		RegionLost:   c.isLost(c.route.region.Name),
		Redraws:      c.seat.redraws,
		EmptyWallet:  stock.Empty && !stock.Spare || c.route.seeksToken, // so that it names its seat to no other region
		FirstContact: stock.FirstContact && !c.route.seeksToken && !c.seat.wary && (d.asking <= draw.AlarmRun/2 || c.seat.seating.Kind != draw.None),
		Trip:         c.driver.Trip(),
		NoAcks:       within(stockLasts, d.routes.missedAck, now),
		Strained:     within(strainLasts, d.routes.overloaded, now),
		Crowded:      within(strainLasts, d.routes.crowded, now),
		Short:        within(admissionLasts, d.routes.short, now) && snap.drawable != nil && c.lot(snap).from != nil,
		Wary:         c.seat.wary && snap.drawable != nil && c.lot(snap).from != nil,
		Waiting:      d.backingOff,
	}
	if since := c.seat.seating.FailingSince; !since.IsZero() {
		f.Failing = now.Steady.Add(since.Sub(now.Wall))
	}
	f.View.Cosigned -= min(d.clock.lead(now), 0)
	if c.goal == question.Answer { // A question that adopts a preparation's upload watches the gate for it.
		f.Gate = d.gate(now, c.seat.exposure)
	}
	if f.View.Doubtful {
		f.View.Lags = now.Wall.After(d.lagsFrom(now, snap))
		f.Sources = c.route.viewsFrom.ViewSources()
	}
	return f
}

// Yielded reports that the call has waited behind its sender's other requests.
func (c *Call) Yielded(now Time) {
	c.advanced = now.Steady
	c.machine.Yielded(now.Steady)
}

// Reason returns why the call has not reached its goal so far.
func (c *Call) Reason() error { return publicError(c.machine.Reason()) }

// Limit returns the steady time at which the call gives up, unless a chunk comes first.
func (c *Call) Limit() time.Time { return c.machine.Limit() }
