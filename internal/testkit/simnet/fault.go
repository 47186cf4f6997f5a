package simnet

import "sync"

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
