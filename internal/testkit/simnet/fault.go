package simnet

import (
	"maps"
	"slices"
	"sync"
)

// Cut lets nothing through from one machine to another until heal is called, and leaves the other direction as it is.
// Either name may be Any. Cuts may overlap, and hold whatever SetPath says.
func (n *Network) Cut(from, to string) (heal func()) {
	add := func(count int) {
		n.mu.Lock()
		defer n.mu.Unlock()
		if n.cuts[[2]string{from, to}] += count; n.cuts[[2]string{from, to}] == 0 {
			delete(n.cuts, [2]string{from, to})
		}
		n.deliverHeld()
	}
	add(1)
	return sync.OnceFunc(func() { add(-1) })
}

// Isolate cuts a machine off from all others, both ways, until heal is called.
func (n *Network) Isolate(name string) (heal func()) {
	out, in := n.Cut(name, Any), n.Cut(Any, name)
	return func() { out(); in() }
}

// DropStreams loses from now on all that is sent on the open streams among the named machines, as a firewall does that
// has lost its state. Neither end is told. New streams and datagrams pass, and so do the streams within a machine.
func (n *Network) DropStreams(names ...string) {
	n.mu.Lock()
	defer n.mu.Unlock()
	for _, m := range n.machines {
		for c := range m.conns {
			if m != c.out.to && slices.Contains(names, m.name) && slices.Contains(names, c.out.to.name) {
				c.in.dropped, c.out.dropped = true, true
			}
		}
	}
}

// Degrade adds a path's delay, jitter, loss and duplicates to all that a machine sends and receives, until heal is called.
func (n *Network) Degrade(name string, p Path) (heal func()) {
	n.mu.Lock()
	defer n.mu.Unlock()
	n.degraded[name] = p
	return func() {
		n.mu.Lock()
		defer n.mu.Unlock()
		delete(n.degraded, name)
	}
}

// withFaults returns a path as the faults in force make it.
func (n *Network) withFaults(p Path, from, to *Machine) Path {
	for _, name := range [...]string{from.name, to.name} {
		if worse, degraded := n.degraded[name]; degraded {
			p.Delay, p.Jitter, p.Loss, p.Duplicate = p.Delay+worse.Delay, p.Jitter+worse.Jitter, p.Loss+worse.Loss, p.Duplicate+worse.Duplicate
		}
	}
	p.Cut = p.Cut || n.isCut(from, to)
	return p
}

// Names returns that of every machine so far.
func (n *Network) Names() []string {
	n.mu.Lock()
	defer n.mu.Unlock()
	return slices.Sorted(maps.Keys(n.addrs))
}

func (n *Network) isCut(from, to *Machine) bool {
	return from.paused || len(n.cuts) > 0 && n.cuts[[2]string{from.name, to.name}]+n.cuts[[2]string{from.name, Any}]+n.cuts[[2]string{Any, to.name}] > 0
}

func (n *Network) deliverHeld() {
	for pipe := range n.pipes {
		pipe.deliver()
	}
}

// SetPaused stops the machine's process, or lets it go on. A paused one reads, accepts and sends nothing, and its periodic
// work waits. Its kernel still takes what arrives. Timers that it has from package time still fire.
func (m *Machine) SetPaused(paused bool) {
	m.net.mu.Lock()
	defer m.net.mu.Unlock()
	m.setPaused(paused && !m.Crashed())
}

func (m *Machine) setPaused(paused bool) {
	was := m.paused
	if m.paused = paused; paused || !was {
		return
	}
	for c := range m.conns {
		c.in.Broadcast()
	}
	for _, l := range m.listeners {
		l.Broadcast()
	}
	for _, s := range m.sockets {
		s.Broadcast()
	}
	m.net.deliverHeld()
	m.wake()
}
