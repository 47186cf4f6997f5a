package model

import (
	"sync/atomic"
	"time"

	"larchmere.example/blindlot/internal/wire/chat"
)

// An instant is a time that goroutines share. One that is not set is neither recent nor old.
type instant struct{ at atomic.Pointer[time.Time] }

func (i *instant) mark()       { i.at.Store(new(time.Now())) }
func (i *instant) clear()      { i.at.Store(nil) }
func (i *instant) isSet() bool { return i.at.Load() != nil }

func (i *instant) within(d time.Duration) bool {
	at := i.at.Load()
	return at != nil && time.Since(*at) < d
}

func (i *instant) olderThan(d time.Duration) bool {
	at := i.at.Load()
	return at != nil && time.Since(*at) >= d
}

// progress says when a server last did useful work on any call. A server that crawls makes tokens too, so a token alone shows nothing.
type progress struct {
	// tokenTime is the longest that the release lets a token take, on average.
	tokenTime time.Duration
	// keptRate is when some answer last had a stretch of tokens at the release's rate.
	keptRate instant
	// worked is that, or when the server last read part of a prompt or gave a whole response.
	worked instant
}

// A stretch is the latest tokens of one answer.
type stretch struct {
	began  time.Time
	tokens int
}

// stretchTime is how long a stretch lasts at the least rate.
const stretchTime = 2 * time.Second

// note takes an event of the answer that s belongs to.
func (p *progress) note(s *stretch, event *chat.Completion) {
	if len(event.PromptProgress) > 0 {
		p.worked.mark()
	}
	if event.Tokens == 0 {
		return
	}
	now := time.Now()
	if s.began.IsZero() {
		s.began = now
		return
	}
	s.tokens += event.Tokens
	allowed := time.Duration(s.tokens) * p.tokenTime
	if allowed < stretchTime {
		return
	}
	if now.Sub(s.began) <= allowed {
		p.keptRate.mark()
		p.worked.mark()
	}
	s.began, s.tokens = now, 0
}
