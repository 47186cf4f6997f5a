package admit

import (
	"hash/maphash"
	"math"
	"net/netip"
	"time"

	"larchmere.example/blindlot/internal/wire/refusal"
)

const (
	// Sources are counted in shareBuckets, so one phone in that many is taken for any given host.
	shareBuckets = 4096
	// All counts are halved every halvingTicks.
	halvingTicks = int(2 * time.Second / Tick)
	// A source may be ahead of the others by so many standard deviations, which lets any source pass 16 times in a row.
	leadByChance = 4
	// The others count as having had assumedPasses more, so that a few refusals of strangers say nothing against
	// an address that nearly all phones share, such as a balancer's.
	assumedPasses = 8
	// A source is heavy if it makes one in heavyShare of all requests, a quarter as many as the largest, and at least leastHeavy.
	// No phone does, and few carriers' addresses.
	heavyShare, leastHeavy = 32, 64
	// Heavy sources may always have freeClaims passes by their priorities. So when a gateway dies in a deep overload,
	// all the phones behind a carrier's address can resume.
	freeClaims = 1024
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

// A usage counts all of a source's requests, and apart from that its hellos and requests for views, which come first in a question.
type usage struct {
	account
	first account
}

func (u *usage) halve() {
	u.account.halve()
	u.first.halve()
}

// shares finds the sources whose requests pass more often than everybody else's. Nobody can check a priority,
// so it must only decide which of a source's requests pass, and not how many. Thousands of phones may share an address,
// so no source has a limit of its own. But one that offers more must not get all, so while heavy sources
// make most of the requests and get over a quarter of the passes, everybody else goes first. If their priorities still win them half
// of the passes, while over one in 32 of the others' requests are refused, they lose those priorities.
//
// It keeps no address: each is hashed to a bucket, under a seed that never leaves the process.
type shares struct {
	hash func(netip.Addr) uint64

	all     usage
	buckets [shareBuckets]usage
	largest float64 // that any bucket has offered
	ticks   int
	// heavyClaims counts the passes of heavy sources with a priority above that of new work.
	heavyClaims float64
	// lightFirst says that the other sources go ahead of heavy ones, and lightRefused that many of their requests are refused.
	lightFirst, lightRefused bool
}

func newSourceHash() func(netip.Addr) uint64 {
	seed := maphash.MakeSeed()
	return func(source netip.Addr) uint64 { return maphash.Comparable(seed, source) }
}

func (s *shares) of(source netip.Addr) *usage {
	return &s.buckets[s.hash(source)%shareBuckets]
}

// note counts a verdict on a source's hello or request for a view. A heavy source's that was taken as begun
// counts as passed either way, since it has competed with resumes alone.
func (s *shares) note(source netip.Addr, granted refusal.Priority, ok bool) {
	own := s.of(source)
	passed := ok || granted == refusal.Begun && s.isHeavy(own)
	own.first.add(passed)
	s.all.first.add(passed)
	s.count(own, granted, ok)
}

// count counts a verdict on any request.
func (s *shares) count(own *usage, granted refusal.Priority, passed bool) {
	own.add(passed)
	s.all.add(passed)
	s.largest = max(s.largest, own.offered)
	if (granted == refusal.Begun || passed && granted == refusal.Waiting) && s.isHeavy(own) {
		s.heavyClaims++
	}
}

// grant returns the priority that a source gets when it states p. To state none is a claim too: that this may be a resume.
func (s *shares) grant(source netip.Addr, p refusal.Priority) refusal.Priority {
	own, floods := s.of(source), s.floods(source)
	switch {
	case p == refusal.Spare, p == refusal.Early:
		return p
	case floods, s.exceeded(own.first):
		return refusal.New
	case s.lightFirst && !s.isHeavy(own):
		return max(p, refusal.Waiting)
	}
	return p
}

// floods reports whether a source is one of the heavy ones, while their priorities are keeping the others out.
func (s *shares) floods(source netip.Addr) bool {
	own := s.of(source)
	return s.lightRefused && s.isHeavy(own) && s.heavyClaims > max(s.all.passed/2, freeClaims)
}

func (s *shares) isHeavy(a *usage) bool {
	return a.offered >= max(s.all.offered/heavyShare, s.largest/4, leastHeavy)
}

// exceeded reports whether more of a source's first requests have lately passed than would have at the others' rate.
func (s *shares) exceeded(own account) bool {
	rate := (s.all.first.passed - own.passed + assumedPasses) / (s.all.first.offered - own.offered + assumedPasses)
	return own.passed-rate*own.offered > leadByChance*math.Sqrt(own.passed)
}

// step ends a tick. limitsBegun says that work which has begun is being refused, whatever its source.
func (s *shares) step(limitsBegun bool) {
	if s.ticks++; s.all.offered < 1 {
		return
	}
	if s.ticks%halvingTicks == 0 {
		s.all.halve()
		s.heavyClaims, s.largest = s.heavyClaims/2, s.largest/2
		for i := range s.buckets {
			s.buckets[i].halve()
		}
	}
	var heavy account
	for i := range s.buckets {
		if a := &s.buckets[i]; s.isHeavy(a) {
			heavy = account{heavy.offered + a.offered, heavy.passed + a.passed}
		}
	}
	offered, passed := s.all.offered-heavy.offered, s.all.passed-heavy.passed
	s.lightFirst = heavy.offered > offered && 3*heavy.passed > passed
	s.lightRefused = offered-passed > assumedPasses/2+offered/32 || limitsBegun && offered > leastHeavy
}
