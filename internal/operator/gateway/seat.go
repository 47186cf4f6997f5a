package gateway

import (
	"context"
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"time"

	"larchmere.example/blindlot/internal/base/sleep"
	"larchmere.example/blindlot/internal/server/link"
	"larchmere.example/blindlot/internal/server/mtls"
	"larchmere.example/blindlot/internal/verify/attest"
	"larchmere.example/blindlot/internal/wire/nodestate"
	"larchmere.example/blindlot/internal/wire/problem"
)

const (
	// A seat is dialled again after the first while phones may use it or its node has just
	// vacated it, after the second otherwise, and after the third if a request names it.
	redialListed = 250 * time.Millisecond
	redialOut    = time.Second
	redialWanted = 20 * time.Millisecond
	// connectWait is how long a dial takes at most, unless it hangs.
	connectWait = 100 * time.Millisecond
	// A dial gets dialTime, and so many times the gateway's lag.
	dialTime, dialTrips = 2 * time.Second, 4
)

var errSeatDown = problem.New(problem.SeatUnavailable, "the gateway cannot reach the seat's node")

// A seat is the gateway's connection to one node.
type seat struct {
	number attest.Seat
	addr   string
	stop   context.CancelFunc

	node    atomic.Pointer[node] // nil while there is no connection
	formers formers
	listed  atomic.Bool
	tried   atomic.Bool
	refused atomic.Bool   // the gateway has logged why it refuses the present node
	wanted  chan struct{} // hastens the next dial

	unanswered unanswered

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
	Asked: 150 * time.Millisecond, Open: 350 * time.Millisecond, Idle: 10 * time.Second,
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

func (s *seat) setListed(listed bool) {
	if was := s.listed.Swap(listed); listed && !was {
		s.hasten()
	}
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
	s.mu.Lock()
	defer s.mu.Unlock()
	s.dialled = time.Time{}
}

func (s *seat) keepConnected(ctx context.Context, all *seats) {
	for ctx.Err() == nil {
		s.connect(ctx, all)
		s.node.Store(nil)
		all.counted.outdated.Store(true)
		s.attempted()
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

// connect follows the node's state until the connection ends, or the node vacates the seat.
func (s *seat) connect(ctx context.Context, all *seats) {
	l, greeted := new(nodeLink), false
	vacated := false
	vacant := make(chan struct{})
	follow := func(b *link.Batch, p []byte) {
		defer all.counted.outdated.Store(true)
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
		case vacated:
			s.formers.put(&node{State: state, link: l})
		case state.Vacated:
			vacated = true
			s.formers.put(&node{State: state, link: l})
			close(vacant)
		default:
			before := s.node.Swap(newNode(state, l))
			if before == nil {
				s.refused.Store(false)
				s.attempted()
			}
		}
	}
	done := all.turnToDial()
	dialing, cancel := context.WithTimeout(ctx, dialTime+dialTrips*all.lag())
	s.mu.Lock()
	s.dialled, s.hangUp = time.Now(), cancel
	s.mu.Unlock()
	peer := mtls.Peer{Role: mtls.Node, Name: mtls.NodeName(uint32(s.number))}
	var err error
	l.Link, err = link.Dial(dialing, s.addr, all.id.ClientConfig(peer), link.Options{Notice: follow, Frame: l.frame, Echo: l.distance.add, Watcher: all.watcher.Load()})
	cancel()
	done()
	if err != nil {
		return
	}
	all.running.Go(func() {
		defer context.AfterFunc(ctx, l.Close)()
		defer all.counted.outdated.Store(true)
		_ = l.Run() // The seat is dialled again, whatever ended it.
		all.datagrams.forget(l)
		if vacated {
			s.formers.remove(l)
		} else {
			close(vacant)
		}
	})
	<-vacant
}

// turnToDial waits for room among the dials under way. One that hangs, as dials
// into a lost zone do, soon stops counting.
func (s *seats) turnToDial() (done func()) {
	s.dials <- struct{}{}
	leave := sync.OnceFunc(func() { <-s.dials })
	timer := time.AfterFunc(10*time.Millisecond, leave)
	return func() {
		timer.Stop()
		leave()
	}
}
