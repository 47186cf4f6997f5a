package admit

import (
	"hash/maphash"
	"math"
	"net/netip"
	"sync"
	"time"

	"larchmere.example/blindlot/internal/wire/refusal"
)

const (
	// Sources are counted in shareBuckets, so one phone in that many is taken for any given host.
	shareBuckets = 4096
	// All counts are halved every halvingTicks.
	halvingTicks = int(2 * time.Second / tick)
	// A source may be ahead of the others by so many standard deviations, which lets any source pass 16 times in a row.
	leadByChance = 4
	// The others count as having had assumedPasses more, so that a few refusals of strangers say nothing against
	// an address that nearly all phones share, such as a balancer's.
	assumedPasses = 8
)

// An account counts verdicts.
type account struct{ offered, passed float64 }

func (a *account) add(passed bool) {
	a.offered++
	if passed {
		a.passed++
	}
}

func (a *account) halve() { a.offered, a.passed = a.offered/2, a.passed/2 }

// shares finds the sources whose requests pass more often than everybody else's. Nobody can check a priority,
// so it must only decide which of a source's requests pass, and not how many. Thousands of phones may share an address,
// so no source has a limit of its own.
//
// It keeps no address: each is hashed to a bucket, under a seed that never leaves the process.
type shares struct {
	hash func(netip.Addr) uint64

	mu      sync.Mutex
	all     account
	buckets [shareBuckets]account
	ticks   int
}

func newSourceHash() func(netip.Addr) uint64 {
	seed := maphash.MakeSeed()
	return func(source netip.Addr) uint64 { return maphash.Comparable(seed, source) }
}

func (s *shares) of(source netip.Addr) *account {
	return &s.buckets[s.hash(source)%shareBuckets]
}

// note counts a verdict on a source's hello or request. One that was taken as begun counts as passed
// either way, since it has competed with resumes alone.
func (s *shares) note(source netip.Addr, granted refusal.Priority, ok bool) {
	own, passed := s.of(source), ok || granted == refusal.Begun
	s.mu.Lock()
	defer s.mu.Unlock()
	own.add(passed)
	s.all.add(passed)
}

// exceeded reports whether more of a source's requests have lately passed than would have at the others' rate.
func (s *shares) exceeded(source netip.Addr) bool {
	own := s.of(source)
	s.mu.Lock()
	defer s.mu.Unlock()
	rate := (s.all.passed - own.passed + assumedPasses) / (s.all.offered - own.offered + assumedPasses)
	return own.passed-rate*own.offered > leadByChance*math.Sqrt(own.passed)
}

// step ends a tick.
func (s *shares) step() {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.ticks++; s.ticks%halvingTicks != 0 || s.all.offered < 1 {
		return
	}
	s.all.halve()
	for i := range s.buckets {
		s.buckets[i].halve()
	}
}
