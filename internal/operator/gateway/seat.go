package gateway

import (
	"context"
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"time"

	"larchmere.example/blindlot/internal/base/machine"
	"larchmere.example/blindlot/internal/base/sleep"
	"larchmere.example/blindlot/internal/server/link"
	"larchmere.example/blindlot/internal/verify/attest"
	"larchmere.example/blindlot/internal/wire/nodestate"
	"larchmere.example/blindlot/internal/wire/problem"
)

const (
	// A seat is dialled again after the first while phones may use it or its node has just
	// vacated it, after the second otherwise, and after the third if a request names it or a lasting link has ended.
	redialListed = 250 * time.Millisecond
	redialOut    = time.Second
	redialWanted = 20 * time.Millisecond
	// connectWait is how long a dial takes at most, unless it hangs.
	connectWait = 100 * time.Millisecond
)

var errSeatDown = problem.New(problem.SeatUnavailable, "the gateway cannot reach the seat's node")

// A seat is the gateway's connections to its present node, and to those that have vacated it.
type seat struct {
	number attest.Seat
	addr   string
	stop   context.CancelFunc

	node    atomic.Pointer[node] // nil while there is no connection
	formers formers
	seeking atomic.Bool               // a goroutine is dialling a former node
	lost    atomic.Pointer[time.Time] // when a prompt link last ended
	hung    atomic.Bool               // the last dial got no answer at all
	late    bool                      // the last dial ran out of time; only connect uses it
	listed  atomic.Bool
	tried   atomic.Bool
	refused atomic.Bool   // the gateway has logged why it refuses the present node
	wanted  chan struct{} // hastens the next dial
	// dormant says that the present dial is to a simulated node, which starts as soon as it is asked.
	dormant atomic.Bool

	unanswered unanswered
	counted    standing

	mu      sync.Mutex
	dialled time.Time // when the present attempt to connect began, if there is one
	hangUp  func()    // ends that attempt
}

// A node is a connection and the latest state that came over it.
type node struct {
	nodestate.State
	bundleReply []byte
	quote       *attest.Quote // of the bundle, unverified, or nil
	link        *nodeLink
}

// A node that has gone silent is noticed within 0.4 s of a request, and within 0.6 s under open
// answers, or 0.2 s more while other nodes have lately been slow. Requests then fail at once, with
// their tokens unspent. Only the gateway's own lateness stretches that further. A wrong guess
// costs phones a redraw, and there are too many links to probe often, so this is slower than a
// relay's watch on its gateways.
var nodePatience = link.Patience{
	Tick:  50 * time.Millisecond,
	Asked: 150 * time.Millisecond, Open: 350 * time.Millisecond, Idle: 10 * time.Second, Crowd: 4000,
	Suspect: 200 * time.Millisecond, Abandon: 200 * time.Millisecond, Unanswered: 200 * time.Millisecond, Dead: 2 * time.Second,
	Stretch: 8, PeerStretch: 2, RollCall: time.Second,
}

// connected returns the seat's node if the gateway hears from it.
func (s *seat) connected() *node {
	if n := s.node.Load(); n != nil && !n.link.Silent() {
		return n
	}
	return nil
}

// serving returns the seat's node if it takes new questions.
func (s *seat) serving() *node {
	if n := s.connected(); n != nil && n.Serving {
		return n
	}
	return nil
}

// dialAfresh gives up a dial that began while the machine was away, which would hang until its next SYN.
func (s *seat) dialAfresh() {
	s.mu.Lock()
	defer s.mu.Unlock()
	if !s.dialled.IsZero() && time.Since(s.dialled) > connectWait {
		s.hangUp()
	}
	s.hasten()
}

func (s *seat) hasten() {
	select {
	case s.wanted <- struct{}{}:
	default:
	}
}

func (s *seat) attempted() {
	s.tried.Store(true)
	s.dormant.Store(false)
	s.mu.Lock()
	defer s.mu.Unlock()
	s.dialled = time.Time{}
}

func (s *seat) keepConnected(ctx context.Context, all *seats) {
	for ctx.Err() == nil {
		if n := s.formers.atAddress(); n != nil {
			n.link.Doubt() // It says when it gives the address up, unless the link has died unnoticed.
		} else {
			s.connect(ctx, all)
		}
		s.node.Store(nil)
		s.attempted()
		all.recount(s)
		time.Sleep(redialWanted)
		wait := redialOut
		if s.listed.Load() || len(s.formers.all()) > 0 {
			wait = redialListed
		}
		select {
		case <-sleep.After(ctx, wait/2+rand.N(wait)):
		case <-s.wanted:
		case <-ctx.Done():
		}
	}
}

// connect follows the node at the seat's address until the connection ends, or the node vacates the seat.
func (s *seat) connect(ctx context.Context, all *seats) {
	retried, more := func(bool) {}, time.Duration(0)
	if s.late {
		retried, more = all.retries.turn(ctx, s), retryTime
	}
	done := all.turnToDial(s)
	if m := machine.Of(ctx); m != nil && m.Dormant(s.addr) {
		s.dormant.Store(true)
		all.recount(s)
	}
	dialing, cancel := context.WithTimeout(ctx, all.dialLimit()+more)
	s.mu.Lock()
	s.dialled, s.hangUp = time.Now(), cancel
	s.mu.Unlock()
	l, vacant := s.follow(ctx, dialing, all, 0)
	s.late = l == nil && (s.hung.Load() || dialing.Err() != nil)
	cancel()
	done()
	retried(l != nil)
	<-vacant
}

// seekFormers dials, one at a time, the former nodes that the seat's nodes name and to which the gateway has no link.
func (s *seat) seekFormers(ctx context.Context, all *seats) {
	missing := s.unlinked(s.formers.all())
	if len(missing) == 0 || ctx.Err() != nil || s.seeking.Swap(true) {
		return
	}
	all.running.Go(func() {
		done := all.turnToDial(s)
		dialing, cancel := context.WithTimeout(ctx, all.dialLimit())
		defer cancel()
		l, greeted := s.follow(ctx, dialing, all, missing[rand.N(len(missing))])
		if done(); l != nil {
			stop := context.AfterFunc(dialing, l.Abort)
			<-greeted
			stop()
		}
		_ = sleep.For(ctx, redialListed) // The next call sees that ctx has ended.
		s.seeking.Store(false)
		s.seekFormers(ctx, all)
	})
}

// follow dials the node at the seat's address, or a former one, and keeps the seat up with what that says until ctx ends.
// vacant is closed once the node turns out to have vacated the seat, or the link ends. The link is nil if the dial fails.
func (s *seat) follow(ctx, dialing context.Context, all *seats, former nodestate.Port) (_ *nodeLink, vacant chan struct{}) {
	l, greeted, vacated := new(nodeLink), false, false
	vacant = make(chan struct{})
	notice := func(b *link.Batch, p []byte) {
		defer all.recount(s)
		defer s.seekFormers(ctx, all)
		state, err := nodestate.Parse(p)
		if err == nil && !greeted && state.Datagrams {
			all.datagrams.invite(b, l)
		}
		greeted = true
		switch {
		case err != nil:
			if !s.refused.Swap(true) {
				all.logger.Error("refusing a seat's node", "seat", s.number, "error", err)
			}
			l.Close()
		case vacated || state.Vacated || former != 0:
			l.Discount()
			l.distance.end()
			s.formers.put(&node{State: nodestate.State{Vacated: true, Awaited: state.Awaited}, link: l})
			if !vacated {
				vacated = true
				close(vacant)
			}
		case s.node.Swap(newNode(state, l)) == nil:
			s.refused.Store(false)
			s.attempted()
		}
	}
	frame := func(b *link.Batch, kind byte, stream uint32, p []byte) error {
		if kind != nodestate.FrameFormers {
			return l.frame(b, kind, stream, p)
		}
		named, err := nodestate.ParseFormers(p)
		if before := l.formers.Swap(&named); before.HasAddress && !named.HasAddress {
			s.hasten()
		}
		s.seekFormers(ctx, all)
		return err
	}
	noteTrip := func(took time.Duration) {
		if all.lag() == 0 { // Otherwise the queue is the gateway's own.
			l.distance.noteTrip(took)
		}
	}
	echo := func(took time.Duration) {
		l.distance.add(took)
		noteTrip(took)
	}
	l.formers.Store(new(nodestate.Formers))
	var err error
	l.distance.fleet = &all.distances
	l.Link, err = s.dial(dialing, all, former, noteTrip, link.Options{
		Notice: notice, Frame: frame, Echo: echo, Queued: l.distance.queued, Sparse: true,
		Silence: func() { all.recount(s) }, Watcher: all.watcher.Load(),
	})
	if err != nil {
		close(vacant)
		return nil, vacant
	}
	all.running.Go(func() {
		defer context.AfterFunc(ctx, l.Close)()
		defer all.recount(s)
		began := time.Now()
		all.distances.follow(l)
		_ = l.Run() // The node is dialled again, whatever ended it.
		l.distance.end()
		all.datagrams.forget(l)
		if l.distance.worstTrip() < hurryEvery { // On a slower way no hurried dial would end, and each would lengthen the queue.
			s.lost.Store(new(time.Now()))
		}
		if vacated {
			s.formers.remove(l)
			s.seekFormers(ctx, all)
			return
		}
		if time.Since(began) > redialOut {
			s.hasten() // The node may be well, as when the link's TLS authority was retired.
		}
		close(vacant)
	})
	return l, vacant
}
