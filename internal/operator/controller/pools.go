package controller

import (
	"github.com/prometheus/client_golang/prometheus"
	"slices"

	"larchmere.example/blindlot/internal/base/config"
	"larchmere.example/blindlot/internal/operator/controller/api"
	"larchmere.example/blindlot/internal/operator/controller/health"
	"larchmere.example/blindlot/internal/operator/controller/plan"
	"larchmere.example/blindlot/internal/verify/manifest"
)

func (l *leader) describePool(part plan.Part, picture *health.Picture) api.PoolStatus {
	limits := l.limits(part)
	p := api.PoolStatus{
		Pool: part.Pool, Seats: len(part.Seats), Live: part.Count(manifest.Live), Floor: limits.Floor,
		Current: part.Measurement(part.Current), Rollout: part.Progress(),
	}
	p.Load = picture.Demand / float64(max(p.Live, 1))
	for i, s := range part.Seats {
		if s.State == manifest.Live && part.Sick(s, picture.Seat(i)) {
			p.Failing++
		}
	}
	p.Unheard = part.Unheard(picture, false)
	if p.Rollout != nil {
		p.Rollout.HeldBack = part.Holdup(l.clock(), picture, limits)
		p.Rollout.Overrun = config.Duration(part.Overrun(l.clock(), picture, limits))
		p.Rollout.Cramped = part.Cramped(l.clock(), picture, limits)
	}
	return p
}

// describeCohorts sums a pool's counts for each release that its seats run.
func describeCohorts(part plan.Part, picture *health.Picture, rollout *api.Progress) []api.Cohort {
	cohorts := make([]api.Cohort, len(part.Releases))
	for i, r := range part.Releases {
		cohorts[i] = api.Cohort{Pool: part.Pool.Name, Release: r.Measurement, Newest: rollout != nil && rollout.Release == r.Measurement}
	}
	for i, s := range part.Seats {
		h := picture.Seat(i)
		if s.Release == 0 || h.Running != part.Measurement(s.Release) {
			continue
		}
		c := &cohorts[s.Release-1]
		c.Seats, c.Answered, c.Failed = c.Seats+1, c.Answered+h.Answered, c.Failed+h.Failed
		if h.Counts != nil {
			c.Sample.Add(*h.Counts)
		}
	}
	return slices.DeleteFunc(cohorts, func(c api.Cohort) bool { return c.Seats == 0 })
}

var newestRelease = prometheus.NewDesc("blindlot_controller_pool_newest_release",
	"Of the releases that seats run, 1 for that of the pool's latest rollout, and 0 for the others.", []string{"pool", "release"}, nil)

// poolMetrics are those of each pool. A fleet that names none has one, whose label is empty. A replica that does not lead has none.
type poolMetrics struct{ *controller }

type poolGauge struct {
	desc  *prometheus.Desc
	value func(api.PoolStatus) int
}

func newPoolGauge(name, help string, value func(api.PoolStatus) int) poolGauge {
	return poolGauge{prometheus.NewDesc("blindlot_controller_pool_"+name, help, []string{"pool"}, nil), value}
}

var poolGauges = []poolGauge{
	newPoolGauge("roster_seats", "Seats that the approval puts in the pool's service now.", api.PoolStatus.InService),
	newPoolGauge("live_seats", "Seats that phones draw.", func(p api.PoolStatus) int { return p.Live }),
	newPoolGauge("floor_seats", "The fewest live seats that phones accept.", func(p api.PoolStatus) int { return p.Floor }),
	newPoolGauge("failing_seats", "Live seats that are unwell.", func(p api.PoolStatus) int { return p.Failing }),
	newPoolGauge("load_percent", "How full the live seats' slots are.", func(p api.PoolStatus) int { return int(100 * p.Load) }),
	newPoolGauge("unheard", "1 while over half of the seats in service are silent, or missed by gateways.", func(p api.PoolStatus) int {
		if p.Unheard {
			return 1
		}
		return 0
	}),
}

func (poolMetrics) Describe(out chan<- *prometheus.Desc) {
	for _, g := range poolGauges {
		out <- g.desc
	}
	out <- newestRelease
}

func (m poolMetrics) Collect(out chan<- prometheus.Metric) {
	l := m.leader.Load()
	if l == nil {
		return
	}
	status := l.gauged()
	for _, c := range status.Cohorts {
		newest := 0.0
		if c.Newest {
			newest = 1
		}
		out <- prometheus.MustNewConstMetric(newestRelease, prometheus.GaugeValue, newest, c.Pool, c.Release.String())
	}
	for _, p := range status.Pools {
		for _, g := range poolGauges {
			out <- prometheus.MustNewConstMetric(g.desc, prometheus.GaugeValue, float64(g.value(p)), p.Name)
		}
	}
}
