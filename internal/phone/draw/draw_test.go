package draw

import (
	"testing"
	"time"

	"pgregory.net/rapid"
)

// counting picks seats 0, 1, 2 and so on, so a seat's number says which draw it was.
type counting struct{ draws uint32 }

func (*counting) Live() int      { return 1 << 30 }
func (c *counting) Pick() uint32 { c.draws++; return c.draws - 1 }

// A phone drives a State the way that the client does.
type phone struct {
	State
	lot counting
	now time.Time
}

func newPhone() *phone { return &phone{State: New(), now: time.Unix(1_800_000_000, 0)} }

func digest(n int) Digest { return Digest{byte(n), byte(n >> 8), byte(n >> 16)} }

func (p *phone) pass(d time.Duration) { p.now = p.now.Add(d) }

func (p *phone) ask(n int) (Pick, Kind, time.Duration) {
	if pick, kind := p.Claim(digest(n), p.now); kind != None {
		return pick, kind, 0
	}
	return p.Begin(digest(n), &p.lot, p.now, p.now)
}

func (p *phone) run(t *testing.T, n int, how Ending) Pick {
	t.Helper()
	pick, kind, wait := p.ask(n)
	if kind == None {
		p.pass(wait)
		pick, kind, _ = p.ask(n)
	}
	if kind == None {
		t.Fatalf("question %d has no seat after waiting %v", n, wait)
	}
	p.End(digest(n), pick, how, p.now)
	return pick
}

func (p *phone) prepare() bool {
	_, ok := p.Prepare(&p.lot, p.now, p.now)
	return ok
}

func (p *phone) want(t *testing.T, n int, seat uint32, kind Kind) Pick {
	t.Helper()
	pick, got, _ := p.ask(n)
	if got != kind || pick.Seat != seat {
		t.Fatalf("question %d got seat %d of kind %d, want seat %d of kind %d", n, pick.Seat, got, seat, kind)
	}
	return pick
}

func TestBudgetStartsAtFourAndEarnsOnlyByQuestions(t *testing.T) {
	p := newPhone()
	redraws := func(n int) (paid int) {
		at, _, _ := p.ask(n)
		for ok := true; ok; {
			if at, ok = p.Move(digest(n), at, &p.lot, 0, p.now); ok {
				paid++
			}
		}
		p.End(digest(n), at, Answered, p.now)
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

func TestRetryStartsAtTheLastSeatForTenMinutes(t *testing.T) {
	p := newPhone()
	at := p.want(t, 1, 0, Free)
	at, _ = p.Move(digest(1), at, &p.lot, 0, p.now)
	p.End(digest(1), at, Abandoned, p.now)
	budget := p.Budget

	p.pass(RememberFor)
	p.End(digest(1), p.want(t, 1, 1, Retry), Unanswered, p.now)
	if p.Budget != budget {
		t.Error("a retry earned budget")
	}
	p.pass(RememberFor + time.Second)
	p.End(digest(1), p.want(t, 1, 2, Free), Answered, p.now)
	p.want(t, 1, 3, Free)
}

func TestIdenticalQuestionsInFlightShareTheirDraws(t *testing.T) {
	p := newPhone()
	first, second := p.want(t, 1, 0, Free), p.want(t, 1, 0, Retry)
	first, _ = p.Move(digest(1), first, &p.lot, 0, p.now)
	second, paid := p.Move(digest(1), second, &p.lot, 0, p.now)
	if paid || second != first {
		t.Fatalf("the second moved to %v (paid: %v), the first to %v", second, paid, first)
	}
	p.End(digest(1), first, Answered, p.now)
	p.End(digest(1), second, Unanswered, p.now)
	p.want(t, 1, 1, Retry)
}

func TestQuestionOfADeadProcessIsRemembered(t *testing.T) {
	p := newPhone()
	p.want(t, 1, 0, Free)
	p.pass(MaxFlight + RememberFor)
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
		p.pass(HoldFor)
		p.want(t, 1, 0, Prepared)
		if p.prepare() {
			t.Fatal("drew with a question in flight")
		}
		p.want(t, 2, 1, Free)
	})
	t.Run("is dropped when unused", func(t *testing.T) {
		p := newPhone()
		p.prepare()
		p.pass(HoldFor + time.Millisecond)
		p.want(t, 1, 1, Free)
	})
	t.Run("outlasts a retry that the servers stall", func(t *testing.T) {
		p := newPhone()
		p.run(t, 1, Unanswered)
		p.prepare()
		at := p.want(t, 1, 0, Retry)
		p.pass(time.Minute)
		p.End(digest(1), at, Answered, p.now)
		p.want(t, 2, 1, Prepared)
	})
	t.Run("outlasts another process's question that the servers stall", func(t *testing.T) {
		p := newPhone()
		at := p.want(t, 1, 0, Free)
		p.pass(othersFlight)
		p.prepare()
		p.pass(time.Minute) // they dislike that draw, and would end the question once there is one that they like
		p.prepare()
		p.End(digest(1), at, Answered, p.now)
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
	at := p.want(t, 1, 0, Free)
	p.End(digest(1), at, Unanswered, truth.Add(-time.Hour))
	p.End(digest(1), p.want(t, 1, 0, Retry), Unanswered, truth)

	ahead := truth.Add(RememberFor + time.Minute)
	if _, kind := p.Claim(digest(1), ahead); kind != None {
		t.Fatalf("Claim gave kind %d", kind)
	}
	if _, kind, _ := p.Begin(digest(1), &p.lot, ahead, truth.Add(2*time.Minute)); kind != Retry {
		t.Fatalf("two minutes later by the witnesses, Begin gave kind %d", kind)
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
		if _, _, wait := p.ask(100 + n); wait != seconds*time.Second || p.prepare() {
			t.Fatalf("draw %d waits %v, want %d s", n, wait, seconds)
		}
		p.run(t, 100+n, Unanswered)
	}
	p.pass(-time.Hour)
	if _, _, wait := p.ask(200); wait != maxSpacing {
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

func TestFullMemoryDelaysInsteadOfForgetting(t *testing.T) {
	p := newPhone()
	for n := range MaxRemembered {
		p.run(t, n, Abandoned)
	}
	p.want(t, MaxRemembered, 0, None)
	p.want(t, 0, 0, Retry)
}

// Whatever the order of questions, moves, endings and time, the draws that questions use
// number at most 4 + n·33/32, where n counts the questions that a separate model calls new.
func TestDrawBound(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		type flight struct {
			n  int
			at Pick
		}
		var (
			p         = newPhone()
			flights   []flight
			retryTill = map[int]time.Time{}
			used      = map[uint32]bool{}
			questions int
		)
		some := func(t *rapid.T) int {
			if len(flights) == 0 {
				t.Skip()
			}
			return rapid.IntRange(0, len(flights)-1).Draw(t, "flight")
		}
		t.Repeat(map[string]func(*rapid.T){
			"ask": func(t *rapid.T) {
				n := rapid.IntRange(0, 5).Draw(t, "question")
				at, kind, _ := p.ask(n)
				if kind == None {
					return
				}
				if p.now.After(retryTill[n]) {
					questions++
				}
				retryTill[n] = p.now.Add(RememberFor)
				used[at.Seat] = true
				flights = append(flights, flight{n, at})
			},
			"move": func(t *rapid.T) {
				f := &flights[some(t)]
				f.at, _ = p.Move(digest(f.n), f.at, &p.lot, 0, p.now)
				used[f.at.Seat] = true
			},
			"end": func(t *rapid.T) {
				i, how := some(t), Ending(rapid.IntRange(0, 2).Draw(t, "how"))
				p.End(digest(flights[i].n), flights[i].at, how, p.now)
				retryTill[flights[i].n] = p.now.Add(RememberFor)
				if how == Answered {
					delete(retryTill, flights[i].n)
				}
				flights = append(flights[:i], flights[i+1:]...)
			},
			"crash":   func(*rapid.T) { flights = nil },
			"prepare": func(*rapid.T) { p.prepare() },
			"wait":    func(t *rapid.T) { p.pass(time.Duration(rapid.IntRange(0, 400).Draw(t, "s")) * time.Second) },
			"": func(t *rapid.T) {
				if len(used)*32 > 4*32+questions*33 || p.Budget < 0 || p.Budget > MaxBudget {
					t.Fatalf("%d questions used %d draws, and the budget is %d", questions, len(used), p.Budget)
				}
			},
		})
	})
}
