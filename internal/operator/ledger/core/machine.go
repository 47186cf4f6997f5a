package core

// A Machine is one of those that have held a replica's place in turn.
type Machine struct {
	Generation uint16 `json:"generation"`
	// Replacement is the random ID that a machine got with its generation. It is zero in generation 0, and for a machine
	// that an early release made. Such a machine counts as earlier than one of its generation that has an ID.
	Replacement uint32 `json:"replacement,omitempty"`
}

// isTwinOf reports whether two machines were given one generation, as they are by an old copy of the topology.
func (m Machine) isTwinOf(other Machine) bool {
	return m.Generation == other.Generation && m.Replacement != other.Replacement && m.Replacement != 0 && other.Replacement != 0
}

// Latest returns the machine that holds a place of which both have been heard. Either of two twins may
// have voted and either may be gone, so neither holds it, and the place waits for the next generation.
func (m Machine) Latest(other Machine) Machine {
	switch {
	case m.isTwinOf(other):
		return Machine{Generation: max(m.Generation, m.Generation+1)} // which never wraps around
	case other.Generation > m.Generation, other.Generation == m.Generation && m.Replacement == 0:
		return other
	}
	return m
}

// Superseded reports whether another machine has this replica's place: a later one, or a twin that came first.
func (r *Replica) Superseded() bool { return r.state.Machines[r.config.Index] != r.config.Machine }

// learn takes in that a machine has held place i. That only ever adds refusals, so that a replaced machine and its successor do not keep displacing each other.
func (r *Replica) learn(i int, m Machine) {
	if m = r.state.Machines[i].Latest(m); m != r.state.Machines[i] {
		r.state.Machines[i], r.peers[i], r.dirty = m, peer{promise: r.peers[i].promise}, true
		if r.state.Life == 0 && i != r.config.Index {
			r.vector[i].ID = 0
		}
	}
	if i == r.config.Index && r.Superseded() {
		r.displace()
	}
}

// admit learns of the machine that sent a message, and reports whether it holds place i. A twin does not displace the machine that came first.
func (r *Replica) admit(i int, m Machine) bool {
	if !m.isTwinOf(r.state.Machines[i]) {
		r.learn(i, m)
	}
	return m == r.state.Machines[i]
}
