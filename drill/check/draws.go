package check

import (
	"math"
	"slices"

	"larchmere.example/blindlot/drill/record"
)

// A device may make firstRedraws redraws, and one more for each questionsPerRedraw questions.
const firstRedraws, questionsPerRedraw = 4, 32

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
	bySeat  map[uint32]float64
	perSeat float64 // what fair draws give a seat that is always live
	targets tally   // the targeted devices' draws of compromised seats
}

// draws checks how a question came by its seats, and that it was sent to no other.
func (c *checker) draws(q *record.Question) {
	for i, d := range q.Draws {
		switch {
		case d.Remembered:
			// No two questions of a drill are identical, so a question can remember only its own seat.
			if i == 0 || d.Seat != q.Draws[i-1].Seat {
				c.broke(UnfairDraws, "question %d went back to seat %d, which it did not hold", q.ID, d.Seat)
			}
			continue
		case !d.Paid && i > 0:
			c.broke(UnfairDraws, "question %d had a second free draw", q.ID)
		}
		c.drew(q, d)
	}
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

func (c *checker) drew(q *record.Question, d record.Draw) {
	dev, among := c.device(q.Device), d.LiveSeats
	if d.Paid {
		dev.paid++
		among-- // the seat that it leaves
	} else {
		dev.free++
	}
	genuine := false
	for _, a := range slices.Backward(dev.accepted) {
		if m := c.log.manifests[a.size-1]; m.live == d.LiveSeats && m.seat(d.Seat).state == live {
			genuine = true
			break
		}
		if a.at < q.At && !d.Prepared {
			break // the device had this one when the question was asked, so it drew from none older
		}
	}
	if !genuine {
		c.broke(UnfairDraws, "question %d drew seat %d from %d, and no manifest that its device then had has it live among so many", q.ID, d.Seat, d.LiveSeats)
	} else if d.LiveSeats < c.run.Floor {
		c.broke(UnfairDraws, "question %d drew from %d live seats, and the floor is %d", q.ID, d.LiveSeats, c.run.Floor)
	}

	chance := 1 / float64(max(among, 1))
	if c.lot.bySeat == nil {
		c.lot.bySeat = map[uint32]float64{}
	}
	c.lot.bySeat[d.Seat]++
	c.lot.perSeat += chance
	hit, chance := slices.Contains(c.run.Compromised, d.Seat), chance*float64(len(c.run.Compromised))
	if dev.exposure.add(hit, chance); q.Targeted {
		c.lot.targets.add(hit, chance)
	}
}

// judgeDevices bounds the number of draws and their bias, which together bound exposure.
func (c *checker) judgeDevices() {
	for id, d := range c.devices {
		if d.paid > firstRedraws+d.free/questionsPerRedraw {
			c.broke(UnfairDraws, "device %d made %d redraws for %d questions", id, d.paid, d.free)
		}
		if t := d.exposure; t.unfair(len(c.devices)) {
			c.broke(Exposure, "device %d drew compromised seats %.0f times, and its fair share is %.1f", id, t.hits, t.fair)
		}
	}
	if t := c.lot.targets; t.unfair(1) {
		c.broke(Exposure, "the targets drew compromised seats %.0f times, and their fair share is %.1f", t.hits, t.fair)
	}
	for seat, hits := range c.lot.bySeat {
		if t := (tally{hits, c.lot.perSeat}); t.unfair(len(c.lot.bySeat)) {
			c.broke(Exposure, "seat %d was drawn %.0f times, and its fair share is %.1f", seat, t.hits, t.fair)
		}
	}
}
