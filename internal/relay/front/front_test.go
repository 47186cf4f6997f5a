package front

import (
	"bufio"
	"bytes"
	"context"
	"crypto/rand"
	"crypto/tls"
	"crypto/x509"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"net/http"
	"net/netip"
	"os"
	"strings"
	"sync"
	"testing"
	"time"

	"larchmere.example/blindlot/internal/server/link"
	"larchmere.example/blindlot/internal/testkit/mtlstest"
	"larchmere.example/blindlot/internal/wire/outer"
	"larchmere.example/blindlot/internal/wire/problem"
	"larchmere.example/blindlot/internal/wire/refusal"
)

// echo answers, a little later, with the request in two parts.
type echo struct {
	phone link.Stream
	body  []byte
}

func (e *echo) Data(_ *link.Batch, p []byte, last bool) {
	if e.body = append(e.body, p...); string(e.body) == "now" {
		e.phone.Send(nil, e.body, true)
	} else if last && bytes.HasPrefix(e.body, []byte("drip")) {
		go e.drip()
	} else if last && string(e.body) != "never" {
		time.AfterFunc(5*time.Millisecond, func() {
			e.phone.Send(nil, e.body[:len(e.body)/2], false)
			if string(e.body) == "cut" {
				e.phone.Reset(nil, problem.New(problem.Unavailable, "cut"))
			}
			e.phone.Send(nil, e.body[len(e.body)/2:], true)
		})
	}
}

// drip answers in pieces of many sizes, so that some are left to the writers and some are not.
func (e *echo) drip() {
	for rest, i := e.body, 0; len(rest) > 0; i++ {
		n := min(len(rest), 1+i*i%(maxLater+500))
		e.phone.Send(nil, rest[:n], n == len(rest))
		if rest = rest[n:]; i%7 == 0 {
			time.Sleep(100 * time.Microsecond)
		}
	}
}

func (*echo) Drained(*link.Batch)                {}
func (*echo) Closed(*link.Batch, *problem.Error) {}

type openGate struct{}

func (openGate) Handshake(netip.Addr, refusal.Priority, time.Duration) (paid bool, wait int, ok bool) {
	return false, 0, true
}
func (openGate) Connection(func() time.Duration, func() (netip.Addr, refusal.Priority)) (paid, ok bool) {
	return false, true
}
func (openGate) Admit(netip.Addr, refusal.Priority, bool) (wait int, ok bool) { return 0, true }
func (openGate) Read(netip.Addr, refusal.Priority, bool) (wait int, ok bool)  { return 0, true }
func (openGate) Step(netip.Addr) (wait int, ok bool)                          { return 0, true }

var big = bytes.Repeat([]byte("0123456789"), 300_000)

func start(t testing.TB, protocols ...string) (dial func() (*tls.Conn, *bufio.Reader)) {
	return startServer(t, new(Server), protocols...)
}

func startServer(t testing.TB, s *Server, protocols ...string) (dial func() (*tls.Conn, *bufio.Reader)) {
	party, addr := mtlstest.New(t), mtlstest.FreeAddr(t)
	certPEM, keyPEM, err := party.IssuePublic([]string{"127.0.0.1"}, time.Hour)
	if err != nil {
		t.Fatal(err)
	}
	cert, _ := tls.X509KeyPair(certPEM, keyPEM)
	*s = Server{
		Origins: s.Origins,
		Gate:    openGate{},
		OHTTP:   func(phone link.Stream, _ outer.Mode, _ int64) link.Receiver { return &echo{phone: phone} },
		Other: http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
			switch r.URL.Path {
			case "/big":
				w.Write(big)
			case "/panic":
				panic("a handler's bug")
			default:
				io.WriteString(w, r.URL.Path)
			}
		}),
	}
	ctx, stop := context.WithCancel(context.Background())
	done := make(chan error)
	go func() { done <- s.Serve(ctx, addr, &tls.Config{Certificates: []tls.Certificate{cert}}) }()
	t.Cleanup(func() {
		stop()
		if err := <-done; err != nil {
			t.Error(err)
		}
	})
	roots := x509.NewCertPool()
	roots.AppendCertsFromPEM(party.CertPEM)
	return func() (*tls.Conn, *bufio.Reader) {
		for {
			if c, err := tls.Dial("tcp", addr, &tls.Config{RootCAs: roots, NextProtos: protocols}); err == nil {
				c.SetDeadline(time.Now().Add(time.Minute))
				return c, bufio.NewReader(c)
			}
			time.Sleep(time.Millisecond)
		}
	}
}

const post = "POST /v1/ohttp HTTP/1.1\r\nHost: r\r\nContent-Type: message/ohttp-chunked-req\r\n"

func TestRequestsAsTheyComeOverTheWire(t *testing.T) {
	dial := start(t)
	type reply struct {
		status int
		body   string
	}
	malformed := []reply{{http.StatusBadRequest, `{"type":"urn:blindlot:problem:malformed"`}}
	for name, c := range map[string]struct {
		send   string
		want   []reply
		closes bool
	}{
		"pipelined": {
			send: post + "Content-Length: 4\r\n\r\nabcdGET /x HTTP/1.1\r\nHost: r\r\n\r\n" + post + "Transfer-Encoding: chunked\r\n\r\n1\r\ne\r\n2\r\nfg\r\n0\r\n\r\n",
			want: []reply{{200, "abcd"}, {200, "/x"}, {200, "efg"}},
		},
		"continue":           {send: post + "Expect: 100-continue\r\nContent-Length: 2\r\n\r\nab", want: []reply{{100, ""}, {200, "ab"}}},
		"large response":     {send: "GET /big HTTP/1.1\r\nHost: r\r\n\r\n", want: []reply{{200, string(big)}}},
		"a body is skipped":  {send: "PUT /a HTTP/1.1\r\nHost: r\r\nContent-Length: 19\r\n\r\nGET /b HTTP/1.1\r\n\r\nGET /c HTTP/1.1\r\nHost: r\r\n\r\n", want: []reply{{200, "/a"}, {200, "/c"}}},
		"close":              {send: post + "Connection: close\r\nContent-Length: 2\r\n\r\nab", want: []reply{{200, "ab"}}, closes: true},
		"old check":          {send: "GET /x HTTP/1.0\r\n\r\n", want: []reply{{200, "/x"}}, closes: true},
		"close at once":      {send: post + "Connection: close\r\nContent-Length: 3\r\n\r\nnow", want: []reply{{200, "now"}}, closes: true},
		"stray line break":   {send: post + "Content-Length: 2\r\n\r\nab\r\n", want: []reply{{200, "ab"}}},
		"both framings":      {send: post + "content-LENGTH: 3\r\n" + strings.Repeat("A: b\r\n", 500) + "Transfer-Encoding: chunked\r\n\r\n0\r\n\r\n", want: malformed, closes: true},
		"length in a body":   {send: post + "Transfer-Encoding: chunked\r\n\r\n10\r\n\ncontent-length:\r\n0\r\n\r\n", want: []reply{{200, "\ncontent-length:"}}},
		"space before colon": {send: post + "Content-Length : 28\r\n\r\nGET /b HTTP/1.1\r\nHost: r\r\n\r\n", want: malformed, closes: true},
		"unknown coding":     {send: post + "Transfer-Encoding: gzip\r\n\r\n", want: malformed, closes: true},
		"no host":            {send: "GET /x HTTP/1.1\r\n\r\n", want: malformed, closes: true},
		"a URL and no host":  {send: "GET https://r/x HTTP/1.1\r\n\r\n", want: malformed, closes: true},
		"128 fields":         {send: "GET /x HTTP/1.1\r\nHost: r\r\n" + strings.Repeat("a: b\r\n", 127) + "\r\n", want: []reply{{200, "/x"}}},
		"129 fields":         {send: "GET /x HTTP/1.1\r\nHost: r\r\n" + strings.Repeat("a: b\r\n", 128) + "\r\n", want: malformed, closes: true},
		"fields without end": {send: "GET /x HTTP/1.1\r\nHost: r\r\n" + strings.Repeat("a: b\r\n", 400), want: malformed, closes: true},
		"bad host":           {send: "GET /x HTTP/1.1\r\nHost: a b\r\n\r\n", want: malformed, closes: true},
		"another version":    {send: "GET /x HTTP/2.0\r\nHost: r\r\n\r\n", want: malformed, closes: true},
		"a handler panics":   {send: "GET /panic HTTP/1.1\r\nHost: r\r\n\r\n", closes: true},
		"not HTTP":           {send: "hello\r\n\r\n", want: malformed, closes: true},
		"two lengths":        {send: post + "Content-Length: 1\r\nContent-Length: 2\r\n\r\nab", want: malformed, closes: true},
		"endless head":       {send: post + strings.Repeat("A: b\r\n", 10_000), want: malformed, closes: true},
		"bad chunk":          {send: post + "Transfer-Encoding: chunked\r\n\r\nzz\r\n", want: malformed, closes: true},
		"wrong type":         {send: "POST /v1/ohttp HTTP/1.1\r\nHost: r\r\nContent-Length: 2\r\n\r\nab", want: malformed, closes: true},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			conn, in := dial()
			defer conn.Close()
			io.WriteString(conn, c.send)
			for _, want := range c.want {
				resp, err := http.ReadResponse(in, nil)
				if err != nil {
					t.Fatal(err)
				}
				body, err := io.ReadAll(resp.Body)
				if err != nil || resp.StatusCode != want.status || !strings.HasPrefix(string(body), want.body) {
					t.Fatalf("got %d %.80q, %v", resp.StatusCode, body, err)
				}
			}
			if !c.closes {
				io.WriteString(conn, "GET /again HTTP/1.1\r\nHost: r\r\n\r\n")
			}
			if resp, err := http.ReadResponse(in, nil); (err != nil) != c.closes || errors.Is(err, os.ErrDeadlineExceeded) {
				t.Errorf("afterwards: %v", err)
			} else if err == nil && resp.StatusCode != http.StatusOK {
				t.Errorf("afterwards: status %d", resp.StatusCode)
			}
		})
	}
}

func TestChunksKeepTheirOrder(t *testing.T) {
	dial := start(t)
	var phones sync.WaitGroup
	defer phones.Wait()
	for range 40 {
		phones.Go(func() {
			conn, in := dial()
			defer conn.Close()
			for range 2 {
				body := "drip" + strings.Repeat(rand.Text(), 8000)
				fmt.Fprintf(conn, "%sContent-Length: %d\r\n\r\n%s", post, len(body), body)
				resp, err := http.ReadResponse(in, nil)
				if err != nil {
					t.Error(err)
					return
				}
				if got, err := io.ReadAll(resp.Body); err != nil || string(got) != body {
					t.Errorf("%d bytes of %d came back, or out of order: %v", len(got), len(body), err)
				}
			}
		})
	}
}

func TestAnAnswerThatIsCutDoesNotLookWhole(t *testing.T) {
	conn, in := start(t)()
	defer conn.Close()
	io.WriteString(conn, post+"Content-Length: 3\r\n\r\ncut")
	resp, err := http.ReadResponse(in, nil)
	if err != nil {
		t.Fatal(err)
	}
	if body, err := io.ReadAll(resp.Body); string(body) != "c" || !errors.Is(err, io.ErrUnexpectedEOF) {
		t.Errorf("got %q, %v", body, err)
	}
}

func TestTheLongestIdleConnectionMakesRoom(t *testing.T) {
	s := new(Server)
	dial := startServer(t, s)
	answers := func(conn *tls.Conn, in *bufio.Reader) bool {
		io.WriteString(conn, "HEAD / HTTP/1.1\r\nHost: r\r\n\r\n")
		_, err := http.ReadResponse(in, nil)
		return err == nil
	}
	// idle opens a connection, and waits until the server has that many with no work.
	idle := func(want int) (*tls.Conn, *bufio.Reader) {
		conn, in := dial()
		t.Cleanup(func() { conn.Close() })
		answers(conn, in)
		for idleConns(s) != want {
			time.Sleep(time.Millisecond)
		}
		return conn, in
	}
	busy, busyIn := dial()
	defer busy.Close()
	io.WriteString(busy, post+"Keep-Alive: pulse\r\nContent-Length: 5\r\n\r\nnever")
	nextResponse(t, busyIn)
	_, oldestIn := idle(1)
	newer, newerIn := idle(2)
	idle(3)
	s.Crowd.Thin(1)
	if _, err := oldestIn.ReadByte(); !errors.Is(err, io.EOF) {
		t.Errorf("the oldest connection: %v", err)
	}
	if !answers(newer, newerIn) {
		t.Error("another connection was closed")
	}
	nextResponse(t, busyIn)
}

func idleConns(s *Server) (n int) {
	for _, guest := range s.Crowd.Guests() {
		if c := guest.(*conn); !c.reading.Load() && !c.answering() {
			n++
		}
	}
	return n
}

func TestHeadsSayWhatTheBodyIs(t *testing.T) {
	dial := start(t)
	conn, in := dial()
	defer conn.Close()
	io.WriteString(conn, "HEAD /abc HTTP/1.1\r\nHost: r\r\n\r\nHEAD /big HTTP/1.1\r\nHost: r\r\n\r\n"+post+"Content-Length: 2\r\n\r\nab")
	for _, want := range []int64{4, -1} {
		if resp, err := http.ReadResponse(in, &http.Request{Method: http.MethodHead}); err != nil || resp.ContentLength != want {
			t.Fatalf("HEAD: %+v, %v; want a length of %d", resp, err, want)
		}
	}
	if resp, err := http.ReadResponse(in, nil); err != nil || resp.Header.Get("Incremental") != "?1" {
		t.Errorf("a chunked answer: %+v, %v", resp, err)
	}

	conn, in = dial()
	defer conn.Close()
	io.WriteString(conn, "GET /big HTTP/1.0\r\n\r\n")
	all, err := io.ReadAll(in)
	if head, body, _ := bytes.Cut(all, []byte("\r\n\r\n")); err != nil || !bytes.Equal(body, big) {
		t.Errorf("HTTP/1.0: %q and %d bytes, %v", head, len(body), err)
	}
}

func TestOneHTTP2ConnectionHoldsFewRequests(t *testing.T) {
	conn, in := start(t, "h2")()
	defer conn.Close()
	var header [9]byte // of the server's first frame, which holds its settings
	io.ReadFull(in, header[:])
	settings := make([]byte, header[2])
	io.ReadFull(in, settings)
	const maxConcurrentStreams = 3
	for ; len(settings) >= 6; settings = settings[6:] {
		if binary.BigEndian.Uint16(settings) == maxConcurrentStreams && binary.BigEndian.Uint32(settings[2:]) <= 100 {
			return
		}
	}
	t.Error("the settings allow over 100 streams")
}

// Whatever a phone sends before it closes, it gets well-formed responses, and
// the connection ends.
func FuzzConnection(f *testing.F) {
	f.Add(post + "Content-Length: 4\r\n\r\nabcd\r\nGET /x HTTP/1.1\r\nHost: r\r\n\r\n")
	f.Add(post + "Expect: 100-continue\r\nTransfer-Encoding: chunked\r\n\r\n1;a=b\r\ne\r\n0\r\nA: b\r\n\r\nOPTIONS * HTTP/1.0\r\n\r\n")
	f.Add("PUT https://r/a HTTP/1.1\r\nHost: r\r\nConnection: close\r\nContent-Length: 1\r\n\r\na")
	dial := start(f)
	f.Fuzz(func(t *testing.T, sent string) {
		conn, in := dial()
		defer conn.Close()
		go func() {
			io.WriteString(conn, sent)
			conn.CloseWrite()
		}()
		all, err := io.ReadAll(in)
		if errors.Is(err, os.ErrDeadlineExceeded) {
			t.Fatal("the connection stayed open")
		}
		// A response to HEAD cannot be told from one that was cut.
		for in := bufio.NewReader(bytes.NewReader(all)); !strings.Contains(sent, http.MethodHead); {
			resp, err := http.ReadResponse(in, nil)
			if err == nil {
				_, err = io.Copy(io.Discard, resp.Body)
			}
			if errors.Is(err, io.ErrUnexpectedEOF) {
				return
			} else if err != nil {
				t.Fatalf("%v in %.500q", err, all)
			}
		}
	})
}
