package model

import (
	"encoding/binary"
	"sync"
)

const (
	noServer = -1
	// maxHomes is how many chats the balancer remembers at the least. It forgets none sooner, and remembers at most twice as many.
	maxHomes = 1 << 17
)

// A balancer chooses among a seat's servers. A chat stays on the one that holds its prompt, and a new chat goes to the least busy.
type balancer struct {
	// slots is each server's share of the node's.
	slots int
	// queue is how many turns may wait for their own server while another has a free slot. On a larger server
	// a slot comes free sooner, and reading a history again holds up more answers (journal/large-seats.md).
	queue int

	mu   sync.Mutex
	open []int
	// last is the server of the latest new chat. Ties go to the next, so that a quiet seat fills all its caches.
	last int
	// homes and formerHomes give each chat's server, by the start of its salt.
	homes, formerHomes map[uint64]int
}

// slotsEach returns one server's share of the node's slots.
func slotsEach(servers, slots int) int { return (slots + servers - 1) / servers }

func newBalancer(servers, slots int) *balancer {
	each := slotsEach(servers, slots)
	return &balancer{slots: each, queue: each / 16, open: make([]int, servers), homes: map[uint64]int{}}
}

// enter returns the server for a turn, which the caller must leave, or noServer.
func (b *balancer) enter(owner salt, usable func(server int) bool) int {
	b.mu.Lock()
	defer b.mu.Unlock()
	chosen := noServer
	for step := range b.open {
		if i := (b.last + 1 + step) % len(b.open); usable(i) && (chosen == noServer || b.open[i] < b.open[chosen]) {
			chosen = i
		}
	}
	if chosen == noServer {
		return noServer
	}
	key := binary.BigEndian.Uint64(owner[:])
	home, known := b.homes[key]
	if !known {
		home, known = b.formerHomes[key]
	}
	if known && usable(home) && !b.worthMoving(home, chosen) {
		chosen = home
	} else {
		b.last = chosen
	}
	if owner.isChat() {
		if len(b.homes) >= maxHomes {
			b.homes, b.formerHomes = map[uint64]int{}, b.homes
		}
		b.homes[key] = chosen
	}
	b.open[chosen]++
	return chosen
}

// worthMoving reports whether a turn should have its whole history read again, to start at once.
func (b *balancer) worthMoving(from, to int) bool {
	return b.open[to] < b.slots && b.open[from] >= b.slots+b.queue
}

func (b *balancer) leave(server int) {
	b.mu.Lock()
	defer b.mu.Unlock()
	b.open[server]--
}

func (b *balancer) isIdle(server int) bool {
	b.mu.Lock()
	defer b.mu.Unlock()
	return b.open[server] == 0
}
