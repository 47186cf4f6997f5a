package node

import (
	"container/list"
	"crypto/sha256"
	"slices"
	"sync"
	"time"

	"larchmere.example/blindlot/internal/wire/envelope"
	"larchmere.example/blindlot/internal/wire/timing"
)

const (
	// historyPromise is how long an idle history is safe from newer ones. That is as long as a later turn can take one round trip.
	historyPromise = timing.GuardedAge
	// Histories over largeHistory may together take half of the room, so that a few tokens cannot take it all.
	largeHistory = 1 << 20
)

// histories keeps what chats' next turns will repeat. Each is sealed as a part, under a fresh key that the node sends
// to the phone and does not keep, so it can be read again only when an envelope brings that key back, with the same chat's secret.
//
// A history is safe while its answer runs, and for historyPromise afterwards. From then on, the one that has been idle longest
// makes room for a new one. If none can, the new one is not kept, and its phone sends the next turn whole.
type histories struct {
	limit int
	life  time.Duration

	mu       sync.Mutex
	used     int
	large    int // the share of used that large histories take
	byHandle map[envelope.Handle]*history
	idle     list.List // of each *history whose answer has ended, the longest idle first
}

func newHistories(c Config) *histories {
	return &histories{limit: *c.HistoryMiB << 20, life: time.Duration(c.HistoryLife), byHandle: map[envelope.Handle]*history{}}
}

type history struct {
	handle envelope.Handle
	sealed []byte        // never changes
	place  *list.Element // in idle, or nil
	usedAt time.Time
}

// historyHandle needs the chat's secret too, which no device stores. The key is in an answer's head, so whoever
// copies the secret of a named answer has it, and could otherwise have the history put into a question of their own.
func historyHandle(key, chat envelope.Secret) envelope.Handle {
	sum := sha256.Sum256(slices.Concat(key[:], chat[:]))
	return envelope.Handle(sum[:])
}

func (h *history) cost() int { return cap(h.sealed) + partOverhead }

func (h *history) largeCost() int {
	if len(h.sealed) > largeHistory {
		return h.cost()
	}
	return 0
}

// keep seals and stores content, and returns its key, or reports false if there is no room. The caller
// releases the history when the answer has ended.
func (s *histories) keep(content []byte, chat envelope.Secret) (envelope.Secret, bool) {
	if len(content) > s.limit {
		return envelope.Secret{}, false
	}
	key, sealed := envelope.SealHistory(content)
	h := &history{handle: historyHandle(key, chat), sealed: sealed}
	s.mu.Lock()
	defer s.mu.Unlock()
	if !s.makeRoom(h) {
		return envelope.Secret{}, false
	}
	s.used, s.large, s.byHandle[h.handle] = s.used+h.cost(), s.large+h.largeCost(), h
	return key, true
}

// makeRoom drops histories whose promise has ended so that h fits. It drops none if that would not be enough.
func (s *histories) makeRoom(h *history) bool {
	over, largeOver := s.used+h.cost()-s.limit, s.large+h.largeCost()-s.limit/2
	var victims []*history
	for place, now := s.idle.Front(), time.Now(); over > 0 || largeOver > 0; place = place.Next() {
		if place == nil {
			return false
		}
		old := place.Value.(*history)
		if now.Sub(old.usedAt) < min(historyPromise, s.life) {
			return false
		}
		if over > 0 || old.largeCost() > 0 {
			victims, over, largeOver = append(victims, old), over-old.cost(), largeOver-old.largeCost()
		}
	}
	for _, old := range victims {
		s.drop(old)
	}
	return true
}

func (s *histories) drop(h *history) {
	if h.place != nil {
		s.idle.Remove(h.place)
	}
	delete(s.byHandle, h.handle)
	s.used, s.large = s.used-h.cost(), s.large-h.largeCost()
}

// release starts a history's idle time.
func (s *histories) release(handle envelope.Handle) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if h := s.byHandle[handle]; h != nil {
		h.place, h.usedAt = s.idle.PushBack(h), time.Now()
	}
}

// use returns a history's sealed chunks, or nil, and starts its idle time afresh.
func (s *histories) use(handle envelope.Handle) []byte {
	s.expire(time.Now())
	s.mu.Lock()
	defer s.mu.Unlock()
	h := s.byHandle[handle]
	if h == nil {
		return nil
	}
	if h.place != nil {
		s.idle.MoveToBack(h.place)
		h.usedAt = time.Now()
	}
	return h.sealed
}

func (s *histories) forget(handle envelope.Handle) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if h := s.byHandle[handle]; h != nil {
		s.drop(h)
	}
}

func (s *histories) expire(now time.Time) {
	s.mu.Lock()
	defer s.mu.Unlock()
	for s.idle.Len() > 0 {
		h := s.idle.Front().Value.(*history)
		if now.Sub(h.usedAt) < s.life {
			return
		}
		s.drop(h)
	}
}

// sayKept gives the phone the key of its history, in the answer's head.
func (a *answer) sayKept(kept envelope.Kept) {
	a.mu.Lock()
	defer a.mu.Unlock()
	a.addField(envelope.FieldOf(kept))
}
