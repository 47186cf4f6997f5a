package blindlot

import (
	"errors"
	"time"

	"larchmere.example/blindlot/internal/wire/problem"
)

// A blame says what went wrong with one try, and so what the next should do differently.
type blame uint8

const (
	hopeless    blame = iota // nothing that another try could mend
	blameLink                // no relay answered: perhaps the phone's own signal
	blamePath                // the relay, its gateway or the ledger
	blameLoad                // the relay, its gateway or the issuer is overloaded
	blameLog                 // no relay had a view that could be trusted
	blameIssuer              // no issuer gave tokens
	blameToken               // the token was refused
	blameKey                 // the seat has a new key, and sent its bundle
	blameSeat                // the seat, as far as can be told
	blameEngine              // the node opened the question and failed on it: its own fault, or the question's
	blameBusy                // the seat has no room
	blameBudget              // the question should move, and cannot pay to
)

// A fault is a failed try.
type fault struct {
	blame blame
	err   *Error // what the app is told if no later try succeeds
	// retryAfter is how long the server asked the device to stay away. It counts only with blameLoad.
	retryAfter time.Duration
}

func (f *fault) Error() string { return f.err.Error() }
func (f *fault) Unwrap() error { return f.err }

func blamed(b blame, code Code, err error) *fault { return &fault{blame: b, err: &Error{code, err}} }

// faultOf returns the fault in err. An error that blames nobody is hopeless.
func faultOf(err error) *fault {
	if f, ok := errors.AsType[*fault](err); ok {
		return f
	}
	if e, ok := errors.AsType[*Error](err); ok {
		return &fault{blame: hopeless, err: e}
	}
	return blamed(hopeless, Unavailable, err)
}

// worse returns whichever of two errors says more. The first may be nil.
func worse(a, b error) error {
	rank := func(err error) int {
		switch f := faultOf(err); {
		case f.err.Code == SplitView:
			return 5
		case f.blame == hopeless || f.blame == blameLog:
			return 4
		case f.err.Code.Refusal():
			return 3
		case f.blame == blameLoad:
			return 2
		case f.blame != blameLink:
			return 1
		default:
			return 0
		}
	}
	if a != nil && rank(a) >= rank(b) {
		return a
	}
	return b
}

// refused judges a problem that a relay, gateway or node sent about a question.
// A server that lies here can waste a question or the budget, as it could by failing outright.
//
// It has seen the draw and not the question, so nothing that it says may lead the user or the app
// to change the question, which would be a new draw: neither its words nor a complaint about the size.
func refused(p *problem.Error) *fault {
	p = p.Bare()
	switch p.Code {
	case problem.SeatUnavailable, problem.NotFound, problem.StaleKey:
		return blamed(blameSeat, Unavailable, p)
	case problem.Busy:
		return blamed(blameBusy, Busy, p)
	case problem.Overloaded:
		return blamed(blameLoad, Busy, p)
	case problem.TokenSpent, problem.TokenInvalid, problem.TokenExpired:
		return blamed(blameToken, Unavailable, p)
	case problem.TooLarge:
		return blamed(hopeless, Unavailable, p)
	case problem.UpdateApp:
		return blamed(blameLog, UpdateApp, p)
	default:
		return blamed(blamePath, Unavailable, p)
	}
}

// storageError is the error for a failed update of the device's state. The change's own error passes through.
func storageError(err error) error {
	if _, ok := errors.AsType[*Error](err); ok {
		return err
	}
	if errors.Is(err, problem.UpdateApp) {
		return &Error{UpdateApp, err}
	}
	return &Error{StorageFailed, err}
}
