package call

import (
	"bytes"
	"slices"
	"time"

	"larchmere.example/blindlot/internal/phone/device"
	"larchmere.example/blindlot/internal/phone/draw"
	"larchmere.example/blindlot/internal/phone/question"
	"larchmere.example/blindlot/internal/verify/attest/attested"
	"larchmere.example/blindlot/internal/verify/view"
	"larchmere.example/blindlot/internal/wire/envelope/layout"
)

// This file is the only one in which a question comes by a seat. Package draw decides,
// and each decision is stored before anything that names the seat is sent.

// seat is where a call stands in the draw.
type seat struct {
	seating draw.Seating // of Kind None until the call has a seat
	draws   int          // seats that a question has held. A preparation holds none
	redraws int          // that the budget would pay for, as of the last Update
	wary    bool         // likewise
	named   bool         // a gateway may have seen a seat of the call's
	asked   bool         // this call has itself sent one a request for a seat
	// offShift is when the question was asked, if the held draw's seat was then out of its shift. Otherwise it is zero.
	offShift time.Time
	// waitsUntil names the wait that is on record until the question ends.
	waitsUntil time.Time

	// recipient is the present seat's, or nil. It is verified again under the newest view before each use.
	recipient *view.Recipient
	// sealed has the question's secret for the present seat, or is nil. left has those for the seats that it has left.
	sealed   *secret
	left     map[uint32]*secret
	exposure *exposure // of what it sends to the present seat. It is never nil
	// turn is what the Device remembers of a chat's question at the present seat, or nil. history is what the question leaves out.
	turn    *turn
	history history
}

func (s *seat) number() attested.Seat { return attested.Seat(s.seating.Seat) }

var drawKinds = map[draw.Kind]DrawKind{
	draw.Free: Free, draw.Ahead: Ahead, draw.Prepared: Prepared, draw.Retry: Remembered, draw.Later: LaterTurn,
}

// Redraws returns the number of moves that a state's budget would pay for.
func Redraws(st *device.State) int { return max(0, st.Draws.Budget/draw.Unit+st.Draws.Aside) }

// wary reports whether the device is halfway to the steering alarm. It then makes sure of a token and of a gateway's ledger
// before each draw, so that an outage of the issuers or the ledger fails its questions where that raises no alarm.
func wary(st *device.State) bool {
	last := draw.Pick{Pool: st.Draws.LastPool(), Daily: true}
	return st.Draws.In(last.Pool).Alarm.Wary() || st.Draws.In(last.Account()).Alarm.Wary()
}

// Heard is what the app has read of an answer that is still open.
type Heard struct {
	Call *Call
	Text string
}

// Ask returns the call for a question, and the Update with which it must begin. That takes the seat that is already the
// question's own, or else draws ahead of the view if that is allowed. It goes by the stored state alone, so no server
// has a say in it. heard has the open answers that the question may go on from. The driver must End and Close the call.
func (d *Device) Ask(now Time, driver Driver, spec question.Call, q Question, heard []Heard) (*Call, *Update) {
	body, asked := q.Request.Body, now
	spec.Size, spec.PartSize, spec.Admission = len(body), min(len(body), layout.MaxPart), d.NeedsAdmission(now)
	c := d.Begin(now, driver, spec)
	c.question = q
	c.prepared.span = body[:spec.PartSize]
	d.asking++
	if d.lastModel = q.Model; q.Recall != nil {
		q.Content = q.Content.Recalling(q.Recall.pick(), q.Recall.Moves)
		put(&c.seat.left, q.Recall.Seat, q.Recall.takeUp())
	}

	var seating draw.Seating
	claim := func(now Time, st *device.State, last *Snapshot) *Snapshot {
		for _, h := range heard {
			h.Call.seat.turn.hear(h.Text, false)
		}
		c.retryLost(now, st)
		d.kept.keepHeld(Time{now.Steady, asked.Wall}, &st.Draws)
		if pool, known := d.firstChoice(last.memory.Pools(), q.Model); known || q.Recall != nil {
			content := q.Content.In(pool)
			if d.offShift(last, st.Draws.In(pool).Held, asked.Wall) {
				c.seat.offShift = asked.Wall
			}
			if !c.seat.offShift.IsZero() || d.shiftChanged(last, st.Draws.SendersTie(content), asked.Wall) {
				content = content.NeedingView()
			}
			if seating = st.Draws.Claim(content, asked.Wall); last.verified != nil {
				st.Draws.Review(seating, eachLot{last, d}, asked.Wall)
			}
		}
		if seating.Kind == draw.None && c.mayDrawAhead(now, asked.Wall, st, last) {
			seating = st.Draws.DrawAhead(q.Content, c.lot(last), asked.Wall)
		}
		// The servers will choose when this call gets its seat and when it ends, and meanwhile another process may prepare.
		c.seat.waitsUntil = st.Draws.Await(asked.Wall, draw.MaxFlight)
		return nil
	}
	return c, &Update{call: c, change: claim, then: func(_ Time, err error) {
		if err == nil && seating.Kind != draw.None {
			c.hold(seating, drawKinds[seating.Kind])
		}
	}}
}

func (c *Call) mayDrawAhead(now Time, asked time.Time, st *device.State, last *Snapshot) bool {
	overloaded := c.device.routes.noteOverload(now, st.Overloaded)
	if last.drawable == nil || last.recent(asked) || within(strainLasts, overloaded, now) || wary(st) {
		return false
	}
	l := c.lot(last)
	firstChoice := l.from != nil && l.from == last.drawable.In(l.serving[0])
	// With no token the question must visit an issuer first, and gains nothing.
	return firstChoice && l.from.MayDrawAhead(asked) && c.driver.HasToken(st, last.drawable.Manifest())
}

// drawable returns what a draw may be made from, given the stored view, or the zero lot if that has changed for the worse.
func (c *Call) drawable(now Time, stored *Snapshot) lot {
	if unproven := c.views.unproven; unproven != nil && unproven.drawable.Checkpoint().Size > stored.memory.Checkpoint().Size {
		return c.lot(unproven)
	}
	c.views.unproven = nil
	if stored.recent(now.Wall) {
		return c.lot(stored)
	}
	return lot{}
}

// updateDraws has package draw decide in an Update, and then acts on that. If the save fails, so does the call.
func (c *Call) updateDraws(decide func(now Time, draws *draw.State, stored *Snapshot), then step) {
	change := func(now Time, st *device.State, stored *Snapshot) *Snapshot {
		decide(now, &st.Draws, stored)
		return nil
	}
	c.enqueue(&Update{call: c, change: change, then: func(now Time, err error) {
		if err != nil {
			c.fail(now, 0, Final(err))
		} else {
			then(now)
		}
	}})
}

// draw makes the question's one free draw, or the one that Prepare holds for the next question.
func (c *Call) draw() {
	if c.goal == question.Prepare {
		c.drawForLater()
		return
	}
	var (
		seating draw.Seating
		wait    time.Duration
		shifted bool
		l       lot
		home    = c.route.region.Home
	)
	c.updateDraws(func(now Time, draws *draw.State, stored *Snapshot) {
		if c.route.region.Home != home {
			return // The Machine must look again, since the wallet may have no token for the new region.
		}
		if l = c.drawable(now, stored); l.from != nil {
			// The fresh view shows only that the phone's clock is about right. Its own time is the servers' choice, and they have seen the draw.
			if own := draws.In(l.Pool()); !c.seat.offShift.IsZero() && c.device.offShift(l.Snapshot, own.Held, c.seat.offShift) {
				own.Held = nil
			}
			shifted = c.followShift(now, draws, l)
			seating, wait = draws.Begin(c.question.Content, l, now.Wall, l.drawable.Time())
		}
	}, func(now Time) {
		switch {
		case seating.Kind == draw.Later && shifted:
			c.hold(seating, Free)
		case seating.Kind != draw.None:
			c.hold(seating, drawKinds[seating.Kind])
		case wait > 0:
			const words = "many questions have gone unanswered, and the next new one must wait %v"
			c.machine.Spaced(now.Steady, c.facts(now), wait, Errorf(SteeringSuspected, words, wait.Round(time.Second/10)))
		case seating.Crowded:
			const words = "this client has no room to remember another chat or unanswered request of this sender's until older ones end: " +
				`give each user a "user" or an API key of their own, or use several clients`
			c.fail(now, 0, Final(Errorf(Busy, words)))
		case l.from != nil:
			const words = "%d of %d seats are live, and this device has drawn too many chats from so few"
			c.fail(now, 0, Final(Errorf(FleetTooSmall, words, l.Live(), l.Roster())))
		case l.Snapshot != nil:
			c.fail(now, 0, l.refusal())
		}
	})
}

func (c *Call) drawForLater() {
	var (
		d           = c.device
		pick        draw.Pick
		tried, drew bool
	)
	c.updateDraws(func(now Time, draws *draw.State, stored *Snapshot) {
		l := c.drawable(now, stored)
		tried = l.Snapshot != nil
		// A question counts itself before it takes the storage's lock, so it either stops this draw or gets it.
		if l.from == nil || d.Asking() {
			return
		}
		d.kept.keepHeld(now, draws)
		if pick, drew = draws.Prepare(l, now.Wall, l.drawable.Time()); drew {
			d.kept.held, d.kept.heldAt = pick, now.Steady
			d.kept.offer(c.prepared.work, 0, pick)
		}
	}, func(now Time) {
		switch {
		case drew:
			c.prepareSeat(pick, false)
		case tried:
			c.fail(now, 0, Final(Errorf(Canceled, "there is no draw to prepare")))
		}
	})
}

// move pays for another seat, if the budget allows. leaves is as in the View by which that was decided.
func (c *Call) move(reserve int, leaves bool) {
	var (
		to                        = c.seat.seating
		l                         lot
		may, wait, paid, stranded bool
	)
	c.updateDraws(func(now Time, draws *draw.State, stored *Snapshot) {
		// A probe or another call may have changed the pool since the Machine looked, and then it must look again.
		if stored.recent(now.Wall) && c.describe(stored, now.Wall).Leaves == leaves {
			l = c.lot(stored)
		}
		if l.from != nil {
			may, wait = c.mayEnter(now, l)
		}
		if may {
			to, paid = draws.Move(c.seat.seating, l, reserve, now.Wall)
			stranded = draws.Stranded(to, now.Wall)
		}
	}, func(now Time) {
		switch {
		case l.Snapshot == nil:
		case l.from == nil:
			c.fail(now, 0, l.refusal())
		case wait:
			c.machine.Postpone(now.Steady.Add(probePoll))
		case paid:
			c.hold(to, Paid)
		case to.Seat != c.seat.seating.Seat:
			c.hold(to, Remembered)
		case stranded:
			c.fail(now, 0, Final(Wrap(Unavailable, errStranded)))
		default:
			c.machine.Stuck(now.Steady, c.facts(now))
		}
	})
}

// hold makes a seat the question's, in place of any other.
func (c *Call) hold(seating draw.Seating, kind DrawKind) {
	first := c.seat.draws == 0
	c.leaveSeat()
	c.seat.seating, c.route.seeksToken = seating, false
	if c.seat.sealed = c.seat.left[seating.Seat]; c.seat.sealed != nil {
		c.seat.exposure.releases = slices.Clone(c.seat.sealed.releases)
	}
	c.seat.draws++
	c.notify(Draw{Kind: kind, Seat: seating.Seat, LiveSeats: int(seating.Live)})

	// A sender's request that holds no answer opens a chat, so it has a new question's priority and a bundle of its own.
	opens := seating.Daily && c.question.Answers == 0
	s := question.Seating{Daily: seating.Daily, Retry: seating.Kind == draw.Retry, Ahead: kind == Ahead}
	s.Later = first && (seating.Continues || seating.Daily && !opens)
	var work *preparation
	if first {
		c.seat.named = kind != Free && kind != Ahead
	}
	if s.Recalled = first && c.question.Recall != nil; s.Recalled {
		c.machine.Seated(s) // It becomes a turn of its chat only if it must be asked again, in restart.
		if c.reroute(c.snapshot()); c.isLost(c.route.region.Name) {
			c.machine.RegionLost()
		}
		return
	}
	c.question.Recall = nil
	// The round trip that a chat's bundle saves would tell another caller that it had guessed the chat's words.
	if first && !c.device.kept.isAnothers(seating.Tie, c.question.Caller) {
		if work = c.device.kept.takePreparation(seating); !opens {
			c.seat.recipient = c.device.kept.recipient(seating.Tie, seating.Seat)
		}
	}
	c.continueChat(&s, func(now Time) {
		s.AskRoom = first && (seating.Continues || seating.Daily) && (c.seat.wary || within(admissionLasts, c.device.routes.outage, now))
		c.adopt(work, &s)
		if c.seat.recipient != nil {
			s.Bundle = c.seat.recipient.Bundle()
		}
		c.machine.Seated(s)
	})
}

// leaveSeat forgets all that belongs to the present seat.
func (c *Call) leaveSeat() {
	c.endAttempt(c.attempt.fault)
	if s := &c.seat; s.sealed != nil {
		// The seat may be running the question. If it is drawn again, the same secret keeps it from running twice.
		s.sealed.Restart()
		put(&s.left, s.seating.Seat, s.sealed)
	}
	c.seat.recipient, c.seat.exposure = nil, new(exposure)
	c.prepared.work = nil
	c.question.Request.Part = nil
	c.answer = newAnswer()
}

// admit verifies a bundle for the question's seat.
func (c *Call) admit(now Time, bundle []byte) {
	c.verifyRecipient(now, 0, bundle, func(now Time) {
		if c.goal == question.Prepare {
			c.device.kept.admitted(now, c.prepared.work, c.seat.recipient)
		}
		newKey := c.attempt.state != noAttempt && c.attempt.seal.KeyID != c.seat.recipient.KeyID()
		c.checkHistory(newKey)
		c.machine.Admitted(newKey)
	})
}

// verifyRecipient checks a bundle under the newest view. If it is good, it becomes the call's recipient, and then follows.
// If not, the request with the ID, unless that is 0, is never sent.
func (c *Call) verifyRecipient(now Time, id question.ID, bundle []byte, then step) {
	snap, pick, allowed := c.snapshot(), draw.Pick{}, false
	if snap.verified != nil {
		pick, allowed = c.lot(snap).Follow(c.seat.seating.Pick)
	}
	var (
		recipient *view.Recipient
		err       error
	)
	switch known := c.seat.recipient; {
	case !allowed:
		err = errOvertaken // Another call has changed the view since the Machine looked.
	case known != nil && bytes.Equal(known.Bundle(), bundle):
		recipient, err = snap.verified.Renew(known, now.Wall)
	default:
		c.enqueue(Compute(func() { recipient, err = c.device.verifier.Admit(snap.verified, c.seat.number(), bundle, now.Wall) }))
	}
	c.enqueue(step(func(now Time) {
		if err != nil {
			if id != 0 {
				c.fail(now, id, *Held().Fault)
			}
			c.fail(now, 0, c.seatFault(err))
			return
		}
		c.seat.seating.Pick, c.seat.recipient, c.attempt.under = pick, recipient, snap
		then(now)
	}))
}
