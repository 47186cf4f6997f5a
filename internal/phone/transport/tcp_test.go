package transport

import (
	"bufio"
	"bytes"
	"context"
	"crypto/tls"
	"crypto/x509"
	"errors"
	"io"
	"log"
	"net"
	"net/http"
	"net/http/httptest"
	"net/url"
	"regexp"
	"strings"
	"sync/atomic"
	"testing"
	"testing/iotest"
	"time"

	"larchmere.example/blindlot/internal/server/hop"
	"larchmere.example/blindlot/internal/testkit/fronttest"
	"larchmere.example/blindlot/internal/testkit/known"
	"larchmere.example/blindlot/internal/testkit/simhost"
	"larchmere.example/blindlot/internal/wire/outer"
	"larchmere.example/blindlot/internal/wire/timing"
)

// stock starts net/http's server, and a phone that trusts it.
func stock(t *testing.T, config *tls.Config, h http.HandlerFunc) (*httptest.Server, *phone, *url.URL) {
	server := simhost.NewUnstartedServer(t, h)
	server.TLS = config
	server.StartTLS()
	t.Cleanup(server.Close)
	roots := x509.NewCertPool()
	roots.AddCert(server.Certificate())
	u, _ := url.Parse(server.URL)
	return server, newPhone(t, &fronttest.Party{Roots: roots}), u
}

func echo(w http.ResponseWriter, r *http.Request) {
	body, _ := io.ReadAll(r.Body)
	w.Write(body)
}

func TestAStockServerIsServedOnOneConnectionAndLeavesNoTicket(t *testing.T) {
	simhost.Run(t, func(t *testing.T) {
		_, p, u := stock(t, &tls.Config{CurvePreferences: []tls.CurveID{tls.X25519}}, func(w http.ResponseWriter, r *http.Request) {
			if r.UserAgent() != UserAgent || r.TLS.DidResume {
				w.WriteHeader(http.StatusForbidden)
			}
			echo(w, r)
		})
		for _, size := range []int{0, 1, recordSize - 600, recordSize, 1 << 20} {
			body := random(size)
			p.try(post(t.Context(), u, bytes.NewReader(body), Options{})).want(t, body)
		}
		if p.tcpDials.Load() != 1 || p.tickets() != 0 {
			t.Errorf("%d connections, and %d tickets", p.tcpDials.Load(), p.tickets())
		}
	})
}

func TestAProxyCarriesEverythingOverTCP(t *testing.T) {
	simhost.Run(t, func(t *testing.T) {
		party := fronttest.NewParty(t)
		r, p := party.Start(t), newPhone(t, party)
		proxy := simhost.NewServer(t, http.HandlerFunc(func(w http.ResponseWriter, req *http.Request) {
			if req.Method != http.MethodConnect || req.Host != r.Addr || req.Header.Get("Proxy-Authorization") != "Basic YTpi" {
				w.WriteHeader(http.StatusProxyAuthRequired)
				return
			}
			far, _ := r.Socket("tcp")
			near, _, _ := http.NewResponseController(w).Hijack()
			defer far.Close()
			io.WriteString(near, "HTTP/1.1 200 OK\r\n\r\n")
			go io.Copy(near, far)
			io.Copy(far, near)
		}))
		defer proxy.Close()
		via, _ := url.Parse(proxy.URL)
		p.config.Proxy = http.ProxyURL(via)
		view := get(t.Context(), r.URL("/v1/view?size=3"), Options{Urgent: true, AcceptPush: true})
		if got := p.try(view); !Unsent(got.err) || !strings.Contains(got.err.Error(), "Proxy Authentication Required") {
			t.Errorf("with no password: %v", got.err)
		}
		via.User = url.UserPassword("a", "b")
		p.try(view).want(t, fronttest.View(3))
		if p.udpDials.Load() > 0 {
			t.Error("the phone went round its proxy")
		}
	})
}

// A question's upload starts beside the request for its bundle, and neither waits for the other.
func TestABodyTakesAConnectionOfItsOwnBesideAnOpenRequest(t *testing.T) {
	simhost.Run(t, func(t *testing.T) {
		party := fronttest.NewParty(t)
		r, p := party.Start(t), newPhone(t, party)
		p.Connect(t.Context(), r.URL(""))
		eventually(t, func() bool { return p.tickets() == 1 })
		brief := p.start(post(t.Context(), r.URL(outer.Path), strings.NewReader("bundle"), urgent))
		bundle := <-r.Exchanges
		p.sendsEarly(r, 5000)
		bundle.Send(nil, bundle.Body, true)
		(<-brief).want(t, []byte("bundle"))
	})
}

func TestEachPieceOfABodyLeavesAtOnceAndHeartbeatsComeMeanwhile(t *testing.T) {
	simhost.Run(t, func(t *testing.T) {
		party := fronttest.NewParty(t)
		r := party.Start(t)
		r.Echo(t)
		for name, via := range map[string]http.RoundTripper{"ours": newPhone(t, party), "net/http": standard(t, party)} {
			for _, o := range []Options{urgent, {}} {
				var beats atomic.Int64
				o.Heartbeat = func() { beats.Add(1) }
				body, tail := io.Pipe()
				go func() {
					io.WriteString(tail, "early ")
					eventually(t, func() bool { return beats.Load() >= 3 })
					io.WriteString(tail, "key")
					tail.Close()
				}()
				resp, err := via.RoundTrip(sized(post(t.Context(), r.URL(outer.Path), body, o), len("early key")))
				if err != nil {
					t.Fatal(err)
				}
				if got, err := io.ReadAll(resp.Body); string(got) != "early key" {
					t.Errorf("%s: %q, %v", name, got, err)
				}
				resp.Body.Close()
			}
		}
	})
}

func TestTheCallerAloneRepeatsARequestWhoseKeptConnectionHasDied(t *testing.T) {
	simhost.Run(t, func(t *testing.T) {
		var drop atomic.Bool
		_, p, u := stock(t, nil, func(w http.ResponseWriter, r *http.Request) {
			if drop.Swap(false) {
				panic(http.ErrAbortHandler)
			}
			echo(w, r)
		})
		for range 2 {
			p.try(get(t.Context(), u, Options{})).want(t, nil)
			drop.Store(true)
			got := p.try(post(t.Context(), u, strings.NewReader("once"), Options{}))
			if replaced, ok := errors.AsType[Replaced](got.err); !ok || replaced.ByTCP || Unsent(got.err) {
				t.Errorf("a kept connection that died: %q, %v", got.body, got.err)
			}
			drop.Store(true)
			got = p.try(post(t.Context(), u, strings.NewReader("again"), Options{}))
			if _, replaced := errors.AsType[Replaced](got.err); replaced || got.err == nil {
				t.Errorf("a new connection that died: %q, %v", got.body, got.err)
			}
		}
	})
}

func TestAConnectionEndsWithItsServerOrItsTime(t *testing.T) {
	simhost.Run(t, func(t *testing.T) {
		server, p, u := stock(t, nil, echo)
		p.try(get(t.Context(), u, Options{})).want(t, nil)
		if !p.Connected(u) {
			t.Fatal("no connection was kept")
		}
		server.CloseClientConnections()
		eventually(t, func() bool { return !p.Connected(u) })
		p.try(get(t.Context(), u, Options{})).want(t, nil)
		p.slept.Add(int64(2 * timing.PhoneIdleTCP))
		if p.Connected(u) {
			t.Error("a connection outlasted the phone's sleep")
		}
	})
}

type closeCounter struct {
	io.Reader
	closed atomic.Int64
}

func (c *closeCounter) Close() error { c.closed.Add(1); return nil }

func TestABodyIsClosedOnceAndItsFaultsAreReported(t *testing.T) {
	simhost.Run(t, func(t *testing.T) {
		party := fronttest.NewParty(t)
		r, p := party.Start(t), newPhone(t, party)
		r.Echo(t)
		u := r.URL(outer.Path)
		errDisk := errors.New("disk")
		for _, o := range []Options{urgent, {}} {
			for name, c := range map[string]struct {
				body   io.Reader
				length int64
				scheme string
				want   string
			}{
				"good":      {body: strings.NewReader("abc"), length: 3},
				"short":     {body: strings.NewReader("abc"), length: 4, want: "stated 4 bytes|ContentLength=4 with"},
				"long":      {body: strings.NewReader("abc"), length: 2, want: "stated 2 bytes"},
				"failing":   {body: iotest.ErrReader(errDisk), length: 3, want: "disk"},
				"no length": {body: strings.NewReader("abc"), want: "no stated length"},
				"not https": {body: strings.NewReader("abc"), scheme: "http", want: "not an https URL"},
			} {
				if name == "long" && !o.Urgent {
					continue // net/http sends the stated bytes before it looks for more, so the response may come first.
				}
				body := &closeCounter{Reader: c.body}
				req := post(t.Context(), u, body, o)
				req.ContentLength = c.length
				if c.scheme != "" {
					req.URL.Scheme = c.scheme
				}
				got := p.try(req)
				if (got.err == nil) != (c.want == "") || got.err != nil && !regexp.MustCompile(c.want).MatchString(got.err.Error()) {
					t.Errorf("%s, urgent %v: %v", name, o.Urgent, got.err)
				}
				eventually(t, func() bool { return body.closed.Load() == 1 })
			}
		}
	})
}

func TestARefusalInTheMiddleOfAnUploadIsRead(t *testing.T) {
	simhost.Run(t, func(t *testing.T) {
		party := fronttest.NewParty(t)
		r := party.Start(t)
		for _, o := range []Options{urgent, {}} {
			p := newPhone(t, party)
			body, tail := io.Pipe()
			req := post(t.Context(), r.URL(outer.Path), body, o)
			req.ContentLength = hop.MaxRequest + 1
			if got := p.try(req); got.err != nil || got.StatusCode != http.StatusRequestEntityTooLarge {
				t.Fatalf("%+v", got)
			}
			eventually(t, func() bool { _, err := tail.Write([]byte("x")); return err != nil })
		}
	})
}

// canned is a channel whose server sends fixed bytes.
type canned struct {
	io.Writer
	io.Reader
	released []outcome
}

func (*canned) endRequest()         {}
func (c *canned) release(o outcome) { c.released = append(c.released, o) }

// Whatever a server sends, the exchange ends once, reads a bounded head, and agrees with net/http.
func FuzzResponse(f *testing.F) {
	f.Add("HTTP/1.1 102 Processing\r\n\r\nHTTP/1.1 200 OK\r\nTransfer-Encoding: chunked\r\n\r\n1\r\na\r\n0\r\n\r\n")
	f.Add("HTTP/1.1 200 OK\r\nBlindlot-Pushed: ?1\r\nContent-Length: 3\r\n\r\nab")
	f.Add("HTTP/1.1 101 Switching\r\n\r\n")
	f.Add("HTTP/1.1 200 OK\r\n" + strings.Repeat("A: b\r\n", 20_000) + "\r\n")
	f.Add(strings.Repeat("HTTP/1.1 100 Continue\r\n\r\n", 5000) + "HTTP/1.1 204 None\r\n\r\n")
	f.Fuzz(func(t *testing.T, sent string) {
		from := strings.NewReader(sent)
		ch := &canned{Writer: io.Discard, Reader: from}
		resp, err := newRequest(get(t.Context(), &url.URL{Scheme: "https", Host: "r"}, Options{})).exchange(t.Context(), ch)
		if read := len(sent) - from.Len(); read > maxHead {
			t.Errorf("read %d bytes of head", read)
		}
		if err == nil {
			var body []byte
			body, err = io.ReadAll(resp.Body)
			resp.Body.Close()
			if Pushed(resp) || err == nil && !bytes.Equal(body, finalBody(sent)) {
				t.Errorf("got %v with %q", resp, body)
			}
		}
		if len(ch.released) != 1 || (ch.released[0] == broken) != (err != nil) {
			t.Errorf("released as %v after %v", ch.released, err)
		}
	})
}

func finalBody(sent string) []byte {
	for in := bufio.NewReader(strings.NewReader(sent)); ; {
		resp, err := http.ReadResponse(in, nil)
		if err != nil {
			return nil
		}
		if resp.StatusCode >= http.StatusOK {
			body, _ := io.ReadAll(resp.Body)
			return body
		}
	}
}

// net/http would hand over the socket, and no longer end a read of it when the request is given up.
func TestAServerCannotSwitchProtocols(t *testing.T) {
	simhost.Run(t, func(t *testing.T) {
		_, p, u := stock(t, nil, func(w http.ResponseWriter, _ *http.Request) {
			conn, _, _ := http.NewResponseController(w).Hijack()
			defer conn.Close()
			io.WriteString(conn, "HTTP/1.1 101 Switching Protocols\r\nConnection: upgrade\r\nUpgrade: other\r\n\r\n")
		})
		if got := p.try(get(t.Context(), u, Options{})); !errors.Is(got.err, errUpgraded) || p.Connected(u) {
			t.Errorf("got %v", got.err)
		}
	})
}

func TestBytesAfterAResponseAreNotTakenForTheNext(t *testing.T) {
	simhost.Run(t, func(t *testing.T) {
		conns := make(chan net.Conn, 2)
		_, p, u := stock(t, nil, func(w http.ResponseWriter, _ *http.Request) {
			conn, _, _ := http.NewResponseController(w).Hijack()
			conns <- conn
			io.WriteString(conn, "HTTP/1.1 200 OK\r\nContent-Length: 1\r\n\r\naHTTP/1.1 200 OK\r\nContent-Length: 1\r\n\r\nb")
		})
		for range 2 {
			p.try(get(t.Context(), u, Options{})).want(t, []byte("a"))
			defer (<-conns).Close()
		}
	})
}

// A writerFunc is an io.Writer.
type writerFunc func([]byte)

func (f writerFunc) Write(p []byte) (int, error) { f(p); return len(p), nil }

func TestKnownIssueBytesAfterAResponseReachTheStandardLogger(t *testing.T) {
	simhost.Run(t, func(t *testing.T) {
		var logged atomic.Bool
		defer log.SetOutput(log.Writer())
		log.SetOutput(writerFunc(func(line []byte) { logged.CompareAndSwap(false, strings.Contains(string(line), "a server's words")) }))
		_, p, u := stock(t, nil, func(w http.ResponseWriter, _ *http.Request) {
			conn, _, _ := http.NewResponseController(w).Hijack()
			defer conn.Close()
			io.WriteString(conn, "HTTP/1.1 200 OK\r\nContent-Length: 0\r\n\r\na server's words")
		})
		p.try(get(t.Context(), u, Options{})).want(t, nil)
		known.Issue(t, logged.Load(), "net/http logs what follows a response")
	})
}

// A QUIC connection that fails at once may leave the pool before TCP is connected.
func TestTheStandbyIsKeptUnlessTheNetworkHasChanged(t *testing.T) {
	simhost.Run(t, func(t *testing.T) {
		party := fronttest.NewParty(t)
		r := party.Start(t, func(r *fronttest.Relay) { r.TCPOnly = true })
		for _, changed := range []bool{false, true} {
			p := newPhone(t, party)
			pooled := func() int {
				p.Transport.mu.Lock()
				defer p.Transport.mu.Unlock()
				p.prune()
				return len(p.conns)
			}
			p.config.Dial = func(ctx context.Context, network, addr string) (net.Conn, error) {
				if network == "udp" {
					return nil, net.ErrClosed
				}
				for pooled() > 0 {
					time.Sleep(time.Millisecond)
				}
				if changed {
					p.NetworkChanged()
				}
				return p.dial(ctx, network, addr)
			}
			p.try(get(t.Context(), r.URL("/v1/view"), urgent)).want(t, fronttest.View(0))
			if ticket, kept := p.tickets() == 1, p.Connected(r.URL("")); ticket == changed || kept == changed {
				t.Errorf("network changed %v: has a ticket %v, and a connection %v", changed, ticket, kept)
			}
		}
	})
}
