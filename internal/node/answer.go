package node

import (
	"context"
	"errors"
	"net/http"
	"sync"
	"time"

	"larchmere.example/blindlot/internal/server/hop"
	"larchmere.example/blindlot/internal/server/link"
	"larchmere.example/blindlot/internal/wire/bhttp"
	"larchmere.example/blindlot/internal/wire/envelope"
	"larchmere.example/blindlot/internal/wire/problem"
)

const (
	// bulk is the amount of output that leaves without waiting for a tick. Its
	// timing says nothing about words.
	bulk = 64 << 10
	// maxSilence is how long a phone waits for a chunk of padding while there is
	// no output yet. It can then tell slow inference from a dead path.
	maxSilence = time.Second
	// maxStall is how long an answer may stay congested. The relay usually gives
	// up on the phone first.
	maxStall = 2 * hop.StallTime
)

var (
	errFinished = errors.New("node: the answer is finished")
	errEngine   = problem.New(problem.Internal, "the engine failed")
)

// An answer seals an engine's output and sends it. The engine's goroutine sends
// the first chunk, and the node's pacer the rest.
type answer struct {
	node    *Node
	gateway link.Stream
	cancel  context.CancelFunc // the engine's

	mu       sync.Mutex
	changed  sync.Cond // when pending has left, or the answer has ended
	sealer   *envelope.ResponseSealer
	head     bhttp.Response
	pending  []byte
	next     func([]byte) ([]byte, bool)
	started  bool // the head has left
	finished bool // the engine has given its last output
	ended    bool // nothing more will leave
	cut      bool // and the last chunk has not

	congested bool
	stalled   time.Duration
	silent    time.Duration // before the first output
}

func (a *answer) WriteHeader(status int, header http.Header) {
	a.mu.Lock()
	defer a.mu.Unlock()
	a.head = bhttp.Response{Status: status, Header: bhttp.FieldsOf(header)}
}

func (a *answer) Write(p []byte) (int, error) {
	if err := a.write(p, false); err != nil {
		return 0, err
	}
	return len(p), nil
}

func (a *answer) Finish(p []byte) error { return a.write(p, true) }

func (a *answer) write(p []byte, last bool) error {
	a.mu.Lock()
	defer a.mu.Unlock()
	if a.finished {
		return errFinished
	}
	first := !a.started
	for len(p) > 0 && len(a.pending)+len(p) > bulk && !a.ended {
		if a.congested {
			a.changed.Wait()
			continue
		}
		n := max(bulk-len(a.pending), 0)
		a.flush(nil, p[:n])
		p = p[n:]
	}
	if a.cut {
		return context.Canceled
	}
	if a.finished = last; first && !a.congested {
		a.flush(nil, p)
	} else {
		a.pending = append(a.pending, p...)
	}
	return nil
}

func (a *answer) Pull(next func([]byte) ([]byte, bool)) error {
	a.mu.Lock()
	defer a.mu.Unlock()
	if a.finished {
		return errFinished
	}
	if a.next = next; !a.started && !a.ended {
		a.flush(nil, nil)
	}
	for !a.ended {
		a.changed.Wait()
	}
	if a.cut {
		return context.Canceled
	}
	return nil
}

// conclude takes the engine's result.
func (a *answer) conclude(err error) {
	a.mu.Lock()
	defer a.mu.Unlock()
	switch {
	case a.finished || a.ended:
	case err == nil:
		if a.finished = true; !a.started {
			a.flush(nil, nil)
		}
	case a.started:
		a.abort(nil, errEngine)
	default:
		cause := problem.From(err)
		a.head = bhttp.Response{Status: cause.Code.Status(), Header: bhttp.Fields{{Name: "content-type", Value: problem.ContentType}}}
		a.finished = true
		a.flush(nil, cause.Body())
	}
}

// flush sends what is pending, and then p, as one padded chunk.
func (a *answer) flush(b *link.Batch, p []byte) {
	if a.next != nil && !a.pull() {
		a.abort(b, errEngine)
		return
	}
	if len(a.pending) > 0 {
		a.pending = append(a.pending, p...)
		p = a.pending
	}
	plain, sealed := link.GetBuffer(0), link.GetBuffer(0)
	if !a.started {
		a.started, plain.B = true, a.head.AppendHead(plain.B, bhttp.Indeterminate)
	}
	plain.B = bhttp.AppendContent(plain.B, p, a.finished)
	sealed.B, _ = a.sealer.Append(sealed.B, plain.B, a.finished) // it never fails
	a.congested = a.gateway.Send(b, sealed.B, a.finished) || a.congested
	clear(plain.B)
	clear(a.pending)
	a.pending = a.pending[:0]
	plain.Free()
	sealed.Free()
	if a.finished {
		a.end()
	}
}

// pull reports false if the engine panicked, which must not stop the pacer.
func (a *answer) pull() (ok bool) {
	defer func() { ok = recover() == nil }()
	a.pending, a.finished = a.next(a.pending)
	return true
}

// tick sends the next chunk, and reports whether more will follow.
func (a *answer) tick(b *link.Batch, pace time.Duration) bool {
	a.mu.Lock()
	defer a.mu.Unlock()
	switch {
	case a.ended:
	case !a.started:
		if a.silent += pace; a.silent+pace > maxSilence {
			a.silent = 0
			padding, _ := a.sealer.Append(nil, nil, false) // it never fails
			a.congested = a.gateway.Send(b, padding, false) || a.congested
		}
	case !a.congested:
		a.flush(b, nil)
	case a.stalled < maxStall:
		a.stalled += pace
	default:
		a.abort(b, hop.ErrGone)
	}
	return !a.ended
}

func (a *answer) drained() {
	a.mu.Lock()
	defer a.mu.Unlock()
	a.congested, a.stalled = false, 0
	a.changed.Broadcast()
}

// fail ends the answer without its last chunk, and stops the engine.
func (a *answer) fail(b *link.Batch, cause *problem.Error) {
	a.mu.Lock()
	defer a.mu.Unlock()
	if !a.ended {
		a.abort(b, cause)
	}
}

func (a *answer) abort(b *link.Batch, cause *problem.Error) {
	a.cut = true
	a.gateway.Reset(b, cause)
	if a.cancel != nil {
		a.cancel()
	}
	a.end()
}

func (a *answer) end() {
	clear(a.pending)
	a.ended, a.pending, a.next = true, nil, nil
	a.changed.Broadcast()
	a.node.open.Add(-1)
}
