package node

import (
	"context"
	"errors"
	"net/http"
	"slices"
	"sync"
	"time"

	"maps"
	"strings"

	"larchmere.example/blindlot/internal/node/held"
	"larchmere.example/blindlot/internal/server/link"
	"larchmere.example/blindlot/internal/wire/bhttp"
	"larchmere.example/blindlot/internal/wire/problem"
	"larchmere.example/blindlot/internal/wire/problem/outgoing"
)

const (
	// bulk is the amount of output that leaves without waiting for a tick. Its
	// timing says nothing about words.
	bulk = 64 << 10
	// maxUnread is how far an engine gets ahead of its readers before it has to wait.
	maxUnread = 256 << 10
)

var (
	errFinished = errors.New("node: the answer is finished")
	errEngine   = problem.New(problem.Internal, "the engine failed")
)

// An answer is the work on one question, from its envelope's end to its last chunk. It
// implements Answer. The engine's goroutine seals the first output, and the node's wheel
// the rest, whether or not there is a reader. This file has the engine's side, and
// attach.go the readers' and the wheel's.
type answer struct {
	node   *Node
	cancel context.CancelFunc // the engine's
	// resumable is false in version 1, where the answer ends with its one reader.
	resumable bool
	// linger is how long the phone may sleep, if the node has granted that.
	linger time.Duration
	// named says that a later process of the app may come for the whole answer, if the node has granted that.
	named bool
	// abandoned says that the answer counts in Node.abandoned. The lock guards it.
	abandoned bool

	mu      sync.Mutex
	changed sync.Cond // when output may be sealed again, or the answer has ended
	chunks  *held.Answer[*answer]
	head    bhttp.Response
	fields  bhttp.Fields // the node's own, which follow the engine's in the head
	pending []byte
	padding Padding
	next    func([]byte) ([]byte, bool)

	sealed   bool // some chunk has been made, if only of padding
	started  bool // the head has been sealed
	finished bool // the engine has given its last output
	ended    bool // nothing more will be sealed
	cut      bool // and the answer is not whole

	attachment
}

func (a *answer) WriteHeader(status int, header http.Header) {
	a.mu.Lock()
	defer a.mu.Unlock()
	a.head = bhttp.Response{Status: status, Header: FieldsOf(header)}
}

// addField tells the phone something in the answer's head. The caller holds the answer's lock.
func (a *answer) addField(f bhttp.Field) { a.fields = append(a.fields, f) }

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
		if a.farAhead() {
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
	a.finished = last
	if first {
		a.flush(nil, p)
	} else {
		a.pending = append(a.pending, p...)
	}
	return nil
}

// pad is Question.Pad.
func (a *answer) pad(frame, tokens int) {
	a.mu.Lock()
	defer a.mu.Unlock()
	a.padding.Add(frame, tokens)
}

func (a *answer) farAhead() bool { return a.chunks.Unread() >= maxUnread }

func (a *answer) wake() {
	a.mu.Lock()
	defer a.mu.Unlock()
	a.changed.Broadcast()
}

func (a *answer) Pull(next func([]byte) ([]byte, bool)) error {
	a.mu.Lock()
	defer a.mu.Unlock()
	if a.finished {
		return errFinished
	}
	a.next = next
	if !a.started && !a.ended {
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
		a.finished = true
		if !a.started {
			a.flush(nil, nil)
		}
	case a.started:
		a.fail(nil, outgoing.Problem(err).Code)
	default:
		a.sealProblem(outgoing.Problem(err))
	}
}

// decline ends a question that never reached the engine. If nothing has been sealed, the
// answer is stopped, so that the phone can pay for the same question again.
func (a *answer) decline(cause *problem.Error) {
	a.mu.Lock()
	defer a.mu.Unlock()
	switch {
	case a.ended:
	case a.sealed:
		a.sealProblem(cause)
	default:
		a.stop(nil, cause)
	}
}

// sealProblem makes cause the whole answer.
func (a *answer) sealProblem(cause *problem.Error) {
	// A version 1 phone takes any code that it does not know to another node. It knows this one as the question's own fault.
	if !a.resumable && slices.Contains([]problem.Code{problem.Rejected, problem.Truncated, problem.EmptyAnswer, problem.ModelFailed}, cause.Code) {
		cause = &problem.Error{Code: problem.Malformed, Detail: cause.Detail}
	}
	a.head = bhttp.Response{Status: cause.Code.Status(), Header: bhttp.Fields{{Name: "content-type", Value: problem.ContentType}}}
	a.finished = true
	a.flush(nil, outgoing.Body(cause))
}

// flush seals what is pending, and then p, as one padded flush. What the answer's padding has no room for stays pending.
func (a *answer) flush(b *link.Batch, p []byte) {
	if a.next != nil && !a.pull() {
		a.fail(b, errEngine.Code)
		return
	}
	if len(a.pending) > 0 {
		a.pending = append(a.pending, p...)
		p = a.pending
	}
	plain := link.GetBuffer(0)
	first := !a.started
	if first {
		a.head.Header = append(a.head.Header, a.fields...)
		plain.B = a.head.AppendHead(plain.B, bhttp.Indeterminate)
		a.started = true
	}
	room, taken := 0, len(p)
	if a.padding.inUse() && len(p) < bulk {
		room, taken = a.padding.Next(len(plain.B), len(p), a.finished)
	}
	if plain.B = bhttp.AppendContent(plain.B, p[:taken], a.finished); room > len(plain.B) {
		a.chunks.Pad(room - len(plain.B))
	}
	a.seal(b, plain.B, a.finished)
	clear(plain.B)
	plain.Free()
	sent := a.pending
	a.pending = append(sent[:0], p[taken:]...)
	clear(sent[min(len(a.pending), len(sent)):])
	if a.finished {
		a.end()
	} else if first {
		a.drawPhase()
	}
}

// pull reports false if the engine panicked, which must not stop the wheel.
func (a *answer) pull() (ok bool) {
	defer func() { ok = recover() == nil }()
	a.pending, a.finished = a.next(a.pending)
	return true
}

// seal adds a flush to the answer's chunks, and sends it to the reader if there is one.
func (a *answer) seal(b *link.Batch, content []byte, last bool) {
	a.sealed = true
	a.heldBack = max(a.heldBack-time.Duration(len(content))*time.Second/slowestRead, 0)
	a.chunks.Append(content, last, time.Now())
	if a.reader != nil {
		a.reader.pump(b, a.tick)
	}
}

// fail ends an answer whose engine failed after its first output. Version 1 has no way to
// say why, so there the answer is cut short.
func (a *answer) fail(b *link.Batch, cause problem.Code) {
	if !a.resumable {
		a.stop(b, errEngine)
		return
	}
	a.next, a.finished = nil, false
	for len(a.pending) > 0 {
		a.flush(b, nil)
	}
	a.chunks.Fail(cause, time.Now())
	if a.reader != nil {
		a.reader.pump(b, a.tick)
	}
	a.cut = true
	a.end()
}

// stop ends the answer without a last chunk, drops its chunks and stops the engine.
func (a *answer) stop(b *link.Batch, cause *problem.Error) {
	if a.ended {
		return
	}
	a.chunks.Stop(time.Now())
	if a.reader != nil {
		a.reader.refuse(b, cause)
	}
	a.cut = true
	a.cancel()
	a.end()
}

func (a *answer) end() {
	clear(a.pending)
	a.ended, a.pending, a.next, a.reader = true, nil, nil, nil
	a.node.wheel.Remove(a, a.tickAt)
	a.changed.Broadcast()
	a.setAbandoned(false)
	a.node.unfinished.Add(-1)
}

// FieldsOf converts an http.Header, sorted by name.
func FieldsOf(header map[string][]string) bhttp.Fields {
	var f bhttp.Fields
	for _, name := range slices.Sorted(maps.Keys(header)) {
		for _, value := range header[name] {
			f = append(f, bhttp.Field{Name: strings.ToLower(name), Value: strings.Trim(value, " \t")})
		}
	}
	return f
}
