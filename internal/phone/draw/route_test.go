package draw

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"pgregory.net/rapid"
)

func TestANameDecidesWhateverTheWords(t *testing.T) {
	p := newPhone()
	p.Budget = 0
	p.end(p.wantOf(t, button(0).under("a"), 0, Free), Answered)
	p.end(p.wantOf(t, button(0).hear("").say("so?").under("b"), 1, Free), Answered)
	p.breakOff(p.wantOf(t, newChat("nothing like it").under("a"), 0, Later))
	p.breakOff(p.wantOf(t, newChat("nothing like it").under("a"), 0, Retry))
	p.end(p.wantOf(t, single(1).Named("b"), 1, Later), Answered)
	if p.Budget != 2 {
		t.Errorf("two chats earned %d", p.Budget)
	}
}

func TestNamedChatsNeverPayForTheirWords(t *testing.T) {
	p := newPhone()
	p.Budget = MinBudget
	for n := range uint32(5) {
		p.breakOff(p.wantOf(t, button(int(n)).under(fmt.Sprint(n)), n, Free))
		p.breakOff(p.wantOf(t, button(100+int(n)).under(fmt.Sprint(n)), n, Later))
		p.pass(maxSpacing)
	}
	p.wantOf(t, button(9).content(), 5, Free)
}

func TestANamedChatKeepsOneDigestUntilItIsAnswered(t *testing.T) {
	p := newPhone()
	c := newChat("Am I pregnant?")
	p.breakOff(p.wantOf(t, c.under("a"), 0, Free))
	q := p.wantOf(t, c.hear("Hello!").say("Well?").under("a"), 0, Later)
	if len(p.Ties) != 2 || p.Ties[0].Key != p.keys(c.under("a")).request {
		t.Errorf("it keeps %+v", p.Ties)
	}
	p.end(q, Answered)
	if len(p.Ties) != 1 || p.Ties[0].Asked != (Digest{}) {
		t.Errorf("it keeps %+v", p.Ties)
	}
}

func TestANameEndsAsAnyChatsTie(t *testing.T) {
	p := newPhone()
	p.end(p.wantOf(t, single(0).Named("a"), 0, Free), Answered)
	p.pass(TieIdle + time.Second)
	p.end(p.wantOf(t, single(1).Named("a"), 1, Free), Answered)
	for n := range 13 {
		p.end(p.wantOf(t, single(2+n).Named("a"), 1, Later), Abandoned)
		p.pass(2 * TieIdle) // A chat that is owed an answer does not go idle.
	}
	p.wantOf(t, single(99).Named("a"), 2, Free)
}

func TestOneDrawCarriesOnOneChat(t *testing.T) {
	for place := range 5 { // of the first chat's second turn among the others'
		p := newPhone()
		p.Budget = 0
		open := []Seating{p.wantOf(t, newChat("Hi").under("0"), 0, Free)}
		for n := 1; n < 5; n++ {
			open = append(open, p.wantOf(t, newChat("Hi").under(fmt.Sprint(n)), 0, Retry))
		}
		p.end(open[0], Answered)
		p.end(p.wantOf(t, newChat("Hi").under("5"), 1, Free), Answered) // though four are still in flight
		for _, q := range open[1:] {
			p.end(q, Answered)
		}
		next := uint32(2)
		for _, n := range slices.Insert([]int{1, 2, 3, 4}, place, 0) {
			second := newChat("Hi").hear("Hello!").say(fmt.Sprint("secret ", n)).under(fmt.Sprint(n))
			if n == 0 {
				p.end(p.wantOf(t, second, 0, Later), Answered)
			} else {
				p.end(p.wantOf(t, second, next, Free), Answered)
				next++
			}
		}
		if p.Budget != 6 {
			t.Errorf("six chats earned %d", p.Budget)
		}
	}
}

func TestASlowSeatCannotCollectNamedChatsUntilOneGoesOn(t *testing.T) {
	p := newPhone()
	p.wantOf(t, newChat("Hi").under("never goes on"), 0, Free)
	p.wantOf(t, newChat("Hi").under("b"), 0, Retry)
	p.wantOf(t, newChat("Hi").hear("Hello!").say("secret").under("b"), 1, Free)
}

func TestARetryUnderANewNameWinsNoDraw(t *testing.T) {
	p := newPhone()
	p.breakOff(p.wantOf(t, newChat("Hi").under("0"), 0, Free))
	for n := range 5 {
		p.breakOff(p.wantOf(t, newChat("Hi").under(fmt.Sprint(n)), 0, Retry))
	}
	p.wantOf(t, newChat("Hi").hear("Hello!").say("another's").under("2"), 1, Free)
	p.wantOf(t, newChat("Hi").hear("Hello!").say("secret").under("0"), 0, Later)
}

func TestANamedChatKeepsItsSeatThoughAnotherIsIdentical(t *testing.T) {
	p := newPhone()
	p.end(p.wantOf(t, newChat("Hi").under("a"), 0, Free), Answered)
	p.end(p.wantOf(t, newChat("Hi").under("b"), 1, Free), Answered)
	second := newChat("Hi").hear("Hello!").say("I feel ill")
	p.breakOff(p.wantOf(t, second.under("a"), 0, Later))
	p.wantOf(t, second.under("b"), 1, Later)
}

func TestIdenticalChatsMoveTogether(t *testing.T) {
	p := newPhone()
	a, b := p.wantOf(t, newChat("Hi").under("a"), 0, Free), p.wantOf(t, newChat("Hi").content(), 0, Retry)
	b, _ = p.move(b)
	if a, paid := p.move(a); paid || a.Seat != b.Seat || a.Seat == 0 {
		t.Errorf("one moved to seat %d, and the other to %d (paid: %v)", b.Seat, a.Seat, paid)
	}
}

func TestASeatThatBreaksOffEveryOpeningLosesItOnceAChatGoesOn(t *testing.T) {
	for goesOn, seat := range map[string]uint32{"a": 0, "b": 1} {
		p := newPhone()
		p.breakOff(p.wantOf(t, newChat("Hi").under("a"), 0, Free))
		p.breakOff(p.wantOf(t, newChat("Hi").under("b"), 0, Retry))
		if q, _ := p.ask(newChat("Hi").hear("Hello!").say("I feel ill").under(goesOn)); q.Seat != seat {
			t.Errorf("chat %s went on at seat %d", goesOn, q.Seat)
		}
		p.wantOf(t, newChat("Hi").under("c"), seat+1, Free)
	}
}

// Chats open identically, and then each says a secret. Whichever of their turns the servers answer, hold or break off,
// and whichever the users repeat, no chat gets a second free draw and no draw shows its seat two chats' secrets.
func TestNoOrderOfEventsBreaksEitherInvariant(t *testing.T) {
	type user struct {
		*chat
		name, heard string
		flight      *Seating
		failed      bool
	}
	rapid.Check(t, func(t *rapid.T) {
		p, free := newPhone(), 0
		var users []*user
		readers := map[uint32]*user{}
		ask := func(u *user) {
			p.Alarm = Alarm{}
			q, _ := p.ask(u.under(u.name))
			if u.failed = q.Kind == None; u.failed {
				return
			}
			if u.flight = &q; q.Kind == Free {
				free++
			}
			if len(u.users) > 1 {
				if other := readers[q.Seat]; other != nil && other != u {
					t.Fatalf("seat %d read two chats", q.Seat)
				}
				readers[q.Seat] = u
			}
			if free > len(users) {
				t.Fatalf("%d chats made %d free draws", len(users), free)
			}
		}
		some := func(t *rapid.T, can func(*user) bool) *user {
			able := slices.DeleteFunc(slices.Clone(users), func(u *user) bool { return !can(u) })
			if len(able) == 0 {
				t.Skip()
			}
			return able[rapid.IntRange(0, len(able)-1).Draw(t, "which")]
		}
		t.Repeat(map[string]func(*rapid.T){
			"open": func(t *rapid.T) {
				u := &user{chat: newChat("Hi"), name: fmt.Sprint(len(users))}
				users = append(users, u)
				ask(u)
			},
			"end": func(t *rapid.T) {
				u := some(t, func(u *user) bool { return u.flight != nil })
				how := Ending(rapid.IntRange(0, int(Settled)).Draw(t, "how"))
				u.heard = "Hello!"
				p.end(*u.flight, how)
				u.flight, u.failed = nil, how != Answered
			},
			"retry": func(t *rapid.T) { ask(some(t, func(u *user) bool { return u.failed })) },
			"go on": func(t *rapid.T) {
				u := some(t, func(u *user) bool { return u.flight == nil })
				u.hear(u.heard).say(fmt.Sprint("secret ", len(u.users), " of chat ", slices.Index(users, u)))
				ask(u)
			},
		})
	})
}

func TestIdenticalRequestsThatFailTogetherCountOnceTowardTheAlarm(t *testing.T) {
	p := newPhone()
	var open []Seating
	for n := range 2 * AlarmRun {
		q, _ := p.ask(newChat("Hi").under(fmt.Sprint(n)))
		open = append(open, q)
	}
	for _, q := range open {
		p.breakOff(q)
	}
	if p.Alarm.Run != 1 {
		t.Errorf("one draw counted as %d failures", p.Alarm.Run)
	}
}

func TestASeatThatIsSlowToFailDoesNotGetTheOpeningBack(t *testing.T) {
	p := newPhone()
	first, second := p.wantOf(t, newChat("Hi").under("a"), 0, Free), p.wantOf(t, newChat("Hi").under("b"), 0, Retry)
	p.breakOff(first)
	p.wantOf(t, newChat("Hi").hear("Hello!").say("my knee").under("a"), 0, Later)
	p.breakOff(second)
	p.wantOf(t, newChat("Hi").under("c"), 1, Free)
	p.wantOf(t, newChat("Hi").under("b"), 2, Free)
}
