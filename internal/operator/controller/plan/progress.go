package plan

import (
	"fmt"
	"time"

	"larchmere.example/blindlot/internal/operator/controller/api"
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
func (f *Fleet) Holdup(now time.Time, health []Health, limits Limits) string {
	p := &step{Fleet: f, Limits: limits, now: now, health: health}
	room := p.newRoom()
	var unproven, undrained bool
	for i, s := range f.Seats {
		switch {
		case !p.due(s) || s.Hold != "":
		case s.State == manifest.Live:
			undrained = true
		case !p.drained(s):
		case s.Wave > room.unproven:
			unproven = true
		default:
			if lost := room.atRisk(health[i].Zone); lost != nil {
				return room.explain(lost[0])
			}
		}
	}
	switch {
	case unproven:
		return fmt.Sprintf("later waves wait until wave %d serves the release", room.unproven+1)
	case undrained && p.wellAndLive() <= p.Floor:
		return fmt.Sprintf("draining more seats would leave fewer well and live than the floor of %d", p.Floor)
	}
	return ""
}

func (r *room) explain(zone string) string {
	return fmt.Sprintf("losing zone %q would leave %d well seats for a floor of %d, so only %d in other zones restart at once",
		zone, r.serving.outside(zone)+r.down.outside(zone), r.floor, r.limit(zone))
}
