package load

import (
	"context"
	"fmt"
	"math/rand/v2"
	"slices"
	"time"

	"larchmere.example/blindlot/drill/record"
	"larchmere.example/blindlot/drill/timing"
	"larchmere.example/blindlot/drill/workload"
	"larchmere.example/blindlot/internal/testkit/alarm"
)

// startEvents schedules the events that happen on phones. Every share plays its part of each.
func (g *Generator) startEvents() {
	refetched := false
	for i, e := range g.Plan.Events {
		name := fmt.Sprint("event ", i)
		r, until := g.Plan.Rand(name, g.Share.Index), e.AtS+e.OverS
		switch e.Do {
		case workload.Refetch:
			refetched = true
			times := g.Plan.Refetches(g.Plan.Rand(name+" times", g.Share.Index), e, g.Share)
			g.each(times, 2*setUp, func(at time.Duration) { g.scheduleRefetch(r, at) })
		case workload.ReplayAccepted:
			g.after(e.AtS.Duration()-badLead, func() { g.replayAccepted(r, i) })
		case workload.DropClients:
			g.after(e.AtS.Duration(), func() { g.dropClients(r, e.Share) })
		case workload.BadBodies:
			until = e.During()[1]
			g.extra(name, e.Share, func(r *rand.Rand, at time.Duration) {
				if e.During().Contains(at) {
					purpose := record.TruncatedBody + record.Purpose(r.IntN(3))
					g.misuse(r, at, abuse{purpose: purpose, oversize: e.OversizeBytes})
				}
			})
		case workload.SetCold: // the questions' draws follow it
			until = e.During()[1]
		default:
			continue
		}
		if g.Share.Index == 0 {
			g.History.Add(&record.Event{Index: i, At: e.AtS.Duration(), Done: min(until, g.Plan.DurationS).Duration()})
		}
	}
	if !refetched { // one is enough to tell its size
		g.scheduleRefetch(g.Plan.Rand("refetch", g.Share.Index), g.Plan.DurationS.Duration()/2)
	}
}

// scheduleRefetch has one of the share's devices, any as likely as another, refresh its manifest.
func (g *Generator) scheduleRefetch(r *rand.Rand, at time.Duration) {
	device := r.IntN(max(g.Share.Of(g.Plan.Scale.Devices), 1))*g.Share.Count + g.Share.Index
	q := g.Plan.Draw(r, at, uint64(device))
	q.State = workload.Warm
	g.after(at-setUp, func() {
		if !g.admit(at - setUp) {
			g.History.Add(&record.Refetch{At: at, Error: record.Shed})
			return
		}
		s := &session{g: g, phone: g.pickUp(q)}
		defer s.phone.putDown()
		s.open(q)
		ctx, cancel := context.WithDeadline(s.context(), g.at(at+g.Plan.Clients.DeadlineSlackS.Duration()))
		defer cancel()
		_ = alarm.Until(context.Background(), g.at(at)) // a failure shows as wait
		err := s.phone.app.Refresh(ctx)
		g.History.Add(&record.Refetch{At: at, Wait: g.now() - at, Bytes: int(s.received.Load()), Error: cause(err)})
		s.end(err == nil)
	})
}

// replayAccepted seals a new question with each token that was accepted in an event's window.
// Tokens are known to be accepted when their answers end, so the list may grow as it is worked off.
func (g *Generator) replayAccepted(r *rand.Rand, event int) {
	e := g.Plan.Events[event]
	at, end := e.AtS.Duration(), (e.AtS + e.OverS).Duration()
	for sent := 0; timing.Sleep(g.ctx, g.at(at-badLead)) == nil; sent++ {
		g.mu.Lock()
		left := g.accepted[event][sent:]
		g.mu.Unlock()
		if len(left) == 0 {
			return
		}
		g.misuse(r, at, abuse{purpose: record.ReplayedToken, token: &left[0].token, of: left[0].by})
		at += (end - at) / time.Duration(len(left))
	}
}

// dropClients silences a share of the connections, in use or idle.
func (g *Generator) dropClients(r *rand.Rand, share float64) {
	chosen := func() bool { return r.Float64() < share }
	var open []*asking
	g.mu.Lock()
	for a := range g.open {
		open = append(open, a)
	}
	g.mu.Unlock()
	for _, a := range slices.DeleteFunc(open, func(*asking) bool { return !chosen() }) {
		a.vanish(true)
	}
	for _, pool := range g.pools {
		pool.silence(chosen)
	}
}
