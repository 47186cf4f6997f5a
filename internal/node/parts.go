package node

import (
	"context"
	"crypto/sha256"
	"hash"
	"slices"
	"sync"
	"time"

	"larchmere.example/blindlot/internal/wire/envelope"
	"larchmere.example/blindlot/internal/wire/problem"
)

const (
	// partGrace is how long a question waits for its part to begin before the phone is told.
	partGrace = time.Second
	// partWait is how long a question waits for a part that is not arriving.
	partWait = 30 * time.Second
	// partOverhead is what a part is charged apart from its bytes.
	partOverhead = 1 << 10
)

var (
	errPartRoom  = problem.New(problem.Overloaded, "the node has no room for a part that nobody has paid for")
	errPartWrong = problem.New(problem.Malformed, "the part does not have the size or the digest that its header gives")
)

// parts keeps the sealed parts that travel ahead of their questions. Anyone can send one
// without a token, so they have a budget of their own, and the oldest make room for the new.
// A part that a paid question waits for is never put out, and may take the budget to twice its size.
type parts struct {
	limit int

	mu     sync.Mutex
	used   int
	byID   map[envelope.PartID]*part
	stored []*part // the whole ones, oldest first
}

// A part is all that is known of one PartID. It is forgotten once it has no bytes, no
// upload and no question.
type part struct {
	id       envelope.PartID
	pieces   [][]byte // nil until one upload is whole
	charged  int
	storedAt time.Time
	uploads  int
	waiters  int
	changed  chan struct{} // closed and replaced when an upload begins or ends
}

func (s *parts) get(id envelope.PartID) *part {
	p := s.byID[id]
	if p == nil {
		p = &part{id: id, changed: make(chan struct{})}
		s.byID[id] = p
	}
	return p
}

// update wakes the questions that wait for p, and forgets p if nothing is left of it.
func (s *parts) update(p *part) {
	close(p.changed)
	p.changed = make(chan struct{})
	if p.pieces == nil && p.uploads == 0 && p.waiters == 0 {
		delete(s.byID, p.id)
	}
}

func (s *parts) drop(i int) {
	p := s.stored[i]
	s.stored = slices.Delete(s.stored, i, i+1)
	s.used -= p.charged
	p.pieces, p.charged = nil, 0
	s.update(p)
}

// expire drops the parts that have waited too long for their questions.
func (s *parts) expire(now time.Time) {
	s.mu.Lock()
	defer s.mu.Unlock()
	for len(s.stored) > 0 && now.Sub(s.stored[0].storedAt) >= envelope.Retention {
		s.drop(0)
	}
}

// charge takes n bytes of the budget for an upload of p.
func (s *parts) charge(p *part, n int) bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	for s.used+n > s.limit {
		i := slices.IndexFunc(s.stored, func(old *part) bool { return old.waiters == 0 })
		if i < 0 {
			break
		}
		s.drop(i)
	}
	if s.used+n > 2*s.limit || (s.used+n > s.limit && p.waiters == 0) {
		return false
	}
	s.used += n
	return true
}

// An arrivingPart is one upload of a part. Several may be under way, and the first to end serves.
type arrivingPart struct {
	store   *parts
	part    *part
	left    int
	digest  hash.Hash
	pieces  [][]byte
	charged int
}

func (s *parts) expect(header envelope.PartHeader) *arrivingPart {
	s.mu.Lock()
	defer s.mu.Unlock()
	p := s.get(header.ID)
	p.uploads++
	s.update(p)
	return &arrivingPart{store: s, part: p, left: header.Size, digest: sha256.New()}
}

// add takes the next bytes. After an error the upload must be abandoned.
func (u *arrivingPart) add(p []byte, last bool) error {
	u.left -= len(p)
	u.digest.Write(p)
	if u.left < 0 || (last && (u.left > 0 || envelope.PartID(u.digest.Sum(nil)) != u.part.id)) {
		return errPartWrong
	}
	if !u.store.charge(u.part, len(p)+partOverhead) {
		return errPartRoom
	}
	u.charged += len(p) + partOverhead
	u.pieces = append(u.pieces, slices.Clone(p))
	if last {
		u.end(true)
	}
	return nil
}

func (u *arrivingPart) abandon() { u.end(false) }

func (u *arrivingPart) end(whole bool) {
	s, p := u.store, u.part
	s.mu.Lock()
	defer s.mu.Unlock()
	if whole && p.pieces == nil {
		p.pieces, p.charged, p.storedAt = u.pieces, u.charged, time.Now()
		s.stored = append(s.stored, p)
	} else {
		s.used -= u.charged
	}
	p.uploads--
	s.update(p)
}

// await returns a part's sealed chunks once they are whole. It calls overdue with true
// when no upload has been under way for partGrace, and with false when that is over.
func (s *parts) await(ctx context.Context, id envelope.PartID, overdue func(bool)) ([][]byte, error) {
	s.mu.Lock()
	p := s.get(id)
	p.waiters++
	s.mu.Unlock()
	defer s.leave(p)
	defer overdue(false)
	for {
		s.mu.Lock()
		pieces, arriving, changed := p.pieces, p.uploads > 0, p.changed
		s.mu.Unlock()
		if pieces != nil {
			return pieces, nil
		}
		var grace, giveUp <-chan time.Time
		if arriving {
			overdue(false)
		} else {
			grace, giveUp = time.After(partGrace), time.After(partWait)
		}
		for waiting := true; waiting; {
			select {
			case <-changed:
				waiting = false
			case <-grace:
				overdue(true)
			case <-giveUp:
				return nil, errPartNeverCame
			case <-ctx.Done():
				return nil, ctx.Err()
			}
		}
	}
}

var errPartNeverCame = problem.New(problem.Unavailable, "the question's part never came")

func (s *parts) leave(p *part) {
	s.mu.Lock()
	defer s.mu.Unlock()
	p.waiters--
	s.update(p)
}

// forget drops a part whose question has reached the engine.
func (s *parts) forget(id envelope.PartID) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if i := slices.IndexFunc(s.stored, func(p *part) bool { return p.id == id }); i >= 0 {
		s.drop(i)
	}
}
