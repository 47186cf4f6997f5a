package check

import (
	"cmp"
	"slices"
	"time"

	"larchmere.example/blindlot/drill/record"
)

// A sender's seat lasts for senderDay, in which it may pay for senderMoves.
const senderDay, senderMoves = 24 * time.Hour, 2

// A sender is a device's unnamed chats in one pool. Its questions may overlap, and are recorded as they end,
// so they are judged together once all have been read.
type sender struct {
	device uint64
	pool   int
}

// A holding is one of a sender's questions coming to hold a seat, at some time between its arrival and its end.
type holding struct {
	record.Draw
	question record.ID
	place    int // among the question's draws
	from, to time.Duration
	// earliest and latest are the shifts that its view may have had, in a pool with shifts.
	earliest, latest roster
}

// before reports whether h surely came before other.
func (h holding) before(other holding) bool {
	if h.question == other.question {
		return h.place < other.place
	}
	return h.to < other.from
}

// senderDraws keeps the draws of an unnamed chat's question.
func (c *checker) senderDraws(q *record.Question) {
	key := sender{q.Device, q.Pool}
	earliest, latest := c.shiftsAround(q)
	for i, d := range q.Draws {
		c.senders[key] = append(c.senders[key], holding{d, q.ID, i, q.At, max(q.At, q.End), earliest, latest})
		if !d.Remembered {
			c.drew(q, d)
		}
	}
}

// judgeSenders holds each sender to one free draw and two moves a day, and each of its questions to the seat that it then had.
// A change of shift may move a sender once for nothing.
func (c *checker) judgeSenders() {
	for _, held := range c.senders {
		slices.SortStableFunc(held, func(a, b holding) int { return cmp.Compare(a.from, b.from) })
		drawn := slices.DeleteFunc(slices.Clone(held), func(h holding) bool { return h.Remembered })
		var (
			dayBegan    time.Duration
			shift       roster
			days, moves int
		)
		for _, d := range drawn {
			switch {
			case d.Paid:
				moves++
			case days == 0 || d.to-dayBegan >= senderDay:
				dayBegan, shift, days = d.from, d.earliest, days+1
			case slices.Equal(shift, d.latest):
				c.broke(UnfairDraws, "question %d had a free draw, and its sender has a seat", d.question)
			default:
				shift = d.latest
			}
		}
		if moves > days*senderMoves {
			c.broke(UnfairDraws, "the sender of question %d moved %d times in %d days", held[0].question, moves, days)
		}
		for _, h := range held {
			if h.Remembered && !slices.ContainsFunc(drawn, func(d holding) bool { return d.explains(h, drawn) }) {
				c.broke(UnfairDraws, "question %d went to seat %d, which its sender did not then hold", h.question, h.Seat)
			}
		}
	}
}

// explains reports whether a draw may have been its sender's last when a question came to hold a seat without one.
func (h holding) explains(held holding, drawn []holding) bool {
	replaced := slices.ContainsFunc(drawn, func(next holding) bool { return h.before(next) && next.before(held) })
	return h.Seat == held.Seat && !held.before(h) && !replaced
}
