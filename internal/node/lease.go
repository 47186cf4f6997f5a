package node

import (
	"errors"
	"time"

	"larchmere.example/blindlot/internal/wire/nodestate"
)

var errNeverFits = errors.New("the question would take more memory than a node has for one: send fewer or smaller photos")

// A lease is what one question holds of its node while the engine has it.
type lease struct {
	node  *Node
	began time.Time
	// aside says that the question has given up its slot.
	aside bool
	// charged is the memory that the engine has added to the question's own.
	charged int
}

// StepAside gives the question's slot to the next, for an engine that makes it wait for something else.
// It fails with a busy error if as many have done so as may wait for a slot.
func (q *Question) StepAside() error {
	l := q.lease
	if l == nil || l.aside {
		return nil
	}
	if n := l.node; n.aside.Add(1) > int64(n.config.Slots+n.config.Queue) {
		n.aside.Add(-1)
		return nodestate.ErrBusy
	}
	l.aside = true
	l.node.slots.release(time.Since(l.began))
	return nil
}

// Grow counts size more bytes against the node's memory for questions, until Answer returns.
// It fails with a busy error if they do not fit now, and with another if they never would, on any node of the release.
func (q *Question) Grow(size int) error {
	l := q.lease
	if l == nil || size == 0 {
		return nil
	}
	from := len(q.Body) + l.charged
	if int64(from+size) > l.node.memory.limitFor(from+size) {
		return errNeverFits
	}
	if !l.node.memory.grow(from, from+size) {
		return errNoMemory
	}
	l.charged += size
	return nil
}

func (l *lease) end() {
	l.node.memory.free(l.charged)
	if l.aside {
		l.node.aside.Add(-1)
	} else {
		l.node.slots.release(time.Since(l.began))
	}
}
