package proxy

import (
	"bufio"
	"context"
	"fmt"
	"io"
	"net"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"testing/iotest"
	"testing/synctest"
	"time"

	"larchmere.example/blindlot"
	"larchmere.example/blindlot/internal/testkit/known"
	"larchmere.example/blindlot/internal/wire/chat"
)

const oneEvent, streamRequest = "data: {}\n\n", `{"stream":true}`

type readerFunc func([]byte) (int, error)

func (f readerFunc) Read(p []byte) (int, error) { return f(p) }

// dial starts a listener, and sends it a request.
func dial(t *testing.T, network, request string) (net.Listener, net.Conn) {
	addr := "127.0.0.1:0"
	if network == "unix" {
		dir, err := os.MkdirTemp("", "proxy") // a socket's path must be short
		if err != nil {
			t.Fatal(err)
		}
		t.Cleanup(func() { os.RemoveAll(dir) })
		addr = unixPrefix + filepath.Join(dir, "s")
	}
	l, _, err := Listen(t.Context(), addr)
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { l.Close() })
	conn, err := net.Dial(network, l.Addr().String())
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { conn.Close() })
	fmt.Fprintf(conn, "%s\r\nHost: localhost\r\nAuthorization: Bearer %s\r\nContent-Length: %d\r\n\r\n%s", request, key, len(streamRequest), streamRequest)
	return l, conn
}

// passesForWhole reports whether HTTP alone shows a caller nothing wrong, and how much of a body it got.
func passesForWhole(from *bufio.Reader) (bool, int64) {
	resp, err := http.ReadResponse(from, nil)
	if err != nil {
		return false, 0
	}
	n, err := io.Copy(io.Discard, resp.Body)
	return err == nil && resp.StatusCode == http.StatusOK, n
}

// eachCaller runs a test for each way to reach each route that gives an answer.
func eachCaller(t *testing.T, test func(t *testing.T, l net.Listener, from *bufio.Reader, contentType string)) {
	for _, network := range []string{"tcp", "unix"} {
		for _, version := range []string{"HTTP/1.0", "HTTP/1.0\r\nConnection: keep-alive", "HTTP/1.1", "HTTP/1.1\r\nConnection: close"} {
			for _, route := range []struct{ path, contentType string }{
				{chat.Path, chat.StreamType}, {"/v1/responses", chat.StreamType}, {chat.EmbeddingsPath, chat.JSONType},
			} {
				request := "POST " + route.path + " " + version
				t.Run(network+" "+strings.Join(strings.Fields(request), " "), func(t *testing.T) {
					l, conn := dial(t, network, request)
					test(t, l, bufio.NewReader(conn), route.contentType)
				})
			}
		}
	}
}

// Closing the server does to its callers what the kernel does when the process dies.
func TestAProxyThatDiesInMidAnswerPassesNothingForWhole(t *testing.T) {
	eachCaller(t, func(t *testing.T, l net.Listener, from *bufio.Reader, contentType string) {
		var server *http.Server
		die := readerFunc(func([]byte) (int, error) { server.Close(); return 0, context.Canceled })
		server = NewServer(Handler(&canned{contentType: contentType, body: func() io.Reader {
			return io.MultiReader(strings.NewReader(oneEvent), die)
		}}, Options{Key: key}))
		go server.Serve(l)
		if whole, n := passesForWhole(from); whole {
			t.Errorf("%d bytes passed for the whole answer", n)
		}
	})
}

// A gateway of the app's calls the proxy over HTTP/1.1, and is itself called over HTTP/1.0. If it does not say so in Via, nothing tells the proxy.
func TestKnownIssueAFurtherHopOfHTTP10PassesACutAnswerForWhole(t *testing.T) {
	passes := func(version string) bool {
		var server *http.Server
		begun := make(chan struct{})
		die := readerFunc(func([]byte) (int, error) { <-begun; server.Close(); return 0, context.Canceled })
		server = NewServer(Handler(&canned{contentType: chat.StreamType, body: func() io.Reader {
			return io.MultiReader(strings.NewReader(oneEvent), die)
		}}, Options{Key: key}))
		inner, _, err := Listen(t.Context(), "127.0.0.1:0")
		if err != nil {
			t.Fatal(err)
		}
		go server.Serve(inner)
		hop := &http.Server{Handler: httputil.NewSingleHostReverseProxy(&url.URL{Scheme: "http", Host: inner.Addr().String()})}
		defer hop.Close()
		outer, conn := dial(t, "tcp", "POST "+chat.Path+" "+version)
		go hop.Serve(outer)
		from := bufio.NewReader(conn)
		from.Peek(1)
		close(begun)
		whole, _ := passesForWhole(from)
		return whole
	}
	if passes("HTTP/1.1") {
		t.Fatal("the cut did not show over HTTP/1.1 either")
	}
	known.Issue(t, passes("HTTP/1.0"), "the first event passes for the whole answer")
}

func TestAStoppedProxyPassesNothingForWholeToASlowReader(t *testing.T) {
	answer := strings.Repeat("data: "+strings.Repeat("x", 1016)+"\n\n", 24<<10) // more than the kernel holds
	eachCaller(t, func(t *testing.T, l net.Listener, from *bufio.Reader, contentType string) {
		t.Parallel()
		ctx, stop := context.WithCancel(t.Context())
		defer stop()
		c := &canned{contentType: contentType, body: func() io.Reader { return strings.NewReader(answer) }}
		stopped := make(chan error, 1)
		go func() { stopped <- Serve(ctx, l, Handler(c, Options{Key: key}), time.Millisecond) }()
		if _, err := from.Peek(1); err != nil {
			t.Fatal(err)
		}
		stop()
		if err := <-stopped; err != nil {
			t.Error(err)
		}
		if whole, n := passesForWhole(from); whole {
			t.Errorf("%d bytes of %d passed for the whole answer", n, len(answer))
		}
	})
}

func TestACallerOfHTTP10GetsAllItsEventsOrAnError(t *testing.T) {
	const last = "data: [DONE]\n\n"
	for name, tc := range map[string]struct {
		rest               io.Reader
		status             int
		contentType, start string
	}{
		"whole":  {strings.NewReader(last), http.StatusOK, chat.StreamType, oneEvent + last},
		"broken": {iotest.ErrReader(&blindlot.Error{Code: blindlot.Interrupted, Err: io.ErrUnexpectedEOF}), http.StatusServiceUnavailable, chat.JSONType, `{"error"`},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				think := readerFunc(func([]byte) (int, error) { time.Sleep(3 * maxSilence); return 0, io.EOF })
				c := &canned{contentType: chat.StreamType, body: func() io.Reader { return io.MultiReader(think, strings.NewReader(oneEvent), think, tc.rest) }}
				req := httptest.NewRequest(http.MethodPost, "http://localhost"+chat.Path, strings.NewReader(streamRequest))
				req.ProtoMinor = 0
				req.Header.Set("Authorization", "Bearer "+key)
				got := httptest.NewRecorder()
				Handler(c, Options{Key: key}).ServeHTTP(got, req)
				if got.Code != tc.status || got.Header().Get("Content-Type") != tc.contentType || got.Flushed ||
					!strings.HasPrefix(got.Body.String(), tc.start) || got.Result().ContentLength != int64(got.Body.Len()) {
					t.Errorf("got %d, %v and %q", got.Code, got.Header(), got.Body)
				}
			})
		})
	}
}

func TestAHelperThatLosesLateErrorsLearnsOfTheLimitInItsFirstEvent(t *testing.T) {
	const end = "data: {\"choices\":[],\"usage\":{}}\n\ndata: [DONE]\n\n"
	c := &canned{contentType: chat.StreamType, body: func() io.Reader {
		return strings.NewReader(`data: {"choices":[{"delta":{"content":"Take 4"}}]}` + "\n\n" + `data: {"choices":[{"delta":{"content":" a day"},"logprobs":{"content":[{"token":"day"}]}}]}` + "\n\n" +
			`data: {"choices":[{"delta":{},"finish_reason":"length"}]}` + "\n\n" + end)
	}}
	_, got, err := post(t, c, func(r *http.Request) {
		r.Header.Set("X-Stainless-Lang", "js")
		r.Header.Set("X-Stainless-Package-Version", "6.49.0")
		r.Header.Set("X-Stainless-Helper-Method", "stream")
	})
	if first, rest, _ := strings.Cut(got, "\n\n"); err != nil || !strings.Contains(first, "Take 4 a day") || !strings.Contains(first, `"length"`) ||
		strings.Contains(first, `"token"`) || strings.Count(rest, `"token"`) != 1 || strings.Contains(rest, " a day") || !strings.HasSuffix(rest, end) {
		t.Errorf("got %q, %v", got, err)
	}
}

func TestAHelperThatLosesLateErrorsGetsNoEventOfABrokenAnswer(t *testing.T) {
	for _, tc := range []struct {
		language, version, helper string
		streams                   bool
	}{
		{"js", "6.49.0", "stream", false}, {"js", "7.4.0", "runTools", false},
		{"js", "7.5.0", "stream", true}, {"js", "7.10.0", "stream", true}, {"js", "6.49.0", "", true}, {"js", "", "stream", true}, {"python", "3.80.0", "stream", true},
	} {
		c := &canned{contentType: chat.StreamType, body: func() io.Reader {
			return io.MultiReader(strings.NewReader(oneEvent), iotest.ErrReader(&blindlot.Error{Code: blindlot.Interrupted, Err: io.ErrUnexpectedEOF}))
		}}
		_, got, err := post(t, c, func(r *http.Request) {
			r.Header.Set("X-Stainless-Lang", tc.language)
			r.Header.Set("X-Stainless-Package-Version", tc.version)
			r.Header.Set("X-Stainless-Helper-Method", tc.helper)
		})
		if err == nil || !strings.Contains(got, "interrupted") || strings.Contains(got, oneEvent) != tc.streams {
			t.Errorf("%+v: got %q, %v", tc, got, err)
		}
	}
}

func TestAHopThatSaysItWasCalledOverHTTP10GetsNoEventOfABrokenAnswer(t *testing.T) {
	for via, streams := range map[string]bool{"1.0 edge": false, "1.1 inner, HTTP/1.0 edge (squid)": false, "1.1 edge (version 1.0 of it)": true, "2 edge": true} {
		c := &canned{contentType: chat.StreamType, body: func() io.Reader {
			return io.MultiReader(strings.NewReader(oneEvent), iotest.ErrReader(&blindlot.Error{Code: blindlot.Interrupted, Err: io.ErrUnexpectedEOF}))
		}}
		status, got, _ := post(t, c, func(r *http.Request) { r.Header.Set("Via", via) })
		if strings.Contains(got, oneEvent) != streams || (status == http.StatusOK) != streams {
			t.Errorf("via %s: got %d, %q", via, status, got)
		}
	}
}

func TestAStreamedRunToolsThatLosesErrorsIsRejectedUnsent(t *testing.T) {
	const tools = `"tools": [{"type": "function"}]`
	for _, tc := range []struct {
		version, helper, body string
		rejected              bool
	}{
		{"7.4.0", "runTools", `{"stream": true, ` + tools + `}`, true},
		{"7.5.0", "runTools", `{"stream": true, ` + tools + `}`, false},
		{"7.4.0", "stream", `{"stream": true, ` + tools + `}`, false},
		{"7.4.0", "runTools", `{` + tools + `}`, false},
		{"7.4.0", "runTools", `{"stream": true, "tools": []}`, false},
	} {
		c := &canned{contentType: chat.StreamType, body: func() io.Reader { return strings.NewReader(oneEvent) }}
		status, got, _ := post(t, c, func(r *http.Request) {
			r.Header.Set("X-Stainless-Lang", "js")
			r.Header.Set("X-Stainless-Package-Version", tc.version)
			r.Header.Set("X-Stainless-Helper-Method", tc.helper)
			r.Body, r.ContentLength = io.NopCloser(strings.NewReader(tc.body)), int64(len(tc.body))
		})
		if (status == http.StatusBadRequest && strings.Contains(got, "upgrade the SDK")) != tc.rejected || (c.asked == 0) != tc.rejected {
			t.Errorf("%+v: got %d, %q", tc, status, got)
		}
	}
}
