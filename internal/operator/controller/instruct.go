package controller

import (
	"encoding/binary"
	"encoding/json"
	"hash/fnv"
	"net/http"
	"slices"
	"time"

	"larchmere.example/blindlot/internal/base/config"
	"larchmere.example/blindlot/internal/operator/controller/api"
	"larchmere.example/blindlot/internal/operator/controller/health"
	"larchmere.example/blindlot/internal/verify/attest"
	"larchmere.example/blindlot/internal/wire/problem"
)

// A listener is a platform that the leader can send orders to at any time.
type listener struct {
	line  line
	seats []attest.Seat
	// told is the tag of the last orders that it was sent, by any leader.
	told uint64
	// notice is the last that this leader sent it. It is sent again for as long as its basis holds.
	notice []byte
	basis  basis
}

// A basis is all that the orders for some seats depend on, under one leader.
type basis struct {
	tag            uint64
	root, approval uint32
	seats          int
}

func seatsOf(beat api.Heartbeat) []attest.Seat {
	seats := make([]attest.Seat, len(beat.Seats))
	for i, h := range beat.Seats {
		seats[i] = h.Seat
	}
	return seats
}

// enlist needs w.mu, once calls can reach the leader.
func (w *watch) enlist(name string, from line, beat api.Heartbeat) *listener {
	to := w.listeners[name]
	if to == nil || !slices.EqualFunc(to.seats, beat.Seats, func(seat attest.Seat, h api.SeatHealth) bool { return seat == h.Seat }) {
		to = &listener{seats: seatsOf(beat)}
		w.listeners[name] = to
	}
	to.line, to.told = from, beat.Known
	return to
}

// instruct sends a platform its orders. It needs the watch's lock, under which s must be the newest state, so that no platform gets older orders after newer.
func (l *leader) instruct(to *listener, s *state) {
	if now := (basis{s.tag(to.seats), s.manifest.RootVersion(), s.approvalSerial(), len(s.fleet.Seats)}); to.notice == nil || to.basis != now {
		orders := l.ordersFor(to.seats, s)
		to.notice, _ = json.Marshal(api.Notice{Orders: &orders}) // numbers and digests always encode
		to.basis = now
	}
	to.told = to.basis.tag
	to.line.Notify(to.notice)
}

// mostAnnounced bounds the platforms that are sent new orders in one step. Each answers with heartbeats and requests,
// and those of a whole fleet at once would keep Raft's messages waiting for longer than its lease.
const mostAnnounced = 200

// announce sends the orders that s has changed, or sets l.unannounced. It runs on the leader's goroutine, once s is stored.
func (l *leader) announce(s *state) {
	w := l.watch
	w.mu.Lock()
	defer w.mu.Unlock()
	sent := 0
	l.unannounced = false
	for _, to := range w.listeners {
		if s.tag(to.seats) == to.told {
			continue
		}
		if l.unannounced = sent == mostAnnounced; l.unannounced {
			break
		}
		l.instruct(to, s)
		sent++
	}
	for h := range w.held {
		if s.tag(h.seats) != h.known {
			close(h.changed)
			delete(w.held, h)
		}
	}
}

// A heldReply is that to a heartbeat which came as a request.
type heldReply struct {
	seats   []attest.Seat
	known   uint64
	changed chan struct{}
}

// heartbeat serves a platform of release 3c689641, which has no session. It holds the reply until the orders change.
func (l *leader) heartbeat(r *http.Request, beat api.Heartbeat) (api.Orders, error) {
	h := &heldReply{seatsOf(beat), beat.Known, make(chan struct{})}
	l.watch.mu.Lock()
	l.watch.table.Heartbeat(time.Now(), platformOf(r), beat)
	l.watch.held[h] = true
	l.watch.mu.Unlock()
	defer func() {
		l.watch.mu.Lock()
		defer l.watch.mu.Unlock()
		delete(l.watch.held, h)
	}()

	if s := l.state.Load(); s.tag(h.seats) == h.known {
		select {
		case <-h.changed:
		case <-time.After(min(time.Duration(beat.Wait), health.Interval(len(s.fleet.Seats)))):
		case <-r.Context().Done():
			return api.Orders{}, problem.Unavailable
		case <-l.done:
			return api.Orders{}, problem.NotLeader
		}
	}
	return l.ordersFor(h.seats, l.state.Load()), nil
}

// ordersFor returns what the given seats must run.
func (l *leader) ordersFor(seats []attest.Seat, s *state) api.Orders {
	orders := api.Orders{
		Run: map[attest.Measurement][]attest.Seat{}, Next: map[attest.Measurement][]attest.Seat{},
		Root: s.manifest.RootVersion(), Approval: s.approvalSerial(),
		Tag: s.tag(seats), Interval: config.Duration(health.Interval(len(s.fleet.Seats))), Term: l.number,
	}
	for _, seat := range seats {
		run, fetch := s.fleet.Duty(seat)
		if m := s.fleet.Measurement(run); run != 0 {
			orders.Run[m] = append(orders.Run[m], seat)
		}
		if fetch != 0 {
			orders.Fetch = s.fleet.Measurement(fetch)
			orders.Next[orders.Fetch] = append(orders.Next[orders.Fetch], seat)
		}
	}
	return orders
}

// tag returns a digest of those orders that is the same under any leader. It leaves out the trust
// root and the approval, so that a whole fleet does not learn of a new one in the same instant.
func (s *state) tag(seats []attest.Seat) uint64 {
	h := fnv.New64a()
	for _, seat := range seats {
		var word [8]byte
		run, fetch := s.fleet.Duty(seat)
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
