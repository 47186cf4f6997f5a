package admit

import (
	"container/heap"
	"math/rand/v2"
	"net/netip"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"larchmere.example/blindlot/internal/phone/question"
	"larchmere.example/blindlot/internal/wire/refusal"
)

// This file plays phones' own state machines against the Gates of two relays, whose CPU is a model. The costs are about a real
// relay's, on a core that is a sixth as fast. The capacity is what they would answer with all their CPU.
const (
	slowdown      = 6
	crowdRefusal  = 15 * time.Microsecond * slowdown
	crowdHello    = 250 * time.Microsecond * slowdown
	crowdAnswer   = 550 * time.Microsecond * slowdown
	crowdCapacity = 2 * float64(time.Second) / float64(crowdHello+crowdAnswer)
	crowdTrip     = 60 * time.Millisecond
)

var crowdRelays = []string{"A", "B"}

type event struct {
	at time.Time
	do func()
}

type agenda []event

func (a agenda) Len() int           { return len(a) }
func (a agenda) Less(i, j int) bool { return a[i].at.Before(a[j].at) }
func (a agenda) Swap(i, j int)      { a[i], a[j] = a[j], a[i] }
func (a *agenda) Push(e any)        { *a = append(*a, e.(event)) }
func (a *agenda) Pop() any {
	last := (*a)[len(*a)-1]
	*a = (*a)[:len(*a)-1]
	return last
}

// A fate is what became of a question that was asked so long after the start.
type fate struct {
	at, took time.Duration
	admitted bool
}

type crowd struct {
	start  time.Time
	agenda agenda
	dice   *rand.Rand
	relays map[string]*modelRelay
	fates  []fate
}

func (c *crowd) after(d time.Duration, do func()) { heap.Push(&c.agenda, event{time.Now().Add(d), do}) }

// A modelRelay does its jobs in order. Each is told how long it has waited, and returns what it costs.
type modelRelay struct {
	*rig
	crowd *crowd
	jobs  []job
	// These are of the jobs of this tick.
	spent, waited, done time.Duration
	busy                float64
}

type job struct {
	came time.Time
	do   func(waited time.Duration) time.Duration
}

func (r *modelRelay) add(do func(waited time.Duration) time.Duration) {
	if r.jobs = append(r.jobs, job{time.Now(), do}); len(r.jobs) == 1 {
		r.work()
	}
}

func (r *modelRelay) spend(d time.Duration) { r.add(func(time.Duration) time.Duration { return d }) }

// answer spends the rest of an admitted question's cost.
func (r *modelRelay) answer() {
	const chunks = 3
	for range chunks {
		r.crowd.after(time.Duration(r.crowd.dice.Int64N(int64(4*time.Second))), func() { r.spend(crowdAnswer / chunks) })
	}
}

func (r *modelRelay) work() {
	waited := time.Since(r.jobs[0].came)
	cost := r.jobs[0].do(waited)
	r.spent, r.waited, r.done = r.spent+cost, r.waited+waited, r.done+1
	r.crowd.after(cost, func() {
		if r.jobs = r.jobs[1:]; len(r.jobs) > 0 {
			r.work()
		}
	})
}

func (r *modelRelay) tick() {
	r.busy += (min(ratio(r.spent, Tick), 1) - r.busy) / busyTicks
	r.lag = r.waited / max(r.done, 1)
	r.spent, r.waited, r.done = 0, 0, 0
	r.step(Reading{Busy: r.busy})
	r.crowd.after(Tick, r.tick)
}

// A caller drives one question until a relay lets it in, or it gives up.
type caller struct {
	*crowd
	source  netip.Addr
	machine *question.Machine
	facts   question.Facts
	began   time.Time
	open    map[question.ID]bool
	wakes   int
}

func (c *crowd) ask() {
	jitter := func(d time.Duration) time.Duration { return time.Duration(c.dice.Int64N(int64(max(d, 0)) + 1)) }
	p := &caller{crowd: c, began: time.Now(), open: map[question.ID]bool{}, facts: question.Facts{Relays: len(crowdRelays), Trip: crowdTrip}}
	p.source = anyPhone(c.dice)
	p.machine = question.New(question.Call{Jitter: jitter}, p.began)
	p.step()
}

func (p *caller) end(admitted bool) {
	p.fates = append(p.fates, fate{p.began.Sub(p.start), time.Since(p.began), admitted})
	p.wakes++
	clear(p.open)
}

func (p *caller) step() {
	for p.wakes++; ; {
		switch action := p.machine.Next(time.Now(), p.facts).(type) {
		case question.Send:
			p.send(action)
		case question.Drop:
			delete(p.open, action.ID)
		case question.Wait:
			wake := p.wakes
			p.after(time.Until(action.Until), func() {
				if wake == p.wakes {
					p.step()
				}
			})
			return
		default:
			p.end(false)
			return
		}
	}
}

func (p *caller) send(s question.Send) {
	names := slices.DeleteFunc(slices.Clone(crowdRelays), func(name string) bool { return slices.Contains(s.Avoid, name) })
	if len(names) == 0 {
		names = s.Avoid[:1]
	}
	name := names[p.dice.IntN(len(names))]
	p.machine.Sent(s.ID, name, false)
	p.open[s.ID] = true
	r := p.relays[name]
	r.add(func(waited time.Duration) time.Duration {
		cost := crowdRefusal
		paid, wait, ok := r.Handshake(p.source, s.Priority, waited)
		if ok {
			cost = crowdHello
			wait, ok = r.Admit(p.source, s.ViewPriority, paid)
		}
		p.after(crowdTrip, func() { p.hear(s.ID, r, wait, ok) })
		return cost
	})
}

func (p *caller) hear(id question.ID, r *modelRelay, wait int, admitted bool) {
	switch {
	case !p.open[id]:
	case admitted:
		p.end(true)
		r.answer()
	default:
		p.facts.Strained = true
		delete(p.open, id)
		p.machine.Failed(time.Now(), p.facts, id, question.Fault{Cause: question.Overloaded, Err: ErrOverloaded, RetryAfter: time.Duration(wait) * time.Second})
		p.step()
	}
}

// A stage offers a multiple of the capacity. It may begin with a stall of every relay.
type stage struct {
	load          float64
	length, stall time.Duration
	// One host also offers hostLoad, and states claim.
	hostLoad float64
	claim    refusal.Priority
}

// flood sends one host's hellos until the given time. Each that passes costs a whole answer.
func (c *crowd) flood(s stage, until time.Time) {
	if !time.Now().Before(until) {
		return
	}
	r := c.relays[crowdRelays[c.dice.IntN(len(crowdRelays))]]
	r.add(func(waited time.Duration) time.Duration {
		paid, _, ok := r.Handshake(host, s.claim, waited)
		if !ok {
			return crowdRefusal
		}
		if _, ok := r.Admit(host, s.claim, paid); ok {
			r.answer()
		}
		return crowdHello
	})
	c.after(c.gap(s.hostLoad), func() { c.flood(s, until) })
}

// gap returns the time to the next arrival, at a multiple of the capacity.
func (c *crowd) gap(load float64) time.Duration {
	return time.Duration(c.dice.ExpFloat64() / load / crowdCapacity * float64(time.Second))
}

// offer asks questions at a multiple of the capacity until the given time.
func (c *crowd) offer(load float64, until time.Time) {
	if time.Now().Before(until) {
		c.ask()
		c.after(c.gap(load), func() { c.offer(load, until) })
	}
}

// play returns the fate of every question. It needs a simulated clock.
func play(stages ...stage) []fate {
	c := &crowd{start: time.Now(), dice: rand.New(rand.NewPCG(1, 2)), relays: map[string]*modelRelay{}}
	for _, name := range crowdRelays {
		r := &modelRelay{rig: newRig(), crowd: c}
		c.relays[name] = r
		r.tick()
	}
	var begins time.Duration
	for _, s := range stages {
		for _, name := range crowdRelays {
			c.after(begins, func() { c.relays[name].spend(s.stall) })
		}
		c.after(begins, func() { c.offer(s.load, time.Now().Add(s.length)) })
		if s.hostLoad > 0 {
			c.after(begins, func() { c.flood(s, time.Now().Add(s.length)) })
		}
		begins += s.length
	}
	for time.Since(c.start) < begins+30*time.Second {
		next := heap.Pop(&c.agenda).(event)
		time.Sleep(time.Until(next.at))
		next.do()
	}
	return c.fates
}

// A census sums up the questions that were asked in some stretch. Its goodput is what was admitted then, over the capacity.
type census struct {
	asked, refused, refusedLate int
	longest                     time.Duration // that one waited to be admitted
	goodput                     float64
}

func count(fates []fate, from, to time.Duration) (c census) {
	for _, f := range fates {
		if end := f.at + f.took; f.admitted && from <= end && end < to {
			c.goodput += 1 / (to - from).Seconds() / crowdCapacity
		}
		if f.at < from || f.at >= to {
			continue
		}
		if c.asked++; f.admitted {
			c.longest = max(c.longest, f.took)
		} else if c.refused++; f.took > 2*time.Second {
			c.refusedLate++
		}
	}
	return c
}

var usual = stage{load: 0.6, length: 5 * time.Second}

func TestAtThreeTimesTheCapacityAQuestionIsAdmittedOrRefusedAtOnce(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const s = time.Second
		fates := play(usual, stage{load: 3, length: 25 * s}, stage{load: usual.load, length: 15 * s})
		if all := count(fates, 5*s, 30*s); all.refusedLate > all.refused/1000 || all.goodput < 0.8 {
			t.Errorf("in the whole overload: %+v", all)
		}
		if late := count(fates, 20*s, 30*s); late.goodput < 0.85 || late.longest > s {
			t.Errorf("once it has lasted: %+v", late)
		}
		if after := count(fates, 40*s, 45*s); after.refused > 0 || after.longest > 2*crowdTrip {
			t.Errorf("from 10 s after it: %+v", after)
		}
		t.Log(count(fates, 5*s, 30*s), count(fates, 20*s, 30*s))
	})
}

func TestWhatCanBeWaitedOutFailsNoQuestion(t *testing.T) {
	for name, trouble := range map[string]stage{
		"a burst":         {load: 3, length: 2 * time.Second},
		"a tenfold burst": {load: 10 * 0.54, length: 4 * time.Second}, // With its refusals, that is nearly all that a book holds.
		"a sharp burst":   {load: 15, length: time.Second},
		"a long burst":    {load: 2, length: 10 * time.Second},
		"a mild overload": {load: 1.1, length: 10 * time.Second},
		"a stall":         {load: 0.7, length: 5 * time.Second, stall: 3 * time.Second},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				if all := count(play(usual, trouble, usual, usual), 0, time.Hour); all.refused > 0 || all.asked == 0 {
					t.Errorf("%+v", all)
				}
			})
		})
	}
}

// Phones once took no notice of a refusal that came after they had hedged, and so kept such relays behind for good.
func TestRelaysThatFallBehindInADeepOverloadCatchUp(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const s = time.Second
		fates := play(usual, stage{load: 6, length: 12 * s, stall: 2 * s})
		if last := count(fates, 15*s, 17*s); last.refusedLate > 0 || last.goodput < 0.4 {
			t.Errorf("%+v", last)
		}
	})
}

// A surge begins while the relays stall.
func TestQuestionsFromTheOnsetOfASurgeAreNotRefusedLate(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const s = time.Second
		onset := count(play(usual, stage{load: 6, length: 5 * s, stall: 2 * s}), 5*s, 10*s)
		if onset.refusedLate > onset.refused/100 {
			t.Errorf("%d of %d refusals took over 2 s", onset.refusedLate, onset.refused)
		}
	})
}
