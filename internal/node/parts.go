package node

import (
	"container/list"
	"context"
	"crypto/sha256"
	"hash"
	"slices"
	"sync"
	"time"

	"larchmere.example/blindlot/internal/wire/envelope"
	"larchmere.example/blindlot/internal/wire/envelope/unpack"
	"larchmere.example/blindlot/internal/wire/nodestate"
	"larchmere.example/blindlot/internal/wire/problem"
	"larchmere.example/blindlot/internal/wire/timing"
)

const (
	// partGrace is how long a question waits for its part to begin before the phone is told.
	partGrace = time.Second
	// partWait replaces timing.ReaderWait while a question's part is not arriving. A relay may be keeping the upload until it is whole,
	// and the phone's resumes may queue behind it. The question holds no slot meanwhile.
	partWait = 30 * time.Second
	// maxPartWait bounds the whole wait, for each part, whatever the phone does. The largest part takes
	// nine minutes at 120 kbit/s.
	maxPartWait = 10 * time.Minute
	// partOverhead is what each piece of a part is charged apart from its bytes.
	partOverhead = 1 << 10
)

var (
	errPartRoom      = problem.New(problem.Overloaded, "the node has no room for a part that nobody has paid for")
	errPartNeverCame = problem.New(problem.Unavailable, "the question's part never came")
	errPartWrong     = problem.New(problem.Malformed, "the part does not have the size or the digest that its header gives")
)

// parts keeps the sealed parts that travel ahead of their questions. Anyone can send one
// without a token, so they have a budget of their own, and the oldest uploads make room for
// new ones, whether or not they have ended. A part that a paid question waits for is never
// put out, and may take the budget to twice its size.
type parts struct {
	limit int

	// mu also guards each part and partUpload.
	mu      sync.Mutex
	used    int
	byID    map[envelope.PartID]*part
	uploads list.List // of each *partUpload that holds memory, oldest first
}

// A part is all that is known of one PartID. It is forgotten once it has no bytes, no
// upload and no question.
type part struct {
	id       envelope.PartID
	whole    *partUpload // the first upload to end
	arriving int
	waiters  []chan<- struct{} // one for each question, which is told when an upload begins or ends
}

// A partUpload is one sending of a part.
type partUpload struct {
	store   *parts
	place   *list.Element // in the store's uploads
	part    *part
	left    int
	digest  hash.Hash
	pieces  [][]byte
	charged int
	endedAt time.Time // zero while it is arriving
	dropped bool
}

func (s *parts) get(id envelope.PartID) *part {
	p := s.byID[id]
	if p == nil {
		p = &part{id: id}
		s.byID[id] = p
	}
	return p
}

// update wakes the questions that wait for p, and forgets p if nothing is left of it.
func (s *parts) update(p *part) {
	for _, changed := range p.waiters {
		select {
		case changed <- struct{}{}:
		default:
		}
	}
	if p.whole == nil && p.arriving == 0 && len(p.waiters) == 0 {
		delete(s.byID, p.id)
	}
}

// drop gives back an upload's memory.
func (s *parts) drop(u *partUpload) {
	if u.dropped {
		return
	}
	s.uploads.Remove(u.place)
	s.used -= u.charged
	u.pieces, u.dropped = nil, true
	if u.part.whole == u {
		u.part.whole = nil
	} else {
		u.part.arriving--
	}
	s.update(u.part)
}

// oldestFirst yields the uploads. The one that it has yielded may be dropped.
func (s *parts) oldestFirst(yield func(*partUpload) bool) {
	for place := s.uploads.Front(); place != nil; {
		u := place.Value.(*partUpload)
		place = place.Next()
		if !yield(u) {
			return
		}
	}
}

// expire drops the parts that have waited too long for their questions.
func (s *parts) expire(now time.Time) {
	s.mu.Lock()
	defer s.mu.Unlock()
	for u := range s.oldestFirst {
		if !u.endedAt.IsZero() && now.Sub(u.endedAt) >= timing.Retention && len(u.part.waiters) == 0 {
			s.drop(u)
		}
	}
}

// charge takes n bytes of the budget for u, and reports false if u has to go instead.
func (s *parts) charge(u *partUpload, n int) bool {
	for old := range s.oldestFirst {
		if s.used+n <= s.limit || u.dropped {
			break
		}
		if len(old.part.waiters) == 0 {
			s.drop(old)
		}
	}
	if u.dropped || s.used+n > 2*s.limit {
		return false
	}
	s.used += n
	u.charged += n
	return true
}

func (s *parts) expect(header envelope.PartHeader) *partUpload {
	s.mu.Lock()
	defer s.mu.Unlock()
	u := &partUpload{store: s, part: s.get(header.ID), left: header.Size, digest: sha256.New()}
	u.place = s.uploads.PushBack(u)
	u.part.arriving++
	s.update(u.part)
	return u
}

// add takes the next bytes. After an error the upload must be abandoned.
func (u *partUpload) add(p []byte, last bool) error {
	u.left -= len(p)
	u.digest.Write(p)
	if u.left < 0 || (last && (u.left > 0 || envelope.PartID(u.digest.Sum(nil)) != u.part.id)) {
		return errPartWrong
	}
	piece, s := slices.Clone(p), u.store
	s.mu.Lock()
	defer s.mu.Unlock()
	if !s.charge(u, len(p)+partOverhead) {
		return errPartRoom
	}
	u.pieces = append(u.pieces, piece)
	switch {
	case !last:
	case u.part.whole != nil:
		s.drop(u)
	default:
		u.part.whole, u.endedAt = u, time.Now()
		u.part.arriving--
		s.update(u.part)
	}
	return nil
}

func (u *partUpload) abandon() {
	u.store.mu.Lock()
	defer u.store.mu.Unlock()
	u.store.drop(u)
}

// has reports whether a part is whole or arriving.
func (s *parts) has(id envelope.PartID) bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	p := s.byID[id]
	return p != nil && (p.whole != nil || p.arriving > 0)
}

// allWhole reports whether a question with those parts would not have to wait.
func (s *parts) allWhole(keys []envelope.PartKey) bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	return !slices.ContainsFunc(keys, func(key envelope.PartKey) bool {
		p := s.byID[key.ID]
		return p == nil || p.whole == nil
	})
}

// awaited returns, in order, the marks of the parts that questions wait for.
func (s *parts) awaited() (marks []nodestate.PartMark) {
	s.mu.Lock()
	defer s.mu.Unlock()
	for id, p := range s.byID {
		if p.whole == nil && len(p.waiters) > 0 {
			marks = append(marks, nodestate.MarkOf(id))
		}
	}
	slices.SortFunc(marks, func(a, b nodestate.PartMark) int { return slices.Compare(a[:], b[:]) })
	return marks
}

// look returns those of a waiting question's parts that are whole, and whether any other is arriving.
func (s *parts) look(keys []envelope.PartKey) (whole []unpack.Part, arriving bool) {
	s.mu.Lock()
	defer s.mu.Unlock()
	for _, key := range keys {
		if p := s.byID[key.ID]; p.whole != nil {
			whole = append(whole, unpack.Part{PartKey: key, Chunks: p.whole.pieces})
		} else if p.arriving > 0 {
			arriving = true
		}
	}
	return whole, arriving
}

// await returns a question's parts once all are whole. It calls overdue with true
// when no upload has been under way for partGrace, and with false when that is over.
func (s *parts) await(ctx context.Context, keys []envelope.PartKey, overdue func(bool)) ([]unpack.Part, error) {
	changed := make(chan struct{}, 1)
	for _, key := range keys {
		defer s.leave(s.join(key.ID, changed), changed)
	}
	defer overdue(false)
	ctx, cancel := context.WithTimeoutCause(ctx, time.Duration(len(keys))*maxPartWait, errPartNeverCame)
	defer cancel()
	for {
		whole, arriving := s.look(keys)
		if len(whole) == len(keys) {
			return whole, nil
		}
		var grace <-chan time.Time
		if arriving {
			overdue(false)
		} else {
			grace = time.After(partGrace)
		}
		for waiting := true; waiting; {
			select {
			case <-changed:
				waiting = false
			case <-grace:
				overdue(true)
			case <-ctx.Done():
				return nil, context.Cause(ctx)
			}
		}
	}
}

func (s *parts) join(id envelope.PartID, waiter chan<- struct{}) *part {
	s.mu.Lock()
	defer s.mu.Unlock()
	p := s.get(id)
	p.waiters = append(p.waiters, waiter)
	return p
}

func (s *parts) leave(p *part, waiter chan<- struct{}) {
	s.mu.Lock()
	defer s.mu.Unlock()
	i := slices.Index(p.waiters, waiter)
	p.waiters = slices.Delete(p.waiters, i, i+1)
	s.update(p)
}

// forget drops a part whose question has reached the engine.
func (s *parts) forget(id envelope.PartID) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if p := s.byID[id]; p != nil && p.whole != nil {
		s.drop(p.whole)
	}
}
