package world

import (
	"bytes"
	"crypto/tls"
	"time"

	"larchmere.example/blindlot/internal/base/machine"
	"larchmere.example/blindlot/internal/server/link"
	"larchmere.example/blindlot/internal/server/link/sock"
	"larchmere.example/blindlot/internal/server/mtls"
	"larchmere.example/blindlot/internal/testkit/simnet"
)

// A Tap decides what becomes of each request that a server is sent over a link. It runs on a goroutine of its own
// once the request has begun, and may sleep. An honest one is (*Exchange).Pass.
type Tap func(*Exchange)

// A tap holds a server's certificate and stands at the address that its callers know. It passes on the server's notices.
type tap struct {
	world   *World
	machine *simnet.Machine
	decide  Tap
	server  *link.Link

	// These are under the World's lock.
	state     []byte // the server's latest notice
	listening bool
	holding   bool // later notices are not passed on
	callers   map[*caller]struct{}
}

// A caller is one link to a tap.
type caller struct {
	*link.Link
	// heard is the state that the caller is known to have read, and pinged the one that a ping is following.
	heard, pinged []byte
}

// front returns the machine at which callers reach a server.
func front(server string, t Tap) string {
	if t == nil {
		return server
	}
	return server + "-tap"
}

func (w *World) startTap(s *Server, role, callers mtls.Role, decide Tap) *tap {
	t := &tap{world: w, machine: w.Net.Start(front(s.Name, decide)), decide: decide, callers: map[*caller]struct{}{}}
	w.Net.OnDemand(s.Name)
	w.running.Go(func() {
		defer t.machine.Crash()
		config := w.Identity(callers, "tap").ClientConfig(mtls.Peer{Role: role})
		config.CurvePreferences = []tls.CurveID{tls.X25519}
		var err error
		t.server, err = link.Dial(machine.With(w.life, t.machine), s.Addr(), config, link.Options{Notice: func(_ *link.Batch, p []byte) {
			if first := t.announce(p); first {
				t.listen(w.Identity(role, s.certified))
			}
		}})
		if err == nil {
			_ = t.server.Run() // The tap ends with its server.
		}
	})
	return t
}

// HoldNotices keeps a tapped server's later notices from its callers, which go on treating it as they do now.
func (s *Server) HoldNotices() {
	s.world.change(func() { s.current.tap.holding = true })
}

func (t *tap) announce(state []byte) (first bool) {
	t.world.change(func() {
		if t.holding {
			return
		}
		first, t.state = t.state == nil, bytes.Clone(state)
		for c := range t.callers {
			c.Notify(nil, state)
		}
	})
	return first
}

func (t *tap) listen(id *mtls.Identity) {
	w := t.world
	listener, err := t.machine.Listen(w.addr(t.machine.Name()))
	if err != nil {
		return // The machine has crashed.
	}
	w.change(func() { t.listening = true })
	w.running.Go(func() { sock.Serve(w.life, listener, link.ServerConfig(standInTLS(id)), t.serve) })
}

func (t *tap) serve(conn *tls.Conn) {
	w, c := t.world, new(caller)
	from := w.serverAt(conn.RemoteAddr().String())
	c.Link = link.New(conn, link.Options{
		Accept: func(s link.Stream) link.Receiver { return (*upload)(newExchange(t, c, from, s)) },
		Echo:   func(time.Duration) { w.change(func() { c.heard, c.pinged = c.pinged, nil }) },
	})
	w.change(func() {
		t.callers[c] = struct{}{}
		c.Notify(nil, t.state)
	})
	_ = c.Run() // The caller dials again.
	w.change(func() { delete(t.callers, c) })
}

// heardBy reports whether that many callers have read the latest state. A caller answers a ping only
// after it has read what came before, so it pings those that may not have. It needs the World's lock.
func (t *tap) heardBy(callers int) bool {
	for c := range t.callers {
		switch {
		case bytes.Equal(c.heard, t.state):
			callers--
		case c.pinged == nil:
			c.pinged = t.state
			c.Ping(nil)
		}
	}
	return callers <= 0
}
