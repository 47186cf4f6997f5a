package platform

import (
	"context"
	"encoding/json"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"time"

	"larchmere.example/blindlot/internal/base/durable"
	"larchmere.example/blindlot/internal/base/sleep"
	"larchmere.example/blindlot/internal/operator/controller/api"
	"larchmere.example/blindlot/internal/server/mirror"
	"larchmere.example/blindlot/internal/verify/attest"
)

// The files that hold the last orders, and those of their releases that are on trial on this machine.
const ordersFile, trialsFile = "orders.json", "trials.json"

// firstOrdersWait is how long a platform that starts waits for the controller.
const firstOrdersWait = 5 * time.Second

// recallOrders falls back on the stored orders if the controller gives none in time, and follows them until it does.
// It leaves out a release that may be what brought the machine down, and one that the log has revoked.
// So it starts nothing until that copy is current.
func (p *Platform) recallOrders(ctx context.Context, current func() bool, revoked func(attest.Measurement) bool) {
	if sleep.For(ctx, firstOrdersWait) != nil {
		return
	}
	for !current() {
		if sleep.For(ctx, time.Second) != nil {
			return
		}
	}
	var stored map[attest.Seat]attest.Measurement
	var trials []attest.Measurement
	p.load(ordersFile, &stored)
	p.load(trialsFile, &trials)
	for last := &noOrders; ; {
		orders := maps.Clone(stored)
		maps.DeleteFunc(orders, func(_ attest.Seat, m attest.Measurement) bool { return slices.Contains(trials, m) || revoked(m) })
		if !p.orders.CompareAndSwap(last, &orders) {
			return
		}
		last = &orders
		nudge(p.news)
		if sleep.For(ctx, time.Second) != nil {
			return
		}
	}
}

// current reports whether a phone would take the platform's copy of the log. A revocation can hide from both for as long.
func (p *Platform) current() bool {
	latest := p.mirror.Latest()
	return latest != nil && mirror.QuorumWithin(latest, latest.Root().ManifestAge(), p.env.Now())
}

// noOrders are a platform's until it has any. They are never changed.
var noOrders map[attest.Seat]attest.Measurement

// saveOrders stores orders for a restart. A release that takes the place of other orders goes on trial.
func (p *Platform) saveOrders(orders map[attest.Seat]attest.Measurement) {
	var old map[attest.Seat]attest.Measurement
	var trials []attest.Measurement
	p.load(ordersFile, &old)
	p.load(trialsFile, &trials)
	had := slices.Collect(maps.Values(old))
	p.trials = map[attest.Measurement]time.Time{}
	for _, m := range orders {
		if slices.Contains(trials, m) || len(had) > 0 && !slices.Contains(had, m) {
			p.trials[m] = time.Time{}
		}
	}
	// The old trials stay listed until the old orders are gone.
	if p.store(trialsFile, slices.AppendSeq(trials, maps.Keys(p.trials))) && p.store(ordersFile, orders) {
		p.store(trialsFile, slices.Collect(maps.Keys(p.trials)))
	}
}

// judgeTrials ends the trial of each release that has been ready on some seat for stableAfter.
func (p *Platform) judgeTrials(seats []api.SeatHealth) {
	for m, since := range p.trials {
		switch ready := slices.ContainsFunc(seats, func(h api.SeatHealth) bool { return h.Ready && h.Running == m }); {
		case !ready:
			p.trials[m] = time.Time{}
		case since.IsZero():
			p.trials[m] = time.Now()
		case time.Since(since) >= stableAfter:
			delete(p.trials, m)
			p.store(trialsFile, slices.Collect(maps.Keys(p.trials)))
		}
	}
}

// load leaves into empty if the file is missing or damaged. The controller's next orders replace it.
func (p *Platform) load(name string, into any) {
	data, _ := os.ReadFile(filepath.Join(string(p.cfg.DataDir), name))
	_ = json.Unmarshal(data, into)
}

func (p *Platform) store(name string, value any) bool {
	data, _ := json.Marshal(value) // numbers and digests always encode
	err := durable.WriteFile(filepath.Join(string(p.cfg.DataDir), name), data, 0o600)
	if err != nil {
		p.env.Log.Warn("could not keep the orders for a restart", "error", err)
	}
	return err == nil
}
