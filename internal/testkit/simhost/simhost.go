// Package simhost runs a test of one role on a simulated clock, with a simulated loopback in place of the real one.
//
// The test's servers and clients share one machine of package simnet, and use real files. Computing, syncing and sending take no
// simulated time, so a busy host sets off no timeout. A package with such tests calls Main from its TestMain.
//
// The functions that take a test use the real system outside Run. So one harness also serves benchmarks, and tests of real sockets.
package simhost

import (
	"context"
	"fmt"
	"net"
	"net/http"
	"net/http/httptest"
	"net/netip"
	"strings"
	"sync"
	"testing"
	"time"

	"larchmere.example/blindlot/internal/base/machine"
	"larchmere.example/blindlot/internal/server/serve"
	"larchmere.example/blindlot/internal/testkit/known"
	"larchmere.example/blindlot/internal/testkit/mtlstest"
	"larchmere.example/blindlot/internal/testkit/simnet"
)

// machines holds the machine of each *testing.T that Run has made.
var machines sync.Map

// Run plays a test on the simulated clock, in parallel with others. The test cannot have subtests, but a subtest can call Run.
func Run(t *testing.T, test func(*testing.T)) {
	t.Helper()
	t.Parallel()
	defer func() {
		// Servers leave goroutines for the end of their process to stop. Those stay blocked, on a clock that has ended.
		if p := recover(); p != nil && !strings.Contains(fmt.Sprint(p), "main bubble goroutine has exited") {
			panic(p)
		}
	}()
	known.Simulate(t, func(t *testing.T) {
		time.Sleep(time.Until(time.Date(2027, 1, 11, 12, 0, 0, 0, time.UTC)))
		network := simnet.New(1)
		machines.Store(t, network.Start("host"))
		t.Cleanup(func() {
			machines.Delete(t)
			network.Close()
		})
		test(t)
	})
}

// Machine returns the test's simulated machine, or nil.
func Machine(t testing.TB) machine.Machine {
	found, _ := machines.Load(t)
	m, _ := found.(machine.Machine)
	return m
}

// Context is t.Context, on the test's machine.
func Context(t testing.TB) context.Context { return machine.With(t.Context(), Machine(t)) }

// NewEnv is serve.NewEnv, on the test's machine.
func NewEnv(t testing.TB, name string) serve.Env {
	env := serve.NewEnv(name)
	env.Machine = Machine(t)
	return env
}

// Dialer returns the DialContext of the test's machine, for "tcp" and "udp".
func Dialer(t testing.TB) func(ctx context.Context, network, addr string) (net.Conn, error) {
	if m, simulated := Machine(t).(*simnet.Machine); simulated {
		return m.DialContext
	}
	return new(net.Dialer).DialContext
}

// NewUnstartedServer is that of package httptest, on the test's machine.
func NewUnstartedServer(t testing.TB, h http.Handler) *httptest.Server {
	t.Helper()
	m := Machine(t)
	if m == nil {
		return httptest.NewUnstartedServer(h)
	}
	addr := mtlstest.FreeAddr(t)
	l, err := m.Listen(addr)
	if err != nil {
		t.Fatal(err)
	}
	base := func(net.Listener) context.Context { return machine.With(context.Background(), m) }
	server := &http.Server{Handler: h, BaseContext: base} //nolint:gosec // Only the test reaches it.
	return &httptest.Server{Listener: onLoopback{l, netip.MustParseAddrPort(addr)}, Config: server}
}

// onLoopback gives a listener's address as 127.0.0.1, which the certificate of package httptest names.
type onLoopback struct {
	net.Listener
	addr netip.AddrPort
}

func (l onLoopback) Addr() net.Addr { return net.TCPAddrFromAddrPort(l.addr) }

// NewServer is that of package httptest, on the test's machine.
func NewServer(t testing.TB, h http.Handler) *httptest.Server {
	t.Helper()
	s := NewUnstartedServer(t, h)
	s.Start()
	s.Client().Transport.(*http.Transport).DialContext = Dialer(t)
	return s
}
