package controller

import (
	"encoding/binary"
	"hash/fnv"
	"net/http"
	"sync"
	"sync/atomic"
	"time"

	"larchmere.example/blindlot/internal/base/config"
	"larchmere.example/blindlot/internal/operator/controller/api"
	"larchmere.example/blindlot/internal/operator/controller/health"
	"larchmere.example/blindlot/internal/server/mtls"
	"larchmere.example/blindlot/internal/verify/attest"
	"larchmere.example/blindlot/internal/verify/pool"
	"larchmere.example/blindlot/internal/wire/problem"
)

// A watch is a leader's side of its talk with platforms and gateways.
type watch struct {
	picture atomic.Pointer[health.Picture]

	mu    sync.Mutex
	table *health.Table
	// held lists the heartbeats whose reply waits for new orders.
	held   map[*api.Heartbeat]chan struct{}
	wholes map[scope]wholeDirectory
}

func newWatch() *watch {
	return &watch{table: health.New(time.Now()), held: map[*api.Heartbeat]chan struct{}{}, wholes: map[scope]wholeDirectory{}}
}

// judge brings the picture up to date.
func (l *leader) judge(s *state) {
	w := l.watch
	w.mu.Lock()
	defer w.mu.Unlock()
	w.table.Atlas, w.table.Outheard = l.policy().atlas(s.fleet.Approved()), l.term.Outheard()
	w.picture.Store(w.table.JudgePools(time.Now(), s.fleet.Listed(), s.fleet.Members()))
}

// announce answers the held heartbeats whose orders s has changed.
func (w *watch) announce(s *state) {
	w.mu.Lock()
	defer w.mu.Unlock()
	for beat, changed := range w.held {
		if s.tag(beat.Seats) != beat.Known {
			close(changed)
			delete(w.held, beat)
		}
	}
}

func (l *leader) heartbeat(r *http.Request, beat api.Heartbeat) (api.Orders, error) {
	changed := make(chan struct{})
	l.watch.mu.Lock()
	l.watch.table.Heartbeat(time.Now(), health.Platform{Name: mtls.Caller(r).Name, Serves: mtls.Seats(r)}, beat)
	l.watch.held[&beat] = changed
	l.watch.mu.Unlock()
	defer func() {
		l.watch.mu.Lock()
		defer l.watch.mu.Unlock()
		delete(l.watch.held, &beat)
	}()

	if s := l.state.Load(); s.tag(beat.Seats) == beat.Known {
		select {
		case <-changed:
		case <-time.After(min(time.Duration(beat.Wait), health.Interval(len(s.fleet.Seats)))):
		case <-r.Context().Done():
			return api.Orders{}, problem.Unavailable
		case <-l.done:
			return api.Orders{}, problem.NotLeader
		}
	}
	return l.state.Load().orders(beat.Seats), nil
}

// orders returns what the given seats must run.
func (s *state) orders(seats []api.SeatHealth) api.Orders {
	orders := api.Orders{
		Run: map[attest.Measurement][]attest.Seat{}, Next: map[attest.Measurement][]attest.Seat{},
		Root: s.manifest.RootVersion(), Approval: s.approvalSerial(),
		Tag: s.tag(seats), Interval: config.Duration(health.Interval(len(s.fleet.Seats))),
	}
	for _, h := range seats {
		run, fetch := s.fleet.Duty(h.Seat)
		if m := s.fleet.Measurement(run); run != 0 {
			orders.Run[m] = append(orders.Run[m], h.Seat)
		}
		if fetch != 0 {
			orders.Fetch = s.fleet.Measurement(fetch)
			orders.Next[orders.Fetch] = append(orders.Next[orders.Fetch], h.Seat)
		}
	}
	return orders
}

// tag returns a digest of those orders that is the same under any leader. It leaves out the trust
// root and the approval, so that a whole fleet does not learn of a new one in the same instant.
func (s *state) tag(seats []api.SeatHealth) uint64 {
	h := fnv.New64a()
	for _, seat := range seats {
		var word [8]byte
		run, fetch := s.fleet.Duty(seat.Seat)
		binary.BigEndian.PutUint64(word[:], uint64(run)<<32|uint64(fetch))
		_, _ = h.Write(word[:]) // a hash takes all
	}
	return h.Sum64()
}

func (s *state) approvalSerial() uint32 {
	if s.manifest.Approval == nil {
		return 0
	}
	return s.manifest.Approval.Serial
}

func (l *leader) gatewayOf(r *http.Request, says api.Sender) health.Gateway {
	p, from := l.policy(), health.Gateway{Name: mtls.Caller(r).Name, Zone: says.Zone}
	for _, gateway := range p.Gateways {
		if gateway.Name == from.Name {
			from.Zone, from.OnlyZone = gateway.Zone, true
		}
	}
	for _, gateway := range p.Gateways {
		if gateway.Zone != from.Zone && p.regionOf(gateway.Zone).Name == p.regionOf(from.Zone).Name {
			from.OnlyZone = false
		}
	}
	return from
}

func (l *leader) report(r *http.Request, report api.Report) (api.Doubts, error) {
	from := l.gatewayOf(r, report.Sender)
	l.shards.noteGateway(from.Name, report)
	l.watch.mu.Lock()
	defer l.watch.mu.Unlock()
	doubts, atlas := l.watch.table.Report(time.Now(), from, report), l.watch.table.Atlas
	doubts.Directory = scope{region: atlas.Zones[from.Zone]}.version(doubts.Directory, atlas)
	return doubts, nil
}

func (l *leader) source(_ *http.Request, wanted api.Wanted) (api.Source, error) {
	l.watch.mu.Lock()
	defer l.watch.mu.Unlock()
	return l.watch.table.Source(time.Now(), wanted), nil
}

// wellSeats returns the zone of each seat of a pool's roster that answers on one of its releases, and
// that the operator does not hold out.
// Those that answer in another pool until the draft is in force are moving.
func (l *leader) wellSeats(d *draft, p pool.Pool) (well, moving map[attest.Seat]string) {
	well, moving = map[attest.Seat]string{}, map[attest.Seat]string{}
	before := d.base.fleet.Approved()
	for i, h := range l.watch.picture.Load().Seats {
		seat := attest.Seat(i)
		switch s, giver := d.fleet.Seats[i], before[before.Of(seat)]; {
		case !p.Roster.Has(seat):
		case s.Hold == "" && d.fleet.Well(s, h) && p.Lists(h.Running):
			well[seat] = h.Zone
		case s.Hold != api.Retire && h.Up() && giver.Roster.Has(seat) && before.Named() && giver.Name != p.Name:
			moving[seat] = h.Zone
		}
	}
	return well, moving
}
