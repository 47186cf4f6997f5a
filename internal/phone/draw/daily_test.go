package draw

import (
	"fmt"
	"math"
	"math/rand/v2"
	"testing"
	"time"

	"pgregory.net/rapid"

	"larchmere.example/blindlot/internal/wire/timing"
)

// unnamed is a chat request of Ann's that has no name.
func unnamed(words string) Content { return newChat(words).under("").From(ann) }

func TestASendersSeatLastsADayFromItsDrawWhateverIsSaidOrHeard(t *testing.T) {
	p := newPhone()
	p.Budget = 0
	p.end(p.wantOf(t, unnamed("Hi"), 0, Free), Answered)
	for n := range 12 {
		p.pass(2 * time.Hour)
		p.end(p.wantOf(t, unnamed(fmt.Sprint(n%2)), 0, Later), Ending(n%4))
	}
	if len(p.Ties) != 1 || p.Budget != 1 {
		t.Errorf("the day left %d ties, and earned %d", len(p.Ties), p.Budget)
	}
	if q, _ := p.Begin(unnamed("Hi"), &p.lot, p.now.Add(time.Hour), p.now.Add(-time.Hour)); q.Kind != Later {
		t.Error("the phone's clock alone ended the day")
	}
	p.pass(time.Second)
	p.wantOf(t, unnamed("1"), 1, Free)
}

func TestASendersSeatIsSharedWithNoOtherKindOfCall(t *testing.T) {
	p := newPhone()
	p.breakOff(p.wantOf(t, newChat("Hi").under("a").From(ann), 0, Free))
	p.breakOff(p.wantOf(t, unnamed("Hi"), 1, Free))
	p.wantOf(t, newChat("Hi").under("b").From(ann), 0, Retry)
	p.wantOf(t, single(0).From(ann), 2, Free)
	p.wantOf(t, unnamed("Hi").From(bob), 3, Free)
}

func TestSendersShareSlotsAndNoneIsForgotten(t *testing.T) {
	p, seats := newPhone(), map[int]uint32{}
	for round := range 2 {
		for n := range SenderSlots + 1 {
			q, _ := p.Begin(unnamed("Hi").From(hash{1, byte(n), byte(n >> 8)}), &p.lot, p.now, p.now)
			if round == 1 && q.Seat != seats[n] {
				t.Fatalf("sender %d went from seat %d to %d", n, seats[n], q.Seat)
			}
			seats[n] = q.Seat
		}
	}
	if len(p.Ties) > SenderSlots || len(p.Ties) < SenderSlots/2 {
		t.Errorf("there are %d ties", len(p.Ties))
	}
}

func TestASendersSeatIsLeftTwiceAtMost(t *testing.T) {
	p := newPhone()
	q, other := p.wantOf(t, unnamed("Hi"), 0, Free), p.wantOf(t, unnamed("Hello"), 0, Later)
	for moves := range 4 {
		p.lot.barred[q.Seat] = true
		p.verify()
		p.pass(OverdraftAfter)
		var paid bool
		if q, paid = p.move(q); paid != (moves < MaxDailyMoves) {
			t.Fatalf("move %d: paid is %v", moves, paid)
		}
	}
	if other, paid := p.move(other); paid || other.Seat != q.Seat {
		t.Errorf("another request of the sender's moved to seat %d (paid: %v)", other.Seat, paid)
	}
}

func TestNeitherKindOfChatMovesWithWhatTheOtherEarned(t *testing.T) {
	senders := func(n int) Content { return unnamed("Hi").From(hash{3, byte(n)}) }
	for name, kind := range map[string][2]func(int) Content{"senders": {senders, single}, "other calls": {single, senders}} {
		p := newPhone()
		for n := range MaxMoves {
			q, _ := p.ask(kind[0](n))
			q, _ = p.move(q)
			p.end(q, Answered)
		}
		for n := range 200 {
			q, _ := p.ask(kind[1](n))
			p.end(q, Answered)
		}
		q, _ := p.ask(kind[0](MaxMoves))
		if _, paid := p.move(q); paid || p.Budget != MaxBudget {
			t.Errorf("%s: paid is %v, with a budget of %d", name, paid, p.Budget)
		}
	}
}

func TestARequestThatOutlivesItsSendersDayProlongsNothing(t *testing.T) {
	p := newPhone()
	p.wantOf(t, unnamed("Hi"), 0, Free)
	p.pass(TieLife)
	slow, failing := p.wantOf(t, unnamed("slow"), 0, Later), p.wantOf(t, unnamed("failing"), 0, Later)
	p.pass(time.Minute)
	p.verify()
	if p.end(slow, Unanswered); len(p.Ties) > 0 {
		t.Fatal("its end brought the seat back")
	}
	if moved, paid := p.move(failing); paid || moved.Seat != 1 {
		t.Errorf("it moved to seat %d (paid: %v)", moved.Seat, paid)
	}
	p.wantOf(t, unnamed("Hi"), 1, Later)
}

func TestOnlyTheFirstRequestOfASendersDayTakesAPreparedDraw(t *testing.T) {
	p := newPhone()
	p.prepare()
	p.end(p.wantOf(t, unnamed("Hi"), 0, Prepared), Answered)
	p.pass(timing.PreparedHold)
	p.prepare()
	p.end(p.wantOf(t, unnamed("Hi"), 0, Later), Answered)
	p.want(t, 0, 2, Free)
}

// atFloor is a pool with 60% of its roster live.
type atFloor struct{ *counting }

func (atFloor) Live() int   { return 600 }
func (atFloor) Roster() int { return 1000 }

func TestAManifestAtTheFloorServesASenderForNineDays(t *testing.T) {
	p, days := newPhone(), 0
	for ; days < 100; days++ {
		if q, _ := p.Begin(unnamed("Hi"), atFloor{&p.lot}, p.now, p.now); q.Kind == None {
			break
		}
		p.pass(TieLife + time.Second)
	}
	if days != 9 || p.Excess.Sum != 0 {
		t.Errorf("it served for %d days, and cost named chats %d", days, p.Excess.Sum)
	}
}

// Whatever the servers do, d days make at most 8 + d·33/32 draws and 3 each, though other calls earn all the while.
func TestDailyDrawBound(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		p, days, asked := newPhone(), 0, 0
		all, today := map[uint32]bool{}, map[uint32]bool{}
		t.Repeat(map[string]func(*rapid.T){
			"ask": func(t *rapid.T) {
				q, _ := p.ask(unnamed(fmt.Sprint(rapid.IntRange(0, 2).Draw(t, "words"))))
				if q.Kind == None {
					return
				}
				if q.Kind != Later {
					days++
					clear(today)
				}
				for range rapid.IntRange(1, 4).Draw(t, "tries") {
					all[q.Seat], today[q.Seat], p.lot.barred[q.Seat] = true, true, rapid.Bool().Draw(t, "barred")
					q, _ = p.move(q)
					all[q.Seat], today[q.Seat] = true, true
				}
				p.end(q, Ending(rapid.IntRange(0, int(Settled)).Draw(t, "how")))
			},
			"earn elsewhere": func(*rapid.T) {
				for range Unit {
					asked++
					q, _ := p.ask(single(asked))
					p.end(q, Answered)
				}
			},
			"prepare": func(*rapid.T) { p.prepare() },
			"wait": func(t *rapid.T) {
				p.pass(rapid.SampledFrom([]time.Duration{time.Minute, OverdraftAfter, 9 * time.Hour, TieLife}).Draw(t, "for"))
			},
			"": func(t *rapid.T) {
				if elapsed := int(p.now.Sub(newPhone().now) / TieLife); days > 1+elapsed || len(today) > 3 || len(all)*32 > 8*32+days*33 {
					t.Fatalf("%d free draws in %d days met %d seats, %d of them today", days, elapsed, len(all), len(today))
				}
			},
		})
	})
}

// hourly is a schedule whose shift in hour h has the seats from [h][0] up to [h][1]. Its lot is that of one hour.
type hourly struct {
	counting
	shifts [][2]uint32
	hour   int
	random *rand.Rand
}

func (h *hourly) at(t time.Time) [2]uint32 { return h.shifts[t.Sub(newPhone().now)/time.Hour] }

func (h *hourly) Has(seat uint32, t time.Time) bool { return h.at(t)[0] <= seat && seat < h.at(t)[1] }
func (h *hourly) Differs(a, b time.Time) bool       { return h.at(a) != h.at(b) }

func (h *hourly) Pick() Pick {
	shift := h.shifts[h.hour]
	return Pick{Seat: shift[0] + h.random.Uint32N(shift[1]-shift[0]), Rostered: newPhone().now.Add(time.Duration(h.hour) * time.Hour)}
}

func TestASendersSeatStaysUniformThroughShiftsAndMovesNoMoreThanItMust(t *testing.T) {
	const devices = 4000
	schedule := &hourly{shifts: [][2]uint32{{0, 4}, {0, 10}, {0, 10}, {5, 10}}, random: rand.New(rand.NewPCG(1, 2))}
	var seated [4][10]float64
	var moved [4]float64
	for range devices {
		p := newPhone()
		for schedule.hour = 0; schedule.hour < len(schedule.shifts); schedule.hour++ {
			for range 2 { // The second request finds nothing left to follow.
				if tie := p.SendersTie(unnamed("Hi")); tie != nil && p.FollowShift(tie, schedule, schedule, p.now, p.now) {
					moved[schedule.hour]++
				}
			}
			q, _ := p.Begin(unnamed("Hi"), schedule, p.now, p.now)
			seated[schedule.hour][q.Seat]++
			p.pass(time.Hour)
		}
		if p.Budget != MaxBudget || p.Ties[0].Moves > 0 {
			t.Fatal("a shift cost a redraw")
		}
	}
	for hour, want := range []float64{0, 0.6, 0, 0.5} {
		shift := schedule.shifts[hour]
		if math.Abs(moved[hour]/devices-want) > 0.03 {
			t.Errorf("hour %d moved %v of %d senders", hour, moved[hour], devices)
		}
		for seat := shift[0]; seat < shift[1]; seat++ {
			if share := seated[hour][seat] / devices * float64(shift[1]-shift[0]); math.Abs(share-1) > 0.15 {
				t.Errorf("in hour %d seat %d had %.2f times its share", hour, seat, share)
			}
		}
	}
}
