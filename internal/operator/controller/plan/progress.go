package plan

import (
	"time"

	"larchmere.example/blindlot/internal/operator/controller/api"
	"larchmere.example/blindlot/internal/operator/controller/health"
	"larchmere.example/blindlot/internal/verify/attest"
	"larchmere.example/blindlot/internal/verify/manifest"
)

// Progress describes the latest rollout, or is nil if there was none.
func (f *Fleet) Progress() *api.Progress {
	r := f.Rollout
	if r == nil {
		return nil
	}
	p := &api.Progress{Release: f.Measurement(r.Target), From: f.Measurement(r.From), Phase: r.Phase, Reason: r.Reason, Started: r.Start}
	for i, s := range f.Seats {
		switch {
		case s.Move == waiting && s.State == manifest.Draining:
			p.Draining++
		case s.Move == waiting:
			p.Waiting++
		case s.Move == restarting:
			p.Restarting++
		case s.Proving:
			p.Proving++
		case s.Move == moved:
			p.Moved++
		case s.Move == failed:
			p.Failed = append(p.Failed, attest.Seat(i))
		}
	}
	return p
}

// Holdup says why seats whose turn has come in the rollout are not moving. It is
// empty if none is held back.
func (f *Fleet) Holdup(now time.Time, picture *health.Picture, limits Limits) string {
	if why := f.Clone().newStep(now, picture, limits).moveSeats(); why != nil {
		return why()
	}
	return ""
}
