package platform

import (
	"context"
	"reflect"
	"sync/atomic"
	"time"

	"larchmere.example/blindlot/internal/wire/launch"
)

// A seat of several model servers makes room for its next node by halves. The last node moves its chats off one half, the platform
// ends those servers, and the next node loads on their devices. It takes the seat, and gets the other half when the last node's answers have ended.

const yieldGrace = 5 * time.Second

// halves holds the launch.Servers that the platform has asked a node to yield, those that it has, and those that it cannot since its others are down.
type halves struct{ asked, yielded, needed atomic.Uint64 }

// splitServers returns the servers that the running release yields to the next, and the rest. Both are empty unless the two
// have the same replicas, since only then is each known to use the same devices. The next gets the larger half, as it takes new chats too.
func splitServers(running, next *Image) (first, late launch.Servers) {
	a, b := launch.ModelOf(running.Config), launch.ModelOf(next.Config)
	if a == nil || b == nil || len(a.Replicas) < 2 || !reflect.DeepEqual(a.Replicas, b.Replicas) {
		return 0, 0
	}
	late = 1<<(len(a.Replicas)/2) - 1
	return (1<<len(a.Replicas) - 1) &^ late, late
}

// yield asks the node for some servers. Once it has stopped using them, yield ends them and reports true.
func (n *node) yield(set launch.Servers) bool {
	if n.halves.asked.Swap(uint64(set)) != uint64(set) {
		n.halves.yielded.Store(0) // The node has yet to hear of this.
		n.halves.needed.Store(0)
	}
	if set&^launch.Servers(n.halves.yielded.Load()) != 0 && !isClosed(n.vacated) {
		return false
	}
	n.model.mu.Lock()
	defer n.model.mu.Unlock()
	for i, server := range n.model.servers {
		if set.Has(i) && server.end != nil {
			server.end()
			server.end = nil
		}
	}
	return true
}

// reclaim gives the node new servers in place of those that it was asked to yield.
func (n *node) reclaim(set launch.Servers) {
	if !n.stopping.Load() {
		n.launchServers(set)
		n.halves.asked.Store(0)
	}
}

// launchLate starts the node's late servers once the last node has none.
func (n *node) launchLate(roomFreed <-chan struct{}) {
	select {
	case <-roomFreed:
		n.launchServers(n.boot.Late)
	case <-n.left:
	}
}

func (n *node) launchServers(set launch.Servers) {
	for i := range n.model.servers {
		if set.Has(i) {
			n.model.keep(i, func(ctx context.Context) { n.relaunchServer(ctx, n.model, i, time.Now(), n.runServer(ctx, n.model, i)) })
		}
	}
}

// keep starts the goroutine that keeps a server running, unless it has one or all are stopping.
func (m *modelServers) keep(index int, run func(context.Context)) {
	m.mu.Lock()
	defer m.mu.Unlock()
	if m.ctx.Err() != nil || m.servers[index].end != nil {
		return
	}
	ctx, cancel := context.WithCancel(m.ctx)
	ended := make(chan struct{})
	m.running.Go(func() {
		defer close(ended)
		run(ctx)
	})
	m.servers[index].end = func() {
		cancel()
		<-ended
	}
}
