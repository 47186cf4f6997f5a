package loop_test

import (
	"encoding/binary"
	"errors"
	"net"
	"net/netip"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"larchmere.example/blindlot/internal/relay/quic"
	"larchmere.example/blindlot/internal/relay/quic/loop"
	"larchmere.example/blindlot/internal/testkit/quictest"
)

// A nat is a client's socket whose port can change. Being connected, it hears only the very address to which it sends.
type nat struct {
	net.PacketConn // the first socket, for the methods that do not matter
	to             *net.UDPAddr
	current        atomic.Pointer[net.UDPConn]
}

func newNAT(to netip.AddrPort) *nat {
	n := &nat{to: net.UDPAddrFromAddrPort(to)}
	n.rebind()
	n.PacketConn = n.current.Load()
	return n
}

func (n *nat) rebind() {
	if old := n.current.Swap(must(net.DialUDP("udp", nil, n.to))); old != nil {
		old.Close()
	}
}

func (n *nat) ReadFrom(p []byte) (int, net.Addr, error) {
	for {
		c := n.current.Load()
		if size, err := c.Read(p); err == nil || c == n.current.Load() {
			return size, n.to, err
		}
	}
}

func (n *nat) WriteTo(p []byte, _ net.Addr) (int, error) {
	n.current.Load().Write(p)
	return len(p), nil
}

func (n *nat) Close() error                      { return n.current.Load().Close() }
func (n *nat) SetReadDeadline(t time.Time) error { return n.current.Load().SetReadDeadline(t) }
func (*nat) SetReadBuffer(int) error             { return nil }
func (*nat) SetWriteBuffer(int) error            { return nil }

func TestRepliesComeFromTheAddressThatWasDialled(t *testing.T) {
	for _, c := range []struct{ listen, dial string }{
		{":0", "127.0.0.2"}, {"0.0.0.0:0", "127.0.0.3"}, {"127.0.0.1:0", "127.0.0.1"}, {":0", "::1"}, {"[::1]:0", "::1"},
	} {
		t.Run(c.listen+" "+c.dial, func(t *testing.T) {
			probe, err := net.ListenPacket("udp", net.JoinHostPort(c.dial, "0"))
			if err != nil {
				t.Skipf("this machine lacks the address: %v", err)
			}
			probe.Close()
			config, clientTLS := patientEcho(t)
			g, _ := quictest.Serve(t.Context(), t, c.listen, 2, config)
			n := newNAT(netip.AddrPortFrom(netip.MustParseAddr(c.dial), g.Addr().Port()))
			echo(t, must(dial(t, n, n.to, clientTLS)), 100_000)
		})
	}
}

func TestConnectionsStayOnTheirLoopsWhenAddressesAndTheLoopsInUseChange(t *testing.T) {
	config, clientTLS := patientEcho(t)
	clientTLS.ClientSessionCache = nil
	g, _ := quictest.Serve(t.Context(), t, "127.0.0.1:0", 3, config)
	accepted := func(i int) uint64 { return quictest.Stats(g.Loops()[i]).Accepted }
	var moves []func()
	connect := func() {
		n := newNAT(g.Addr())
		conn := must(dial(t, n, n.to, clientTLS))
		echo(t, conn, 10)
		moves = append(moves, func() {
			n.rebind()
			echo(t, conn, 5000)
		})
	}
	for accepted(1) == 0 || accepted(2) == 0 {
		if connect(); len(moves) > 200 {
			t.Fatal("a loop gets no connections")
		}
	}
	if err := g.Use(1); err != nil {
		t.Fatal(err)
	}
	before := accepted(0)
	for range 20 {
		connect()
	}
	// One first ID in 32,768 looks like another loop's.
	if got := accepted(0) - before; got < 18 {
		t.Errorf("the only loop in use got %d of 20", got)
	}
	for _, move := range moves {
		move()
	}
	for i, l := range g.Loops() {
		if stats := quictest.Stats(l); stats.Migrations != stats.Accepted || stats.Resets != 0 || l.Busy() == 0 {
			t.Errorf("loop %d: %+v, busy for %v", i, stats, l.Busy())
		}
	}
}

// Each loop has its own key for tokens.
func TestAClientComesBackFromARetryToTheSameLoop(t *testing.T) {
	config, clientTLS := patientEcho(t)
	config.Admit = func(quic.Attempt) quic.Verdict { return quic.Verdict{Action: quic.Retry} }
	g, _ := quictest.Serve(t.Context(), t, "127.0.0.1:0", 4, config)
	for range 8 {
		n := newNAT(g.Addr())
		echo(t, must(dial(t, n, n.to, clientTLS)), 10)
	}
}

func TestASecondServerCannotShareThePort(t *testing.T) {
	config, _ := patientEcho(t)
	g, _ := quictest.Serve(t.Context(), t, "127.0.0.1:0", 2, config)
	_, err := loop.Listen(t.Context(), g.Addr().String(), 2, func(*loop.Loop) quic.ServerConfig { return config })
	if !errors.Is(err, syscall.EADDRINUSE) {
		t.Errorf("got %v", err)
	}
}

func TestAdmissionIsToldHowLongADatagramWaited(t *testing.T) {
	const held = 20 * time.Millisecond
	config, _ := patientEcho(t)
	waited := make(chan time.Duration, 1)
	var l atomic.Pointer[loop.Loop]
	config.Admit = func(quic.Attempt) quic.Verdict {
		n, sum := l.Load().TakeWaits()
		waited <- min(l.Load().Waited(), l.Load().Lag(), sum/time.Duration(max(n, 1)))
		return quic.Verdict{} // the packet then fails to open
	}
	g, _ := quictest.Serve(t.Context(), t, "127.0.0.1:0", 1, config)
	l.Store(g.Loops()[0])
	n := newNAT(g.Addr())
	defer n.Close()
	hello := append([]byte("\xc0\x00\x00\x00\x01\x08first ID\x00\x00\x44\x00"), make([]byte, 1200)...)
	// The kernel starts to note the times of arrival a little after it is first asked to.
	for deadline := time.Now().Add(patience); time.Now().Before(deadline); {
		g.Loops()[0].Do(func() {
			n.WriteTo(hello, nil)
			time.Sleep(2 * held)
		})
		if <-waited >= held {
			return
		}
	}
	t.Error("no datagram was seen to wait")
}

// The hellos overfill the door while the loop is held, and the connection's datagram comes after them all.
func TestAFloodOfHellosSharesNoQueueWithAnOpenConnection(t *testing.T) {
	const hellos = 10_000
	config, _ := patientEcho(t)
	var l atomic.Pointer[loop.Loop]
	resets := make(chan uint64, hellos)
	config.Admit = func(quic.Attempt) quic.Verdict {
		resets <- l.Load().Endpoint().Stats().Resets
		return quic.Verdict{Action: quic.Ignore}
	}
	g, _ := quictest.Serve(t.Context(), t, "127.0.0.1:0", 1, config)
	l.Store(g.Loops()[0])
	n := newNAT(g.Addr())
	defer n.Close()
	g.Loops()[0].Do(func() {
		hello := append([]byte("\xc0\x00\x00\x00\x01\x08first ID\x00\x00\x44\x00"), make([]byte, 1200)...)
		for i := range hellos {
			binary.BigEndian.PutUint32(hello[10:], uint32(i))
			n.WriteTo(hello, nil)
		}
		n.WriteTo(append([]byte{0x40, quic.IDMark}, make([]byte, 60)...), nil) // Its reset shows that it was read.
	})
	for range 50 {
		if <-resets > 0 {
			return
		}
	}
	t.Error("the datagram was lost, or waits behind the hellos")
}

func TestNoWakeUpIsLost(t *testing.T) {
	config, _ := patientEcho(t)
	g, _ := quictest.Serve(t.Context(), t, "127.0.0.1:0", 1, config)
	var posters sync.WaitGroup
	l := g.Loops()[0]
	for _, call := range []func(){l.Wake, l.Wake, l.Wake, l.Wake, l.Attend, l.Attend} {
		posters.Go(func() {
			done := make(chan struct{}, 1)
			for range 1000 {
				l.Post(recorder(func(int, []byte) { done <- struct{}{} }), 0, nil)
				call()
				select {
				case <-done:
				case <-time.After(patience):
					t.Error("the loop slept on")
					return
				}
			}
		})
	}
	posters.Wait()
}

func TestALongBurstGoesOnAfterEachPauseThoughNoDatagramComes(t *testing.T) {
	config, clientTLS := patientEcho(t)
	var conns []*quic.Conn // only the loop uses it
	accept := config.Accept
	config.Accept = func(c *quic.Conn) quic.ConnHandler {
		conns = append(conns, c)
		return accept(c)
	}
	g, _ := quictest.Serve(t.Context(), t, "127.0.0.1:0", 1, config)
	var ends []<-chan struct{}
	for range 50 {
		n := newNAT(g.Addr())
		conn := must(dial(t, n, n.to, clientTLS))
		echo(t, conn, 10)
		ends = append(ends, conn.Context().Done())
	}
	l := g.Loops()[0]
	l.Do(func() {
		l.OnTurnEnd(func() { time.Sleep(time.Millisecond) })
		for _, c := range conns {
			l.Post(recorder(func(int, []byte) { c.Close(0, "") }), 0, nil) // a client does not answer that
		}
		l.Wake()
	})
	for _, end := range ends {
		select {
		case <-end:
		case <-time.After(patience / 2):
			t.Fatal("the loop slept on")
		}
	}
}

func TestQuicGoIsServedByALoopThatKeepsFallingBehind(t *testing.T) {
	config, clientTLS := patientEcho(t)
	g, _ := quictest.Serve(t.Context(), t, "127.0.0.1:0", 1, config)
	l := g.Loops()[0]
	l.Do(func() { l.OnTurnEnd(func() { time.Sleep(3 * time.Millisecond) }) })
	var phones sync.WaitGroup
	for range 8 {
		n := newNAT(g.Addr())
		conn := must(dial(t, n, n.to, clientTLS))
		phones.Go(func() { echo(t, conn, 100_000) })
	}
	phones.Wait()
}
