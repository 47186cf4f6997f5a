// Package canary asks made-up questions through the real client, all the time.
//
// A phone that refuses tells no server, so the fabric's own metrics cannot show
// that phones have stopped trusting it. The canary's can.
package canary

import (
	"context"
	"crypto/rand"
	"errors"
	"math"
	"sync"
	"sync/atomic"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"larchmere.example/blindlot"
	"larchmere.example/blindlot/internal/base/sleep"
	"larchmere.example/blindlot/internal/server/serve"
)

const patience = 20 * time.Second

// Run asks each probe once in interval, or as often as its answers allow, until ctx ends. No probe waits for another.
func Run(ctx context.Context, client *blindlot.Client, probes []Probe, interval time.Duration, env serve.Env) {
	outcomes := prometheus.NewCounterVec(prometheus.CounterOpts{
		Name: "blindlot_canary_questions_total", Help: "Questions by outcome (answered, refused or failed), the client's error code and the request.",
	}, []string{"outcome", "code", "request"})
	waits := prometheus.NewHistogram(prometheus.HistogramOpts{
		Name: "blindlot_canary_answer_seconds", Help: "Time to a whole answer, inference included.",
		Buckets: prometheus.ExponentialBuckets(0.002, 2, 14),
	})
	env.Metrics.MustRegister(outcomes, waits)
	var refusedAt atomic.Int64
	answered, failing := make([]atomic.Int64, len(probes)), make([]atomic.Bool, len(probes))
	answeredAt := func() float64 {
		oldest := math.Inf(1)
		for i := range answered {
			oldest = min(oldest, float64(answered[i].Load()))
		}
		return oldest
	}
	env.Gauge("blindlot_canary_answered_timestamp_seconds", "When each kind of question had last been answered, or 0.", answeredAt)
	// A counter would hide each code's first refusal, since its series would start at 1.
	env.Gauge("blindlot_canary_refused_timestamp_seconds", "When the client last refused on grounds of trust, or 0.", func() float64 { return float64(refusedAt.Load()) })
	env.Ready("last question", func() error {
		for i := range probes {
			if failing[i].Load() || answered[i].Load() == 0 {
				return errors.New("not answered")
			}
		}
		return nil
	})

	ask := func(i int) {
		began := time.Now()
		asking, cancel := context.WithTimeout(ctx, patience)
		err := probes[i].Ask(asking, client, rand.Text())
		cancel()
		if ctx.Err() != nil {
			return
		}
		outcome, code := "answered", blindlot.CodeOf(err)
		failing[i].Store(err != nil)
		if err == nil {
			waits.Observe(time.Since(began).Seconds())
			answered[i].Store(env.Now().Unix())
		} else {
			outcome = "failed"
			if code.Refusal() {
				outcome = "refused"
				refusedAt.Store(env.Now().Unix())
			}
			env.Log.Warn("a question was not answered", "request", probes[i].Name, "outcome", outcome, "error", err)
		}
		outcomes.WithLabelValues(outcome, string(code), probes[i].Name).Inc()
	}
	var asking sync.WaitGroup
	for i := range probes {
		asking.Go(func() {
			for wait := interval * time.Duration(i) / time.Duration(len(probes)); sleep.For(ctx, wait) == nil && ctx.Err() == nil; {
				began := time.Now()
				ask(i)
				wait = interval - time.Since(began)
			}
		})
	}
	asking.Wait()
}
