package platform

import (
	"sync"

	"github.com/prometheus/client_golang/prometheus"

	"larchmere.example/blindlot/internal/server/serve"
	"larchmere.example/blindlot/internal/verify/attest"
	"larchmere.example/blindlot/internal/wire/launch"
)

// modelMetrics show how the machine's nodes and their models are doing, summed over its seats.
type modelMetrics struct {
	outcomes                              outcomes
	failedTests, restarts, serverRestarts prometheus.Counter

	mu    sync.Mutex
	loads map[attest.Seat]launch.Health
}

func newModelMetrics(env serve.Env) *modelMetrics {
	m := &modelMetrics{
		outcomes: outcomes{cohorts: map[cohort]*cohortSums{}},
		failedTests: prometheus.NewCounter(prometheus.CounterOpts{
			Name: "blindlot_model_failed_tests_total", Help: "Nodes' own test questions that their model did not answer.",
		}),
		restarts: prometheus.NewCounter(prometheus.CounterOpts{
			Name: "blindlot_platform_node_failures_total", Help: "Nodes that would not start, or ended without being told to.",
		}),
		serverRestarts: prometheus.NewCounter(prometheus.CounterOpts{
			Name: "blindlot_platform_replica_failures_total", Help: "Times that one of a node's several model servers ended, or was killed for failing its tests.",
		}),
		loads: map[attest.Seat]launch.Health{},
	}
	env.Metrics.MustRegister(&m.outcomes, m.failedTests, m.restarts, m.serverRestarts)
	env.Gauge("blindlot_node_slots", "Questions that the nodes' engines may work on at once.", m.sum(func(h launch.Health) int { return h.Slots }))
	env.Gauge("blindlot_node_busy_slots", "Slots that are taken.", m.sum(func(h launch.Health) int { return h.Busy }))
	env.Gauge("blindlot_node_queued_questions", "Questions that wait for a slot.", m.sum(func(h launch.Health) int { return h.Queued }))
	return m
}

func (m *modelMetrics) sum(part func(launch.Health) int) func() float64 {
	return func() float64 {
		m.mu.Lock()
		defer m.mu.Unlock()
		total := 0
		for _, health := range m.loads {
			total += part(health)
		}
		return float64(total)
	}
}

// setLoad takes a node's answer to a poll, or the zero value once the node has stopped.
func (m *modelMetrics) setLoad(seat attest.Seat, now launch.Health) {
	m.mu.Lock()
	defer m.mu.Unlock()
	m.loads[seat] = now
}

// count takes an engine's counts from two polls in a row.
func (m *modelMetrics) count(of cohort, before, now launch.EngineHealth) {
	m.outcomes.add(of, &before.Counts, &now.Counts)
	m.failedTests.Add(float64(max(now.FailedTests, before.FailedTests) - before.FailedTests))
}
