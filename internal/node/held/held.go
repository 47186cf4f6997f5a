// Package held is what a node remembers of version 2 questions, and the rules by which
// it obeys messages about them. It does no I/O, starts no goroutine and reads no clock.
//
// A node gives each message's resume to Table.Obey. If that finds no answer and the
// message has a paid envelope that the node has not seen, it calls Table.Start. It then
// sends the reader the answer's Head, and what Answer.Read gives from the resume's offset on.
//
// An answer's chunks are sealed once, so every reader gets the very same bytes.
//
// A full table refuses new answers and extra time, and never drops what it has promised. memory.go has those rules.
package held

import (
	"slices"
	"sync"
	"time"

	"larchmere.example/blindlot/internal/wire/envelope"
	"larchmere.example/blindlot/internal/wire/problem"
	"larchmere.example/blindlot/internal/wire/timing/servertiming"
)

// The refusals of a message.
var (
	ErrNotHeld = problem.New(problem.NotHeld, "the node does not hold that answer")
	ErrOld     = problem.New(problem.Replayed, "the node has obeyed this message, or a later one")
	ErrTooFast = problem.New(problem.Overloaded, "the answer is being resumed too often")
	ErrFull    = problem.New(problem.Busy, "the node has no room for another answer")

	errWrongSecret = problem.New(problem.Malformed, "the resume does not belong to the envelope")
)

const (
	// A question may be resumed resumeBurst times at once, and then once each servertiming.ResumeGap.
	resumeBurst = 10
	// A resume counts once more for each resumeBytes that it has sent again, up to maxResumeCost.
	resumeBytes   = 64 << 10
	maxResumeCost = 4 * time.Second
)

// A Table holds a node's answers. The node keeps a value of type W, its work, beside
// each. A Table and its answers are safe for concurrent use.
type Table[W any] struct {
	mu      sync.Mutex
	answers map[envelope.Handle]*Answer[W]
	memory[W]
	early earlyCancels
	// readersUntil is the last moment at which some finished answer's phone is expected to resume it.
	readersUntil time.Time
}

// NewTable returns an empty table.
func NewTable[W any](limits Limits) *Table[W] {
	t := &Table[W]{answers: map[envelope.Handle]*Answer[W]{}}
	t.base.limit, t.extra.limit = limits.Base, limits.Extra
	return t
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
	read      uint32 // the number of chunks that the newest reader has, or has been given
	sent      uint32 // the most that any reader has been given
	resumedAt uint32 // the highest offset that was obeyed
	size      int    // of the chunks that are kept
	unread    int    // of those from read on
	// The chunks before arrived have most likely reached the phone. Those before marked had been read at markedAt.
	arrived, marked uint32
	markedAt        time.Time
	account
	stopped   bool
	cancelled bool
	linger    time.Duration
	whole     bool // see Linger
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
		return nil, none, t.early.add(r, now)
	case a == nil || !madeBy(&a.secret, r):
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
	if a.rested.Sub(now) >= resumeBurst*servertiming.ResumeGap {
		return nil, none, ErrTooFast
	}
	if a.rested.Before(now) {
		a.rested = now
	}
	a.rested = a.rested.Add(a.cost(r.Offset))
	a.resume(r.Offset, now)
	return a, a.work, nil
}

// resume counts the chunks from offset on as unread, since the phone has said that it lacks them.
func (a *Answer[W]) resume(offset uint32, now time.Time) {
	a.read, a.unread = offset, sizeOf(a.chunks[offset-a.first:])
	a.arrived, a.marked, a.markedAt = offset, offset, now
	if a.sealer == nil {
		if offset > a.resumedAt {
			a.keepFetching(now)
		}
		a.schedule(now)
	}
	a.resumedAt = max(a.resumedAt, offset)
}

func sizeOf(chunks [][]byte) (size int) {
	for _, sealed := range chunks {
		size += len(sealed)
	}
	return size
}

// cost returns how much of the limit on resumes is used by one from that chunk. The readers of a
// finished answer do not end one another, so this bounds the memory that they hold on their way.
func (a *Answer[W]) cost(offset uint32) time.Duration {
	again := sizeOf(a.chunks[offset-a.first : max(a.sent, offset)-a.first])
	return min(time.Duration(1+again/resumeBytes)*servertiming.ResumeGap, maxResumeCost)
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
// Obey, and the work that it returns is not the one that it was given. It fails with ErrFull if the table could not promise
// another answer. The caller must call Reserve before the question reaches the engine.
func (t *Table[W]) Start(r envelope.Resume, secret envelope.Secret, work W, now time.Time) (_ *Answer[W], _ W, err error) {
	var none W
	fromStart := r.Kind == envelope.KindRead && r.Offset == 0 && r.Nonce == envelope.Nonce{}
	if !fromStart || secret.Handle() != r.Handle || !madeBy(&secret, r) {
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
	if t.room(0) == nil {
		return nil, none, ErrFull
	}
	a := &Answer[W]{table: t, handle: r.Handle, secret: secret, nonce: sealer.Nonce(), head: sealer.TakeHead(), named: true}
	a.work, a.sealer, a.counter = work, sealer, r.Counter
	t.answers[r.Handle] = a
	a.home, a.reserved = &t.base, promisedWaiting
	a.settle()
	return a, work, nil
}

// StopTrimmed stops an answer that has lost its first chunks, if the paid message r is its phone's newest and asks for those.
// The envelope can then start another. The caller stops the work that it returns, unless that is zero.
func (t *Table[W]) StopTrimmed(r envelope.Resume, now time.Time) (work W) {
	t.mu.Lock()
	defer t.mu.Unlock()
	fromStart := r.Kind == envelope.KindRead && r.Offset == 0
	if a := t.answers[r.Handle]; fromStart && a != nil && a.first > 0 && !a.stopped && r.Counter > a.counter && madeBy(&a.secret, r) {
		work = a.work
		a.stop(now)
	}
	return work
}

// Unnamed begins an answer of version 1. It has one reader, and keeps no chunk that was read.
func (t *Table[W]) Unnamed(sealer *envelope.ResponseSealer) *Answer[W] {
	return &Answer[W]{table: t, head: sealer.TakeHead(), sealer: sealer, account: account{home: &t.base, forgotten: true}}
}

// Full reports whether Start would fail with ErrFull.
func (t *Table[W]) Full(now time.Time) bool {
	t.mu.Lock()
	defer t.mu.Unlock()
	t.expire(now)
	return t.room(0) == nil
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
	var finished []*Answer[W]
	for handle, a := range t.answers {
		if a.sealer != nil {
			handles = append(handles, handle)
		} else if !a.stopped && a.endedAt.After(since) {
			finished = append(finished, a)
		}
	}
	slices.SortFunc(finished, func(a, b *Answer[W]) int { return b.endedAt.Compare(a.endedAt) })
	for _, a := range finished {
		handles = append(handles, a.handle)
	}
	return handles[:min(len(handles), most)]
}

// Expire forgets the answers whose time is up, and returns how many bytes the rest take or have reserved.
func (t *Table[W]) Expire(now time.Time) (used int) {
	t.mu.Lock()
	defer t.mu.Unlock()
	t.expire(now)
	return t.used()
}
