package call

import (
	"larchmere.example/blindlot/internal/phone/device"
	"larchmere.example/blindlot/internal/phone/draw"
	"larchmere.example/blindlot/internal/phone/seal"
	"larchmere.example/blindlot/internal/wire/envelope/layout"
	"larchmere.example/blindlot/internal/wire/timing"
)

// recall returns the first Update of a call that only resumes a named answer from its start, with no token or draw.
// If its app was killed, the question is still on record as in flight, and this call's end ends that.
func (c *Call) recall() *Update {
	q, s := &c.question, &c.seat
	s.seating, s.untied = draw.Seating{Pick: draw.Pick{Seat: q.RecallSeat}, Kind: draw.Retry}, true
	s.sealed = seal.TakeUp(s.number(), layout.Secret(q.Recall.Secret), q.Recall.Counter)
	return &Update{call: c, change: func(now Time, st *device.State, last *Snapshot) *Snapshot {
		pool, _ := c.device.firstChoice(last.memory.Pools(), q.Model)
		if seating := st.Draws.Rejoin(q.Content.In(pool), q.RecallSeat, now.Wall); seating.Kind != draw.None {
			s.seating, s.untied = seating, false
		}
		return nil
	}}
}

// Lost reports whether a recall has found that its node no longer has the answer. The driver then asks again, with After set.
func (c *Call) Lost() bool { return c.machine.Lost() }

// follow takes over from a recall that is Lost. The killed app's envelope may still be on its way,
// so for a short while the same seat gets the same secret, under which a node runs a question once.
func (c *Call) follow(now Time, recall *Call) {
	if s := &recall.seat; within(timing.SealAge, recall.question.Recall.Sealed, now) {
		s.sealed.Restart()
		put(&c.seat.left, s.seating.Seat, s.sealed)
	}
}
