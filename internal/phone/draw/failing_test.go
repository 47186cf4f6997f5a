package draw

import (
	"testing"
	"time"
)

func TestTenMinutesOfFailuresOverdrawOnlyAChatsFirstFourMoves(t *testing.T) {
	p := newPhone()
	p.Budget = 2 * Unit
	q := p.want(t, 1, 0, Free)
	q, _ = p.move(q)
	q, _ = p.move(q)
	for moves := 2; moves <= MaxMoves; moves++ {
		for _, wait := range []time.Duration{0, OverdraftAfter - time.Second} {
			p.pass(wait)
			p.verify()
			if _, paid := p.move(q); paid {
				t.Fatalf("move %d overdrew after %v", moves, wait)
			}
		}
		p.pass(time.Second)
		var paid bool
		if q, paid = p.move(q); paid != (moves < MaxMoves) {
			t.Fatalf("move %d: paid is %v, and the budget %d", moves, paid, p.Budget)
		}
	}
	p.lot.barred[q.Seat] = true
	p.verify()
	p.pass(OverdraftAfter)
	if _, paid := p.move(q); !paid {
		t.Error("a logged bar allowed no fifth move")
	}
}

func TestAnAnswerRestartsTheTenMinutesOfFailures(t *testing.T) {
	for how, restarts := range map[Ending]bool{Answered: true, Settled: true, Unanswered: false, Abandoned: false} {
		p := newPhone()
		p.Budget = 0
		q, _ := p.ask(single(1).Named("chat"))
		p.move(q)
		p.end(q, how)
		p.pass(OverdraftAfter)
		q, _ = p.ask(single(2).Named("chat"))
		if _, paid := p.move(q); paid == restarts {
			t.Errorf("after ending %d, paid is %v", how, paid)
		}
	}
}
