package gateway

import (
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"time"

	"larchmere.example/blindlot/internal/server/admit"
	"larchmere.example/blindlot/internal/server/datagram"
	"larchmere.example/blindlot/internal/server/link"
)

// Over half of the packets that a gateway receives are paced chunks. So before it takes fewer questions, a gateway that is
// nearly full asks nodes for two ticks' chunks in each datagram. It passes them on a pace apart, so the middle of such an answer
// comes one pace later, and its first and last words do not. journal/credit-and-pairs.md has the measurements.

const (
	// Pairs are asked for from a queue of pairsQueue, as a share of fullQueue, or once pairsBusy of the processors are at work.
	pairsQueue, pairsBusy = 0.4, 0.8
	// As long a wait for a turn of the process counts once lateTurns in a row have had it. Fewer are one pause of a sound gateway.
	lateTurns = 4
	// The share of answers in pairs then rises to all within pairsRise. It falls to none over pairsFall, so that
	// a queue which only pairs have cured comes back slowly.
	pairsRise, pairsFall = 200 * time.Millisecond, time.Minute
	// Until it has, it also rises at nearShare of the open requests at which the gateway first became nearly full, and so ahead of
	// the next queue. That number grows by forget in each tick, since the first queue may have had another cause.
	nearShare, forget = 0.9, 1e-4
)

// A pairShare is the share of new answers that nodes are asked to send in pairs.
type pairShare struct {
	left atomic.Int64 // the time in which it would fall to none

	// Only step uses these.
	near float64 // open requests
	late int     // turns in a row
}

// step ends a tick.
func (p *pairShare) step(queue, turn, busy float64, open int64) {
	if p.near *= 1 + forget; p.left.Load() == 0 {
		p.near = max(nearShare*float64(open), leastWindow)
	}
	if p.late++; turn < pairsQueue {
		p.late = 0
	}
	change := -admit.Tick
	if queue >= pairsQueue || p.late >= lateTurns || busy >= pairsBusy || p.left.Load() > 0 && float64(open) > p.near {
		change = admit.Tick * (pairsFall / pairsRise)
	}
	p.left.Store(int64(min(max(time.Duration(p.left.Load())+change, 0), pairsFall)))
}

func (p *pairShare) value() float64 { return float64(p.left.Load()) / float64(pairsFall) }

// draw decides for one answer, with no regard to its seat.
func (p *pairShare) draw() bool { return p.left.Load() > 0 && rand.Float64() < p.value() }

// A pairsOrder is what a node was last told of pairs. Every loop uses it.
type pairsOrder struct {
	mu     sync.Mutex // keeps the frames in the order of the changes
	wanted atomic.Bool
}

// askForPairs holds for the streams that are opened from now on, since open answers that changed together would show that they share a seat.
// The frame leaves in the same packet as the next of those.
func (l *nodeLink) askForPairs(b *link.Batch, wanted bool) {
	if l.pairs.wanted.Load() == wanted {
		return
	}
	l.pairs.mu.Lock()
	defer l.pairs.mu.Unlock()
	l.pairs.wanted.Store(wanted)
	l.SendFrame(b, datagram.FramePairs, 0, datagram.AppendPairs(nil, wanted))
}
