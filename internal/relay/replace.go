package relay

import (
	"context"
	"slices"
	"sync"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"larchmere.example/blindlot/internal/base/sleep"
	"larchmere.example/blindlot/internal/server/mtls"
	"larchmere.example/blindlot/internal/server/serve"
)

// keepGateways keeps the links to the gateways up until ctx ends. When the config lists others, it connects to
// that whole list afresh, and closes the old links once their requests have ended.
func (r *relay) keepGateways(ctx context.Context, cfg Config, id *mtls.Identity, env serve.Env) {
	changes := make(chan Config, 1)
	serve.FollowConfig(env, func(next Config) {
		select {
		case <-changes: // it was never used
		default:
		}
		changes <- next
	})
	var running sync.WaitGroup
	defer running.Wait()
	start := func(gs *gateways) context.CancelFunc {
		ctx, stop := context.WithCancel(ctx)
		running.Go(func() { gs.connect(ctx, id) })
		return stop
	}
	stop := start(r.gateways.Load())
	for {
		select {
		case <-ctx.Done():
			stop()
			return
		case next := <-changes:
			if slices.Equal(next.Gateways, cfg.Gateways) && next.Place == cfg.Place {
				continue
			}
			cfg = next
			fresh, stopOld := newGateways(cfg), stop
			stop = start(fresh)
			fresh.await(ctx, dialTime)
			old := r.gateways.Swap(fresh)
			running.Go(func() {
				defer stopOld()
				old.awaitUnused(ctx)
			})
		}
	}
}

// awaitUnused looks first after a pause, since a request may just have chosen gs.
func (gs *gateways) awaitUnused(ctx context.Context) {
	for sleep.For(ctx, time.Second) == nil {
		if gs.inUse.Load() == 0 {
			return
		}
	}
}

var roundTripMetric = prometheus.NewDesc("blindlot_relay_gateway_round_trip_seconds",
	"The recent round trip to a gateway, queues included.", []string{"gateway", "address"}, nil)

func (r *relay) observeGateways(env serve.Env) {
	env.Gauge("blindlot_relay_spilled_ratio", "The share of requests that go outside the relay's slice of the gateways.", func() float64 {
		return r.gateways.Load().spill.share()
	})
	env.Metrics.MustRegister(prometheus.CollectorFunc(func(metrics chan<- prometheus.Metric) {
		for _, g := range r.gateways.Load().all {
			metrics <- prometheus.MustNewConstMetric(roundTripMetric, prometheus.GaugeValue, g.trip.usual().Seconds(), g.Name, g.Addr)
		}
	}))
}
