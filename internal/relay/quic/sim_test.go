package quic

import (
	"bytes"
	"crypto/tls"
	"math/rand/v2"
	"net/netip"
	"slices"
	"sort"
	"testing"
	"time"

	"larchmere.example/blindlot/internal/testkit/mtlstest"
)

const (
	ms     = time.Millisecond
	oneWay = 30 * ms
	trip   = 2 * oneWay
)

var (
	serverAddr   = netip.MustParseAddrPort("192.0.2.1:443")
	serverLimits = Limits{Window: 256 << 10, Streams: 32}
	clientConfig = Config{Limits: Limits{Window: 512 << 10, UniStreams: 1}, AckEvery: 2, AckDelay: 25 * ms, DatagramSize: 1280}
)

// A sim joins a server and its clients in memory, on one clock.
type sim struct {
	t         testing.TB
	now       Time
	events    []event // by time
	hosts     []*host // the server's is first
	server    *Endpoint
	config    ServerConfig
	clientTLS *tls.Config
	accepted  []*peer

	// fate returns the delay of each copy of a datagram that arrives.
	fate func(d *flying) []time.Duration
	// serve is called with each stream that the server accepts. By default it echoes.
	serve func(*tap)
}

type event struct {
	at Time
	do func()
}

type flying struct {
	from, to netip.AddrPort
	data     []byte
}

type host struct {
	sim      *sim
	addr     netip.AddrPort
	endpoint *Endpoint
	wake     Time
	// copies of its first datagram are sent too.
	copies int
	// out and in count the bytes that it has sent and that have reached it.
	out, in int
}

func newSim(t testing.TB, change func(*ServerConfig)) *sim {
	serverTLS, clientTLS := mtlstest.PublicTLS(t)
	return newSimWith(t, serverTLS, clientTLS, change)
}

func newSimWith(t testing.TB, serverTLS, clientTLS *tls.Config, change func(*ServerConfig)) *sim {
	s := &sim{t: t, clientTLS: clientTLS, fate: perfect, serve: func(s *tap) { s.echo = true }}
	s.config = ServerConfig{Config: Config{Limits: serverLimits}, TLS: serverTLS, Secret: [32]byte{1}, Accept: func(c *Conn) ConnHandler {
		s.accepted = append(s.accepted, &peer{Conn: c, host: s.hosts[0]})
		return s.last()
	}}
	if change != nil {
		change(&s.config)
	}
	s.hosts = []*host{{sim: s, addr: serverAddr}}
	s.startServer()
	return s
}

func (s *sim) startServer() {
	e := NewServer(s.now, s.config, s.hosts[0])
	s.server, s.hosts[0].endpoint = e, e
	s.t.Cleanup(func() {
		e.Close()
		e.Flush()
	})
}

// last returns the server's end of its latest connection.
func (s *sim) last() *peer { return s.accepted[len(s.accepted)-1] }

func perfect(*flying) []time.Duration { return []time.Duration{oneWay} }
func cutOff(*flying) []time.Duration  { return nil }

// rough loses, copies, damages and reorders datagrams.
func rough(r *rand.Rand, loss float64, jitter time.Duration) func(*flying) []time.Duration {
	return func(d *flying) (delays []time.Duration) {
		if r.Float64() < loss/4 {
			// A damaged version would rightly be answered with a list of versions.
			d.data[5+r.IntN(len(d.data)-5)] ^= 1 << r.IntN(8)
		}
		for range 1 + r.IntN(21)/20 {
			if r.Float64() >= loss {
				delays = append(delays, oneWay+time.Duration(r.Int64N(int64(jitter)+1)))
			}
		}
		return delays
	}
}

func (s *sim) after(d time.Duration, do func()) {
	at := s.now.Add(d)
	s.events = slices.Insert(s.events, sort.Search(len(s.events), func(i int) bool { return s.events[i].at > at }), event{at, do})
}

func (h *host) Send(to Path, datagram []byte) {
	s := h.sim
	if len(datagram) > h.endpoint.config.DatagramSize {
		s.t.Errorf("a datagram of %d bytes", len(datagram))
	}
	for range 1 + h.copies {
		h.out += len(datagram)
		d := &flying{h.addr, to.Remote, bytes.Clone(datagram)}
		for _, delay := range s.fate(d) {
			s.after(delay, func() { s.deliver(d) })
		}
	}
	h.copies = 0
}

func (s *sim) deliver(d *flying) {
	for _, h := range s.hosts {
		if h.addr == d.to {
			h.in += len(d.data)
			h.endpoint.Receive(Path{Remote: d.from}, bytes.Clone(d.data))
		}
	}
}

// runUntil reports whether done held within the limit.
func (s *sim) runUntil(limit time.Duration, done func() bool) bool {
	for end, turns := s.now.Add(limit), 0; ; turns++ {
		next := end
		for _, h := range s.hosts {
			h.wake = h.endpoint.Flush()
			next = min(next, h.wake)
		}
		if done() || s.now == end {
			return done()
		}
		if turns > 1e6 {
			s.t.Fatal("a timer spins")
		}
		if len(s.events) > 0 {
			next = min(next, s.events[0].at)
		}
		s.now = next
		for _, h := range s.hosts {
			h.endpoint.Advance(next)
		}
		for len(s.events) > 0 && s.events[0].at == next {
			do := s.events[0].do
			s.events = s.events[1:]
			do()
		}
	}
}

func (s *sim) run(d time.Duration) { s.runUntil(d, func() bool { return false }) }

// await returns how long it took for done to hold.
func (s *sim) await(what string, done func() bool) time.Duration {
	s.t.Helper()
	start := s.now
	if !s.runUntil(10*time.Minute, done) {
		s.t.Fatalf("no %s", what)
	}
	return s.now.Sub(start)
}

func (s *sim) dial() *peer {
	return s.dialWith(clientConfig, tls.QUICClient(&tls.QUICConfig{TLSConfig: s.clientTLS}))
}

func (s *sim) dialWith(config Config, t TLS) *peer {
	h := &host{sim: s, addr: netip.AddrPortFrom(netip.MustParseAddr("198.51.100.1"), uint16(len(s.hosts)))}
	p := &peer{host: h}
	p.Conn = Dial(s.now, Path{Remote: serverAddr}, ClientConfig{Config: config, TLS: t, Promised: s.config.Limits}, h, p)
	h.endpoint, s.hosts = p.e, append(s.hosts, h)
	s.t.Cleanup(func() {
		p.Close(0, "")
		p.e.Flush()
	})
	return p
}

// connect returns both ends of a connection that has gone quiet. The client has a ticket for the next.
func (s *sim) connect() (client, server *peer) {
	s.t.Helper()
	client = s.dial()
	if s.run(5 * trip); client.opening != nil || client.err != nil {
		s.t.Fatalf("no connection: %v", client.err)
	}
	return client, s.last()
}

// checkEmpty fails if the server still holds anything once its connections have had time to end.
func (s *sim) checkEmpty() {
	s.t.Helper()
	s.run(2*s.server.config.IdleTimeout + maxClosingTime)
	if v := s.server.server; len(v.byID)+len(v.byFirstID)+len(s.server.timers)+len(v.connSources.byAddr)+len(v.handshakeSources.byAddr) != 0 || v.open != 0 || v.handshakes != 0 || s.server.stats.Buffered != 0 {
		s.t.Errorf("left over: %d and %d IDs, %d timers, %d open, %d handshakes, %d bytes",
			len(v.byID), len(v.byFirstID), len(s.server.timers), v.open, v.handshakes, s.server.stats.Buffered)
	}
}

// A peer records what happens to one end of a connection, and checks the order of its handlers' calls.
type peer struct {
	*Conn
	host *host
	taps []*tap
	err  *CloseError
}

func (p *peer) Ready()       {}
func (p *peer) Established() {}

func (p *peer) Closed(err *CloseError) {
	if p.err != nil {
		p.host.sim.t.Error("closed twice")
	}
	p.err = err
}

func (p *peer) Accept(s *Stream) StreamHandler {
	t := &tap{Stream: s, peer: p}
	if p.taps = append(p.taps, t); !p.isClient() {
		p.host.sim.serve(t)
	}
	return t
}

// start returns nil if no stream can be opened.
func (p *peer) start() *tap {
	t := &tap{peer: p}
	if t.Stream = p.Open(t); t.Stream == nil {
		return nil
	}
	return t
}

func (p *peer) ask(request []byte) *tap {
	t := p.start()
	t.Write(request)
	t.Close()
	return t
}

// roundTrip has that many bytes echoed, and returns how long it took.
func (p *peer) roundTrip(size int) time.Duration {
	s, request := p.host.sim, noise(size)
	s.t.Helper()
	t := p.ask(request)
	took := s.await("echo", func() bool { return t.fin || p.err != nil })
	if !bytes.Equal(t.got, request) {
		s.t.Fatalf("%d of %d bytes came back: %v", len(t.got), size, p.err)
	}
	return took
}

func (p *peer) awaitClose(cause Cause) time.Duration {
	s := p.host.sim
	s.t.Helper()
	took := s.await("close", func() bool { return p.err != nil })
	if p.err.Cause != cause {
		s.t.Fatalf("%v, not %v", p.err, cause)
	}
	return took
}

// A tap records what happens to one end of a stream.
type tap struct {
	*Stream
	peer    *peer
	echo    bool
	onFin   func()
	got     []byte
	fin     bool
	aborted Half
	drained int
}

func (t *tap) Data(p []byte, fin bool) {
	if t.fin || t.aborted&Reading != 0 || t.peer.err != nil || len(p) == 0 && !fin {
		t.peer.host.sim.t.Error("a needless or late call of Data")
	}
	t.got, t.fin = append(t.got, p...), fin
	if t.echo && t.Write(p) {
		t.Hold()
	}
	if fin && t.echo {
		t.Close()
	}
	if fin && t.onFin != nil {
		t.onFin()
	}
}

func (t *tap) Drained() {
	if t.drained++; t.echo {
		t.Release()
	}
}

func (t *tap) Aborted(h Half) {
	if t.aborted&h != 0 || t.fin && h&Reading != 0 || t.peer.err != nil {
		t.peer.host.sim.t.Error("a needless or late call of Aborted")
	}
	if t.aborted |= h; t.echo {
		t.Reset(0)
		t.StopSending(0)
	}
}

func noise(size int) []byte {
	p := make([]byte, size)
	rand.NewChaCha8([32]byte{byte(size), byte(size >> 8)}).Read(p)
	return p
}
