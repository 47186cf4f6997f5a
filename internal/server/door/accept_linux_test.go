package door

import (
	"net"
	"net/netip"
	"testing"
	"time"

	"larchmere.example/blindlot/internal/server/link/sock"
	"larchmere.example/blindlot/internal/wire/refusal"
)

// A timingGate admits every connection, and notes how long it waited.
type timingGate struct {
	waited time.Duration
}

func (g *timingGate) Connection(waited func() time.Duration, _ func() (netip.Addr, refusal.Priority)) (paid, ok bool) {
	g.waited = waited()
	return false, true
}

func TestTheGateLearnsHowLongAConnectionHasWaited(t *testing.T) {
	tcp, err := sock.Listen(t.Context(), "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	gate := new(timingGate)
	l, err := gatedListener(tcp.(*net.TCPListener), gate.Connection)
	if err != nil {
		t.Fatal(err)
	}
	defer l.Close()
	began := time.Now()
	phone, err := net.Dial("tcp", l.Addr().String())
	if err != nil {
		t.Fatal(err)
	}
	defer phone.Close()
	if _, err := phone.Write([]byte("hello")); err != nil {
		t.Fatal(err)
	}
	time.Sleep(500 * time.Millisecond)
	conn, err := l.Accept()
	if err != nil {
		t.Fatal(err)
	}
	defer conn.Close()
	// The kernel's clock is coarse.
	if gate.waited < 250*time.Millisecond || gate.waited > time.Since(began)+250*time.Millisecond {
		t.Errorf("after %v in the queue, the gate was told %v", time.Since(began), gate.waited)
	}
}
