package loop_test

import (
	"bytes"
	"context"
	"crypto/rand"
	"crypto/tls"
	"errors"
	"fmt"
	"io"
	"net"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	quicgo "github.com/quic-go/quic-go"

	"larchmere.example/blindlot/internal/base/machine"
	"larchmere.example/blindlot/internal/relay/quic"
	"larchmere.example/blindlot/internal/relay/quic/loop"
	"larchmere.example/blindlot/internal/testkit/mtlstest"
	"larchmere.example/blindlot/internal/testkit/quictest"
	"larchmere.example/blindlot/internal/testkit/simnet"
	"larchmere.example/blindlot/internal/testkit/world"
)

func TestMain(m *testing.M) { world.Main(m) }

const (
	oneWay = 30 * time.Millisecond
	trip   = 2 * oneWay
	// patience is every timeout that a test does not mean to reach.
	patience = 5 * time.Minute
)

func patientEcho(t *testing.T) (quic.ServerConfig, *tls.Config) {
	serverTLS, clientTLS := mtlstest.PublicTLS(t)
	config := quictest.Echo(serverTLS)
	config.IdleTimeout, config.HandshakeTimeout = patience, patience
	return config, clientTLS
}

// A bed is an echo server on a simulated network. Its clients are quic-go's.
type bed struct {
	*loop.Group
	stopped   <-chan struct{}
	net       *simnet.Network
	phone     *simnet.Machine
	clientTLS *tls.Config
}

func simulate(t *testing.T, seed uint64, change func(*quic.ServerConfig), test func(*testing.T, *bed)) {
	synctest.Test(t, func(t *testing.T) {
		config, clientTLS := patientEcho(t)
		if change != nil {
			change(&config)
		}
		b := &bed{net: simnet.New(seed), clientTLS: clientTLS}
		t.Cleanup(b.net.Close)
		b.phone = b.net.Start("phone")
		b.net.SetPath("phone", simnet.Any, simnet.Path{Delay: oneWay})
		b.Group, b.stopped = quictest.Serve(machine.With(t.Context(), b.net.Start("relay")), t, "relay:443", 4, config)
		test(t, b)
	})
}

func dial(t *testing.T, socket net.PacketConn, to net.Addr, config *tls.Config) (*quicgo.Conn, error) {
	t.Cleanup(func() { socket.Close() })
	conn, err := quicgo.DialEarly(t.Context(), socket, to, config, &quicgo.Config{MaxIdleTimeout: patience, HandshakeIdleTimeout: patience})
	if err == nil {
		t.Cleanup(func() { conn.CloseWithError(0, "") })
	}
	return conn, err
}

func (b *bed) dial(t *testing.T) (*quicgo.Conn, error) {
	socket := must(b.phone.DialContext(t.Context(), "udp", "relay:443"))
	return dial(t, socket.(net.PacketConn), socket.RemoteAddr(), b.clientTLS)
}

func must[T any](v T, err error) T {
	if err != nil {
		panic(err)
	}
	return v
}

func echo(t *testing.T, conn *quicgo.Conn, size int) {
	t.Helper()
	s, err := conn.OpenStreamSync(t.Context())
	if err != nil {
		t.Error(err)
		return
	}
	request := make([]byte, size)
	rand.Read(request)
	go func() {
		s.Write(request)
		s.Close()
	}()
	if got, err := io.ReadAll(s); err != nil || !bytes.Equal(got, request) {
		t.Errorf("%d of %d bytes came back: %v", len(got), size, err)
	}
}

func TestQuicGoGetsAPushAndEarlyDataInOneRoundTrip(t *testing.T) {
	simulate(t, 1, nil, func(t *testing.T, b *bed) {
		start := time.Now()
		got := must(io.ReadAll(must(must(b.dial(t)).AcceptUniStream(t.Context()))))
		if took := time.Since(start); string(got) != quictest.Greeting || took != trip {
			t.Errorf("the push was %q after %v", got, took)
		}
		time.Sleep(time.Second)
		start = time.Now()
		conn := must(b.dial(t))
		if echo(t, conn, 3000); time.Since(start) != trip || !conn.ConnectionState().Used0RTT {
			t.Errorf("early data came back after %v", time.Since(start))
		}
	})
}

func TestQuicGoOnABadNetwork(t *testing.T) {
	for seed := range uint64(6) {
		action := []quic.Action{quic.Accept, quic.Retry}[seed%2]
		admit := func(c *quic.ServerConfig) {
			c.Admit = func(quic.Attempt) quic.Verdict { return quic.Verdict{Action: action} }
		}
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			simulate(t, seed, admit, func(t *testing.T, b *bed) {
				b.net.SetPath("phone", simnet.Any, simnet.Path{Delay: oneWay, Jitter: oneWay / 3, Loss: 0.04, Duplicate: 0.04})
				for range 2 {
					conn := must(b.dial(t))
					var streams sync.WaitGroup
					for i := range 40 { // more than are allowed at once
						streams.Go(func() { echo(t, conn, i*i) })
					}
					echo(t, conn, 400_000) // more than the window, and enough for quic-go to update its keys
					streams.Wait()
				}
			})
		})
	}
}

func TestQuicGoReadsARefusal(t *testing.T) {
	refuse := func(c *quic.ServerConfig) {
		c.Admit = func(quic.Attempt) quic.Verdict { return quic.Verdict{Action: quic.Refuse, Reason: "overloaded"} }
	}
	simulate(t, 1, refuse, func(t *testing.T, b *bed) {
		start := time.Now()
		_, err := b.dial(t)
		refusal, ok := errors.AsType[*quicgo.TransportError](err)
		if !ok || refusal.ErrorCode != quicgo.ConnectionRefused || refusal.ErrorMessage != "overloaded" || time.Since(start) != trip {
			t.Errorf("after %v: %v", time.Since(start), err)
		}
	})
}

func TestQuicGoTurnsToVersion1(t *testing.T) {
	simulate(t, 1, nil, func(t *testing.T, b *bed) {
		socket := must(b.phone.DialContext(t.Context(), "udp", "relay:443"))
		defer socket.Close()
		config := &quicgo.Config{Versions: []quicgo.Version{quicgo.Version2, quicgo.Version1}}
		conn := must(quicgo.Dial(t.Context(), socket.(net.PacketConn), socket.RemoteAddr(), b.clientTLS, config))
		defer conn.CloseWithError(0, "")
		echo(t, conn, 10)
	})
}

func TestDrainingFinishesOpenStreamsAndRefusesNewClients(t *testing.T) {
	simulate(t, 1, nil, func(t *testing.T, b *bed) {
		b.clientTLS.ClientSessionCache = nil
		conn := must(b.dial(t))
		s := must(conn.OpenStream())
		s.Write([]byte("before"))
		time.Sleep(time.Second)
		b.Drain(time.Second)
		time.Sleep(5 * time.Second)
		if _, err := b.dial(t); err == nil {
			t.Error("a new client was accepted")
		}
		s.Write([]byte(" and after"))
		s.Close()
		if got, err := io.ReadAll(s); string(got) != "before and after" || err != nil {
			t.Errorf("%q, %v", got, err)
		}
		read := time.Now()
		<-b.stopped
		if took := time.Since(read); took < time.Second || took > time.Second+trip {
			t.Errorf("it stopped %v after the last stream", took)
		}
		<-conn.Context().Done()
		if closed, ok := errors.AsType[*quicgo.ApplicationError](context.Cause(conn.Context())); !ok || closed.ErrorCode != 0 {
			t.Errorf("the client saw %v", context.Cause(conn.Context()))
		}
	})
}

type recorder func(kind int, p []byte)

func (r recorder) Deliver(kind int, p []byte) { r(kind, p) }

func TestLettersComeInOrderAndAtOnce(t *testing.T) {
	simulate(t, 1, nil, func(t *testing.T, b *bed) {
		l, start, got := b.Loops()[0], time.Now(), make(chan string, 4)
		to := recorder(func(kind int, p []byte) { got <- fmt.Sprintf("%d %s %v", kind, p, time.Since(start)) })
		synctest.Wait()
		p := []byte("a")
		l.Post(to, 1, p)
		p[0] = 'b'
		l.Post(to, 2, p)
		l.Attend()
		time.Sleep(time.Second)
		l.Post(to, 3, []byte("c"))
		l.Post(to, 4, nil)
		l.Wake()
		for _, want := range []string{"1 a 0s", "2 b 0s", "3 c 1s", "4  1s"} {
			if got := <-got; got != want {
				t.Errorf("%q, not %q", got, want)
			}
		}
	})
}

func TestALoopWithOnlyIdleConnectionsDoesNotWake(t *testing.T) {
	simulate(t, 1, nil, func(t *testing.T, b *bed) {
		echo(t, must(b.dial(t)), 10)
		time.Sleep(time.Second)
		l, turns := b.Loops()[0], make(chan struct{}, 100)
		l.Do(func() { l.OnTurnEnd(func() { turns <- struct{}{} }) })
		if time.Sleep(patience / 2); len(turns) != 1 {
			t.Errorf("it turned %d times", len(turns))
		}
	})
}
