package draw

import (
	"fmt"
	"slices"
	"testing"
)

// A quick seat gets a chat's later turns only if that one chat goes on. A seat that collects identical openings
// must have no better odds, so which chat keeps the draw cannot depend on which of them goes on.
func TestASeatThatCollectsOpeningsHasOneChanceOfALaterTurn(t *testing.T) {
	const chats = 6
	for title, slow := range map[string]bool{"by answering slowly": true, "by breaking them off": false} {
		chances := 0
		for goesOn := range chats {
			p := newPhone()
			var open []Seating
			for n := range chats {
				if q, _ := p.ask(newChat("Hi").under(fmt.Sprint(n))); slow {
					open = append(open, q)
				} else {
					p.breakOff(q)
				}
			}
			for _, q := range slices.Backward(open) {
				p.end(q, Answered)
			}
			if q, _ := p.ask(newChat("Hi").hear("Hello!").say("a secret").under(fmt.Sprint(goesOn))); q.Seat == 0 {
				chances++
			}
		}
		if chances != 1 {
			t.Errorf("%s, the seat would read the secret of any of %d chats", title, chances)
		}
	}
}

func TestAChatThatSharedItsOpeningMeetsOneSeatMoreAtMost(t *testing.T) {
	p := newPhone()
	met := map[uint32]bool{}
	moveAllItMay := func(q Seating) Seating {
		for paid := true; paid; {
			met[q.Seat], p.Budget = true, MaxBudget
			q, paid = p.move(q)
		}
		return q
	}
	p.wantOf(t, newChat("Hi").under("a"), 0, Free)
	p.end(moveAllItMay(p.wantOf(t, newChat("Hi").under("b"), 0, Retry)), Answered)
	moveAllItMay(p.wantOf(t, newChat("Hi").hear("Hello!").say("a secret").under("b"), 1+MaxMoves, Free))
	if len(met) != 2+MaxMoves {
		t.Errorf("it met %d seats", len(met))
	}
}

func TestANamedChatThatGoesOnFreesNoRetryOfTheDrawsOwner(t *testing.T) {
	for _, how := range []Ending{Answered, Unanswered} {
		p := newPhone()
		owner, sharer := p.want(t, 0, 0, Free), p.wantOf(t, single(0).Named("b"), 0, Retry)
		p.breakOff(owner)
		p.end(sharer, how)
		p.wantOf(t, single(1).Named("b"), 1, Free)
		p.end(p.want(t, 0, 0, Retry), Answered)
		p.want(t, 0, 2, Free)
	}
}

func TestARequestThatIsMovedTakesAllItsChatsAlongThoughAnotherIsAnsweredFirst(t *testing.T) {
	p := newPhone()
	a, b := p.wantOf(t, newChat("Hi").under("a"), 0, Free), p.wantOf(t, newChat("Hi").under("b"), 0, Retry)
	b, _ = p.move(b)
	p.end(b, Answered)
	if a, paid := p.move(a); paid || a.Seat != 1 {
		t.Errorf("the other moved to seat %d (paid: %v)", a.Seat, paid)
	}
}
