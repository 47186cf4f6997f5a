package draw

import (
	"testing"
	"time"
)

// The servers have seen a held draw when they take a retry. If they answer it the user goes on with the chat,
// and if they fail it the user starts another. Either way the draw must go to the next new chat.
func TestServersCannotHaveAPinnedDrawDropped(t *testing.T) {
	p := newPhone()
	c := newChat("I have a rash")
	p.end(p.wantOf(t, c.content(), 0, Free), Unanswered)
	p.prepare()
	p.turn(t, c, 0, Retry, "Since when?")
	p.turn(t, c.say("a week"), 0, Later, "")
	p.want(t, 1, 1, Prepared)
}

func TestAVerdictTiesOnlyTheSameRequest(t *testing.T) {
	p := newPhone()
	c := newChat("Explain my results")
	p.end(p.wantOf(t, c.content(), 0, Free), Settled)
	p.end(p.wantOf(t, c.content(), 0, Retry), Settled)
	p.end(p.wantOf(t, c.under("its retry"), 0, Retry), Settled)
	p.wantOf(t, button(1).under("other results"), 1, Free)
	p.pass(VerdictLife + time.Second)
	p.wantOf(t, c.under("later"), 2, Free)
}

func TestAChatsMovesAreBoundedWhateverTheBudget(t *testing.T) {
	p := newPhone()
	q := p.want(t, 1, 0, Free)
	moves := func(bar bool) (n int) {
		for paid := true; paid; {
			p.Budget = MaxBudget
			p.lot.barred[q.Seat] = bar
			p.verify()
			p.pass(OverdraftAfter)
			if q, paid = p.move(q); paid {
				n++
			}
		}
		return n
	}
	if plain, barred := moves(false), moves(true); plain != 4 || barred != 4 {
		t.Errorf("it moved %d times, and %d more from barred seats", plain, barred)
	}
}

func TestASeatCannotKeepChatsByNeverEndingTheirOpening(t *testing.T) {
	p := newPhone()
	c := newChat("Hi")
	p.wantOf(t, c.content(), 0, Free)
	p.turn(t, c.hear("").say("my knee"), 0, Later, "Which one?")
	p.wantOf(t, newChat("Hi").under("another"), 1, Free)
}
