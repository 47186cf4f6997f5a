// Package held is what a node remembers of version 2 questions, and the rules by which
// it obeys messages about them. It does no I/O, starts no goroutine and reads no clock.
//
// A node gives each message's resume to Table.Obey. If that finds no answer and the
// message has a paid envelope that the node has not seen, it calls Table.Start. It then
// sends the reader the answer's Head, and what Answer.Read gives from the resume's offset on.
//
// An answer's chunks are sealed once, so every reader gets the very same bytes.
package held

import (
	"slices"
	"sync"
	"time"

	"larchmere.example/blindlot/internal/wire/envelope"
	"larchmere.example/blindlot/internal/wire/problem"
	"larchmere.example/blindlot/internal/wire/timing"
)

// The refusals of a message.
var (
	ErrNotHeld = problem.New(problem.NotHeld, "the node does not hold that answer")
	ErrOld     = problem.New(problem.Replayed, "the node has obeyed this message, or a later one")
	ErrTooFast = problem.New(problem.Overloaded, "the answer is being resumed too often")

	errWrongSecret = problem.New(problem.Malformed, "the resume does not belong to the envelope")
)

const (
	// A question may be resumed resumeBurst times at once, and then once each timing.ResumeGap.
	resumeBurst = 10
	// A resume counts once more for each resumeBytes that it has sent again, up to maxResumeCost.
	resumeBytes   = 64 << 10
	maxResumeCost = 4 * time.Second
	// maxKept bounds the chunks that one answer keeps after they have been read. It is
	// more than the windows of the hops to a phone hold together.
	maxKept = 8 << 20
	// minKept is what an answer keeps of those however short of memory the table is.
	minKept = 256 << 10
	// An answer and a chunk are charged this much, apart from their bytes.
	overhead      = 448
	chunkOverhead = 64
)

// A Table holds a node's answers. The node keeps a value of type W, its work, beside
// each. A Table and its answers are safe for concurrent use.
type Table[W any] struct {
	limit int

	mu        sync.Mutex
	answers   map[envelope.Handle]*Answer[W]
	ended     []*Answer[W] // oldest first
	lingering []*Answer[W] // likewise: those that have left ended, and are kept for phones that sleep
	used      int
	early     earlyCancels
	// readersUntil is the last moment at which some finished answer's phone is expected to resume it.
	readersUntil time.Time
}

// NewTable returns a table that forgets ended answers early, oldest first, when it would
// otherwise hold more than limit bytes.
func NewTable[W any](limit int) *Table[W] {
	return &Table[W]{limit: limit, answers: map[envelope.Handle]*Answer[W]{}}
}

// An Answer is one run of a question.
type Answer[W any] struct {
	table  *Table[W]
	handle envelope.Handle
	secret envelope.Secret
	nonce  envelope.Nonce
	head   []byte
	// named is false in version 1, whose answers no message can find.
	named bool

	// The table's lock guards the rest.
	work      W                        // zero once the answer has ended
	sealer    *envelope.ResponseSealer // nil once the answer has ended
	counter   uint32                   // the highest that was obeyed
	rested    time.Time                // when the limit on resumes has its whole burst again
	chunks    [][]byte                 // those that are kept, from the one numbered first
	spare     []byte                   // empty, with room for the next chunks
	first     uint32
	read      uint32 // the number of chunks that some reader has been given
	size      int    // of the chunks that are kept
	unread    int    // of those that no reader has been given
	forgotten bool   // the table no longer counts it, though a reader may still have it
	stopped   bool
	cancelled bool
	linger    time.Duration
	endedAt   time.Time
}

// Obey returns the answer that a message is about, if the message is the newest that
// its phone has made. The caller then attaches the reader in place of any other, or for
// a cancel stops the work. The work is zero if the answer has ended.
func (t *Table[W]) Obey(r envelope.Resume, now time.Time) (a *Answer[W], work W, err error) {
	t.mu.Lock()
	defer t.mu.Unlock()
	return t.obey(r, now)
}

func (t *Table[W]) obey(r envelope.Resume, now time.Time) (_ *Answer[W], none W, _ error) {
	t.expire(now)
	a := t.answers[r.Handle]
	switch {
	case a == nil && r.Kind == envelope.KindCancel:
		t.early.add(r, now)
		return nil, none, ErrNotHeld
	case a == nil || !a.secret.Made(r):
		return nil, none, ErrNotHeld
	case r.Counter <= a.counter || a.cancelled:
		return nil, none, ErrOld
	case r.Kind == envelope.KindCancel:
		work := a.work
		a.counter, a.cancelled = r.Counter, true
		a.stop(now)
		return a, work, nil
	case !a.serves(r):
		return nil, none, ErrNotHeld
	}
	a.counter = r.Counter
	if a.rested.Sub(now) >= resumeBurst*timing.ResumeGap {
		return nil, none, ErrTooFast
	}
	if a.rested.Before(now) {
		a.rested = now
	}
	a.rested = a.rested.Add(a.cost(r.Offset))
	return a, a.work, nil
}

// cost returns how much of the limit on resumes is used by one from that chunk. The readers of a
// finished answer do not end one another, so this bounds the memory that they hold on their way.
func (a *Answer[W]) cost(offset uint32) time.Duration {
	again := 0
	for _, sealed := range a.chunks[offset-a.first : max(a.read, offset)-a.first] {
		again += len(sealed)
	}
	return min(time.Duration(1+again/resumeBytes)*timing.ResumeGap, maxResumeCost)
}

// serves reports whether this is the answer that r names, and has the chunk that r wants.
func (a *Answer[W]) serves(r envelope.Resume) bool {
	named := r.Nonce == a.nonce || r.Nonce == envelope.Nonce{}
	return named && !a.stopped && a.has(r.Offset)
}

// has reports whether a chunk is kept, or is the next to be made.
func (a *Answer[W]) has(index uint32) bool {
	made := a.first + uint32(len(a.chunks))
	return index >= a.first && (index < made || (index == made && a.sealer != nil))
}

// Start begins an answer to a message whose envelope was paid for, had not been seen and
// held the given secret. If another copy of the question has begun one meanwhile, Start is
// Obey, and the work that it returns is not the one that it was given.
func (t *Table[W]) Start(r envelope.Resume, secret envelope.Secret, work W, now time.Time) (_ *Answer[W], _ W, err error) {
	var none W
	fromStart := r.Kind == envelope.KindRead && r.Offset == 0 && r.Nonce == envelope.Nonce{}
	if !fromStart || secret.Handle() != r.Handle || !secret.Made(r) {
		return nil, none, errWrongSecret
	}
	sealer, err := envelope.NewResponseSealer(envelope.V2, &secret)
	if err != nil {
		return nil, none, err
	}
	t.mu.Lock()
	defer t.mu.Unlock()
	t.expire(now)
	if t.early.cover(r, secret) {
		return nil, none, ErrOld
	}
	if old := t.answers[r.Handle]; old != nil && (!old.stopped || old.cancelled || r.Counter <= old.counter) {
		return t.obey(r, now)
	}
	a := &Answer[W]{table: t, handle: r.Handle, secret: secret, nonce: sealer.Nonce(), head: sealer.TakeHead(), named: true}
	a.work, a.sealer, a.counter = work, sealer, r.Counter
	t.answers[r.Handle] = a
	t.used += overhead
	return a, work, nil
}

// Unnamed begins an answer of version 1. It has one reader, and keeps no chunk that was read.
func (t *Table[W]) Unnamed(sealer *envelope.ResponseSealer) *Answer[W] {
	return &Answer[W]{table: t, head: sealer.TakeHead(), sealer: sealer, forgotten: true}
}

// ReadersUntil returns when every finished answer's phone will have had its time to resume, one that said it may sleep included.
func (t *Table[W]) ReadersUntil() time.Time {
	t.mu.Lock()
	defer t.mu.Unlock()
	return t.readersUntil
}

func (t *Table[W]) expectReader(until time.Time) {
	if until.After(t.readersUntil) {
		t.readersUntil = until
	}
}

// Handles returns at most so many handles: those of the unfinished answers, and then of those that have finished since the given time, newest first.
func (t *Table[W]) Handles(since time.Time, most int) (handles []envelope.Handle) {
	t.mu.Lock()
	defer t.mu.Unlock()
	for handle, a := range t.answers {
		if a.sealer != nil {
			handles = append(handles, handle)
		}
	}
	for _, a := range slices.Backward(t.ended) {
		if !a.stopped && a.endedAt.After(since) {
			handles = append(handles, a.handle)
		}
	}
	return handles[:min(len(handles), most)]
}

// Expire forgets the answers whose time is up, and returns how many bytes the rest take.
func (t *Table[W]) Expire(now time.Time) (used int) {
	t.mu.Lock()
	defer t.mu.Unlock()
	t.expire(now)
	return t.used
}

func (t *Table[W]) expire(now time.Time) {
	t.early.expire(now)
	for len(t.ended) > 0 && now.Sub(t.ended[0].endedAt) >= timing.Retention {
		if a := takeOldest(&t.ended); a.linger > timing.Retention && !a.stopped {
			t.lingering = append(t.lingering, a)
		} else {
			t.forget(a)
		}
	}
	for len(t.lingering) > 0 && (t.used > t.limit || now.Sub(t.lingering[0].endedAt) >= timing.MaxLinger) {
		t.forget(takeOldest(&t.lingering))
	}
	for len(t.ended) > 0 && t.used > t.limit {
		t.forget(takeOldest(&t.ended))
	}
}

func takeOldest[W any](queue *[]*Answer[W]) *Answer[W] {
	a := (*queue)[0]
	(*queue)[0] = nil
	*queue = (*queue)[1:]
	return a
}

func (t *Table[W]) forget(a *Answer[W]) {
	t.used -= overhead + a.size
	a.secret, a.forgotten = envelope.Secret{}, true
	if t.answers[a.handle] == a {
		delete(t.answers, a.handle)
	}
}
