package front_test

import (
	"bufio"
	"bytes"
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"strings"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/quic-go/quic-go"

	"larchmere.example/blindlot/internal/base/machine"
	"larchmere.example/blindlot/internal/relay/front"
	"larchmere.example/blindlot/internal/server/hop"
	"larchmere.example/blindlot/internal/server/link"
	"larchmere.example/blindlot/internal/server/serve"
	"larchmere.example/blindlot/internal/testkit/fronttest"
	"larchmere.example/blindlot/internal/testkit/mtlstest"
	"larchmere.example/blindlot/internal/testkit/simnet"
	"larchmere.example/blindlot/internal/testkit/world"
	"larchmere.example/blindlot/internal/wire/handshake"
	"larchmere.example/blindlot/internal/wire/joint"
	"larchmere.example/blindlot/internal/wire/outer"
	"larchmere.example/blindlot/internal/wire/problem"
	"larchmere.example/blindlot/internal/wire/timing/servertiming"
)

func TestMain(m *testing.M) { world.Main(m) }

const (
	trip = 20 * time.Millisecond
	post = "POST /v1/ohttp HTTP/1.1\r\nHost: r\r\nContent-Type: message/ohttp-chunked-req\r\n"
)

func must[T any](v T, err error) T {
	if err != nil {
		panic(err)
	}
	return v
}

// A bed is a front on a simulated network and clock. The test is its gateway, and quic-go its phone.
type bed struct {
	env       serve.Env
	net       *simnet.Network
	phone     *simnet.Machine
	phoneTLS  *tls.Config
	views     slowViews
	forwarded chan *forwarded
}

// slowViews has proofs in memory only from small trees, and takes a second for any other.
type slowViews struct {
	fronttest.Relay
	fetched atomic.Bool
}

func (v *slowViews) View(size uint64, _ uint32) ([]byte, error) {
	time.Sleep(time.Second)
	v.fetched.Store(true)
	return fronttest.View(size), nil
}

func (v *slowViews) HeldView(size uint64, _ uint32) ([]byte, error) {
	if size > 100 && !v.fetched.Load() {
		return nil, errors.New("a tile is missing")
	}
	return fronttest.View(size), nil
}

// A forwarded is a request as the gateway gets it.
type forwarded struct {
	link.Stream
	body        []byte // may be read once whole is closed
	size        atomic.Int64
	whole, gone chan struct{}
	drained     chan struct{}
	left        atomic.Bool
}

func (f *forwarded) Data(_ *link.Batch, p []byte, last bool) {
	f.body = append(f.body, p...)
	if f.size.Add(int64(len(p))); last {
		close(f.whole)
	}
}

func (f *forwarded) Drained(*link.Batch) { f.drained <- struct{}{} }

func (f *forwarded) Closed(*link.Batch, *problem.Error) {
	if !f.left.Swap(true) {
		close(f.gone)
	}
}

func (f *forwarded) echo() {
	select {
	case <-f.whole:
		f.Send(nil, f.body, true)
	case <-f.gone:
	}
}

func simulate(t *testing.T, test func(*testing.T, *bed), changes ...func(*front.Server)) {
	synctest.Test(t, func(t *testing.T) {
		serverTLS, phoneTLS := mtlstest.PublicTLS(t)
		serverTLS.MinVersion, phoneTLS.NextProtos = tls.VersionTLS13, []string{handshake.Protocol}
		b := &bed{env: serve.NewEnv("relay"), net: simnet.New(1), phoneTLS: phoneTLS, forwarded: make(chan *forwarded, 64)}
		defer b.net.Close()
		b.phone = b.net.Start("phone")
		b.net.SetPath("phone", simnet.Any, simnet.Path{Delay: trip / 2})
		s := &front.Server{Views: &b.views, Gate: &b.views}
		s.Other = http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
			if r.URL.Path == "/panic" {
				panic("a handler's bug")
			}
			io.WriteString(w, strings.Repeat(r.URL.Path, 100_000))
		})
		s.OHTTP = func(phone link.Stream, _ outer.Mode, _ int64) link.Receiver {
			f := &forwarded{Stream: phone, whole: make(chan struct{}), gone: make(chan struct{}), drained: make(chan struct{}, 1)}
			b.forwarded <- f
			return f
		}
		for _, change := range changes {
			change(s)
		}
		s.Observe(b.env)
		ctx, stop := context.WithCancel(machine.With(t.Context(), b.net.Start("relay")))
		stopped := make(chan error)
		go func() { stopped <- s.Serve(ctx, "relay:443", serverTLS) }()
		defer func() {
			if stop(); <-stopped != nil {
				t.Error("the server failed")
			}
		}()
		synctest.Wait()
		test(t, b)
	})
}

// dial returns a connection that never goes idle, and that lets the relay send 64 KiB ahead.
func (b *bed) dial(t *testing.T) (*quic.Conn, error) {
	socket := must(b.phone.DialContext(t.Context(), "udp", "relay:443"))
	t.Cleanup(func() { socket.Close() })
	return quic.Dial(t.Context(), socket.(net.PacketConn), socket.RemoteAddr(), b.phoneTLS, &quic.Config{
		MaxIncomingUniStreams: -1, KeepAlivePeriod: time.Second, InitialStreamReceiveWindow: 64 << 10, MaxStreamReceiveWindow: 64 << 10,
	})
}

func (b *bed) send(t *testing.T, start string) *quic.Stream {
	s := must(must(b.dial(t)).OpenStream())
	io.WriteString(s, start)
	return s
}

// response returns a status of 0 if there is none.
func response(s io.Reader) (status int, body string) {
	resp, err := http.ReadResponse(bufio.NewReader(s), nil)
	if err != nil {
		return 0, ""
	}
	all, _ := io.ReadAll(resp.Body)
	return resp.StatusCode, string(all)
}

func takes(t *testing.T, want time.Duration, f func()) {
	t.Helper()
	began := time.Now()
	if f(); time.Since(began) < want || time.Since(began) > want+time.Second/2 {
		t.Errorf("it took %v, not %v", time.Since(began), want)
	}
}

func TestRequestsOverQUICMeanTheSameInAnyPieces(t *testing.T) {
	const malformed, chunked = `{"type":"urn:blindlot:problem:malformed"`, post + "Transfer-Encoding: chunked\r\n\r\n"
	fields := func(n int) string { return "GET /x HTTP/1.1\r\nHost: r\r\n" + strings.Repeat("a: b\r\n", n-1) }
	cases := map[string]struct {
		send   string
		status int
		body   string
	}{
		"a length":           {post + "Content-Length: 4\r\n\r\nabcd", 200, "abcd"},
		"no body":            {post + "Content-Length: 0\r\n\r\n", 200, ""},
		"more than that":     {post + "Content-Length: 2\r\n\r\nab" + post + "Content-Length: 1\r\n\r\nc", 200, "ab"},
		"chunks":             {chunked + "1;a=b\r\ne\r\n2\r\nfg\r\n0\r\nA: b\r\n\r\n", 200, "efg"},
		"continue":           {post + "Expect: 100-continue\r\nContent-Length: 2\r\n\r\nab", 100, ""},
		"a view":             {"GET /v1/view?size=7 HTTP/1.1\r\nHost: r\r\n\r\n", 200, string(fronttest.View(7))},
		"bare line feeds":    {"\r\nGET /x HTTP/1.1\nHost: r\n\n", 200, strings.Repeat("/x", 100_000)},
		"128 fields":         {fields(128) + "\r\n", 200, strings.Repeat("/x", 100_000)},
		"129 fields":         {fields(129) + "\r\n", 400, malformed},
		"fields without end": {fields(400), 400, malformed},
		"a long field":       {post + "A: " + strings.Repeat("b", 33<<10) + "\r\n\r\n", 400, malformed},
		"nothing":            {"", 400, malformed},
		"half a head":        {post, 400, malformed},
		"half a body":        {post + "Content-Length: 4\r\n\r\nab", 400, malformed},
		"no last chunk":      {chunked + "1\r\ne\r\n", 400, malformed},
		"a bad chunk":        {chunked + "zz\r\n", 400, malformed},
		"an endless trailer": {chunked + "0\r\n" + strings.Repeat("A: b\r\n", 1000) + "\r\n", 400, malformed},
		"both framings":      {post + "Content-Length: 5\r\nTransfer-Encoding: chunked\r\n\r\n0\r\n\r\n", 400, malformed},
		"no host":            {"GET /x HTTP/1.1\r\n\r\n", 400, malformed},
		"wrong type":         {"POST /v1/ohttp HTTP/1.1\r\nHost: r\r\nContent-Length: 2\r\n\r\nab", 400, malformed},
		"too large":          {post + "Content-Length: 99000000\r\n\r\nab", 413, ""},
		"a handler panics":   {"GET /panic HTTP/1.1\r\nHost: r\r\n\r\n", 0, ""},
	}
	simulate(t, func(t *testing.T, b *bed) {
		conn := must(b.dial(t))
		for name, c := range cases {
			for _, piece := range []int{len(c.send), 1 + len(c.send)/100} {
				s := must(conn.OpenStreamSync(t.Context())) // which shows too that each gives its place back
				for rest := c.send; rest != ""; rest = rest[min(piece, len(rest)):] {
					io.WriteString(s, rest[:min(piece, len(rest))])
					time.Sleep(time.Millisecond)
				}
				s.Close()
				if time.Sleep(time.Second); len(b.forwarded) > 0 {
					(<-b.forwarded).echo()
				}
				status, body := response(s)
				if status != c.status || !strings.HasPrefix(body, c.body) || status == 200 && body != c.body || len(b.forwarded) > 0 {
					t.Errorf("%s, in pieces of %d: got %d %.80q", name, piece, status, body)
				}
				io.Copy(io.Discard, s)
			}
		}
	})
}

func TestARequestThatStallsOrTricklesIsRefused(t *testing.T) {
	const upload = post + "Content-Length: 1000000\r\n\r\na"
	for name, c := range map[string]struct {
		start   string
		trickle bool
		lasts   time.Duration
	}{
		"a head stalls":   {post, false, hop.StallTime},
		"a head trickles": {post, true, hop.StallTime},
		"a body stalls":   {upload, false, hop.StallTime},
		"a body trickles": {upload, true, 30 * time.Second},
	} {
		t.Run(name, func(t *testing.T) {
			simulate(t, func(t *testing.T, b *bed) {
				s, stopped := b.send(t, c.start), make(chan struct{})
				go func() {
					defer close(stopped)
					for err := error(nil); c.trickle && err == nil; time.Sleep(time.Second) {
						_, err = s.Write([]byte("a"))
					}
				}()
				takes(t, c.lasts, func() {
					if status, _ := response(s); status != http.StatusBadRequest {
						t.Errorf("status %d", status)
					}
				})
				if <-stopped; c.start == upload {
					<-(<-b.forwarded).gone
				}
			})
		})
	}
}

func TestAHeldUploadStopsWithinAWindow(t *testing.T) {
	simulate(t, func(t *testing.T, b *bed) {
		const size = 4 * handshake.Window
		s := b.send(t, fmt.Sprint(post, "Content-Length: ", size, "\r\n\r\n"))
		f := <-b.forwarded
		f.Release(nil) // the two may come in either order
		f.Hold()
		f.Hold()
		go s.Write(make([]byte, size))
		if time.Sleep(5 * time.Second); f.size.Load() > handshake.Window {
			t.Errorf("%d bytes came", f.size.Load())
		}
		time.Sleep(2 * hop.StallTime) // The gateway's slowness is not the phone's.
		f.Release(nil)
		select {
		case <-f.whole:
		case <-f.gone:
			t.Error("the upload was dropped")
		}
		s.CancelRead(0)
	})
}

func TestASlowReaderHoldsItsGatewayBackAndOneThatStopsIsDropped(t *testing.T) {
	simulate(t, func(t *testing.T, b *bed) {
		s := b.send(t, post+"Content-Length: 0\r\n\r\n")
		f := <-b.forwarded
		fill := func() (sent int64) {
			for congested := false; !congested; time.Sleep(time.Millisecond) {
				congested = f.Send(nil, make([]byte, 1000), false)
				if sent += 1000; sent > 200_000 {
					t.Fatal("the gateway is never told to pause")
				}
			}
			return sent
		}
		for range 3 {
			sent := fill()
			if time.Sleep(hop.StallTime / 2); len(f.drained) > 0 {
				t.Fatal("the gateway goes on, though the phone has read nothing")
			}
			must(io.CopyN(io.Discard, s, sent))
			<-f.drained
		}
		fill()
		began := time.Now()
		if <-f.gone; time.Since(began) > 2*hop.StallTime {
			t.Errorf("the answer was held for %v", time.Since(began))
		}
	})
}

func TestAPhoneThatIsCutOffIsDroppedInTime(t *testing.T) {
	simulate(t, func(t *testing.T, b *bed) {
		b.send(t, post+"Content-Length: 0\r\n\r\n")
		f := <-b.forwarded
		time.Sleep(3 * trip)
		b.net.SetPath("phone", simnet.Any, simnet.Path{Cut: true})
		f.Send(nil, []byte("a"), false)
		takes(t, servertiming.PhoneSilence, func() { <-f.gone })
	})
}

func TestOnlyARequestThatNeedsTheLogWaitsForIt(t *testing.T) {
	simulate(t, func(t *testing.T, b *bed) {
		conn, body := must(b.dial(t)), strings.Repeat("0123456789", 500)
		time.Sleep(time.Second)
		ask := func(size uint64) func() {
			s := must(conn.OpenStream())
			fmt.Fprintf(s, "%s%s: %s\r\nContent-Length: %d\r\n\r\n%s", post, joint.Field, joint.Ask{Size: size}, len(body), body)
			s.Close()
			return func() {
				(<-b.forwarded).echo()
				if _, got := response(s); got != string(joint.AppendView(nil, fronttest.View(size)))+body {
					t.Errorf("from size %d it got %.80q", size, got)
				}
			}
		}
		began, old, recent := time.Now(), ask(1000), ask(7)
		if recent(); time.Since(began) > 2*trip {
			t.Errorf("the other took %v", time.Since(began))
		}
		old()
	})
}

func TestAFirstByteWaitsForNoTurn(t *testing.T) {
	simulate(t, func(t *testing.T, b *bed) {
		s := b.send(t, post+"Content-Length: 1\r\n\r\na")
		began := time.Now()
		(<-b.forwarded).echo()
		if response(s); time.Since(began) != trip {
			t.Errorf("it took %v", time.Since(began))
		}
	})
}

func TestFailedHandshakesAreCountedByTheirReason(t *testing.T) {
	overTCP := func(t *testing.T, b *bed) net.Conn {
		c := must(b.phone.DialContext(t.Context(), "tcp", "relay:443"))
		t.Cleanup(func() { c.Close() })
		return c
	}
	says := func(words string) func(*testing.T, *bed) {
		return func(t *testing.T, b *bed) { io.WriteString(overTCP(t, b), words) }
	}
	for _, c := range []struct {
		want string
		do   func(*testing.T, *bed)
	}{
		{"proxy_protocol tcp", says("PROXY TCP4 192.0.2.1 192.0.2.2 1 443\r\n")},
		{"proxy_protocol tcp", says("\r\n\r\n\x00\r\nQUIT\n")},
		{"not_tls tcp", says("GET / HTTP/1.1\r\n\r\n")},
		{"timeout tcp", says("\x16")},
		{"client_left tcp", func(t *testing.T, b *bed) { overTCP(t, b).Close() }},
		{"certificate_refused tcp", func(t *testing.T, b *bed) {
			b.phoneTLS.ServerName = "another.invalid"
			tls.Client(overTCP(t, b), b.phoneTLS).Handshake()
		}},
		{"incompatible tcp", func(t *testing.T, b *bed) {
			tls.Client(overTCP(t, b), &tls.Config{ServerName: "r", MaxVersion: tls.VersionTLS12}).Handshake()
		}},
		{"certificate_refused quic", func(t *testing.T, b *bed) {
			b.phoneTLS.ServerName = "another.invalid"
			b.dial(t)
		}},
		{"incompatible quic", func(t *testing.T, b *bed) {
			b.phoneTLS.NextProtos = []string{"h3"}
			b.dial(t)
		}},
		{"", func(t *testing.T, b *bed) { must(b.dial(t)) }},
	} {
		simulate(t, func(t *testing.T, b *bed) {
			c.do(t, b)
			time.Sleep(11 * time.Second)
			var got bytes.Buffer
			for _, family := range must(b.env.Metrics.Gather()) {
				for _, m := range family.GetMetric() {
					if family.GetName() == "blindlot_relay_handshake_failures_total" && m.GetCounter().GetValue() > 0 {
						fmt.Fprint(&got, m.GetLabel()[0].GetValue(), " ", m.GetLabel()[1].GetValue())
					}
				}
			}
			if got.String() != c.want {
				t.Errorf("counted %q, want %q", got.String(), c.want)
			}
		})
	}
}

// The race detector sees whether the loop and the link's reader share anything here.
func TestAPhoneMayLeaveWhileALinksReaderHasAChunkForIt(t *testing.T) {
	simulate(t, func(t *testing.T, b *bed) {
		s := b.send(t, post+"Content-Length: 0\r\n\r\n")
		f := <-b.forwarded
		time.Sleep(4 * trip)
		s.CancelRead(0)
		time.Sleep(trip / 2)
		var batch link.Batch
		f.Send(&batch, []byte("chunk"), false)
		select {
		case <-f.gone:
		case <-time.After(trip):
			t.Error("the gateway is not told")
		}
		batch.Flush()
	})
}
