package link

import (
	"bytes"
	"maps"
	"slices"
	"sync"
	"sync/atomic"
	"time"
)

// A Group is the links that a server has accepted. It keeps their peers told of
// the server's state.
type Group struct {
	// State returns the notice that each link gets when it joins, and at Announce.
	State func() []byte

	mu     sync.Mutex
	links  map[*Link]struct{}
	told   []byte
	closed bool
	// unread is the share of the latest samples at which some link had bytes waiting.
	unread     float64
	backlogged atomic.Bool
}

// Run runs l as a member of g.
func (g *Group) Run(l *Link) {
	g.mu.Lock()
	if g.links == nil {
		g.links = map[*Link]struct{}{}
	}
	g.announce()
	g.links[l] = struct{}{}
	closed := g.closed
	if !closed {
		l.Notify(nil, g.told)
	}
	g.mu.Unlock()
	if closed {
		l.Close()
	}
	_ = l.Run() // it is for the peer to dial again
	g.mu.Lock()
	defer g.mu.Unlock()
	delete(g.links, l)
}

// Len returns the number of links.
func (g *Group) Len() int {
	g.mu.Lock()
	defer g.mu.Unlock()
	return len(g.links)
}

// Announce sends every peer the state, if it has changed.
func (g *Group) Announce() {
	g.mu.Lock()
	defer g.mu.Unlock()
	g.announce()
}

// SampleBacklog looks whether any link has bytes waiting to be read.
func (g *Group) SampleBacklog() {
	g.mu.Lock()
	defer g.mu.Unlock()
	const weight = 0.25
	g.unread *= 1 - weight
	for l := range g.links {
		if l.sock.Unread() {
			g.unread += weight
			break
		}
	}
	g.backlogged.Store(g.unread > 0.6 || g.backlogged.Load() && g.unread > 0.1)
}

// Backlogged reports whether bytes have lately been waiting on the links at most samples. State may call it.
func (g *Group) Backlogged() bool { return g.backlogged.Load() }

func (g *Group) announce() {
	if state := g.State(); !bytes.Equal(state, g.told) {
		g.told = state
		for l := range g.links {
			l.Notify(nil, state)
		}
	}
}

// drainGrace lets in the streams that peers were about to open.
const drainGrace = 100 * time.Millisecond

// Drain is for a server that has announced that it is stopping. It waits until
// its counts of open work are all zero, or for limit.
func Drain(limit time.Duration, open ...*atomic.Int64) {
	time.Sleep(drainGrace)
	busy := func(n *atomic.Int64) bool { return n.Load() > 0 }
	for deadline := time.Now().Add(limit); slices.ContainsFunc(open, busy) && time.Now().Before(deadline); {
		time.Sleep(10 * time.Millisecond)
	}
}

// Close closes every link, and any that joins later.
func (g *Group) Close() {
	g.mu.Lock()
	g.closed = true
	links := maps.Clone(g.links)
	g.mu.Unlock() // A link may wait for its last write before it closes.
	for l := range links {
		l.Close()
	}
}
