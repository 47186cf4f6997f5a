package gateway

import (
	"slices"
	"sync"

	"larchmere.example/blindlot/internal/wire/envelope"
	"larchmere.example/blindlot/internal/wire/nodestate"
)

// formers are the nodes that have vacated a seat, and keep their last answers. There are several if an answer outlasts two changes of node.
type formers struct {
	mu    sync.Mutex
	nodes []*node // replaced whole at each change, so that callers may keep it
}

func (f *formers) all() []*node {
	f.mu.Lock()
	defer f.mu.Unlock()
	return f.nodes
}

// put adds a node, in place of an earlier state of it.
func (f *formers) put(n *node) {
	f.mu.Lock()
	defer f.mu.Unlock()
	f.nodes = append([]*node{n}, f.without(n.link)...)
}

func (f *formers) remove(l *nodeLink) {
	f.mu.Lock()
	defer f.mu.Unlock()
	f.nodes = f.without(l)
}

func (f *formers) without(l *nodeLink) []*node {
	return slices.DeleteFunc(slices.Clone(f.nodes), func(n *node) bool { return n.link == l })
}

// connected returns one that the gateway hears from, or nil.
func (f *formers) connected() *node {
	for _, n := range f.all() {
		if !n.link.Silent() {
			return n
		}
	}
	return nil
}

// awaiting returns the one that has a question which waits for the part, if the gateway hears from it.
func (f *formers) awaiting(id envelope.PartID) *node {
	for _, n := range f.all() {
		if !n.link.Silent() && slices.Contains(n.Awaited, nodestate.MarkOf(id)) {
			return n
		}
	}
	return nil
}
