package question

import (
	"cmp"
	"errors"
	"time"
)

// The reasons for giving up that the Machine finds by itself.
var (
	ErrNoReply = errors.New("no relay replied")
	ErrSilent  = errors.New("the service went silent")
	ErrBarred  = errors.New("the question's seat is out of service, and it cannot move")
	// ErrUnconfirmed says that the only view on offer is doubtful.
	ErrUnconfirmed = errors.New("one server has an old view of the log, and no other would vouch for it")
)

// A reason is the fault that best explains why a question has no answer.
type reason struct {
	Fault
	passedOver int // faults since, each of which said less
}

// note keeps a fault, unless a recent one says more: one relay that is out of reach must not hide another's refusal.
func (r *reason) note(fault Fault) {
	if r.Err != nil && telling(fault) < telling(r.Fault) && r.passedOver < fewTries {
		r.passedOver++
		return
	}
	*r = reason{Fault: fault}
}

func (r *reason) noteIfNone(fault Fault) {
	if r.Err == nil {
		r.note(fault)
	}
}

func (r *reason) forget(cause Cause) {
	if r.Cause == cause || r.Cause == Offline {
		*r = reason{}
	}
}

// telling ranks faults by how much they say. Silence says least, since its request may yet end in a way that says more.
func telling(fault Fault) int {
	if errors.Is(fault.Err, ErrSilent) || errors.Is(fault.Err, ErrNoReply) {
		return -1
	}
	switch fault.Cause {
	case Offline:
		return 0
	case Path:
		return 1
	case Untrusted:
		return 3
	case Final:
		return 4
	default:
		return 2
	}
}

// RetryAfter returns the wait that a server asked for, if Reason is that it is overloaded.
func (m *Machine) RetryAfter() time.Duration { return m.reason.RetryAfter }

// Reason returns why the call has not reached its goal so far.
func (m *Machine) Reason() error {
	if m.poll.isOpen() && !m.seat.held && (m.reason.Err == nil || telling(m.reason.Fault) <= telling(Fault{Cause: Path})) {
		return ErrUnconfirmed
	}
	if m.reason.Err == nil && !m.seat.running {
		return cmp.Or(m.noRoom, ErrSilent) // Refusals and then a node's queue have used up its time.
	}
	return cmp.Or(m.reason.Err, ErrSilent)
}
