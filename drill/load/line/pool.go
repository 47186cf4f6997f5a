// Package line is the network of simulated phones: real TLS connections that carry one request at
// a time, run at the speed of a workload's link, and can be cut as a phone's are.
package line

import (
	"context"
	"crypto/tls"
	"math/rand/v2"
	"net"
	"net/url"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"larchmere.example/blindlot/drill/workload"
	"larchmere.example/blindlot/internal/base/sleep/alarm"
	"larchmere.example/blindlot/internal/phone/http1"
)

// A Line is one connection from a phone to a relay or an issuer.
type Line struct {
	*http1.Conn
	Host string
	conn *conn
	pool *Pool
}

// A Pool makes the lines of one link, and holds those that are idle.
type Pool struct {
	link   workload.Link
	tls    *tls.Config
	spare  int
	growth int // how many lines to one host may be made at once for want of an idle one

	mu     sync.Mutex
	stocks map[string]*stock // by host
	closed bool
}

// NewPool returns a pool whose lines have the given TLS settings. It wants spare idle lines to each host
// that Fill names, and a few to any other.
func NewPool(config *tls.Config, link workload.Link, spare int) *Pool {
	p := &Pool{link: link, tls: config.Clone(), spare: spare, stocks: map[string]*stock{}}
	// The spare lines are a quarter of a second's worth, and a new one takes two round trips.
	p.growth = 4 + int(float64(spare)*8*link.RTTMs.Duration().Seconds())
	p.tls.ClientSessionCache = nil // one phone must not resume another's session
	return p
}

// Dial makes a new line, for a request that follows at once.
func (p *Pool) Dial(ctx context.Context, host string) (*Line, error) {
	if err := alarm.Until(ctx, time.Now().Add(p.link.RTTMs.Duration())); err != nil { // TCP's handshake
		return nil, err
	}
	addr := http1.Addr(&url.URL{Host: host})
	socket, err := (&net.Dialer{KeepAlive: -1}).DialContext(ctx, "tcp", addr)
	if err != nil {
		return nil, err
	}
	l := &Line{Host: host, pool: p}
	if l.conn, err = newConn(socket.(*net.TCPConn), p.link); err != nil {
		return nil, err
	}
	if l.Conn, err = http1.Connect(ctx, l.conn, addr, p.tls); err != nil {
		return nil, err
	}
	return l, nil
}

// Take returns a kept line.
//
// Each phone would have its own, so a shortage here is the drill's doing, and must not become a
// storm of handshakes. The pool then grows by a few lines at a time, and other callers wait for
// whichever is free first. But each kept line that has broken is replaced at once, as a phone's is.
func (p *Pool) Take(ctx context.Context, host string) (*Line, error) {
	for {
		p.mu.Lock()
		s := p.stock(host)
		if len(s.idle) > 0 {
			l := s.idle[0]
			s.idle[0], s.idle = nil, s.idle[1:]
			p.mu.Unlock()
			if l.Ready() {
				return l, nil
			}
			p.drop(l, true)
			continue
		}
		if s.broken > 0 || p.closed {
			s.broken--
			p.mu.Unlock()
			return p.Dial(ctx, host)
		}
		if s.growing < p.growth {
			s.growing++
			p.mu.Unlock()
			l, err := p.Dial(ctx, host)
			p.mu.Lock()
			s.growing--
			s.wakeOne()
			p.mu.Unlock()
			return l, err
		}
		woken := make(chan struct{})
		s.waiting = append(s.waiting, waiter{ctx, woken})
		p.mu.Unlock()
		select {
		case <-woken:
		case <-ctx.Done():
			p.mu.Lock()
			s.wakeOne() // in case this one was woken too
			p.mu.Unlock()
			return nil, &net.OpError{Op: "dial", Net: "tcp", Err: ctx.Err()}
		}
	}
}

// A stock is a pool's lines to one host.
type stock struct {
	idle    []*Line // longest idle first
	broken  int     // kept lines that have ended, and not been replaced
	growing int     // lines being made for want of an idle one
	spare   int     // the idle lines that are wanted
	waiting []waiter
}

type waiter struct {
	ctx   context.Context
	woken chan struct{}
}

func (p *Pool) stock(host string) *stock {
	if p.stocks[host] == nil {
		p.stocks[host] = &stock{spare: min(p.spare, 4+p.spare/16)}
	}
	return p.stocks[host]
}

func (s *stock) wakeOne() {
	for len(s.waiting) > 0 {
		w := s.waiting[0]
		if s.waiting[0], s.waiting = (waiter{}), s.waiting[1:]; w.ctx.Err() == nil {
			close(w.woken)
			return
		}
	}
}

// drop closes a line. If it was a kept one, its phone may make another.
func (p *Pool) drop(l *Line, kept bool) {
	if _ = l.Close(); kept {
		p.mu.Lock()
		defer p.mu.Unlock()
		s := p.stock(l.Host)
		s.broken++
		s.wakeOne()
	}
}

// Ready reports whether the line is open, and free for a request.
func (l *Line) Ready() bool { return !l.conn.cut.Load() && l.Conn.Ready() }

// Return gives a line back to its pool.
func (l *Line) Return() { l.pool.put(l, false) }

// Donate gives a line to its pool if that is short of spare ones, and otherwise closes it.
func (l *Line) Donate() { l.pool.put(l, true) }

func (p *Pool) put(l *Line, onlyIfShort bool) {
	ready := l.Idle() && !l.conn.cut.Load() && l.Flush() == nil
	p.mu.Lock()
	s := p.stock(l.Host)
	keep := ready && !p.closed && (!onlyIfShort || len(s.idle) < s.spare)
	if keep {
		s.idle = append(s.idle, l)
		s.wakeOne()
	}
	p.mu.Unlock()
	if !keep {
		p.drop(l, !onlyIfShort)
	}
}

// Fill makes the spare lines to each host, a few at a time.
func (p *Pool) Fill(ctx context.Context, hosts []string) {
	p.mu.Lock()
	for _, host := range hosts {
		p.stock(host).spare = p.spare
	}
	p.mu.Unlock()
	var dialers errgroup.Group
	dialers.SetLimit(8)
	for range p.spare {
		for _, i := range rand.Perm(len(hosts)) {
			dialers.Go(func() error {
				ctx, cancel := context.WithTimeout(ctx, 10*time.Second)
				defer cancel()
				if l, err := p.Dial(ctx, hosts[i]); err == nil { // else questions will find out, and say so
					l.Donate()
				}
				return nil
			})
		}
	}
	_ = dialers.Wait()
}

// Silence makes each idle line for which chosen returns true go silent.
func (p *Pool) Silence(chosen func() bool) {
	p.mu.Lock()
	defer p.mu.Unlock()
	for _, s := range p.stocks {
		for _, l := range s.idle {
			if chosen() {
				l.Cut(true)
			}
		}
	}
}

// Close closes the idle lines, and any that are returned later.
func (p *Pool) Close() {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.closed = true
	for _, s := range p.stocks {
		for _, l := range s.idle {
			_ = l.Close()
		}
		s.idle = nil
	}
}
