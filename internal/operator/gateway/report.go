package gateway

import (
	"context"
	"time"

	"larchmere.example/blindlot/internal/base/sleep"
	"larchmere.example/blindlot/internal/operator/controller/api"
	"larchmere.example/blindlot/internal/verify/attest"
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
	probed := probeTimes{}
	for looked := time.Now(); awaitLook(ctx, looked) == nil; {
		looked = time.Now()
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
		s.doubt(doubts.Seats.Seats(), probed)
		if doubts.Directory != directory {
			directory = doubts.Directory
			select {
			case s.moved <- struct{}{}:
			default:
			}
		}
	}
}

// relinkTime is how long a gateway takes to find its links closed, and to make new ones.
const relinkTime = time.Second

// awaitLook waits until the next look. Nodes close the links of a gateway that was paused, so one that
// wakes that late waits for relinkTime more, and does not report its own trouble as theirs.
// The time counts from the last look, since a pause may also begin while a report waits for its reply.
func awaitLook(ctx context.Context, last time.Time) error {
	if err := sleep.For(ctx, lookEvery); err != nil || time.Since(last) < nodePatience.Dead {
		return err
	}
	return sleep.For(ctx, relinkTime)
}

// ownReport says whether the gateway has had a queue, and what it reaches of the ledger.
// The controller maps a shard away once most gateways have missed it for a while.
func (g *gateway) ownReport() api.Report {
	report := api.Report{Queued: g.window.queuedLately(), NoLedger: g.ledger.Spendable() != nil}
	report.VotingShards, report.StoppedShards = g.ledger.Shards()
	return report
}

// doubt probes the links of those seats, and dials the ones that have none.
func (s *seats) doubt(numbers []attest.Seat, probed probeTimes) {
	now := time.Now()
	for _, number := range numbers {
		seat := s.get(number)
		if seat == nil {
			continue
		}
		if n := seat.node.Load(); n == nil {
			seat.hasten()
		} else if probed.due(number, len(numbers), n.link.distance.worstTrip(), now) {
			n.link.Doubt()
		}
	}
}

// reprobeEvery bounds a gateway's repeated probes of doubted seats. A doubt stands in the answers to many reports. If every gateway
// probed a whole zone at each, that would make the queue behind which they lose more seats, and the doubt would never end.
const reprobeEvery = time.Millisecond

// A host that is slow keeps its seats in doubt, and the probes would make it slower until its links ended.
// So a seat is probed again only after reprobeTrips times its worst recent round trip, up to longestReprobe.
const reprobeTrips, longestReprobe = 32, 10 * time.Second

// probeTimes holds when each seat was last probed because of a doubt.
type probeTimes map[attest.Seat]time.Time

// due reports whether to probe a seat that is one of so many in doubt. A first doubt always is.
func (p probeTimes) due(seat attest.Seat, doubted int, trip time.Duration, now time.Time) bool {
	if now.Sub(p[seat]) < max(time.Duration(doubted)*reprobeEvery, min(reprobeTrips*trip, longestReprobe)) {
		return false
	}
	p[seat] = now
	return true
}
