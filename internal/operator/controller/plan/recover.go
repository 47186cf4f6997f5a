package plan

import (
	"slices"

	"larchmere.example/blindlot/internal/operator/controller/api"
	"larchmere.example/blindlot/internal/verify/attest"
	"larchmere.example/blindlot/internal/verify/manifest"
)

// A History gathers from a log's entries, in their order, what a fleet can be rebuilt from.
type History struct {
	releases []Release
	last     *manifest.Manifest
	// ran holds the release that each seat was last listed with, or zero.
	ran []attest.Measurement
}

// Release notes a logged release.
func (h *History) Release(r Release) { h.releases = append(h.releases, r) }

// Manifest notes a logged manifest.
func (h *History) Manifest(m *manifest.Manifest) {
	h.last = m
	h.ran = append(h.ran, make([]attest.Measurement, max(0, len(m.Seats)-len(h.ran)))...)
	for i := range m.Seats {
		if state, release := m.Seat(attest.Seat(i)); state != manifest.Out {
			h.ran[i] = release
		}
	}
}

// Recover is the inverse of Describe for the last manifest. That does not say why a seat is out,
// unless it is retired, so each other such seat is held out.
func (h *History) Recover() *Fleet {
	m, retired := h.last, h.last.Retired()
	f := &Fleet{Releases: slices.Clone(h.releases), Seats: make([]Seat, len(m.Seats)), Approval: m.Approval}
	for i, r := range f.Releases {
		f.Releases[i].Revoked = !slices.Contains(m.Releases, r.Measurement)
	}
	// Seats of the roster that are out count too, since a revocation may have taken out all of them.
	ran := make([]int, len(f.Releases)+1) // by ReleaseID
	for i := range f.Seats {
		if id := f.Find(h.ran[i]); id != 0 && f.InRoster(i) && !retired.Has(attest.Seat(i)) {
			ran[id]++
		}
	}
	if len(f.Releases) > 0 {
		f.Current = ReleaseID(1 + slices.Index(ran[1:], slices.Max(ran)))
	}
	for i := range f.Seats {
		switch state, release := m.Seat(attest.Seat(i)); {
		case state != manifest.Out:
			f.Seats[i] = Seat{State: state, Release: f.Find(release)}
		case retired.Has(attest.Seat(i)):
			f.Seats[i] = Seat{Hold: api.Retire}
		default:
			f.Seats[i] = Seat{Release: f.Current, Hold: api.Out}
		}
	}
	return f
}
