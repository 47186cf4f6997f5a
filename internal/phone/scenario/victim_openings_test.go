package scenario

import (
	"context"
	"fmt"
	"sync/atomic"
	"testing"
	"time"

	"larchmere.example/blindlot/internal/phone/client"
	"larchmere.example/blindlot/internal/testkit/fabrictest"
	"larchmere.example/blindlot/internal/testkit/known"
)

// A victim's named chats all open alike, so those whose openings are unanswered share a draw.

const openingSeats, badOpeningSeats = 12, 3

// An openingStory says how the victim's user and the servers behave.
type openingStory struct {
	chats, goesOnEvery int
	retries            int // of a broken opening
	breaks             func(badSeat bool, try int) bool
}

type openingOutcome struct{ turns, read, refused, free, paid int }

// unfair allows for chance: fair draws exceed it less than once in a million runs of 40 turns.
func (o openingOutcome) unfair() bool { return o.read > o.turns*3/5 }

func (s openingStory) play(t *testing.T) (o openingOutcome) {
	simulateChats(t, openingSeats, func(t *testing.T, p *phone, f *fabrictest.Fabric) {
		var try, read atomic.Int32
		f.Engine = func(ctx context.Context, q *fabrictest.Question, write fabrictest.Writer) error {
			switch bad, secret := q.Seat < badOpeningSeats, secrets.Match(q.Body); {
			case !secret && s.breaks(bad, int(try.Load())):
				return breakOff(ctx, q, write)
			case secret && bad:
				read.Add(1)
			}
			return sayOK(ctx, q, write)
		}
		opening := says("user", "Hi")
		for n := range s.chats {
			p.fillWallet()
			for try.Store(0); p.sendAs(fmt.Sprint(n), opening) != nil && int(try.Load()) < s.retries; try.Add(1) {
				p.settle()
			}
			if p.settle(); (n+1)%s.goesOnEvery == 0 {
				if o.turns++; p.sendAs(fmt.Sprint(n), opening, says("assistant", "Very well."), says("user", fmt.Sprintf("secret %d;", n))) != nil {
					o.refused++
				}
			}
			time.Sleep(time.Minute)
		}
		o.read, o.free, o.paid = int(read.Load()), p.freeDraws(), p.count(client.Paid)
		t.Logf("%d chats: %+v", s.chats, o)
	})
	return o
}

func TestAVictimsFewLaterTurnsAreFairThoughBadSeatsBreakOffOpenings(t *testing.T) {
	if o := (openingStory{chats: 400, goesOnEvery: 10, breaks: func(bad bool, _ int) bool { return bad }}).play(t); o.unfair() || o.refused > 0 {
		t.Error("want every second turn answered, and no more than about a quarter read")
	}
}

func TestAVictimsFewLaterTurnsAreFairIfBadSeatsEndTheirAnswers(t *testing.T) {
	for name, othersBreak := range map[string]bool{"all seats do": false, "the servers cut the others'": true} {
		t.Run(name, func(t *testing.T) {
			s := openingStory{chats: 400, goesOnEvery: 10, breaks: func(bad bool, _ int) bool { return othersBreak && !bad }}
			if o := s.play(t); o.unfair() || o.refused > 0 {
				t.Error("want every second turn answered, and no more than about a quarter read")
			}
		})
	}
}

func TestAVictimsRetriedOpeningsNeitherDrawNorPay(t *testing.T) {
	s := openingStory{chats: 100, goesOnEvery: 1, retries: 1, breaks: func(bad bool, try int) bool { return !bad && try == 0 }}
	if o := s.play(t); o.free != s.chats || o.paid+o.refused > 0 {
		t.Error("want one draw for each chat, and every second turn answered")
	}
}

func TestAVictimGoesOnFreelyFromAnOpeningThatBrokeTwice(t *testing.T) {
	s := openingStory{chats: 100, goesOnEvery: 1, retries: 1, breaks: func(bad bool, _ int) bool { return !bad }}
	if o := s.play(t); o.free != s.chats || o.paid+o.refused > 0 {
		t.Error("want one draw for each chat, and every second turn answered")
	}
}

// The app's HTTP library reads the whole answer, and the app's own timer then throws it away. The phone sees a question that is asked twice.
func TestKnownIssueTheRetryOfAnAnswerThatWasReadAndDroppedDrawsAgain(t *testing.T) {
	simulateChats(t, openingSeats, func(t *testing.T, p *phone, _ *fabrictest.Fabric) {
		for range 2 {
			if _, err := p.ask("Hi"); err != nil {
				t.Fatal(err)
			}
			p.settle()
		}
		known.Issue(t, p.freeDraws() > 1, "a question and its retry made %d draws", p.freeDraws())
	})
}
