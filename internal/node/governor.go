package node

import (
	"sync"
	"time"

	"larchmere.example/blindlot/internal/server/economy"
	"larchmere.example/blindlot/internal/server/link"
	"larchmere.example/blindlot/internal/server/pace"
)

const lookEvery = 150 * time.Millisecond

// A governor fits the node's processors to its load. It looks on the node's wheel, and
// only while there is work, so that an idle node never wakes for it. A nil governor does nothing.
type governor struct {
	node *Node
	load *economy.Governor

	mu      sync.Mutex
	jobs    int // that began since the last look
	looking bool
}

func (g *governor) noteJob() {
	if g == nil {
		return
	}
	g.mu.Lock()
	defer g.mu.Unlock()
	g.jobs++
	if !g.looking {
		g.looking = true
		g.node.wheel.Add(g, pace.Grid{Every: pace.Stride}, time.Now().Add(lookEvery))
	}
}

// Tick implements pace.Ticker.
func (g *governor) Tick(_ *link.Batch, at, _ time.Time) {
	g.mu.Lock()
	defer g.mu.Unlock()
	running, _ := g.node.slots.load()
	g.load.Look(at, g.jobs, running)
	g.jobs, g.looking = 0, g.node.unfinished.Load() > 0
	if g.looking {
		g.node.wheel.Add(g, pace.Grid{Every: pace.Stride}, time.Now().Add(lookEvery))
	}
}
