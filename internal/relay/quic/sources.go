package quic

import (
	"container/heap"
	"math/rand/v2"
	"net/netip"

	"larchmere.example/blindlot/internal/server/door"
)

// This file keeps one host from filling a server. Thousands of phones may share an address, so none has a limit.
// But a full server gives a newcomer a place of the source that holds most, if that holds over twice what the newcomer's does.
// Only proved addresses count, so nobody can have another's connections closed by forging its address.

// victimDraws is how many of a source's connections are compared, to choose the one to close.
const victimDraws = 16

// Outranks reports whether an attempt may take a place from a source that holds so many.
func (a Attempt) Outranks(held int) bool { return held > 2*a.held+1 }

// sources counts who holds a server's places of one kind.
type sources struct {
	byAddr map[netip.Addr]*source
	order  sourceHeap
}

type source struct {
	addr   netip.Addr
	places []*place // at least one
	index  int      // in order
}

// A place is a connection's entry in one of the sources.
type place struct {
	conn   *Conn
	source *source // nil unless it counts
	index  int     // in that one's places
}

func (s *sources) heldBy(p Path) int {
	if from := s.byAddr[door.Source(p.Remote)]; from != nil {
		return len(from.places)
	}
	return 0
}

func (s *sources) most() int {
	if len(s.order) == 0 {
		return 0
	}
	return len(s.order[0].places)
}

// add counts c, unless p says that it has. A connection that moves stays with its first source.
func (s *sources) add(c *Conn, p *place) {
	if p.source != nil {
		return
	}
	addr := door.Source(c.Path().Remote)
	from := s.byAddr[addr]
	if from == nil {
		from = &source{addr: addr}
		s.byAddr[addr] = from
		heap.Push(&s.order, from)
	}
	*p = place{c, from, len(from.places)}
	from.places = append(from.places, p)
	heap.Fix(&s.order, from.index)
}

func (s *sources) remove(p *place) {
	from := p.source
	if from == nil {
		return
	}
	n := len(from.places) - 1
	last := from.places[n]
	from.places[p.index], last.index = last, p.index
	from.places[n], from.places, p.source = nil, from.places[:n], nil
	if n > 0 {
		heap.Fix(&s.order, from.index)
		return
	}
	heap.Remove(&s.order, from.index)
	delete(s.byAddr, from.addr)
}

// displace closes a connection of the source that holds most. It prefers one with no stream, and then a quiet one.
func (s *sources) displace() {
	if len(s.order) == 0 {
		return
	}
	places := s.order[0].places
	start := rand.IntN(len(places))
	victim := places[start].conn
	for i := range victimDraws {
		c := places[(start+i*len(places)/victimDraws)%len(places)].conn
		if idle, wasIdle := c.Streams() == 0, victim.Streams() == 0; idle && !wasIdle || idle == wasIdle && c.heard < victim.heard {
			victim = c
		}
	}
	victim.end(&CloseError{Cause: Displaced, Code: codeInternal, Reason: "the server is full, and this address holds most"})
}

// A sourceHeap has the source that holds most on top.
type sourceHeap []*source

func (h *sourceHeap) Len() int           { return len(*h) }
func (h *sourceHeap) Less(i, j int) bool { return len((*h)[i].places) > len((*h)[j].places) }

func (h *sourceHeap) Swap(i, j int) {
	s := *h
	s[i], s[j] = s[j], s[i]
	s[i].index, s[j].index = i, j
}

func (h *sourceHeap) Push(s any) {
	s.(*source).index = len(*h)
	*h = append(*h, s.(*source))
}

func (h *sourceHeap) Pop() any {
	s, n := *h, len(*h)-1
	last := s[n]
	s[n], *h = nil, s[:n]
	return last
}

// MostHeld returns how many of a server's connections its heaviest source has.
func (e *Endpoint) MostHeld() int { return e.server.connSources.most() }

// Displace closes one of those.
func (e *Endpoint) Displace() { e.server.connSources.displace() }
