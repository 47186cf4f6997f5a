// Package outcome counts how a server's requests end.
package outcome

import (
	"github.com/prometheus/client_golang/prometheus"

	"larchmere.example/blindlot/internal/wire/problem"
)

// Counts has one counter for each outcome.
type Counts struct{ vec *prometheus.CounterVec }

// Register adds the metric blindlot_ROLE_requests_total.
func Register(metrics *prometheus.Registry, role string) Counts {
	vec := prometheus.NewCounterVec(prometheus.CounterOpts{
		Name: "blindlot_" + role + "_requests_total", Help: "Encapsulated requests, by how they ended.",
	}, []string{"outcome"})
	metrics.MustRegister(vec)
	return Counts{vec}
}

// Of returns the counter of a common outcome, which is worth looking up once.
func (c Counts) Of(outcome string) prometheus.Counter { return c.vec.WithLabelValues(outcome) }

// Refused counts a request that ended with cause. That may come from another
// party, so a code that is not known here makes no new series.
func (c Counts) Refused(cause *problem.Error) {
	code := cause.Code
	if code.Status() == problem.Internal.Status() {
		code = problem.Internal
	}
	c.Of(string(code)).Inc()
}
