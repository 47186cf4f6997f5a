package node

import (
	"context"
	"slices"
	"sync"
	"time"

	"larchmere.example/blindlot/internal/server/economy"
	"larchmere.example/blindlot/internal/server/link"
)

// A pacer ticks all of a node's answers together, so that a tick costs one
// wake-up, and one write for each gateway, however many answers are open. An
// answer's second chunk leaves within one pace of its first.
type pacer struct {
	pace time.Duration
	// governor, if set, looks at the load on ticks, so that an idle node need not wake for it.
	governor *economy.Governor
	// alarm, if set, is a cheaper way to wait for a tick.
	alarm func(context.Context, time.Time) error

	mu      sync.Mutex
	joining []*answer
	running bool
}

func (p *pacer) add(a *answer) {
	p.mu.Lock()
	defer p.mu.Unlock()
	if p.joining = append(p.joining, a); !p.running {
		p.running = true
		go p.run()
	}
}

// await returns when the tick after last is due. Of the ticks that were missed, only the latest happens.
func (p *pacer) await(last time.Time) (due time.Time) {
	due = last.Add(max(time.Since(last)/p.pace, 1) * p.pace)
	if p.alarm == nil || p.alarm(context.Background(), due) != nil {
		time.Sleep(time.Until(due))
	}
	return due
}

// run ticks until no answer is left.
func (p *pacer) run() {
	due := time.Now()
	var answers []*answer
	var b link.Batch
	for running := true; running; {
		due = p.await(due)
		p.mu.Lock()
		joined := len(p.joining)
		answers = append(answers, p.joining...)
		clear(p.joining)
		p.joining = p.joining[:0]
		p.mu.Unlock()

		answers = slices.DeleteFunc(answers, func(a *answer) bool { return !a.tick(&b, p.pace) })
		b.Flush()
		if p.governor != nil {
			p.governor.Look(due, joined)
		}

		p.mu.Lock()
		running = len(answers)+len(p.joining) > 0
		p.running = running
		p.mu.Unlock()
	}
}
