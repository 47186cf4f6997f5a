package controller

import (
	"context"
	"log/slog"
	"net/http"
	"sync"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"larchmere.example/blindlot/internal/operator/controller/api"
	"larchmere.example/blindlot/internal/operator/keys"
	"larchmere.example/blindlot/internal/operator/log"
	"larchmere.example/blindlot/internal/server/mtls"
	"larchmere.example/blindlot/internal/wire/problem"
)

// lostAfter is how long most of a role's machines must all lack a key before the
// controller gives it up. Machines that have just started may be about to get it.
const lostAfter = 30 * time.Second

// A keySupply is the machines of one role, as keys.Coordinator shows them.
type keySupply interface {
	Fresh(listed []keys.Name, count int) []keys.Public
	Census(keys.Name) keys.Census
	Distrust(theft string, removed mtls.Removals) error
}

// publicKeys is what the controller knows of the gateways' and the issuers' keys.
type publicKeys struct {
	gateways, issuers *keys.Coordinator
	supplies          map[api.KeyKind]keySupply
	// absent holds since when each listed key has been missing. Only the leader's goroutine uses it.
	absent map[api.KeyKind]map[keys.Name]time.Time
}

func newPublicKeys(p Policy, id *mtls.Identity, logger *slog.Logger) *publicKeys {
	k := &publicKeys{
		gateways: keys.NewCoordinator(mtls.Gateway, id, logger),
		issuers:  keys.NewCoordinator(mtls.Issuer, id, logger),
		absent:   map[api.KeyKind]map[keys.Name]time.Time{},
	}
	k.supplies = map[api.KeyKind]keySupply{api.GatewayKey: k.gateways, api.TokenKey: k.issuers}
	k.setMachines(p)
	return k
}

// setMachines takes the lists of gateways and issuers from p. It may be called at any time.
func (k *publicKeys) setMachines(p Policy) {
	k.gateways.SetMachines(p.Gateways)
	k.issuers.SetMachines(p.Issuers)
}

func (k *publicKeys) run(ctx context.Context) {
	var running sync.WaitGroup
	running.Go(func() { k.gateways.Run(ctx) })
	running.Go(func() { k.issuers.Run(ctx) })
	running.Wait()
}

// IssuersReached implements log.App. One lost poll changes nothing, so that busy issuers do not move the lead.
func (c *controller) IssuersReached() log.Share {
	const memory = 10 * time.Second
	switch answering, all := c.keys.issuers.Answering(memory); {
	case 2*answering > all:
		return log.Most
	case answering > 0:
		return log.Some
	}
	return log.None
}

// lost returns those of the listed keys that no machine has had for lostAfter.
func (k *publicKeys) lost(kind api.KeyKind, listed []keys.Name) map[keys.Name]bool {
	absent, lost := map[keys.Name]time.Time{}, map[keys.Name]bool{}
	for _, name := range listed {
		if !k.supplies[kind].Census(name).Absent {
			continue
		}
		since, known := k.absent[kind][name]
		if !known {
			since = time.Now()
		}
		absent[name], lost[name] = since, time.Since(since) >= lostAfter
	}
	k.absent[kind] = absent
	return lost
}

func (l *leader) rotateKey(r *http.Request, order api.Rotation) (result api.Rotated, err error) {
	if order.Kind != api.GatewayKey && order.Kind != api.TokenKey {
		return result, problem.New(problem.Malformed, "there is no %q key", order.Kind)
	}
	err = l.order(r, &result, func(d *draft) (err error) {
		result, err = l.rotate(d, order)
		return err
	})
	return result, err
}

// registerKeyMetrics adds gauges that are zero on a replica that does not lead.
func (c *controller) registerKeyMetrics() {
	gauge := func(name, help string, value func(*leader, succession) float64) {
		for _, kind := range keyKinds {
			opts := prometheus.GaugeOpts{Name: "blindlot_controller_" + name, Help: help, ConstLabels: prometheus.Labels{"key": string(kind)}}
			c.env.Metrics.MustRegister(prometheus.NewGaugeFunc(opts, func() float64 {
				l := c.leader.Load()
				if l == nil {
					return 0
				}
				return value(l, c.cfg.Controller.succession(l.state.Load().manifest, kind))
			}))
		}
	}
	gauge("key_age_seconds", "How long the key has been the one in use.",
		func(l *leader, s succession) float64 {
			return l.witnessed().Sub(s.inUse.NotBefore).Seconds()
		})
	gauge("key_overdue_seconds", "How long ago the key should have been replaced, or 0.",
		func(l *leader, s succession) float64 {
			return max(0, l.witnessed().Sub(s.end()).Seconds())
		})
	gauge("coming_keys_unnamed", "Coming epochs for which most machines have not yet stored a key.",
		func(_ *leader, s succession) float64 { return float64(s.depth - len(s.coming)) })
	gauge("key_machines_lacking", "Machines of the role that do not report the key in use, or a coming one, on their disks.",
		func(_ *leader, s succession) float64 {
			lacking := 0
			for _, name := range append(s.coming, s.name()) {
				census := c.keys.supplies[s.kind].Census(name)
				lacking = max(lacking, census.Machines-census.Holders)
			}
			return float64(lacking)
		})
}
