package gateway

import (
	"context"
	"crypto/tls"
	"encoding/binary"
	"io"
	"os"
	"sync"
	"time"

	"larchmere.example/blindlot/internal/server/link"
	"larchmere.example/blindlot/internal/server/link/sock"
	"larchmere.example/blindlot/internal/server/mtls"
	"larchmere.example/blindlot/internal/wire/nodestate"
	"larchmere.example/blindlot/internal/wire/timing"
)

const (
	// A dial gets dialTime, and so many times the gateway's lag.
	dialTime, dialTrips = 2 * time.Second, 4
	// The kernel repeats a lost SYN only after a second. While a lost node may still keep its open answers,
	// which is for hurryFor, a dial that hangs has another beside it each hurryEvery.
	hurryEvery, hurryFor = 250 * time.Millisecond, 2 * timing.ReaderWait
	// maxDials keeps the handshakes of a starting gateway, or of a fleet that returns, from crowding out requests.
	// A dial stops counting after turnTime.
	maxDials, turnTime = 8, 10 * time.Millisecond
	// Seats whose last dial hung have a queue of their own, so that a lost zone delays no other seat's dial, and costs at most
	// 400 dials and 256 hurried ones a second. Once the zone is back each dial ends at once, and both queues empty.
	maxHungDials, maxHurried = 4, 64
	// A zone's return takes thousands of handshakes, and its gateways' networks may be full. So those handshakes, and any behind
	// a queue, go only as fast as they end: maxHandshakes at a time. One stops counting after handshakeTurn and the lag.
	maxHandshakes, handshakeTurn = 8, 250 * time.Millisecond
)

// dialQueues hold a token for each dial under way.
type dialQueues struct{ sound, hung, hurried, handshakes chan struct{} }

func newDialQueues() dialQueues {
	return dialQueues{make(chan struct{}, maxDials), make(chan struct{}, maxHungDials), make(chan struct{}, maxHurried), make(chan struct{}, maxHandshakes)}
}

func (s *seats) dialLimit() time.Duration { return dialTime + dialTrips*s.lag() }

// turnToDial waits for room among the dials under way. A seat that phones may use leaves the slower queue as soon as it is wanted.
func (s *seats) turnToDial(to *seat) (done func()) {
	queue := s.dials.sound
	if to.hung.Load() {
		queue = s.dials.hung
	}
	for waiting := true; waiting; {
		var wanted chan struct{}
		if queue == s.dials.hung {
			wanted = to.wanted
		}
		select {
		case queue <- struct{}{}:
			waiting = false
		case <-wanted:
			if to.listed.Load() {
				queue = s.dials.sound
			}
		}
	}
	s.turnToShake(to.hung.Load())() // A connection that had to wait for its handshake would run out of time.
	// A node that was lost only just now may still hold answers, whether or not its seat is listed.
	if turn := s.upkeep.turn(); turn > 0 && queue == s.dials.hung && !to.listed.Load() && !to.lostLately() {
		leaveAfter(queue, turn)
		return func() {}
	}
	return leaveAfter(queue, turnTime)
}

// turnToShake waits for room among the handshakes that are rationed.
func (s *seats) turnToShake(returning bool) (done func()) {
	if !returning && s.lag() == 0 {
		return func() {}
	}
	s.dials.handshakes <- struct{}{}
	return leaveAfter(s.dials.handshakes, handshakeTurn+s.lag())
}

// leaveAfter takes a token out of queue once its turn is over, or done is called.
func leaveAfter(queue chan struct{}, turn time.Duration) (done func()) {
	leave := sync.OnceFunc(func() { <-queue })
	timer := time.AfterFunc(turn, leave)
	return func() {
		timer.Stop()
		leave()
	}
}

// dial makes a link to the node at the seat's address, or through that to a former node if a port is given.
// noteTrip gets the time that the handshake took.
func (s *seat) dial(ctx context.Context, all *seats, former nodestate.Port, noteTrip func(time.Duration), options link.Options) (*link.Link, error) {
	connecting, cancel := context.WithTimeout(ctx, all.dialLimit()) // The kernel's SYNs come ever more seldom, so a new dial is better.
	conn, err := s.openConn(connecting, all.dials.hurried)
	cancel()
	returning := s.hung.Swap(os.IsTimeout(err))
	if err != nil {
		return nil, err
	}
	defer all.turnToShake(returning)()
	config := all.id.ClientConfig(mtls.Peer{Role: mtls.Node, Name: mtls.NodeName(uint32(s.number))})
	if former != 0 {
		if err := tunnel(ctx, conn, config.Clone(), former); err != nil {
			conn.Abort()
			return nil, err
		}
	}
	config.NextProtos = []string{nodestate.SeatProtocol, link.Protocol}
	defer func(began time.Time) { noteTrip(time.Since(began)) }(time.Now())
	return link.Over(ctx, conn, config, options)
}

// tunnel has the node at the other end pass the connection on to a former one.
func tunnel(ctx context.Context, conn *sock.Conn, config *tls.Config, former nodestate.Port) error {
	defer context.AfterFunc(ctx, conn.Abort)()
	config.NextProtos = []string{nodestate.TunnelProtocol}
	outer, err := sock.Handshake(ctx, conn, config)
	if err != nil {
		return err
	}
	if err := binary.Write(outer, binary.BigEndian, former); err != nil {
		return err
	}
	_, err = io.ReadFull(outer, make([]byte, 1))
	return err
}

func (s *seat) lostLately() bool {
	lost := s.lost.Load()
	return lost != nil && time.Since(*lost) <= hurryFor
}

// openConn connects to the seat's address. The first try goes on beside the hurried ones, since the way may only be slow.
func (s *seat) openConn(ctx context.Context, hurried chan struct{}) (*sock.Conn, error) {
	if !s.lostLately() {
		return sock.Connect(ctx, s.addr)
	}
	type result struct {
		conn *sock.Conn
		err  error
	}
	results := make(chan result)
	wanted, cancel := context.WithCancel(ctx)
	defer cancel()
	returned := make(chan struct{})
	defer close(returned)
	report := func(conn *sock.Conn, err error) {
		select {
		case results <- result{conn, err}:
		case <-returned:
			if err == nil {
				conn.Abort()
			}
		}
	}
	go func() { report(sock.Connect(wanted, s.addr)) }()
	var turn chan<- struct{} // nil until another try is due
	due := time.After(hurryEvery)
	for {
		select {
		case r := <-results:
			return r.conn, r.err
		case <-due:
			turn = hurried
		case turn <- struct{}{}:
			turn, due = nil, time.After(hurryEvery)
			go func() {
				brief, cancel := context.WithTimeout(wanted, hurryEvery)
				defer cancel()
				conn, err := sock.Connect(brief, s.addr)
				if <-hurried; err == nil {
					report(conn, nil)
				}
			}()
		}
	}
}
