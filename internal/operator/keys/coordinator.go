package keys

import (
	"context"
	cryptorand "crypto/rand"
	"fmt"
	"log/slog"
	"maps"
	"math/rand/v2"
	"net/http"
	"slices"
	"sync"
	"time"

	"larchmere.example/blindlot/internal/server/mtls"
	"larchmere.example/blindlot/internal/server/serve"
)

const (
	// pollEvery is how often each machine is told of its peers and asked what it stores.
	pollEvery = time.Second
	// eagerEvery replaces pollEvery while the controller waits for new keys, up to proposalLife.
	eagerEvery = 50 * time.Millisecond
	// callTimeout bounds a poll, and so the age of a report.
	callTimeout = 3 * time.Second
	// makeTimeout leaves time for a search for primes on busy cores.
	makeTimeout = 15 * time.Second
	// proposalLife is how long most machines have to store a maker's keys before another is asked.
	proposalLife = 3 * time.Second
)

// A Coordinator is the controller's side of one role's keys. It is safe for concurrent
// use, and only Run waits for the network.
//
// Every replica of the log runs one, leader or not, so that a machine with an empty disk
// learns of its peers whenever it can learn of a manifest.
type Coordinator struct {
	role   mtls.Role
	id     *mtls.Identity
	client *http.Client
	log    *slog.Logger
	wake   chan struct{}

	mu       sync.Mutex
	machines []serve.Endpoint
	// reports holds what each machine stored when it last answered. A failed poll removes it.
	reports map[serve.Endpoint]map[Name]Public
	polling map[serve.Endpoint]bool
	// answered holds when each machine last did.
	answered map[serve.Endpoint]time.Time
	// proposal is the keys that the controller last asked for, or nil.
	proposal *proposal
	// series goes into each order for keys. It is new after each of the thefts.
	series string
	thefts map[string]bool
	// removed only grows.
	removed mtls.Removals
}

// A proposal is one order for new keys, on its way to most machines' disks.
type proposal struct {
	order makeOrder
	// asked is when the controller last wanted the keys, and began when it first did.
	asked, began time.Time

	making bool
	maker  serve.Endpoint
	names  []Name
	made   time.Time
}

// NewCoordinator returns the coordinator of a role, which has no machines until SetMachines.
func NewCoordinator(role mtls.Role, id *mtls.Identity, log *slog.Logger) *Coordinator {
	return &Coordinator{
		role: role, id: id, client: id.HTTPClient(role), log: log, wake: make(chan struct{}, 1),
		series: cryptorand.Text(), thefts: map[string]bool{},
		reports: map[serve.Endpoint]map[Name]Public{}, polling: map[serve.Endpoint]bool{}, answered: map[serve.Endpoint]time.Time{},
	}
}

// SetMachines replaces the list of the role's machines.
func (c *Coordinator) SetMachines(machines []serve.Endpoint) {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.machines = machines
	maps.DeleteFunc(c.reports, func(e serve.Endpoint, _ map[Name]Public) bool { return !slices.Contains(machines, e) })
	nudge(c.wake)
}

// Distrust makes Fresh return only keys that were made after the first call about this theft, and that
// none of the removed machines can get. It fails until this server's own folder lists those as removed.
func (c *Coordinator) Distrust(theft string, removed mtls.Removals) error {
	own := c.id.Removals(c.role)
	for name, least := range removed {
		if own[name] < least {
			return fmt.Errorf("%s has not been told that %s was removed or replaced: copy every folder to its machine", c.id.Self().Name, name)
		}
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	c.removed = c.removed.With(own)
	if !c.thefts[theft] {
		c.thefts[theft], c.series, c.proposal = true, cryptorand.Text(), nil
	}
	return nil
}

// Fresh returns new keys for the count epochs after the highest that is listed, once most
// machines have stored them. Until then it returns nil, and the caller asks again.
func (c *Coordinator) Fresh(listed []Name, count int) []Public {
	c.mu.Lock()
	defer c.mu.Unlock()
	p := c.proposal
	if p == nil || p.order.Count < count || !slices.Equal(p.order.Listed, listed) {
		p = &proposal{order: makeOrder{First: Highest(listed) + 1, Count: count, Listed: listed, Series: c.series}, began: time.Now()}
		c.proposal = p
		nudge(c.wake)
	}
	p.asked = time.Now()
	// An order for more keys serves one for fewer, or two callers would undo each other's.
	if keys := c.outcome(p); keys != nil {
		return keys[:count]
	}
	return nil
}

func (c *Coordinator) outcome(p *proposal) (keys []Public) {
	for _, name := range p.names {
		census := c.census(name)
		if !census.Safe {
			return nil
		}
		keys = append(keys, census.Public)
	}
	return keys
}

// A Census says how widely one key is stored.
type Census struct {
	// Public is set if any machine stores the key.
	Public Public
	// Machines is how many the role has, and Holders how many of them store the key.
	Machines, Holders int
	// Safe says that most machines store the key, in at least two zones if they have two.
	Safe bool
	// Absent says that most machines answer, and that none of those stores the key.
	Absent bool
}

// Census returns what the machines last reported of a key.
func (c *Coordinator) Census(name Name) Census {
	c.mu.Lock()
	defer c.mu.Unlock()
	return c.census(name)
}

func (c *Coordinator) census(name Name) Census {
	census := Census{Machines: len(c.machines)}
	answering, zones, holdingZones := 0, map[string]bool{}, map[string]bool{}
	for _, machine := range c.machines {
		zones[machine.Zone] = true
		report, answers := c.reports[machine]
		if answers {
			answering++
		}
		if public, holds := report[name]; holds {
			census.Public = public
			census.Holders++
			holdingZones[machine.Zone] = true
		}
	}
	census.Safe = 2*census.Holders > census.Machines && len(holdingZones) >= min(2, len(zones))
	census.Absent = 2*answering > census.Machines && census.Holders == 0
	return census
}

// Answering returns how many of the role's machines have answered within the last d, and how many it has.
func (c *Coordinator) Answering(d time.Duration) (answering, machines int) {
	c.mu.Lock()
	defer c.mu.Unlock()
	maps.DeleteFunc(c.answered, func(e serve.Endpoint, at time.Time) bool {
		return time.Since(at) > d || !slices.Contains(c.machines, e)
	})
	return len(c.answered), len(c.machines)
}

// Run polls the machines, and carries out what Fresh asks for, until ctx ends.
func (c *Coordinator) Run(ctx context.Context) {
	defer c.client.CloseIdleConnections()
	var calls sync.WaitGroup
	defer calls.Wait()
	for {
		select {
		case <-time.After(c.round(ctx, &calls)):
		case <-c.wake:
		case <-ctx.Done():
			return
		}
	}
}

// round starts the calls that are due, and returns the time until the next round.
func (c *Coordinator) round(ctx context.Context, calls *sync.WaitGroup) time.Duration {
	removed := c.id.Removals(c.role)
	c.mu.Lock()
	defer c.mu.Unlock()
	c.removed = c.removed.With(removed)
	order, pause := storeOrder{Machines: c.machines, Removed: c.removed}, pollEvery
	if p := c.proposal; p != nil && time.Since(p.asked) > callTimeout {
		c.proposal = nil
	} else if p != nil && c.outcome(p) == nil {
		order.Fetch, order.From = p.names, p.maker
		if !p.making && time.Since(p.made) > proposalLife {
			c.startMaking(ctx, p, calls)
		}
		if time.Since(p.began) < makeTimeout {
			pause = eagerEvery
		}
	}
	for _, machine := range c.machines {
		if !c.polling[machine] {
			c.polling[machine] = true
			calls.Go(func() { c.poll(ctx, machine, order) })
		}
	}
	return pause
}

func (c *Coordinator) poll(ctx context.Context, machine serve.Endpoint, order storeOrder) {
	ctx, cancel := context.WithTimeout(ctx, callTimeout)
	defer cancel()
	stored, err := call[[]Public](ctx, c.client, order.Removed, machine, storePath, order)
	report := map[Name]Public{}
	for _, public := range stored {
		report[public.Name()] = public
	}

	c.mu.Lock()
	defer c.mu.Unlock()
	delete(c.polling, machine)
	if err == nil {
		c.reports[machine], c.answered[machine] = report, time.Now()
	} else if _, answered := c.reports[machine]; answered {
		c.log.Warn("a machine has stopped reporting its keys", "machine", machine.Name, "error", err)
		delete(c.reports, machine)
	}
}

// startMaking asks one of the machines that answer, at random, to make the keys.
func (c *Coordinator) startMaking(ctx context.Context, p *proposal, calls *sync.WaitGroup) {
	answering := slices.DeleteFunc(slices.Clone(c.machines), func(e serve.Endpoint) bool { return c.reports[e] == nil })
	if len(answering) == 0 {
		return
	}
	maker := answering[rand.IntN(len(answering))]
	p.making, p.order.Removed = true, c.removed
	order := p.order
	calls.Go(func() {
		ctx, cancel := context.WithTimeout(ctx, makeTimeout)
		defer cancel()
		made, err := call[[]Public](ctx, c.client, order.Removed, maker, makePath, order)
		names, ok := order.filledBy(made)

		c.mu.Lock()
		defer c.mu.Unlock()
		p.making = false
		if err != nil || !ok {
			c.log.Warn("a machine did not make the keys that it was asked for", "machine", maker.Name, "error", err)
			return
		}
		p.maker, p.names, p.made = maker, names, time.Now()
		nudge(c.wake)
	})
}

// filledBy returns the names of keys, and whether they are what the order asks for.
func (o makeOrder) filledBy(keys []Public) ([]Name, bool) {
	names := slices.Clone(o.Listed)
	for i, key := range keys {
		name := key.Name()
		clashes := slices.ContainsFunc(names, func(other Name) bool { return other.LastByte() == name.LastByte() })
		if clashes || name.Epoch != o.First+uint32(i) {
			return nil, false
		}
		names = append(names, name)
	}
	return names[len(o.Listed):], len(keys) == o.Count
}
