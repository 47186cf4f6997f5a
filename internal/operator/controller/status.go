package controller

import (
	"encoding/hex"
	"net/http"
	"slices"
	"sync"

	"github.com/prometheus/client_golang/prometheus"

	"larchmere.example/blindlot/internal/operator/controller/api"
	"larchmere.example/blindlot/internal/operator/controller/health"
	"larchmere.example/blindlot/internal/operator/controller/plan"
	"larchmere.example/blindlot/internal/verify/attest"
	"larchmere.example/blindlot/internal/verify/manifest"
	"larchmere.example/blindlot/internal/verify/manifest/memo"
	"larchmere.example/blindlot/internal/wire/launch"
)

func (l *leader) status(*http.Request, struct{}) (api.Status, error) {
	status := l.describe()
	if !status.Approved().Named() {
		status.Pools = nil
	}
	status.Regions = l.describeRegions(l.state.Load().manifest)
	status.Ledger = l.describeLedger()
	return status, nil
}

func (l *leader) describe() api.Status {
	s, picture := l.state.Load(), l.watch.picture.Load()
	f := s.fleet
	status := api.Status{
		Leader: l.cfg.Name, LogSize: l.term.Size(),
		Seats: len(f.Seats), Live: f.Count(manifest.Live), Draining: f.Count(manifest.Draining),
		NotLive: map[attest.Seat]api.Absence{}, Current: f.Measurement(f.Current), Gateways: picture.Gateways,
		GatewayEpoch: s.manifest.Gateway.Epoch, TokenEpoch: s.manifest.Token.Epoch, RootVersion: s.manifest.RootVersion(),
	}
	status.Leaving = []attest.Seat{}
	if status.FleetUnheard = memo.UnheardAt(s.manifest) != 0; status.FleetUnheard {
		status.Gone, status.Unreached = f.OnDuty().Missing(picture)
	}
	status.Causes, status.FetchErrors = map[attest.Seat]string{}, map[attest.Seat]string{}
	status.Slow = map[attest.Seat]launch.Speed{}
	for _, seat := range f.Slow() {
		status.Slow[seat] = picture.Seat(int(seat)).Speed
	}
	resting := f.RestingSeats()
	status.Live, status.Draining = status.Live-resting.Len(), status.Draining+resting.Len()
	status.Load = picture.Demand / float64(max(status.Live, 1))
	for i, r := range f.Releases {
		status.Releases = append(status.Releases, api.Release{
			Measurement: r.Measurement, Name: r.Name, Index: r.Index, Commit: r.Commit,
			Revoked: r.Revoked, Unapproved: !r.Revoked && !f.Usable(plan.ReleaseID(i+1)),
		})
		if lost := l.lost.Load(); lost != nil && !r.Revoked {
			if d, is := (*lost)[r.Measurement]; is {
				status.Releases[i].LostBinary = hex.EncodeToString(d[:])
			}
		}
	}
	var offShift manifest.Roster
	for i, part := range f.Parts() {
		own := part.Picture(picture)
		p := l.describePool(part, own)
		status.Cohorts = append(status.Cohorts, describeCohorts(part, own, p.Rollout)...)
		p.Pool = f.Approved()[i]
		p.Live -= resting.Len() - resting.Without(p.Roster).Len()
		if p.Shift = plan.Shift(p.Pool, f.Date); p.Shift != nil {
			offShift = offShift.With(manifest.NewRoster(p.Shift.MayStop...))
			p.Live, p.Floor = p.At(f.Date).Live(s.manifest), p.At(f.Date).Floor()
		}
		if p.Closed = p.Roster.Without(f.Closed) != p.Roster; p.Closed {
			p.Live = 0
		}
		status.Pools, status.Floor = append(status.Pools, p), status.Floor+p.Floor
	}
	status.Rollout = status.Pools[0].Rollout
	for i, seat := range f.Seats {
		h := picture.Seat(i)
		if seat.Release != 0 {
			release := &status.Releases[seat.Release-1]
			release.Seats++
			if h.Running == release.Measurement {
				release.Answered += h.Answered
				release.Failed += h.Failed
			}
		}
		if h.Heard && !h.Ready && h.Cause != "" {
			status.Causes[attest.Seat(i)] = h.Cause
		}
		if h.Heard && h.FetchError != "" {
			status.FetchErrors[attest.Seat(i)] = h.FetchError
		}
		if seat.State != manifest.Out && seat.Hold != "" {
			status.Leaving = append(status.Leaving, attest.Seat(i))
		}
		if seat.State != manifest.Out && (h.Silent || h.Gone && h.Reach == health.Reached) && !f.Sick(seat, h) {
			status.Unheard = append(status.Unheard, attest.Seat(i))
		}
		if seat.State != manifest.Live || f.Resting(attest.Seat(i)) {
			status.NotLive[attest.Seat(i)] = whyNotLive(f, i, h)
			if offShift.Has(attest.Seat(i)) && seat.Hold == "" {
				status.NotLive[attest.Seat(i)] = api.OffShift
			}
			continue
		}
		status.Releases[seat.Release-1].Live++
		if f.Sick(seat, h) {
			status.Failing = append(status.Failing, attest.Seat(i))
		}
	}
	return status
}

func whyNotLive(f *plan.Fleet, i int, h health.Seat) api.Absence {
	switch s := f.Seats[i]; {
	case f.Resting(attest.Seat(i)):
		return api.Resting
	case s.State == manifest.Draining:
		return api.Draining
	case s.Hold == api.Retire:
		return api.Retired
	case s.Hold == api.Out:
		return api.HeldOut
	case s.Release == 0:
		return api.NoRelease
	case f.Releases[s.Release-1].Revoked:
		return api.ReleaseRevoked
	case !f.Usable(s.Release):
		return api.Unapproved
	case !h.Heard:
		return api.Silent
	case !h.Ready && h.Crashes > 0:
		return api.Exiting
	case !h.Ready:
		return api.NotReady
	case h.Running != f.Measurement(s.Release):
		return api.WrongRelease
	case h.Reach != health.Reached:
		return api.Unreachable
	case !f.InRoster(i):
		return api.OffRoster
	case h.For < s.Backoff():
		return api.BackingOff
	default:
		return api.Joining
	}
}

// A description is the status for one state and one picture.
type description struct {
	state   *state
	picture *health.Picture
	status  func() api.Status
}

// gauged is describe for the gauges, which must not change the result. A scrape reads many of them, and walks the fleet only once.
func (l *leader) gauged() api.Status {
	last, s, picture := l.described.Load(), l.state.Load(), l.watch.picture.Load()
	if last == nil || last.state != s || last.picture != picture {
		last = &description{s, picture, sync.OnceValue(l.describe)}
		l.described.Store(last)
	}
	return last.status()
}

// registerMetrics adds gauges that are zero on a replica that does not lead.
func (c *controller) registerMetrics() {
	gauge := func(name, help string, value func(api.Status) int) {
		c.env.Gauge("blindlot_controller_"+name, help, func() float64 {
			if l := c.leader.Load(); l != nil {
				return float64(value(l.gauged()))
			}
			return 0
		})
	}
	c.env.Metrics.MustRegister(prometheus.NewCounterFunc(
		prometheus.CounterOpts{Name: "blindlot_controller_evictions_total", Help: "Sick seats that this replica has taken out."},
		func() float64 { return float64(c.evictions.Load()) }))
	c.env.Metrics.MustRegister(poolMetrics{c})
	gauge("leading", "1 on the replica whose controller acts.", func(api.Status) int { return 1 })
	gauge("seats", "Seats in the fleet.", func(s api.Status) int { return s.Seats })
	gauge("live_seats", "Seats that phones draw.", func(s api.Status) int { return s.Live })
	gauge("floor_seats", "The fewest live seats that phones accept.", func(s api.Status) int { return s.Floor })
	gauge("failing_seats", "Live seats that are unwell.", func(s api.Status) int { return len(s.Failing) })
	gauge("slow_seats", "Seats whose nodes measure themselves as much slower than their peers.", func(s api.Status) int { return len(s.Slow) })
	gauge("resting_seats", "Seats that are listed as draining because they are slow, or lately were.", func(s api.Status) int { return len(s.Absent(api.Resting)) })
	gauge("unheard_seats", "Seats that serve although their platform is silent, and so take no orders.", func(s api.Status) int { return len(s.Unheard) })
	gauge("fleet_unheard", "1 while over half of the seats in service are silent, or missed by gateways.", func(s api.Status) int {
		if s.FleetUnheard {
			return 1
		}
		return 0
	})
	gauge("absent_seats", "Seats that are out for a fault of their own.", func(s api.Status) (n int) {
		for _, why := range s.NotLive {
			if slices.Contains([]api.Absence{api.Silent, api.Exiting, api.Unreachable, api.BackingOff, api.WrongRelease}, why) {
				n++
			}
		}
		return n
	})
	gauge("reporting_gateways", "Gateways whose reports decide which seats are live.", func(s api.Status) int { return s.Gateways })
	gauge("load_percent", "How full the live seats' slots are.", func(s api.Status) int { return int(100 * s.Load) })
	gauge("rollout_moved_seats", "Seats that the latest rollout has moved.", func(s api.Status) int {
		moved := 0
		for _, r := range s.Rollouts() {
			moved += r.Moved
		}
		return moved
	})
	for _, phase := range []api.Phase{api.Running, api.Paused, api.Halted} {
		gauge("rollout_"+string(phase), "1 if some pool's latest rollout is "+string(phase)+".", func(s api.Status) int {
			if slices.ContainsFunc(s.Rollouts(), func(r *api.Progress) bool { return r.Phase == phase }) {
				return 1
			}
			return 0
		})
	}
}
