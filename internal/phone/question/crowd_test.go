package question

import (
	"container/heap"
	"errors"
	"math/rand/v2"
	"slices"
	"testing"
	"time"
)

// This file simulates a crowd of phones before three relays that have no CPU but to reset them. Its rates and its
// queues are about a tenth of those in workloads/faults-in-overload.json.

const (
	resetRate     = 240 // a second, for one relay
	listenQueue   = 410
	crowdDeadline = 12 * time.Second
)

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

type crowd struct {
	now    time.Time
	agenda agenda
	dice   *rand.Rand
	queues map[string][]func() // of the connections that each relay has yet to accept

	calls, late int
}

var crowdRelays = []string{"A", "B", "C"}

func (c *crowd) after(d time.Duration, do func()) { heap.Push(&c.agenda, event{c.now.Add(d), do}) }

// serve has a relay reset one connection after another, at the share of its rate that it has at each time.
func (c *crowd) serve(relay string, share func() float64) {
	if queue := c.queues[relay]; len(queue) > 0 {
		c.queues[relay] = queue[1:]
		queue[0]()
	}
	c.after(time.Duration(float64(time.Second)/resetRate/share()), func() { c.serve(relay, share) })
}

// A caller drives one Machine.
type caller struct {
	*crowd
	machine *Machine
	facts   Facts
	open    map[ID]bool
	wakes   int
	over    bool
}

func (c *crowd) call() {
	jitter := func(d time.Duration) time.Duration { return time.Duration(c.dice.Int64N(int64(max(d, 0)) + 1)) }
	p := &caller{crowd: c, open: map[ID]bool{}, facts: Facts{Relays: len(crowdRelays), Trip: 100 * time.Millisecond}}
	p.machine = New(Call{Deadline: c.now.Add(crowdDeadline), Jitter: jitter}, c.now)
	c.calls++
	c.after(crowdDeadline, func() {
		if !p.over {
			c.late++
			p.end()
		}
	})
	p.step()
}

func (p *caller) end() {
	p.over = true
	clear(p.open)
}

func (p *caller) step() {
	for p.wakes++; !p.over; {
		switch action := p.machine.Next(p.now, p.facts).(type) {
		case Send:
			relays := slices.DeleteFunc(slices.Clone(crowdRelays), func(relay string) bool { return slices.Contains(action.Avoid, relay) })
			if len(relays) == 0 {
				relays = action.Avoid[:1]
			}
			relay := relays[p.dice.IntN(len(relays))]
			p.machine.Sent(action.ID, relay, false)
			p.open[action.ID] = true
			p.dial(action.ID, relay, time.Second)
		case Drop:
			delete(p.open, action.ID)
		case Wait:
			if wake := p.wakes; !action.Until.IsZero() {
				p.after(action.Until.Sub(p.now), func() {
					if wake == p.wakes {
						p.step()
					}
				})
			}
			return
		default:
			p.end()
		}
	}
}

// dial does as TCP does, which tries again later if the listener's queue is full.
func (p *caller) dial(id ID, relay string, again time.Duration) {
	switch {
	case !p.open[id]:
	case len(p.queues[relay]) == listenQueue:
		p.after(again, func() { p.dial(id, relay, 2*again) })
	default:
		p.machine.Dialed(p.now, id)
		p.queues[relay] = append(p.queues[relay], func() {
			if p.open[id] {
				p.facts.Strained = true
				p.machine.Failed(p.now, p.facts, id, Fault{Cause: Overloaded, Err: errors.New("reset"), Reset: true, RetryAfter: time.Second})
				p.step()
			}
		})
	}
}

// lateShare has a crowd call for a minute, at a rate a second, and returns the share that waited out its deadline.
// From the 10th second to the 16th, other work takes half of the relays' CPU.
func lateShare(rate float64) float64 {
	start := time.Unix(1e9, 0)
	c := &crowd{now: start, dice: rand.New(rand.NewPCG(1, 1)), queues: map[string][]func(){}}
	for _, relay := range crowdRelays {
		c.serve(relay, func() float64 {
			if since := c.now.Sub(start); 10*time.Second < since && since < 16*time.Second {
				return 0.5
			}
			return 1
		})
	}
	for at := 0.0; at < 60; at += c.dice.ExpFloat64() / rate {
		c.after(time.Duration(at*float64(time.Second)), c.call)
	}
	for c.now.Sub(start) < time.Minute+crowdDeadline {
		next := heap.Pop(&c.agenda).(event)
		c.now = next.at
		next.do()
	}
	return float64(c.late) / float64(c.calls)
}

// Three resets for each call take five eighths of what the relays can do.
func TestACrowdLetsRelaysThatFellBehindCatchUp(t *testing.T) {
	if share := lateShare(150); share >= 1.0/200 {
		t.Errorf("%.1f%% of the calls waited out their deadlines", 100*share)
	}
}

// It is expected to fail: see journal/bugs/hedges-keep-relays-behind.md.
func TestKnownIssueACrowdWaitsAtRelaysThatCanBarelyResetIt(t *testing.T) {
	share := lateShare(200)
	if share < 1.0/200 {
		t.Fatal("the known issue did not show")
	}
	t.Skipf("expected to fail: %.1f%% of the calls waited out their deadlines", 100*share)
}
