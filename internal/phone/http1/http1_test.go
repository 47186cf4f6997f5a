package http1

import (
	"bufio"
	"bytes"
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"io"
	"log"
	"net"
	"net/http"
	"net/http/httptest"
	"net/http/httptrace"
	"net/textproto"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"
)

type fixture struct {
	*Transport
	server *httptest.Server
	dials  atomic.Int32
}

func serve(t testing.TB, handler http.HandlerFunc) *fixture {
	f := &fixture{server: httptest.NewUnstartedServer(handler)}
	f.server.Config.ErrorLog = log.New(io.Discard, "", 0)
	f.server.StartTLS()
	f.Transport = &Transport{
		TLS: f.server.Client().Transport.(*http.Transport).TLSClientConfig, ConnectTime: time.Minute, IdleTime: time.Minute, MaxIdle: 4,
		Dial: func(ctx context.Context, network, addr string) (net.Conn, error) {
			f.dials.Add(1)
			return new(net.Dialer).DialContext(ctx, network, addr)
		},
	}
	t.Cleanup(func() { f.Retire(); f.server.CloseClientConnections(); f.server.Close() })
	return f
}

func echo(w http.ResponseWriter, r *http.Request) {
	body, _ := io.ReadAll(r.Body)
	w.Write(body)
}

// raw answers each request with the given bytes, and leaves the connection open.
func raw(reply string) http.HandlerFunc {
	return func(w http.ResponseWriter, _ *http.Request) {
		conn, in, _ := http.NewResponseController(w).Hijack()
		defer conn.Close()
		for err := error(nil); err == nil; _, err = http.ReadRequest(bufio.NewReader(in)) {
			io.WriteString(conn, reply)
		}
	}
}

func (f *fixture) start(ctx context.Context, method string, body io.Reader) (*http.Response, error) {
	req, _ := http.NewRequestWithContext(ctx, method, f.server.URL, body)
	return f.RoundTrip(req)
}

func (f *fixture) do(ctx context.Context, method string, body io.Reader) (string, error) {
	resp, err := f.start(ctx, method, body)
	if err != nil {
		return "", err
	}
	defer resp.Body.Close()
	got, err := io.ReadAll(resp.Body)
	return string(got), err
}

func TestOneConnectionCarriesBodiesOfEverySize(t *testing.T) {
	f := serve(t, echo)
	for _, size := range []int{0, 1, recordSize, recordSize + 1, 3 << 20} {
		want := strings.Repeat("q", size)
		for _, body := range []io.Reader{strings.NewReader(want), struct{ io.Reader }{strings.NewReader(want)}} {
			if got, err := f.do(t.Context(), http.MethodPost, body); err != nil || got != want {
				t.Fatalf("%d bytes: got %d, %v", size, len(got), err)
			}
		}
	}
	// The goroutine that wrote a long request may be slow to say so, which costs its connection.
	if n := f.dials.Load(); n > 3 {
		t.Errorf("%d connections", n)
	}
}

func TestConcurrentRequestsGetTheirOwnAnswers(t *testing.T) {
	f := serve(t, echo)
	var all sync.WaitGroup
	for worker := range 16 {
		all.Go(func() {
			for i := range 40 {
				want := strings.Repeat(string(rune('a'+worker)), 1+i*700)
				ctx, cancel := context.WithCancel(t.Context())
				if i%4 == 0 {
					go cancel()
				}
				if got, err := f.do(ctx, http.MethodPost, strings.NewReader(want)); got != want && (err == nil || i%4 != 0) {
					t.Errorf("worker %d, request %d: %d bytes, %v", worker, i, len(got), err)
				}
				cancel()
			}
		})
	}
	all.Wait()
}

func TestAConnectionThatTheServerClosedIsNotUsed(t *testing.T) {
	f := serve(t, echo)
	f.do(t.Context(), http.MethodPost, strings.NewReader("first"))
	f.server.CloseClientConnections()
	for f.idle[0].Ready() {
		time.Sleep(time.Millisecond)
	}
	if got, err := f.do(t.Context(), http.MethodPost, strings.NewReader("second")); got != "second" {
		t.Errorf("got %q, %v", got, err)
	}
}

func TestOnlyAGetIsSentAgain(t *testing.T) {
	for method, want := range map[string]int32{http.MethodGet: 3, http.MethodPost: 2} {
		var seen atomic.Int32
		f := serve(t, func(http.ResponseWriter, *http.Request) {
			if seen.Add(1) == 2 {
				panic(http.ErrAbortHandler)
			}
		})
		f.do(t.Context(), method, nil)
		if _, err := f.do(t.Context(), method, nil); seen.Load() != want || (err == nil) != (method == http.MethodGet) {
			t.Errorf("%s: the server saw %d requests; %v", method, seen.Load(), err)
		}
	}
}

func TestCancellingOrClosingEndsAWaitAndTellsTheServer(t *testing.T) {
	cause := errors.New("the user left")
	for _, how := range []string{"cancel before the head", "cancel", "close"} {
		arrived, gone := make(chan struct{}), make(chan struct{})
		f := serve(t, func(w http.ResponseWriter, r *http.Request) {
			if how != "cancel before the head" {
				w.(http.Flusher).Flush()
			}
			close(arrived)
			<-r.Context().Done()
			close(gone)
		})
		ctx, cancel := context.WithCancelCause(t.Context())
		if how != "close" {
			go func() { <-arrived; cancel(cause) }()
		}
		resp, err := f.start(ctx, http.MethodGet, nil)
		if err == nil {
			if how == "close" {
				go resp.Body.Close()
			}
			_, err = io.ReadAll(resp.Body)
		}
		if <-gone; err == nil || how != "close" && !errors.Is(err, cause) || len(f.idle) > 0 {
			t.Errorf("%s: %v, with %d idle", how, err, len(f.idle))
		}
		cancel(nil)
	}
}

func TestARefusalArrivesWhileTheBodyIsStillLeaving(t *testing.T) {
	f := serve(t, raw("HTTP/1.1 503 No\r\nContent-Length: 4\r\n\r\nbusy"))
	endless, feed := io.Pipe()
	defer feed.Close()
	if got, err := f.do(t.Context(), http.MethodPost, endless); got != "busy" || len(f.idle) > 0 {
		t.Errorf("got %q, %v, with %d idle", got, err, len(f.idle))
	}
}

func TestABodyThatFailsEndsTheRequest(t *testing.T) {
	f := serve(t, echo)
	body, feed := io.Pipe()
	feed.CloseWithError(errors.New("recalled"))
	if _, err := f.do(t.Context(), http.MethodPost, body); err == nil {
		t.Error("there was no error")
	}
}

func TestInterimResponsesAreReportedAndSkipped(t *testing.T) {
	f := serve(t, raw("HTTP/1.1 100 Continue\r\n\r\nHTTP/1.1 103 Hint\r\n\r\nHTTP/1.1 200 OK\r\nContent-Length: 2\r\n\r\nok"))
	var calls []string
	note := func(s string) func() { return func() { calls = append(calls, s) } }
	ctx := httptrace.WithClientTrace(t.Context(), &httptrace.ClientTrace{
		WroteHeaders: note("wrote"), GotFirstResponseByte: note("first"), Got100Continue: note("100"),
	})
	if got, err := f.do(ctx, http.MethodGet, nil); got != "ok" || strings.Join(calls, " ") != "wrote first 100" {
		t.Errorf("got %q, %v, after %v", got, err, calls)
	}
}

func TestBadResponses(t *testing.T) {
	const ok = "HTTP/1.1 200 OK\r\nContent-Length: 2\r\n"
	for name, reply := range map[string]string{
		"a long head":       ok + "X: " + strings.Repeat("x", maxHead) + "\r\n\r\nok",
		"endless interims":  strings.Repeat("HTTP/1.1 100 Continue\r\n\r\n", maxHead/20),
		"another protocol":  "HTTP/1.1 101 Switching\r\n\r\n",
		"not HTTP":          "hello\r\n\r\n",
		"a malformed chunk": "HTTP/1.1 200 OK\r\nTransfer-Encoding: chunked\r\n\r\nzz\r\n",
	} {
		f := serve(t, raw(reply))
		if _, err := f.do(t.Context(), http.MethodGet, nil); err == nil || len(f.idle) > 0 {
			t.Errorf("%s: %v, with %d idle", name, err, len(f.idle))
		}
	}
	for name, reply := range map[string]string{
		"bytes after the end": ok + "\r\nok" + ok + "\r\nno",
		"a last response":     ok + "Connection: close\r\n\r\nok",
	} {
		f := serve(t, raw(reply))
		if got, err := f.do(t.Context(), http.MethodGet, nil); got != "ok" || len(f.idle) > 0 {
			t.Errorf("%s: got %q, %v, with %d idle", name, got, err, len(f.idle))
		}
	}
}

// A long body is read past the connection's own buffer, so what follows it waits inside TLS.
func TestBytesAfterALongResponseAreNoAnswerToTheNextRequest(t *testing.T) {
	body := strings.Repeat("x", 8000)
	f := serve(t, func(w http.ResponseWriter, _ *http.Request) {
		conn, in, _ := http.NewResponseController(w).Hijack()
		defer conn.Close()
		conn.Write(fmt.Appendf(nil, "HTTP/1.1 200 OK\r\nContent-Length: %d\r\n\r\n%sHTTP/1.1 200 OK\r\nContent-Length: 5\r\n\r\nstray", len(body), body))
		io.Copy(io.Discard, in)
	})
	f.server.TLS.DynamicRecordSizingDisabled = true // so that it is all one record
	for range 2 {
		resp, err := f.start(t.Context(), http.MethodGet, nil)
		if err != nil {
			t.Fatal(err)
		}
		got := bytes.NewBuffer(make([]byte, 0, 2*len(body)))
		if _, err := got.ReadFrom(resp.Body); err != nil || got.String() != body {
			t.Fatalf("got %.20q, %v", got, err)
		}
	}
}

func TestAnUntrustedServerGetsNoRequest(t *testing.T) {
	f := serve(t, func(http.ResponseWriter, *http.Request) { t.Error("it got one") })
	f.TLS = new(tls.Config)
	if _, err := f.do(t.Context(), http.MethodPost, bytes.NewReader([]byte{1})); !errors.As(err, new(*tls.CertificateVerificationError)) {
		t.Errorf("got %v", err)
	}
}

func TestIdleConnectionsExpire(t *testing.T) {
	f := serve(t, echo)
	f.IdleTime = time.Millisecond
	resp, _ := f.start(t.Context(), http.MethodGet, nil)
	conn := resp.Body.(*exchange).conn
	for io.ReadAll(resp.Body); conn.Idle(); {
		time.Sleep(time.Millisecond)
	}
	if _, err := f.do(t.Context(), http.MethodGet, nil); err != nil || f.dials.Load() != 2 {
		t.Errorf("%v, after %d connections", err, f.dials.Load())
	}
}

func TestACallerThatWatchesInterimResponsesGetsAnyNumber(t *testing.T) {
	const sent = maxHead / 20
	f := serve(t, raw(strings.Repeat("HTTP/1.1 102 Processing\r\n\r\n", sent)+"HTTP/1.1 200 OK\r\nContent-Length: 2\r\n\r\nok"))
	got := 0
	ctx := httptrace.WithClientTrace(t.Context(), &httptrace.ClientTrace{
		Got1xxResponse: func(int, textproto.MIMEHeader) error { got++; return nil },
	})
	if body, err := f.do(ctx, http.MethodGet, nil); body != "ok" || got != sent {
		t.Errorf("got %q, %v, after %d interim responses", body, err, got)
	}
}
