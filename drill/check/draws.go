package check

import (
	"math"
	"slices"
	"time"

	"larchmere.example/blindlot/drill/record"
)

// A device may make firstRedraws redraws, and one more for each questionsPerRedraw questions that are not later turns.
const firstRedraws, questionsPerRedraw = 4, 32

// It may overdraw by overdraft, to leave a seat that has been barred for barredFor.
const overdraft, barredFor = 4, 10 * time.Minute

// falseAlarm bounds the chance that fair draws fail one family of tests in one history.
const falseAlarm = 1e-9

// A tally compares the draws that hit some seats with the number that fair draws would give.
type tally struct{ hits, fair float64 }

func (t *tally) add(hit bool, chance float64) {
	if t.fair += min(chance, 1); hit {
		t.hits++
	}
}

// unfair applies Chernoff's bound, which needs no two draws to have the same chance, to one of the
// given number of tallies.
func (t tally) unfair(among int) bool {
	return t.hits > t.fair && t.hits-t.fair-t.hits*math.Log(t.hits/t.fair) < math.Log(falseAlarm/float64(among))
}

// A lot counts the draws of all devices.
type lot struct {
	bySeat  map[pooledSeat]float64
	perSeat map[int]float64 // by pool, what fair draws give a seat that is always live
	targets tally           // the targeted devices' draws of compromised seats
}

type pooledSeat struct {
	pool   int
	number uint32
}

// draws checks how a question came by its seats, and that it was sent to no other.
func (c *checker) draws(q *record.Question) {
	c.latest = max(c.latest, q.At)
	if c.sealedWhereHeld(q); q.Unnamed {
		c.senderDraws(q)
		return
	}
	for i, d := range q.Draws {
		switch {
		case d.Remembered:
			if held, ok := c.heldBefore(q, i); !ok || d.Seat != held {
				c.broke(UnfairDraws, "question %d went back to seat %d, which neither it nor its chat held", q.ID, d.Seat)
			}
			continue
		case !d.Paid && q.Turn > 0:
			c.broke(UnfairDraws, "question %d had a free draw, and is a later turn of a chat", q.ID)
		case !d.Paid && i > 0:
			c.broke(UnfairDraws, "question %d had a second free draw", q.ID)
		}
		c.drew(q, d)
	}
}

// sealedWhereHeld checks that a question was sent to no seat but those that it held, in their order.
func (c *checker) sealedWhereHeld(q *record.Question) {
	held := q.Draws
	for _, a := range q.Attempts {
		i := slices.IndexFunc(held, func(d record.Draw) bool { return d.Seat == a.Seat })
		if i < 0 {
			c.broke(UnfairDraws, "question %d was sealed to seat %d, which it had not drawn or had left", q.ID, a.Seat)
			continue
		}
		held = held[i:]
	}
}

// heldBefore returns the seat that a question had before its ith draw. No two questions of a drill are
// identical, so at first only a later turn has one: the seat that answered the turn before it.
func (c *checker) heldBefore(q *record.Question, i int) (seat uint32, ok bool) {
	if i > 0 {
		return q.Draws[i-1].Seat, true
	}
	before := c.questions[q.Of]
	return before.seat, q.Turn > 0 && before.answered
}

// leastLiveAhead is the percentage of the roster that must be live in a manifest for a draw ahead of the view.
const leastLiveAhead = 97

// genuine reports whether a draw fits a manifest of the log, no older than the one that its device had when
// the question was asked, and with the given percentage of its roster live. A device may draw from one that it
// never accepts, since the proof comes later.
func (c *checker) genuine(q *record.Question, d record.Draw, leastLive int) bool {
	oldest := uint64(1)
	for i, a := range c.device(q.Device).accepted {
		if a.at < q.At && (i == 0 || !d.Prepared) {
			oldest = a.size
		}
	}
	for m := range c.log.since(oldest) {
		for _, p := range m.inService(q.Pool, c.run.Start.Add(q.At)) {
			if p.live == d.LiveSeats && m.drawable(d.Seat, p) && 100*p.live >= leastLive*p.roster.size() {
				return true
			}
		}
	}
	return false
}

func (c *checker) drew(q *record.Question, d record.Draw) {
	dev, among := c.device(q.Device), d.LiveSeats
	if d.Paid {
		dev.paid++
		among-- // the seat that it leaves
	} else {
		dev.free++
	}
	switch {
	case !c.genuine(q, d, 0):
		c.broke(UnfairDraws, "question %d drew seat %d from %d, and no manifest that its device then had has it live among so many", q.ID, d.Seat, d.LiveSeats)
	case q.Pool == 0 && d.LiveSeats < c.run.Floor:
		c.broke(UnfairDraws, "question %d drew from %d live seats, and the floor is %d", q.ID, d.LiveSeats, c.run.Floor)
	case d.Ahead && !c.genuine(q, d, leastLiveAhead):
		c.broke(UnfairDraws, "question %d drew ahead of its view from only %d live seats", q.ID, d.LiveSeats)
	}

	chance := 1 / float64(max(among, 1))
	if c.lot.bySeat == nil {
		c.lot.bySeat, c.lot.perSeat = map[pooledSeat]float64{}, map[int]float64{}
	}
	c.lot.bySeat[pooledSeat{q.Pool, d.Seat}]++
	c.lot.perSeat[q.Pool] += chance
	hit, chance := slices.Contains(c.run.Compromised, d.Seat), chance*float64(len(c.run.Compromised))
	if dev.exposure.add(hit, chance); q.Targeted {
		c.lot.targets.add(hit, chance)
	}
}

// judgeDevices bounds the number of draws and their bias, which together bound exposure.
func (c *checker) judgeDevices() {
	allowed := int32(firstRedraws)
	if c.latest >= barredFor {
		allowed += overdraft
	}
	for id, d := range c.devices {
		if d.paid > allowed+d.free/questionsPerRedraw {
			c.broke(UnfairDraws, "device %d made %d redraws for %d chats", id, d.paid, d.free)
		}
		if t := d.exposure; t.unfair(len(c.devices)) {
			c.broke(Exposure, "device %d drew compromised seats %.0f times, and its fair share is %.1f", id, t.hits, t.fair)
		}
	}
	if t := c.lot.targets; t.unfair(1) {
		c.broke(Exposure, "the targets drew compromised seats %.0f times, and their fair share is %.1f", t.hits, t.fair)
	}
	for seat, hits := range c.lot.bySeat {
		if t := (tally{hits, c.lot.perSeat[seat.pool]}); t.unfair(len(c.lot.bySeat)) {
			c.broke(Exposure, "seat %d was drawn %.0f times, and its fair share is %.1f", seat.number, t.hits, t.fair)
		}
	}
}
