package serve

import (
	"cmp"
	"context"
	"net"
	"net/http"
	"runtime"
	"slices"
	"sync"
	"sync/atomic"
	"syscall"
	"time"
)

// A Guest is a connection from the public.
type Guest interface {
	// Waiting reports whether the server is only waiting for it, because it is idle, or is slow to send what it has
	// begun or to take its response. since is its last Progress.
	Waiting() (since time.Duration, ok bool)
	// Dismiss closes it without waiting.
	Dismiss()
}

// A guest that is sending has stalled when stallTime has passed without another progressBytes.
// The slowest mobile link carries ten times that.
const (
	stallTime     = time.Second
	progressBytes = 8 << 10
)

var started = time.Now()

// Progress is when a guest last did something useful.
type Progress struct {
	at, bytes atomic.Int64
}

// Mark notes progress now.
func (p *Progress) Mark() { p.at.Store(int64(time.Since(started))) }

// Add counts bytes that were read.
func (p *Progress) Add(n int) {
	total := p.bytes.Add(int64(n))
	if total >= progressBytes {
		p.bytes.Store(0)
		p.Mark()
	}
}

// Since returns the time of the last progress, counted from the start of the process.
func (p *Progress) Since() time.Duration { return time.Duration(p.at.Load()) }

// Stalled reports whether a guest that is sending has fallen behind.
func (p *Progress) Stalled() bool { return time.Since(started)-p.Since() > stallTime }

// A Crowd keeps a public listener's connections from using up the process's descriptors. Many phones
// never close theirs, and some send a request a byte at a time. The zero value is ready for use.
type Crowd struct {
	thinning           atomic.Bool
	dismissed, refused atomic.Int64

	mu     sync.Mutex
	guests map[any]Guest
}

// Observe adds the crowd's metrics to env.
func (c *Crowd) Observe(env Env) {
	env.Counter("blindlot_connections_dismissed_total", "Idle or stalled connections that were closed to free descriptors.", c.dismissed.Load)
	env.Counter("blindlot_connections_refused_total", "New connections that were closed for want of descriptors.", c.refused.Load)
}

// Serve serves h on connections that have completed a TLS handshake, as [Public] does.
func (c *Crowd) Serve(ctx context.Context, l net.Listener, h http.Handler) error {
	return on(ctx, l, nil, maxStreams(nil), c, h)
}

// Add lets g be dismissed, until Remove is called.
func (c *Crowd) Add(g Guest) { c.add(g, g) }

// Remove forgets g.
func (c *Crowd) Remove(g Guest) {
	c.mu.Lock()
	defer c.mu.Unlock()
	delete(c.guests, g)
}

func (c *Crowd) add(key any, g Guest) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.guests == nil {
		c.guests = map[any]Guest{}
	}
	c.guests[key] = g
}

// Len returns how many guests there are.
func (c *Crowd) Len() int {
	c.mu.Lock()
	defer c.mu.Unlock()
	return len(c.guests)
}

// Guests returns those that are there now.
func (c *Crowd) Guests() []Guest {
	c.mu.Lock()
	defer c.mu.Unlock()
	guests := make([]Guest, 0, len(c.guests))
	for _, g := range c.guests {
		guests = append(guests, g)
	}
	return guests
}

// Thin dismisses the n guests that have kept the server waiting longest.
func (c *Crowd) Thin(n int) {
	type candidate struct {
		Guest
		since time.Duration
	}
	var waiting []candidate
	for _, g := range c.Guests() {
		if since, ok := g.Waiting(); ok {
			waiting = append(waiting, candidate{g, since})
		}
	}
	slices.SortFunc(waiting, func(a, b candidate) int { return cmp.Compare(a.since, b.since) })
	for _, g := range waiting[:min(len(waiting), n)] {
		if since, ok := g.Waiting(); ok && since == g.since {
			g.Dismiss()
			c.dismissed.Add(1)
		}
		runtime.Gosched() // requests come first
	}
}

// Limit returns a TCP listener that thins c whenever nine tenths of the process's descriptors are in use.
// It leaves the last twentieth for files, other servers and health checks, by closing what it accepts.
// A nil c limits nothing.
func (c *Crowd) Limit(l net.Listener) net.Listener {
	if c == nil {
		return l
	}
	var limit syscall.Rlimit
	_ = syscall.Getrlimit(syscall.RLIMIT_NOFILE, &limit) // fails only for a wrong argument
	return limited{l, c, int(min(limit.Cur, 1<<20) / 20)}
}

type limited struct {
	net.Listener
	crowd     *Crowd
	twentieth int
}

func (l limited) Accept() (net.Conn, error) {
	for {
		conn, err := l.Listener.Accept()
		if err != nil {
			l.thin() // it may be for want of a descriptor
			return nil, err
		}
		inUse := descriptor(conn.(syscall.Conn))
		if inUse >= 18*l.twentieth {
			l.thin()
		}
		if inUse < 19*l.twentieth || l.awaitRoom() {
			return conn, nil
		}
		l.crowd.refused.Add(1)
		conn.Close()
	}
}

// awaitRoom reports whether the thinning that is under way makes room for one more connection.
func (l limited) awaitRoom() bool {
	before := l.crowd.dismissed.Load()
	for range 5 {
		time.Sleep(time.Millisecond)
		if l.crowd.dismissed.Load() > before {
			return true
		}
	}
	return false
}

// descriptor returns a new connection's. That is the lowest that was free, so all below it are in use.
func descriptor(conn syscall.Conn) (n int) {
	if raw, err := conn.SyscallConn(); err == nil {
		_ = raw.Control(func(fd uintptr) { n = int(fd) }) // fails only if conn is closed
	}
	return n
}

func (l limited) thin() {
	c := l.crowd
	if c.thinning.Swap(true) {
		return
	}
	go func() {
		defer c.thinning.Store(false)
		began := time.Now()
		c.Thin(l.twentieth)
		time.Sleep(4 * time.Since(began)) // bounds the cost when none is waiting
	}()
}
