package platform

import (
	"context"
	"maps"
	"time"

	"larchmere.example/blindlot/internal/operator/controller/api"
	"larchmere.example/blindlot/internal/verify/attest"
)

// report sends heartbeats, at once when a node's health changes.
func (p *platform) report(ctx context.Context) {
	const leastGap = 50 * time.Millisecond
	for ctx.Err() == nil {
		p.beat(ctx)
		reported := time.Now()
		select {
		case <-ctx.Done():
		case <-p.changed:
			time.Sleep(leastGap - time.Since(reported))
		case <-time.After(untilRound()):
		}
	}
}

func (p *platform) reportSoon() { nudge(p.changed) }

func (p *platform) beat(ctx context.Context) {
	beat := api.Heartbeat{Zone: p.cfg.Zone}
	for _, s := range p.seats {
		beat.Seats = append(beat.Seats, s.health())
	}
	// A report that could not be delivered is replaced by a newer one.
	limited, cancel := context.WithTimeout(ctx, time.Second)
	defer cancel()
	reply, err := p.controller.Heartbeat(limited, beat)
	if err != nil {
		p.reportSoon()
		return
	}
	orders, keep := map[attest.Seat]attest.Measurement{}, map[attest.Measurement]bool{reply.Fetch: true}
	for m, seats := range reply.Run {
		keep[m] = true
		for _, seat := range seats {
			orders[seat] = m
		}
	}
	if reply.Fetch != (attest.Measurement{}) {
		p.releases.image(ctx, reply.Fetch)
	}
	if old := p.orders.Swap(&orders); !maps.Equal(*old, orders) {
		for _, m := range *old {
			keep[m] = true // for a quick way back
		}
		p.releases.keepOnly(keep)
		nudge(p.news)
		p.saveOrders(orders)
	}
}
