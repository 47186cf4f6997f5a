package draw

import (
	"fmt"
	"testing"
	"time"

	"pgregory.net/rapid"

	"larchmere.example/blindlot/internal/wire/timing"
)

// counting picks seats 0, 1, 2 and so on, so a seat's number says which draw it was.
type counting struct {
	draws  uint32
	barred map[uint32]bool
}

func (*counting) Live() int { return 1 << 30 }

func (c *counting) Roster() int { return c.Live() }

func (*counting) Scarce(Pick) bool { return false }

func (*counting) Pool() PoolID { return 0 }

func (c *counting) Pick() Pick {
	c.draws++
	return Pick{Seat: c.draws - 1}
}

func (c *counting) Follow(p Pick) (Pick, bool) { return p, !c.barred[p.Seat] }

// A phone drives a State the way that the client does.
type phone struct {
	State
	lot counting
	now time.Time
}

func newPhone() *phone {
	return &phone{State: State{Budget: MaxBudget}, lot: counting{barred: map[uint32]bool{}}, now: time.Unix(1_800_000_000, 0)}
}

func single(n int) Content { return Single("/v1/ask", fmt.Append(nil, n)) }

func (p *phone) pass(d time.Duration) { p.now = p.now.Add(d) }

func (p *phone) verify() { p.Verified(&p.lot, p.now, p.now) }

func (p *phone) ask(c Content) (Seating, time.Duration) {
	if q := p.Claim(c, p.now); q.Kind != None {
		return q, 0
	}
	p.verify()
	return p.Begin(c, &p.lot, p.now, p.now)
}

func (p *phone) end(q Seating, how Ending) { p.End(q, how, p.now) }

func (p *phone) move(q Seating) (Seating, bool) { return p.Move(q, &p.lot, 0, p.now) }

func (p *phone) run(t *testing.T, n int, how Ending) {
	t.Helper()
	q, wait := p.ask(single(n))
	if q.Kind == None {
		p.pass(wait)
		q, _ = p.ask(single(n))
	}
	if q.Kind == None {
		t.Fatalf("question %d has no seat after waiting %v", n, wait)
	}
	p.end(q, how)
}

func (p *phone) prepare() bool {
	_, ok := p.Prepare(&p.lot, p.now, p.now)
	return ok
}

func (p *phone) want(t *testing.T, n int, seat uint32, kind Kind) Seating {
	t.Helper()
	return p.wantOf(t, single(n), seat, kind)
}

func (p *phone) wantOf(t *testing.T, c Content, seat uint32, kind Kind) Seating {
	t.Helper()
	q, _ := p.ask(c)
	if q.Kind != kind || q.Seat != seat {
		t.Fatalf("got seat %d of kind %d, want seat %d of kind %d", q.Seat, q.Kind, seat, kind)
	}
	return q
}

func TestBudgetStartsAtFourAndEarnsOnlyByQuestions(t *testing.T) {
	p := newPhone()
	redraws := func(n int) (paid int) {
		at, _ := p.ask(single(n))
		for ok := true; ok; {
			if at, ok = p.move(at); ok {
				paid++
			}
		}
		p.end(at, Answered)
		return paid
	}
	if got := redraws(0); got != 4 {
		t.Fatalf("a new device made %d redraws", got)
	}
	p.pass(1000 * time.Hour)
	for n := 1; n <= 64; n++ {
		want := 0
		if n%32 == 0 {
			want = 1
		}
		if got := redraws(n); got != want {
			t.Fatalf("question %d made %d redraws, want %d", n, got, want)
		}
	}
}

func TestRetryStartsAtTheLastSeatForADayFromTheFirstFailure(t *testing.T) {
	p := newPhone()
	at, _ := p.move(p.want(t, 1, 0, Free))
	p.end(at, Abandoned)
	budget := p.Budget

	p.pass(TieLife)
	p.end(p.want(t, 1, 1, Retry), Unanswered)
	if p.Budget != budget {
		t.Error("a retry earned budget")
	}
	p.pass(time.Second)
	p.end(p.want(t, 1, 2, Free), Answered)
	p.want(t, 1, 3, Free)
}

func TestIdenticalQuestionsInFlightShareTheirDraws(t *testing.T) {
	p := newPhone()
	first, second := p.want(t, 1, 0, Free), p.want(t, 1, 0, Retry)
	first, _ = p.move(first)
	second, paid := p.move(second)
	if paid || second.Pick != first.Pick {
		t.Fatalf("the second moved to %v (paid: %v), the first to %v", second, paid, first)
	}
	p.end(first, Answered)
	p.end(second, Unanswered)
	p.want(t, 1, 1, Retry)
}

func TestQuestionOfADeadProcessIsRemembered(t *testing.T) {
	p := newPhone()
	p.want(t, 1, 0, Free)
	p.pass(MaxFlight + TieLife)
	if !p.prepare() {
		t.Error("it kept Prepare from drawing for good")
	}
	p.want(t, 1, 0, Retry)
}

func TestPreparedDraw(t *testing.T) {
	t.Run("goes to the first new question", func(t *testing.T) {
		p := newPhone()
		if !p.prepare() || p.prepare() {
			t.Fatal("want one draw from two calls")
		}
		p.pass(timing.PreparedHold)
		p.want(t, 1, 0, Prepared)
		if p.prepare() {
			t.Fatal("drew with a question in flight")
		}
		p.want(t, 2, 1, Free)
	})
	t.Run("is dropped when unused", func(t *testing.T) {
		p := newPhone()
		p.prepare()
		p.pass(timing.PreparedHold + time.Millisecond)
		p.want(t, 1, 1, Free)
	})
	t.Run("outlasts a retry that the servers stall", func(t *testing.T) {
		p := newPhone()
		p.run(t, 1, Unanswered)
		p.prepare()
		at := p.want(t, 1, 0, Retry)
		p.pass(time.Minute)
		p.end(at, Answered)
		p.want(t, 2, 1, Prepared)
	})
	t.Run("outlasts another process's question that the servers stall", func(t *testing.T) {
		p := newPhone()
		at := p.want(t, 1, 0, Free)
		p.pass(othersFlight)
		p.prepare()
		p.pass(time.Minute) // they dislike that draw, and would end the question once there is one that they like
		p.prepare()
		p.end(at, Answered)
		p.want(t, 2, 1, Prepared)
	})
	t.Run("outlasts a clock that goes back", func(t *testing.T) {
		p := newPhone()
		p.prepare()
		p.pass(-time.Hour)
		p.want(t, 1, 0, Prepared)
	})
}

func TestClockJumpsGiveNoFreeDraw(t *testing.T) {
	p := newPhone()
	truth := p.now
	p.End(p.want(t, 1, 0, Free), Unanswered, truth.Add(-2*TieLife))
	p.end(p.want(t, 1, 0, Retry), Unanswered)

	ahead := truth.Add(2 * TieLife)
	if q := p.Claim(single(1), ahead); q.Kind != None {
		t.Fatalf("Claim gave kind %d", q.Kind)
	}
	if q := p.DrawAhead(single(1), &p.lot, ahead); q.Kind != None {
		t.Fatalf("DrawAhead gave kind %d", q.Kind)
	}
	if q, _ := p.Begin(single(1), &p.lot, ahead, truth.Add(2*time.Minute)); q.Kind != Retry {
		t.Fatalf("two minutes later by the witnesses, Begin gave kind %d", q.Kind)
	}
}

func TestADrawMadeWhileAQuestionWaitsForItsViewIsPinned(t *testing.T) {
	p := newPhone()
	p.Claim(single(1), p.now)
	p.prepare() // in another process
	q, _ := p.Begin(single(1), &p.lot, p.now, p.now)
	if q.Kind != Free {
		t.Fatalf("the servers chose that it got a draw of kind %d", q.Kind)
	}
	p.pass(time.Minute)
	p.end(q, Answered)
	p.want(t, 2, 0, Prepared)
}

func TestDrawingAheadSetsARedrawAsideUntilAViewIsVerified(t *testing.T) {
	p := newPhone()
	for n, want := range []Kind{Ahead, Ahead, Ahead, None} {
		if q := p.DrawAhead(single(n), &p.lot, p.now); q.Kind != want {
			t.Fatalf("question %d got kind %d, with a budget of %d", n, q.Kind, p.Budget)
		}
	}
	p.verify()
	if p.Budget != MaxBudget || p.Aside != 0 {
		t.Fatalf("after the view the budget is %d, with %d aside", p.Budget, p.Aside)
	}
	p.want(t, 0, 0, Retry)
}

func TestASeatBarredForTenMinutesOverdrawsTheBudget(t *testing.T) {
	p := newPhone()
	p.Budget = 0
	q := p.want(t, 1, 0, Free)
	p.lot.barred[0] = true
	p.verify()
	p.pass(OverdraftAfter - time.Second)
	delete(p.lot.barred, 0)
	p.verify() // which starts the ten minutes again

	for moves := range 5 {
		p.lot.barred[q.Seat] = true
		p.verify()
		p.pass(OverdraftAfter - time.Second)
		if _, paid := p.move(q); paid {
			t.Fatal("it overdrew a second early")
		}
		p.pass(time.Second)
		moved, paid := p.move(q)
		if paid != (moves < 4) {
			t.Fatalf("move %d: paid is %v, and the budget %d", moves, paid, p.Budget)
		}
		q = moved
	}
}

func TestAlarmInARow(t *testing.T) {
	p := newPhone()
	for n := range 100 {
		p.run(t, 1000+n, Abandoned)
		p.run(t, 0, Unanswered) // retries of one question count once
	}
	for n := 1; n < AlarmRun; n++ {
		if p.Alarm.Raised() {
			t.Fatalf("raised after %d questions", n)
		}
		p.run(t, n, Unanswered)
	}
	for n, seconds := range []time.Duration{1, 2, 4, 8, 16, 30, 30} {
		if _, wait := p.ask(single(100 + n)); wait != seconds*time.Second || p.prepare() {
			t.Fatalf("draw %d waits %v, want %d s", n, wait, seconds)
		}
		p.run(t, 100+n, Unanswered)
	}
	p.pass(-time.Hour)
	if _, wait := p.ask(single(200)); wait != maxSpacing {
		t.Fatalf("after the clock went back the wait is %v", wait)
	}
	for n := range 7 {
		p.run(t, 300+n, Answered)
	}
	if p.Alarm.Raised() {
		t.Fatal("still raised after seven answers")
	}
}

func TestAlarmByRate(t *testing.T) {
	for _, tc := range []struct {
		failed, of int
		raised     bool
	}{{7, 8, true}, {1, 2, true}, {1, 4, false}, {7, 32, false}} {
		p, raised := newPhone(), false
		for n := range 200 {
			how := Answered
			if n%tc.of < tc.failed {
				how = Unanswered
			}
			p.run(t, n, how)
			raised = raised || p.Alarm.Raised()
		}
		if raised != tc.raised {
			t.Errorf("%d failures in %d: raised = %v", tc.failed, tc.of, raised)
		}
	}
}

func TestAnsweredRetriesRaiseNoAlarm(t *testing.T) {
	p := newPhone()
	for n := range 200 {
		p.run(t, n, Unanswered)
		p.run(t, n, Answered)
	}
	if p.Alarm.Score != 0 {
		t.Fatalf("score is %d", p.Alarm.Score)
	}
}

// Whatever the order of turns, moves, endings, bars and time, the draws that questions use
// number at most 8 + n·33/32, where n counts the questions that a separate model calls new chats.
func TestDrawBound(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		var (
			p       = newPhone()
			flights []Seating
			chats   []*chat
			used    = map[uint32]bool{}
		)
		some := func(t *rapid.T, n int) int {
			if n == 0 {
				t.Skip()
			}
			return rapid.IntRange(0, n-1).Draw(t, "which")
		}
		ask := func(c *chat, ahead bool) bool {
			q := p.Claim(c.content(), p.now)
			if q.Kind == None && ahead {
				q = p.DrawAhead(c.content(), &p.lot, p.now)
			}
			if q.Kind == None {
				q, _ = p.Begin(c.content(), &p.lot, p.now, p.now)
			}
			if q.Kind != None {
				used[q.Seat] = true
				flights = append(flights, q)
			}
			return q.Kind != None
		}
		start := p.now
		t.Repeat(map[string]func(*rapid.T){
			"open": func(t *rapid.T) {
				c := newChat(fmt.Sprint(rapid.IntRange(0, 3).Draw(t, "opening")))
				c.name = fmt.Sprint(len(chats))
				if ask(c, rapid.Bool().Draw(t, "ahead")) {
					chats = append(chats, c)
				}
			},
			"go on": func(t *rapid.T) {
				c := chats[some(t, len(chats))]
				c.say(fmt.Sprint(rapid.IntRange(0, 3).Draw(t, "words")))
				ask(c, rapid.Bool().Draw(t, "ahead"))
			},
			"move": func(t *rapid.T) {
				f := &flights[some(t, len(flights))]
				*f, _ = p.move(*f)
				used[f.Seat] = true
			},
			"end": func(t *rapid.T) {
				i := some(t, len(flights))
				p.end(flights[i], Ending(rapid.IntRange(0, int(Settled)).Draw(t, "how")))
				flights = append(flights[:i], flights[i+1:]...)
			},
			"bar":     func(t *rapid.T) { p.lot.barred[flights[some(t, len(flights))].Seat] = true },
			"verify":  func(*rapid.T) { p.verify() },
			"crash":   func(*rapid.T) { flights = nil },
			"prepare": func(*rapid.T) { p.prepare() },
			"wait": func(t *rapid.T) {
				if p.now.Sub(start) < TieIdle-OverdraftAfter {
					p.pass(time.Duration(rapid.IntRange(0, 600).Draw(t, "s")) * time.Second)
				}
			},
			"": func(t *rapid.T) {
				if len(used)*32 > 8*32+len(chats)*33 || p.Budget < MinBudget || p.Budget+p.Aside*Unit > MaxBudget {
					t.Fatalf("%d chats used %d draws, and the budget is %d", len(chats), len(used), p.Budget)
				}
			},
		})
	})
}
