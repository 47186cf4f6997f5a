package platform

import (
	"context"
	"maps"
	"net"
	"strconv"

	"larchmere.example/blindlot/internal/operator/controller/api"
	"larchmere.example/blindlot/internal/verify/attest"
)

// report sends heartbeats, at once when a node's health changes.
func (p *Platform) report(ctx context.Context) {
	// Trials are judged at each try, since they must also end while no controller answers.
	judged := func() api.Heartbeat {
		beat := p.heartbeat()
		p.judgeTrials(beat.Seats)
		return beat
	}
	p.controller.Beat(ctx, judged, p.changed, func(reply api.Orders) { p.obey(ctx, reply) })
}

func (p *Platform) reportSoon() { nudge(p.changed) }

func (p *Platform) heartbeat() api.Heartbeat {
	beat := api.Heartbeat{Zone: p.cfg.Zone}
	fetching, failure := p.releases.fetching()
	if _, port, err := net.SplitHostPort(p.cfg.Listen); err == nil {
		number, _ := strconv.ParseUint(port, 10, 16) // without a number, it offers nothing
		beat.Port = uint16(number)
	}
	for _, s := range p.seats {
		h := s.health()
		h.Fetching, h.FetchError = fetching, shorten(failure)
		// A seat whose node has ended waits for the answers of the platform's other nodes, which is no fault of its release.
		h.Finishing = h.Finishing || p.stopping.Load() && !h.Ready
		beat.Seats = append(beat.Seats, h)
	}
	return beat
}

func (p *Platform) obey(ctx context.Context, reply api.Orders) {
	p.mirror.Expect(reply.Root, reply.Approval)
	keep := map[attest.Measurement]bool{reply.Fetch: true}
	bySeat := func(releases map[attest.Measurement][]attest.Seat) map[attest.Seat]attest.Measurement {
		orders := map[attest.Seat]attest.Measurement{}
		for m, seats := range releases {
			keep[m] = true
			for _, seat := range seats {
				orders[seat] = m
			}
		}
		return orders
	}
	orders, upcoming := bySeat(reply.Run), bySeat(reply.Next)
	if reply.Fetch != (attest.Measurement{}) {
		p.releases.image(ctx, reply.Fetch)
	}
	p.releases.forgetFailures(keep)
	p.orders.Store(&orders)
	if before := p.upcoming.Swap(&upcoming); !maps.Equal(*before, upcoming) {
		nudge(p.news)
	}
	if p.stored == nil || !maps.Equal(p.stored, orders) {
		p.releases.keepOnly(keep)
		nudge(p.news)
		p.stored = orders
		p.saveOrders(orders)
	}
}
