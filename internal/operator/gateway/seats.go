package gateway

import (
	"context"
	"log/slog"
	"maps"
	"sync"
	"sync/atomic"
	"time"

	"larchmere.example/blindlot/internal/base/sleep"
	"larchmere.example/blindlot/internal/server/link"
	"larchmere.example/blindlot/internal/server/mirror"
	"larchmere.example/blindlot/internal/server/mtls"
	"larchmere.example/blindlot/internal/server/serve"
	"larchmere.example/blindlot/internal/verify/attest"
	"larchmere.example/blindlot/internal/verify/manifest"
	"larchmere.example/blindlot/internal/verify/manifest/amend"
	"larchmere.example/blindlot/internal/verify/manifest/seatcount"
)

const (
	// The directory is fetched at the first pace while a live seat has no address or is
	// expected, at the second while one cannot be reached, and otherwise at the third.
	fetchMissing     = 100 * time.Millisecond
	fetchUnreachable = 3 * time.Second
	fetchRoutine     = 30 * time.Second

	// settleTime is the longest that a starting gateway waits to have tried every seat.
	settleTime = 10 * time.Second
)

// seats keeps a connection to the node of every seat in the directory.
type seats struct {
	id        *mtls.Identity
	log       *mirror.Mirror
	logger    *slog.Logger
	datagrams *datagrams
	table     atomic.Pointer[map[attest.Seat]*seat] // replaced, never changed
	watcher   atomic.Pointer[link.Watcher]          // nil until follow has begun
	troubled  func() bool                           // is the watcher's Patience.Troubled
	dials     dialQueues
	retries   retries
	upkeep    upkeep
	catchUp   catchUp
	moved     chan struct{} // the controller's directory has changed
	settled   atomic.Bool   // each seat that was live at the start has been tried
	running   sync.WaitGroup
	counted   tally
	distances distances
	pools     pools
	cutOffAt  atomic.Pointer[time.Time] // when most nodes were last overdue together, or nil
	// absent is when the gateway was last found to be starting, or out of reach of the nodes.
	absent atomic.Pointer[time.Time]

	// Only follow uses these.
	region   region
	noted    *manifest.Manifest
	expected map[attest.Seat]time.Time
	// surveyed is the manifest that the table was last brought up to, and lacking says that the table lacks a seat that it lists.
	surveyed        *manifest.Manifest
	lacking, noLive bool
}

func newSeats(id *mtls.Identity, log *mirror.Mirror, datagrams *datagrams, env serve.Env) *seats {
	s := &seats{id: id, datagrams: datagrams, expected: map[attest.Seat]time.Time{}, log: log, logger: env.Log, dials: newDialQueues(), moved: make(chan struct{}, 1)}
	s.table.Store(&map[attest.Seat]*seat{})
	s.absent.Store(new(time.Now()))
	env.Gauge("blindlot_gateway_seats_connected", "Seats whose node this gateway can reach.", func() float64 { return float64(s.reached().Len()) })
	env.Gauge("blindlot_gateway_lead_seconds", "Mean time for which a first output is held, to hide the distance to its seat.", s.meanLead)
	env.Gauge("blindlot_gateway_lag_seconds", "Round trip that most links to nodes have in common, if it is 50 ms or more.", func() float64 { return s.lag().Seconds() })
	return s
}

// get returns nil for a seat that has no address.
func (s *seats) get(number attest.Seat) *seat { return (*s.table.Load())[number] }

// follow keeps the table up with the directory and the manifest until ctx ends.
func (s *seats) follow(ctx context.Context, dir *directory) {
	defer s.running.Wait()
	patience := nodePatience
	patience.Troubled, patience.Sparing = s.troubled, s.upkeep.rationed
	s.watcher.Store(link.Watch(ctx, patience))
	started := time.Now()
	var fetched time.Time
	var rest time.Duration // spares a controller that has many seats to list
	for ctx.Err() == nil {
		changed := s.log.Changed()
		m, expected := s.arrivals()
		if dir.changed || m != s.surveyed {
			dir.changed = false
			s.place(ctx, dir.stored.Addrs)
			s.survey(m)
		}
		pace, untried := s.needs()
		if len(expected) > 0 {
			pace = fetchMissing // it may have moved
		}
		wait := pace
		if !s.settled.Load() {
			s.settled.Store(!untried || time.Since(started) > settleTime)
			wait = 20 * time.Millisecond
		}
		if time.Since(fetched) >= max(pace, rest) {
			began := time.Now()
			if !dir.fetch(ctx) && pace == fetchMissing {
				dir.fill(dir.peers.ask(ctx))
			}
			fetched, rest = time.Now(), min(20*time.Since(began), time.Second)
			continue
		}
		select {
		case <-changed:
		case <-s.moved:
			time.Sleep(max(fetchMissing, rest) - time.Since(fetched))
			fetched = time.Time{}
		case <-sleep.After(ctx, min(wait, time.Second)):
		case <-ctx.Done():
		}
	}
}

// place starts on each seat that is new or has moved, and drops those that are abroad.
func (s *seats) place(ctx context.Context, addrs map[attest.Seat]string) {
	old := *s.table.Load()
	var table map[attest.Seat]*seat
	for number, addr := range addrs {
		was, abroad := old[number], s.region.abroad.Has(number)
		if abroad && was == nil || !abroad && was != nil && was.addr == addr {
			continue
		}
		if was != nil {
			was.stop()
			s.counted.drop(was)
		}
		if table == nil {
			table = maps.Clone(old)
		}
		if delete(table, number); abroad {
			continue
		}
		seatCtx, stop := context.WithCancel(ctx)
		seat := &seat{number: number, addr: addr, stop: stop, wanted: make(chan struct{}, 1)}
		table[number] = seat
		s.recount(seat)
		s.running.Go(func() { seat.keepConnected(seatCtx, s) })
	}
	if table != nil {
		s.table.Store(&table)
	}
}

// survey tells each seat whether phones may use it. m may be nil.
func (s *seats) survey(m *manifest.Manifest) {
	repooled := s.surveyed == nil || m == nil || !amend.SameApproval(m.Approval, s.surveyed.Approval)
	if s.surveyed, s.lacking = m, false; m == nil {
		return
	}
	s.noLive = seatcount.In(m, manifest.Live) == 0
	for number, entry := range m.Seats {
		listed := entry.State != manifest.Out
		seat := s.get(attest.Seat(number))
		if seat == nil {
			s.lacking = s.lacking || listed
			continue
		}
		changed := seat.listed.Swap(listed) != listed
		if changed && listed {
			seat.hasten()
		}
		if changed || repooled {
			s.recount(seat)
		}
	}
}

// needs returns the pace at which to fetch the directory, and whether a live seat has not been tried yet.
func (s *seats) needs() (pace time.Duration, untried bool) {
	switch c := s.total(); {
	case s.surveyed == nil || s.lacking:
		return fetchMissing, true
	case s.noLive: // The fleet is starting.
		return fetchMissing, c.untried > 0
	case c.serving < c.listed || c.untried > 0:
		return fetchUnreachable, c.untried > 0
	}
	return fetchRoutine, false
}
