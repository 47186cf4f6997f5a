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

// put adds a node, in place of an earlier state of it. It ends a second link to the same node, and the oldest of too many.
func (f *formers) put(n *node) {
	f.mu.Lock()
	defer f.mu.Unlock()
	others := f.without(n.link)
	if twin := withPort(others, n.link.formers.Load().Own); twin != nil && !twin.link.Silent() {
		twin.link.Doubt()
		n.link.Abort()
		return
	}
	if len(others) == nodestate.MaxFormers {
		others[len(others)-1].link.Abort()
		others = others[:len(others)-1]
	}
	f.nodes = append([]*node{n}, others...)
}

// withPort returns the node that has a port, or nil. Nodes of earlier releases have none.
func withPort(nodes []*node, port nodestate.Port) *node {
	for _, n := range nodes {
		if port != 0 && n.link.formers.Load().Own == port {
			return n
		}
	}
	return nil
}

// unlinked returns the former nodes that the seat's present node or one of those linked names, and that are not among them.
func (s *seat) unlinked(linked []*node) (ports []nodestate.Port) {
	for _, n := range append([]*node{s.node.Load()}, linked...) {
		if n == nil {
			continue
		}
		for _, port := range n.link.formers.Load().Ports {
			if port != 0 && withPort(linked, port) == nil {
				ports = append(ports, port)
			}
		}
	}
	return ports
}

func (f *formers) remove(l *nodeLink) {
	f.mu.Lock()
	defer f.mu.Unlock()
	f.nodes = f.without(l)
}

func (f *formers) without(l *nodeLink) []*node {
	return slices.DeleteFunc(slices.Clone(f.nodes), func(n *node) bool { return n.link == l })
}

// find returns one that matches and that the gateway hears from, or nil.
func (f *formers) find(match func(*node) bool) *node {
	for _, n := range f.all() {
		if !n.link.Silent() && match(n) {
			return n
		}
	}
	return nil
}

func (f *formers) connected() *node { return f.find(func(*node) bool { return true }) }

// atAddress returns the one that listens at the seat's address, which a dial would only reach again.
func (f *formers) atAddress() *node {
	return f.find(func(n *node) bool { return n.link.formers.Load().HasAddress })
}

// awaiting returns the one that has a question which waits for the part.
func (f *formers) awaiting(id envelope.PartID) *node {
	return f.find(func(n *node) bool { return slices.Contains(n.Awaited, nodestate.MarkOf(id)) })
}
