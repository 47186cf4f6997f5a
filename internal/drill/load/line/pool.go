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

	"larchmere.example/blindlot/internal/drill/timing"
	"larchmere.example/blindlot/internal/drill/workload"
	"larchmere.example/blindlot/internal/http1"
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
	link  workload.Link
	tls   *tls.Config
	spare int

	mu     sync.Mutex
	idle   map[string][]*Line // by host, longest idle first
	closed bool
}

// NewPool returns a pool whose lines have the given TLS settings. It wants spare idle lines to each host.
func NewPool(config *tls.Config, link workload.Link, spare int) *Pool {
	p := &Pool{link: link, tls: config.Clone(), spare: spare, idle: map[string][]*Line{}}
	p.tls.ClientSessionCache = nil // one phone must not resume another's session
	return p
}

// Dial makes a new line, for a request that follows at once.
func (p *Pool) Dial(ctx context.Context, host string) (*Line, error) {
	if err := timing.SleepExactly(ctx, time.Now().Add(p.link.RTTMs.Duration())); err != nil { // TCP's handshake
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

// Take returns an idle line, or else a new one.
func (p *Pool) Take(ctx context.Context, host string) (*Line, error) {
	for l := p.next(host); l != nil; l = p.next(host) {
		if l.Ready() {
			return l, nil
		}
		_ = l.Close()
	}
	return p.Dial(ctx, host)
}

func (p *Pool) next(host string) (l *Line) {
	p.mu.Lock()
	defer p.mu.Unlock()
	if idle := p.idle[host]; len(idle) > 0 {
		l, idle[0], p.idle[host] = idle[0], nil, idle[1:]
	}
	return l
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
	keep := ready && !p.closed && (!onlyIfShort || len(p.idle[l.Host]) < p.spare)
	if keep {
		p.idle[l.Host] = append(p.idle[l.Host], l)
	}
	p.mu.Unlock()
	if !keep {
		_ = l.Close()
	}
}

// Fill makes the spare lines to each host, a few at a time.
func (p *Pool) Fill(ctx context.Context, hosts []string) {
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
	for _, lines := range p.idle {
		for _, l := range lines {
			if chosen() {
				l.Cut(true)
			}
		}
	}
}

// Close closes the idle lines, and any that are returned later.
func (p *Pool) Close() {
	p.mu.Lock()
	idle := p.idle
	p.idle, p.closed = nil, true
	p.mu.Unlock()
	for _, lines := range idle {
		for _, l := range lines {
			_ = l.Close()
		}
	}
}
