package gateway

import (
	"context"
	"sync"
	"sync/atomic"

	"github.com/prometheus/client_golang/prometheus"

	"larchmere.example/blindlot/internal/operator/ledger"
	"larchmere.example/blindlot/internal/server/economy"
	"larchmere.example/blindlot/internal/server/hop/outcome"
	"larchmere.example/blindlot/internal/server/pace"
	"larchmere.example/blindlot/internal/server/serve"
)

// simulatedLoops is how many loops a gateway has on a simulated machine, whatever the real one has.
const simulatedLoops = 4

// A router is what a gateway's loops share.
type router struct {
	keys     *keys
	seats    *seats
	ledger   *ledger.Client
	clock    *clock
	balancer balancer

	repeats  repeats
	room     room
	uploads  uploadMeter
	underWay atomic.Int64
	window   window
	pairs    pairShare

	outcomes                            outcome.Counts
	answered, bundles, parts, abandoned prometheus.Counter
}

func newRouter(keys *keys, seats *seats, ledger *ledger.Client, env serve.Env) (_ *router, err error) {
	var timer pace.Timer // A simulated clock drives only the runtime's timers.
	loops, inUse := simulatedLoops, func() int { return simulatedLoops }
	if env.Machine == nil {
		loops, inUse = economy.Processors(), economy.InUse
		if timer, err = pace.ExactTimer(); err != nil {
			return nil, err
		}
	}
	outcomes := outcome.Register(env.Metrics, "gateway")
	r := &router{
		keys: keys, seats: seats, ledger: ledger, clock: newClock(timer), outcomes: outcomes,
		answered: outcomes.Of("answered"), bundles: outcomes.Of("bundle"), parts: outcomes.Of("part"), abandoned: outcomes.Of("abandoned"),
	}
	for range loops {
		r.clock.loops = append(r.clock.loops, newLoop(r))
	}
	r.balancer = balancer{loops: r.clock.loops, inUse: inUse, sources: map[*source]struct{}{}}
	env.Gauge("blindlot_gateway_requests_open", "Requests under way.", func() float64 { return float64(r.underWay.Load()) })
	env.Gauge("blindlot_gateway_unpaid_bytes", "Memory held by large requests whose tokens have not been accepted.", r.room.size)
	env.Gauge("blindlot_gateway_requests_unanswered", "Requests without a token that wait for a node's first word.", seats.unanswered)
	env.Gauge("blindlot_gateway_paired_ratio", "Share of new answers whose chunks come two to a datagram, because the gateway is nearly full.", r.pairs.value)
	env.Gauge("blindlot_gateway_requests_allowed", "Open requests that relays may have together, or 0 if there is no limit.", func() float64 { return float64(r.window.places.Load()) })
	return r, nil
}

// run keeps the loops' time until ctx ends.
func (r *router) run(ctx context.Context) {
	var running sync.WaitGroup
	for _, l := range r.clock.loops {
		running.Go(func() { l.answerBell(ctx) })
	}
	r.clock.run(ctx, r.seats.datagrams.collect)
	running.Wait()
}
