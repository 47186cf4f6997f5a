package gateway

import (
	"context"
	"time"

	"larchmere.example/blindlot/internal/base/sleep"
	"larchmere.example/blindlot/internal/operator/controller/api"
	"larchmere.example/blindlot/internal/verify/manifest"
	"larchmere.example/blindlot/internal/wire/timing/servertiming"
)

// lookEvery is how often a gateway looks for a change that is worth an early report.
const lookEvery = servertiming.GatewayReport / 3

// report tells the controller which seats this gateway reaches, until ctx ends. The controller
// lists a seat only while most gateways do, since phones reach seats through them alone.
func (s *seats) report(ctx context.Context, control *api.Client, rest func() api.Report) {
	var sent manifest.Roster
	var sentAt time.Time
	var directory uint64
	for sleep.For(ctx, lookEvery) == nil {
		reached := s.reached()
		// A gateway that has not tried every seat would report seats as lost that are not.
		if !s.settled.Load() || reached == sent && time.Since(sentAt) < servertiming.GatewayReport-lookEvery/2 {
			continue
		}
		sent, sentAt = reached, time.Now()
		report := rest()
		report.Reached = reached
		doubts, err := control.Report(ctx, report)
		if err != nil {
			continue // The mirror reports a log that is down.
		}
		for _, number := range doubts.Seats.Seats() {
			if seat := s.get(number); seat != nil {
				seat.doubt()
			}
		}
		if doubts.Directory != directory {
			directory = doubts.Directory
			select {
			case s.moved <- struct{}{}:
			default:
			}
		}
	}
}

// ownReport says whether the gateway has had a queue, and what it reaches of the ledger.
// The controller maps a shard away once most gateways have missed it for a while.
func (g *gateway) ownReport() api.Report {
	report := api.Report{Queued: g.window.queuedLately(), NoLedger: !g.ledger.Reachable()}
	report.VotingShards, report.StoppedShards = g.ledger.Shards()
	return report
}

// doubt probes the seat's link, or dials if there is none.
func (s *seat) doubt() {
	if n := s.node.Load(); n != nil {
		n.link.Doubt()
	} else {
		s.hasten()
	}
}
