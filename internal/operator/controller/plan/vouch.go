package plan

import (
	"larchmere.example/blindlot/internal/verify/attest"
	"larchmere.example/blindlot/internal/verify/manifest"
)

// A Precedent gathers from the log whether a rollout with no terms can be a rollback. The first two
// releases stored both alike, but a rollback returns seats to a release that they have left.
type Precedent struct {
	from, target attest.Measurement
	// ranFrom, ranTarget and leftTarget say of each seat what the manifests have listed it on, and off again.
	ranFrom, ranTarget, leftTarget map[attest.Seat]bool
}

// Precedent returns an empty one and the first log entry that it needs, or nil if the log cannot help.
func (f *Fleet) Precedent() (*Precedent, uint64) {
	r := f.Rollout
	if r == nil || r.Terms != nil || r.From == 0 || r.From == r.Target {
		return nil, 0
	}
	return &Precedent{
		from: f.Measurement(r.From), target: f.Measurement(r.Target),
		ranFrom: map[attest.Seat]bool{}, ranTarget: map[attest.Seat]bool{}, leftTarget: map[attest.Seat]bool{},
	}, f.Releases[r.Target-1].Index
}

// Manifest notes a logged manifest.
func (p *Precedent) Manifest(m *manifest.Manifest) {
	for i := range m.Seats {
		seat := attest.Seat(i)
		switch state, release := m.Seat(seat); {
		case state == manifest.Out:
		case release == p.target:
			p.ranTarget[seat] = true
		case p.ranTarget[seat]:
			p.leftTarget[seat] = true
		case release == p.from:
			p.ranFrom[seat] = true
		}
	}
}

// Vouch gives the rollout terms, and so a way back, if p shows that it took the fleet to its release for the first time.
func (f *Fleet) Vouch(p *Precedent) {
	r, terms := f.Rollout, &Terms{}
	if r == nil || r.Terms != nil || f.Measurement(r.From) != p.from || f.Measurement(r.Target) != p.target {
		return
	}
	newcomers := 0
	for i, s := range f.Seats {
		switch seat := attest.Seat(i); {
		case s.Release == r.Target && (s.Move == staying || s.Was == r.Target):
			newcomers--
		case s.Move == staying:
			terms.Except = append(terms.Except, seat)
		case s.Move == failed:
		case p.leftTarget[seat]:
			return
		case s.Was == r.From && p.ranFrom[seat]:
			newcomers++
		}
	}
	if r.Most > 0 {
		terms.Waves = 1 + (len(f.Seats)-1)/r.Most
	}
	if newcomers > 0 {
		r.Terms = terms
	}
}
