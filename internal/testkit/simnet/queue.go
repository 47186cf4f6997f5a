package simnet

import "time"

// A queue holds all that one machine sends and receives, as a busy network card or tunnel does. It drops nothing.
type queue struct {
	each   time.Duration // the time that a packet takes
	freeAt time.Time
}

// LimitPackets lets a machine pass so many packets a second, both ways together. The rest wait their turn, unless they stay on the machine.
func (n *Network) LimitPackets(name string, perSecond int) {
	n.mu.Lock()
	defer n.mu.Unlock()
	n.queues[name] = queue{time.Second / time.Duration(perSecond), n.queues[name].freeAt}
}

// queueTime takes a packet's turn at each end that has a limit, and returns how long that takes.
func (n *Network) queueTime(from, to *Machine) (wait time.Duration) {
	for _, name := range [...]string{from.name, to.name} {
		if q, limited := n.queues[name]; limited && from != to {
			wait = max(wait, time.Until(q.freeAt)) + q.each
			n.queues[name] = queue{q.each, time.Now().Add(wait)}
		}
	}
	return wait
}

// sendTime takes a datagram's turn on a path, and returns how long it is until all of it has left.
func (n *Network) sendTime(from, to *Machine, path Path, size int) time.Duration {
	const headers = 28 // of IPv4 and UDP
	if path.Rate == 0 {
		return 0
	}
	way := [2]string{from.name, to.name}
	wait := max(0, time.Until(n.busy[way])) + time.Duration(size+headers)*time.Second/time.Duration(path.Rate)
	n.busy[way] = time.Now().Add(wait)
	return wait
}
