package draw

import (
	"fmt"
	"testing"
	"time"
)

// A chat is the history that an app keeps.
type chat struct {
	name   string
	users  [][]byte
	others string
}

// newChat returns a chat that is named after its opening.
func newChat(opening string) *chat { return (&chat{name: opening}).say(opening) }

func button(n int) *chat { return (&chat{others: fmt.Sprint("results ", n)}).say("Explain my results") }

func (c *chat) say(words string) *chat {
	c.users = append(c.users, []byte(words))
	return c
}

func (c *chat) hear(answer string) *chat {
	c.others += answer
	return c
}

// under is the chat's last request under a name, which may be empty.
func (c *chat) under(name string) Content { return Chat(c.users, []byte(c.others)).Named(name) }

func (c *chat) content() Content { return c.under(c.name) }

// turn asks the chat's last turn, expects a seat, and gives the chat a whole answer.
func (p *phone) turn(t *testing.T, c *chat, seat uint32, kind Kind, answer string) {
	t.Helper()
	p.end(p.wantOf(t, c.content(), seat, kind), Answered)
	c.hear(answer)
}

// breakOff ends a question after part of its answer.
func (p *phone) breakOff(q Seating) {
	q.Heard = true
	p.end(q, Unanswered)
}

func TestAChatKeepsItsSeatAndEarnsOnce(t *testing.T) {
	p := newPhone()
	p.Budget = 0
	c := newChat("I have a rash")
	p.turn(t, c, 0, Free, "Since when?")
	for i := range 100 {
		p.pass(10 * time.Minute)
		p.turn(t, c.say(fmt.Sprint("detail ", i)), 0, Later, fmt.Sprint("Noted, number ", i))
	}
	if p.Budget != 1 || len(p.Ties) != 1 {
		t.Errorf("the chat earned %d, and has %d ties", p.Budget, len(p.Ties))
	}
}

func TestASeatCannotKeepChatsByBreakingOffTheirOpening(t *testing.T) {
	p := newPhone()
	c := newChat("Hi")
	p.breakOff(p.wantOf(t, c.content(), 0, Free))
	p.turn(t, c.hear("Hel").say("my knee"), 0, Later, "Which one?")
	p.wantOf(t, newChat("Hi").under("another"), 1, Free)
}

func TestAChatMovesAsOneAndPays(t *testing.T) {
	p := newPhone()
	c := newChat("I have a rash")
	p.turn(t, c, 0, Free, "Since when?")
	q, paid := p.move(p.wantOf(t, c.say("a week").content(), 0, Later))
	if !paid || p.Budget != MaxBudget-Unit {
		t.Fatalf("paid is %v, and the budget %d", paid, p.Budget)
	}
	p.end(q, Unanswered)
	if retry := p.wantOf(t, c.content(), 1, Retry); !retry.Continues || retry.Tie != q.Tie {
		t.Errorf("the retry of a later turn is %+v", retry)
	}
}

func TestAChatsTieEnds(t *testing.T) {
	t.Run("after an idle hour", func(t *testing.T) {
		p := newPhone()
		c := newChat("I have a rash")
		p.turn(t, c, 0, Free, "Since when?")
		p.pass(TieIdle + time.Second)
		p.turn(t, c.say("a week"), 1, Free, "Does it itch?")
		p.turn(t, c.say("yes"), 1, Later, "")
	})
	t.Run("a day after the draw", func(t *testing.T) {
		p := newPhone()
		c := newChat("I have a rash")
		p.turn(t, c, 0, Free, "Since when?")
		for hour := range 24 {
			p.pass(time.Hour)
			p.turn(t, c.say(fmt.Sprint(hour)), 0, Later, "Go on.")
		}
		p.pass(time.Second)
		p.wantOf(t, c.say("still").content(), 1, Free)
	})
	t.Run("and leaves nothing behind", func(t *testing.T) {
		p := newPhone()
		p.turn(t, newChat("I have a rash"), 0, Free, "Since when?")
		p.run(t, 1, Unanswered)
		p.pass(TieLife + time.Second)
		p.verify()
		if len(p.Ties) > 0 {
			t.Errorf("the state still holds %+v", p.Ties)
		}
	})
	t.Run("not by the phone's clock alone", func(t *testing.T) {
		p := newPhone()
		c := newChat("I have a rash")
		p.turn(t, c, 0, Free, "Since when?")
		if q, _ := p.Begin(c.say("a week").content(), &p.lot, p.now.Add(2*TieIdle), p.now); q.Kind != Later {
			t.Errorf("it got a seat of kind %d", q.Kind)
		}
	})
}

func TestALaterTurnDropsTheHeldDraw(t *testing.T) {
	p := newPhone()
	c := newChat("I have a rash")
	p.turn(t, c, 0, Free, "Since when?")
	p.prepare()
	p.turn(t, c.say("a week"), 0, Later, "")
	p.want(t, 1, 2, Free)
}
