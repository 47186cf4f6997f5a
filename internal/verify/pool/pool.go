// Package pool says which seats a question may be drawn from, and how many of them must be live.
//
// A pool is a roster of seats with the releases that they may run. The draw's rules hold within one
// pool, so a seat's fair share is one over the pool's live seats. The approval's own roster and releases
// are the first pool. A [Table] is the format that names it and adds others, and [All] reads that.
//
// The package is pure, and checks no signature: package view decides whether to believe a manifest.
package pool

import (
	"crypto/sha256"
	"iter"
	"slices"
	"time"

	"larchmere.example/blindlot/internal/verify/attest/attested"
	"larchmere.example/blindlot/internal/verify/manifest"
)

// A Pool is a set of seats that answer alike.
type Pool struct {
	// Name is empty in a fleet that has no table of pools.
	Name string `json:"name"`
	// Models are the names that requests may give. A fleet's only pool answers to any.
	Models []string `json:"models,omitempty"`
	// Region is empty in a fleet that has no regions.
	Region string          `json:"region,omitempty"`
	Roster manifest.Roster `json:"roster"`
	// Releases are in order. A question follows its seat only to a later one.
	Releases []attested.Measurement `json:"releases"`
	// LeastLive is the least floor, whatever the roster.
	LeastLive int `json:"least_live"`
	// Shifts is nil if the whole roster is always in service.
	Shifts *Shifts `json:"-"`

	// At and Under set these. Rostered is a time whose shift is Roster. The seats that leaving has and Roster lacks are draining.
	Rostered time.Time `json:"-"`
	leaving  manifest.Roster
	due      int
	// unapproved marks the one pool of a manifest from before approvals, whose floor ignores its roster.
	unapproved bool
}

// First returns the pool that m's approval describes, given the trust root's least number of live seats.
// A manifest that has no approval is one pool of all its seats and releases, as phones of version 1 see it.
func First(m *manifest.Manifest, leastLive int) Pool {
	if m.Approval == nil {
		return Pool{Roster: manifest.FirstSeats(len(m.Seats)), Releases: m.Releases, LeastLive: leastLive, unapproved: true}
	}
	return Pool{Roster: m.Approval.Roster, Releases: m.Approval.Releases, LeastLive: leastLive}
}

// Floor returns the fewest live seats that a phone draws from.
func (p Pool) Floor() int {
	if p.unapproved {
		return max(p.LeastLive, 1)
	}
	return max(p.LeastLive, p.Roster.Floor())
}

// Lists reports whether the pool's seats may run a release.
func (p Pool) Lists(release attested.Measurement) bool { return slices.Contains(p.Releases, release) }

// Seat returns a seat's state and release in m. A seat that is outside the pool's roster,
// or on a release that the pool does not list, is out.
func (p Pool) Seat(m *manifest.Manifest, seat attested.Seat) (manifest.State, attested.Measurement) {
	state, release := m.Seat(seat)
	switch {
	case state != manifest.Out && p.leaving.Has(seat) && !p.Roster.Has(seat) && p.Lists(release):
		return manifest.Draining, release
	case !p.Roster.Has(seat) || !p.Lists(release):
		return manifest.Out, attested.Measurement{}
	}
	return state, release
}

// LiveSeats yields, in order, the seats that Seat has as live.
func (p Pool) LiveSeats(m *manifest.Manifest) iter.Seq[attested.Seat] {
	return func(yield func(attested.Seat) bool) {
		var listed [256]bool
		for i, release := range m.Releases[:min(len(m.Releases), len(listed))] {
			listed[i] = p.Lists(release)
		}
		for i, end := p.Roster.Span(); i < min(end, len(m.Seats)); i++ {
			seat, e := attested.Seat(i), m.Seats[i]
			if e.State == manifest.Live && listed[e.Release] && p.Roster.Has(seat) && !yield(seat) {
				return
			}
		}
	}
}

// Live returns how many seats a phone draws from.
func (p Pool) Live(m *manifest.Manifest) int {
	n := 0
	for range p.LiveSeats(m) {
		n++
	}
	return n
}

// Follows reports whether a question that was drawn for release from may stay with its seat, for free, now that
// the seat runs release to. A release that the app team has dropped counts as earlier than all that it approves.
func (p Pool) Follows(from, to attested.Measurement) bool {
	return from == to || slices.Index(p.Releases, to) > slices.Index(p.Releases, from)
}

// A Tag begins the nonce of each token that is spent in one region. The first pool's region has the zero Tag, and is the home
// of every nonce that begins with no other.
type Tag [8]byte

// tagMark begins every other Tag, so that a phone can tell a token's home whatever a manifest says.
const tagMark = "home"

// TagOf returns the Tag of a region, given the name of the first.
func TagOf(region, first string) (tag Tag) {
	if region != first {
		sum := sha256.Sum256([]byte("blindlot region v1\n" + region))
		copy(tag[copy(tag[:], tagMark):], sum[:])
	}
	return tag
}

// TagIn returns the Tag with which a nonce was made.
func TagIn(nonce [32]byte) Tag {
	if string(nonce[:len(tagMark)]) != tagMark {
		return Tag{}
	}
	return Tag(nonce[:])
}

// Regions returns the names of the pools' regions, in the order of their first use.
func (l List) Regions() (names []string) {
	return each(l, func(p Pool) []string {
		return slices.DeleteFunc([]string{p.Region}, func(name string) bool { return name == "" })
	})
}
