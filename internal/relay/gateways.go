package relay

import (
	"context"
	"errors"
	"math/rand/v2"
	"net"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"larchmere.example/blindlot/internal/base/periodic"
	"larchmere.example/blindlot/internal/base/sleep"
	"larchmere.example/blindlot/internal/server/hop"
	"larchmere.example/blindlot/internal/server/link"
	"larchmere.example/blindlot/internal/server/mtls"
	"larchmere.example/blindlot/internal/server/serve"
)

const (
	// A gateway opens requests on the goroutine that reads them, so each link can
	// use one of its cores, but fewer links batch better. A relay keeps textLanes
	// links to each gateway for small requests, and uses one more of them for each
	// laneRate requests a second. Another link carries large requests.
	textLanes  = 4
	laneRate   = 2500
	rateWindow = 200 * time.Millisecond
	// These say how far a gateway may fall behind with reading a link,
	// beyond what the kernel holds, before it counts as overloaded.
	maxTextBacklog = 256 << 10
	maxBulkBacklog = 32 << 20

	startTime = 100 * time.Millisecond
	dialTime  = 2 * time.Second
	// A link that had lasted for soundLink is dialled again at once, and any other after about redial.
	soundLink, redial = time.Second, 100 * time.Millisecond
)

// A silent gateway is avoided after some 40 ms, and the requests that it has not
// read soon go elsewhere. Those that it has read have spent their tokens, so they
// wait longer. Its open answers are cut only after a silence that a busy machine
// does not explain.
var patience = link.Patience{
	Tick:  10 * time.Millisecond,
	Asked: 10 * time.Millisecond, Open: 200 * time.Millisecond, Idle: 2 * time.Second,
	Suspect: 20 * time.Millisecond, Abandon: 100 * time.Millisecond, Unanswered: 300 * time.Millisecond, Dead: 1500 * time.Millisecond,
	Stretch: 8,
}

type gateway struct {
	serve.Endpoint
	local bool
	trip  trip
	route route
	limit atomic.Uint32                       // a hop.Limit
	fitAt time.Time                           // when rebalance last saw it among the best
	lanes [1 + textLanes]atomic.Pointer[lane] // the first is for bulk; nil while down
}

type lane struct {
	*link.Link
	fitness  atomic.Uint32 // a hop.Fitness
	fullness atomic.Uint32 // a hop.Fullness
	reach    atomic.Uint32 // a hop.Reach
	load     atomic.Uint32 // a hop.Load
	watched  atomic.Bool   // for a cut-off zone
}

type gateways struct {
	all   []*gateway // by name, so that all relays see one order
	local int
	place Place
	spill spill

	demand    demand
	inUse     atomic.Int64  // requests that have not ended
	turn      atomic.Uint32 // counts small requests
	moreLanes atomic.Uint32 // text lanes in use, beyond the first
}

func newGateways(cfg Config) *gateways {
	gs := &gateways{place: cfg.Place}
	gs.place.Of = max(gs.place.Of, 1)
	for _, e := range cfg.Gateways {
		gs.all = append(gs.all, &gateway{Endpoint: e, local: e.Zone == cfg.Zone})
		if e.Zone == cfg.Zone {
			gs.local++
		}
	}
	slices.SortFunc(gs.all, func(a, b *gateway) int { return strings.Compare(a.Name, b.Name) })
	return gs
}

// connect keeps every link up until ctx ends.
func (gs *gateways) connect(ctx context.Context, id *mtls.Identity) {
	watcher := link.Watch(ctx, patience)
	var lanes sync.WaitGroup
	for _, g := range gs.all {
		for i := range g.lanes {
			lanes.Go(func() {
				for ctx.Err() == nil {
					began := time.Now()
					if gs.run(ctx, g, i, id, watcher); time.Since(began) > soundLink {
						continue
					}
					select {
					case <-sleep.After(ctx, redial/2+rand.N(redial)):
					case <-ctx.Done():
					}
				}
			})
		}
	}
	lanes.Go(func() { gs.balance(ctx) })
	ticker := periodic.NewTicker(ctx, rateWindow)
	defer ticker.Stop()
	for ctx.Err() == nil {
		before := gs.turn.Load()
		<-ticker.C
		gs.moreLanes.Store(min((gs.turn.Load()-before)*uint32(time.Second/rateWindow)/laneRate, textLanes-1))
	}
	lanes.Wait()
}

func (gs *gateways) run(ctx context.Context, g *gateway, index int, id *mtls.Identity, watcher *link.Watcher) {
	l, slot := &lane{}, &g.lanes[index]
	dialing, cancel := context.WithTimeout(ctx, dialTime)
	defer cancel()
	var err error
	l.Link, err = link.Dial(dialing, g.Address(), id.ClientConfig(mtls.Peer{Role: mtls.Gateway, Name: g.Name}), link.Options{
		Watcher: watcher,
		Frame:   g.takeFrame,
		Echo: func(took time.Duration) {
			if index > 0 { // a ping may wait behind a photo
				g.trip.observe(took, time.Now())
				g.route.observe(took, l.has(hop.Backlogged))
			}
		},
		Notice: func(_ *link.Batch, p []byte) {
			if len(p) > 2 { // before the fitness, or a gateway that has just started would seem to have no flags
				l.reach.Store(uint32(p[2]))
			}
			if len(p) > 0 {
				gs.noteFitness(l, hop.Fitness(p[0]))
			}
			if len(p) > 1 {
				l.fullness.Store(uint32(p[1]))
			}
			if len(p) > 3 {
				l.load.Store(uint32(p[3]))
			}
		},
	})
	if err != nil {
		return
	}
	defer context.AfterFunc(ctx, l.Close)()
	g.limit.Store(uint32(hop.NoLimit)) // The gateway may have restarted. If it has a limit, its first frame says so.
	slot.Store(l)
	// A lane that the watcher closed keeps its place until the next is up, and so speaks for idle ones that have yet to notice.
	if err := l.Run(); !errors.Is(err, net.ErrClosed) {
		slot.Store(nil)
	}
}
