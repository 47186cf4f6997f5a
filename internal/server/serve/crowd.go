package serve

import (
	"cmp"
	"crypto/tls"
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
	// IdleSince returns the Crowd's Tick at which it last had work, and whether it has none now.
	IdleSince() (tick int64, idle bool)
	// Dismiss closes it without waiting.
	Dismiss()
}

// A Crowd keeps a public listener's connections from using up the process's descriptors. Many phones
// never close theirs. The zero value is ready for use.
type Crowd struct {
	clock    atomic.Int64
	thinning atomic.Bool

	mu     sync.Mutex
	guests map[any]Guest
}

// Tick returns a number that is greater than any that it has returned before.
func (c *Crowd) Tick() int64 { return c.clock.Add(1) }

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

// Thin dismisses the n guests that have been idle longest.
func (c *Crowd) Thin(n int) {
	type candidate struct {
		Guest
		since int64
	}
	var idle []candidate
	for _, g := range c.Guests() {
		if since, ok := g.IdleSince(); ok {
			idle = append(idle, candidate{g, since})
		}
	}
	slices.SortFunc(idle, func(a, b candidate) int { return cmp.Compare(a.since, b.since) })
	for _, g := range idle[:min(len(idle), n)] {
		if since, ok := g.IdleSince(); ok && since == g.since {
			g.Dismiss()
		}
		runtime.Gosched() // requests come first
	}
}

// limit returns a TCP listener that thins c whenever nine tenths of the process's descriptors are in use.
// It leaves the last twentieth for files, other servers and health checks, by closing what it accepts.
// A nil c limits nothing.
func (c *Crowd) limit(l net.Listener) net.Listener {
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
		inUse := descriptor(conn.(*net.TCPConn))
		if inUse >= 18*l.twentieth {
			l.thin()
		}
		if inUse < 19*l.twentieth {
			return conn, nil
		}
		conn.Close()
	}
}

// descriptor returns a new connection's. That is the lowest that was free, so all below it are in use.
func descriptor(conn *net.TCPConn) (n int) {
	if raw, err := conn.SyscallConn(); err == nil {
		_ = raw.Control(func(fd uintptr) { n = int(fd) }) // fails only if conn is closed
	}
	return n
}

func (l limited) thin() {
	if c := l.crowd; !c.thinning.Swap(true) {
		go func() {
			defer c.thinning.Store(false)
			began := time.Now()
			c.Thin(l.twentieth)
			time.Sleep(4 * time.Since(began)) // bounds the cost when none is idle
		}()
	}
}

// A webGuest is a connection that net/http serves.
type webGuest struct {
	conn  net.Conn
	since atomic.Int64 // 0 while it has a request
}

func (g *webGuest) IdleSince() (int64, bool) {
	since := g.since.Load()
	return since, since > 0
}

func (g *webGuest) Dismiss() {
	conn := g.conn
	if t, ok := conn.(*tls.Conn); ok {
		conn = t.NetConn() // a closing alert could wait for the peer
	}
	conn.Close()
}

// follow is an http.Server's ConnState.
func (c *Crowd) follow(conn net.Conn, state http.ConnState) {
	if state == http.StateNew {
		c.add(conn, &webGuest{conn: conn})
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	switch g, known := c.guests[conn].(*webGuest); {
	case !known:
	case state == http.StateActive:
		g.since.Store(0)
	case state == http.StateNew || state == http.StateIdle:
		g.since.Store(c.Tick())
	default:
		delete(c.guests, conn)
	}
}
