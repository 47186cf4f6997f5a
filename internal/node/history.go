package node

import (
	"container/list"
	"maps"
	"net/http"
	"sync"
	"time"

	"larchmere.example/blindlot/internal/wire/envelope"
	"larchmere.example/blindlot/internal/wire/envelope/layout"
)

// histories keeps what chats' next turns will repeat. Each is sealed as a part, under a fresh key that the node sends
// to the phone and does not keep, so it can be read again only when an envelope brings that key back.
// The history that has been idle longest makes room for a new one.
type histories struct {
	limit int
	life  time.Duration

	mu       sync.Mutex
	used     int
	byHandle map[envelope.Handle]*list.Element
	idle     list.List // of each *history, the longest idle first
}

func newHistories(c Config) *histories {
	return &histories{limit: *c.HistoryMiB << 20, life: time.Duration(c.HistoryLife), byHandle: map[envelope.Handle]*list.Element{}}
}

type history struct {
	handle envelope.Handle // of its key
	sealed []byte          // never changes
	usedAt time.Time
}

func (h *history) cost() int { return cap(h.sealed) + partOverhead }

// keep seals and stores content, and returns its key. It reports false if the content is more than all the room.
func (s *histories) keep(content []byte) (envelope.Secret, bool) {
	if len(content) > s.limit {
		return envelope.Secret{}, false
	}
	key, sealed := layout.SealHistory(content)
	h := &history{handle: key.Handle(), sealed: sealed}
	if h.cost() > s.limit {
		return envelope.Secret{}, false
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	for s.used+h.cost() > s.limit {
		s.drop(s.idle.Front())
	}
	s.used += h.cost()
	h.usedAt, s.byHandle[h.handle] = time.Now(), s.idle.PushBack(h)
	return key, true
}

func (s *histories) drop(place *list.Element) {
	h := s.idle.Remove(place).(*history)
	delete(s.byHandle, h.handle)
	s.used -= h.cost()
}

// use returns a history's sealed chunks, or nil, and starts its idle time afresh.
func (s *histories) use(handle envelope.Handle) []byte {
	s.expire(time.Now())
	s.mu.Lock()
	defer s.mu.Unlock()
	place := s.byHandle[handle]
	if place == nil {
		return nil
	}
	s.idle.MoveToBack(place)
	h := place.Value.(*history)
	h.usedAt = time.Now()
	return h.sealed
}

func (s *histories) forget(handle envelope.Handle) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if place := s.byHandle[handle]; place != nil {
		s.drop(place)
	}
}

func (s *histories) expire(now time.Time) {
	s.mu.Lock()
	defer s.mu.Unlock()
	for s.idle.Len() > 0 && now.Sub(s.idle.Front().Value.(*history).usedAt) >= s.life {
		s.drop(s.idle.Front())
	}
}

// A keptAnswer adds the key of the kept history to whatever header the engine writes.
type keptAnswer struct {
	Answer
	kept string
}

func withKept(a Answer, kept envelope.Kept) Answer {
	a = keptAnswer{a, kept.String()}
	a.WriteHeader(http.StatusOK, nil)
	return a
}

func (a keptAnswer) WriteHeader(status int, header http.Header) {
	with := http.Header{envelope.KeptField: {a.kept}}
	maps.Copy(with, header)
	a.Answer.WriteHeader(status, with)
}
