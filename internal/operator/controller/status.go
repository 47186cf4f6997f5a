package controller

import (
	"net/http"

	"larchmere.example/blindlot/internal/operator/controller/api"
	"larchmere.example/blindlot/internal/operator/controller/plan"
	"larchmere.example/blindlot/internal/verify/attest"
	"larchmere.example/blindlot/internal/verify/manifest"
)

func (l *leader) status(*http.Request, struct{}) (api.Status, error) { return l.picture(), nil }

func (l *leader) picture() api.Status {
	s := l.state.Load()
	f := s.fleet
	status := api.Status{
		Leader: l.cfg.Name, LogSize: l.term.Size(),
		Seats: len(f.Seats), Live: f.Count(manifest.Live), Draining: f.Count(manifest.Draining), Floor: s.floor(),
		NotLive: map[attest.Seat]api.Absence{}, Current: f.Measurement(f.Current), Rollout: f.Progress(),
		GatewayEpoch: s.manifest.Gateway.Epoch, TokenEpoch: s.manifest.Token.Epoch, RootVersion: s.manifest.RootVersion(),
	}
	for _, r := range f.Releases {
		status.Releases = append(status.Releases, api.Release{Measurement: r.Measurement, Index: r.Index, Commit: r.Commit, Revoked: r.Revoked})
	}
	health, _ := l.health.snapshot(len(f.Seats))
	if status.Rollout != nil {
		status.Rollout.HeldBack = f.Holdup(l.now(), health, l.limits(s))
	}
	for i, seat := range f.Seats {
		if seat.Release != 0 {
			status.Releases[seat.Release-1].Seats++
		}
		if seat.State != manifest.Live {
			status.NotLive[attest.Seat(i)] = whyNotLive(f, seat, health[i])
			continue
		}
		status.Releases[seat.Release-1].Live++
		if !f.Well(seat, health[i]) {
			status.Failing = append(status.Failing, attest.Seat(i))
		}
	}
	return status
}

func whyNotLive(f *plan.Fleet, s plan.Seat, h plan.Health) api.Absence {
	switch {
	case s.State == manifest.Draining:
		return api.Draining
	case s.Hold == api.Retire:
		return api.Retired
	case s.Hold == api.Out:
		return api.HeldOut
	case s.Release == 0:
		return api.NoRelease
	case !f.Usable(s.Release):
		return api.ReleaseRevoked
	case !h.Heard:
		return api.Silent
	case !h.Ready:
		return api.NotReady
	case !f.Well(s, h):
		return api.WrongRelease
	default:
		return api.Joining
	}
}

// registerMetrics adds gauges that are zero on a replica that does not lead.
func (c *controller) registerMetrics() {
	gauge := func(name, help string, value func(api.Status) int) {
		c.env.Gauge("blindlot_controller_"+name, help, func() float64 {
			if l := c.leader.Load(); l != nil {
				return float64(value(l.picture()))
			}
			return 0
		})
	}
	gauge("leading", "1 on the replica whose controller acts.", func(api.Status) int { return 1 })
	gauge("seats", "Seats in the fleet.", func(s api.Status) int { return s.Seats })
	gauge("live_seats", "Seats that phones draw.", func(s api.Status) int { return s.Live })
	gauge("floor_seats", "The fewest live seats that phones accept.", func(s api.Status) int { return s.Floor })
	gauge("failing_seats", "Live seats that are unwell.", func(s api.Status) int { return len(s.Failing) })
	gauge("rollout_halted", "1 if the latest rollout halted.", func(s api.Status) int {
		if s.Rollout != nil && s.Rollout.Phase == api.Halted {
			return 1
		}
		return 0
	})
}
