package platform

import (
	"sync"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"larchmere.example/blindlot/internal/verify/attest"
	"larchmere.example/blindlot/internal/verify/manifest"
	"larchmere.example/blindlot/internal/verify/pool"
	"larchmere.example/blindlot/internal/wire/launch"
)

const (
	// sampledSeats is how many seats of each pool and release put their counts in heartbeats, so that the leader reads no more of them in a
	// larger fleet. Phones draw a pool's seats evenly, so any of them are a fair sample. Prometheus has those of all.
	sampledSeats = 16
	// seriesLife is how long the series of a release outlast its last node, so that a scrape finds their last values.
	seriesLife = time.Hour
)

// A cohort is the seats of one pool that run one release. A fleet that names no pools has one, whose name is empty.
type cohort struct {
	pool    string
	release attest.Measurement
}

// A placing is where a manifest puts a seat.
type placing struct {
	manifest *manifest.Manifest
	pool     string
	// sampled says that the seat is among the first sampledSeats of its cohort.
	sampled bool
}

// place brings p up to date with m.
func (p *placing) place(m *manifest.Manifest, seat attest.Seat) {
	if m == p.manifest {
		return
	}
	pools, _ := pool.All(m, 0) // An annex that this program cannot read leaves the first pool.
	own := pools[pools.Of(seat)]
	state, release := m.Seat(seat)
	before := 0
	for other := attest.Seat(0); other < seat && before < sampledSeats; other++ {
		if s, r := m.Seat(other); s != manifest.Out && r == release && own.Roster.Has(other) {
			before++
		}
	}
	*p = placing{m, own.Name, state != manifest.Out && before < sampledSeats}
}

// A series is one of a cohort's counters.
type series struct {
	desc   *prometheus.Desc
	labels []string // after the cohort's
	value  func(*launch.Counts) uint64
	per    float64 // how many of the count make one of the metric's unit
}

var outcomeSeries = func() (all []series) {
	family := func(name, help string, labels ...string) *prometheus.Desc {
		return prometheus.NewDesc("blindlot_model_"+name+"_total", help, append([]string{"pool", "release"}, labels...), nil)
	}
	add := func(desc *prometheus.Desc, value func(*launch.Counts) uint64, labels ...string) {
		all = append(all, series{desc, labels, value, 1})
	}
	answers := family("answers", "Questions put to a model, by how they ended. A node reports them 16 at a time.", "outcome")
	add(answers, func(c *launch.Counts) uint64 { return c.Whole }, "whole")
	add(answers, func(c *launch.Counts) uint64 { return c.Truncated }, "truncated")
	add(answers, func(c *launch.Counts) uint64 { return c.Empty }, "empty")
	add(answers, func(c *launch.Counts) uint64 { return c.Rejected }, "rejected")
	add(answers, func(c *launch.Counts) uint64 { return c.Failed }, "failed")
	add(family("unfit_answers", "Failed answers that broke the request's schema, tools or grammar, with noise."), func(c *launch.Counts) uint64 { return c.Unfit })
	rejections := family("rejections", "Rejected questions by cause, with noise.", "cause")
	add(rejections, func(c *launch.Counts) uint64 { return c.Invalid }, "invalid")
	add(rejections, func(c *launch.Counts) uint64 { return c.TooLong }, "too-long")
	add(rejections, func(c *launch.Counts) uint64 { return c.Unsupported }, "unsupported")
	add(rejections, func(c *launch.Counts) uint64 { return c.Refused }, "refused")
	add(family("finished_answers", "Answers that the model wrote to their end, which the sums of waits and tokens are over."), func(c *launch.Counts) uint64 { return c.Finished })
	tokens := family("tokens", "The tokens of finished answers, with noise. The prompt includes the cached.", "kind")
	add(tokens, func(c *launch.Counts) uint64 { return c.Prompt }, "prompt")
	add(tokens, func(c *launch.Counts) uint64 { return c.Cached }, "cached")
	add(tokens, func(c *launch.Counts) uint64 { return c.Written }, "written")
	firstTokens := family("first_tokens", "Answers by the least bound on the wait for their first token, with noise.", "within")
	for i := range len(launch.FirstTokenBounds) + 1 {
		bound := "+Inf"
		if i < len(launch.FirstTokenBounds) {
			bound = launch.FirstTokenBounds[i].String()
		}
		add(firstTokens, func(c *launch.Counts) uint64 { return c.FirstToken[i] }, bound)
	}
	waits := family("first_token_seconds", "The sum of the waits for a first token, each up to 4 s, with noise.")
	return append(all, series{waits, nil, func(c *launch.Counts) uint64 { return c.FirstTokenMillis }, 1000})
}()

// outcomes sums what users get from the machine's nodes, for each cohort. It is a prometheus.Collector.
type outcomes struct {
	mu      sync.Mutex
	cohorts map[cohort]*cohortSums
}

type cohortSums struct {
	heard time.Time
	sums  []uint64 // one for each of outcomeSeries
}

// add counts what a node has done between two polls. A cohort's series start at zero with its first poll, so that Prometheus sees their first rise.
func (o *outcomes) add(of cohort, before, now *launch.Counts) {
	o.mu.Lock()
	defer o.mu.Unlock()
	c := o.cohorts[of]
	if c == nil {
		c = &cohortSums{sums: make([]uint64, len(outcomeSeries))}
		o.cohorts[of] = c
	}
	c.heard = time.Now()
	for i, s := range outcomeSeries {
		c.sums[i] += max(s.value(now), s.value(before)) - s.value(before)
	}
}

// Describe implements prometheus.Collector.
func (*outcomes) Describe(out chan<- *prometheus.Desc) {
	for _, s := range outcomeSeries {
		out <- s.desc
	}
}

// Collect implements prometheus.Collector.
func (o *outcomes) Collect(out chan<- prometheus.Metric) {
	o.mu.Lock()
	defer o.mu.Unlock()
	for of, c := range o.cohorts {
		if time.Since(c.heard) > seriesLife {
			delete(o.cohorts, of)
			continue
		}
		for i, s := range outcomeSeries {
			labels := append([]string{of.pool, of.release.String()}, s.labels...)
			out <- prometheus.MustNewConstMetric(s.desc, prometheus.CounterValue, float64(c.sums[i])/s.per, labels...)
		}
	}
}
