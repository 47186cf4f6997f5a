package http1

import (
	"bufio"
	"bytes"
	"io"
	"net/http"
	"strings"
	"sync/atomic"
	"testing"
)

// Whatever a server sends, a whole response is the one that net/http reads in the same bytes, and
// the connection is kept only if nothing followed it.
func FuzzResponse(f *testing.F) {
	const ok = "HTTP/1.1 200 OK\r\n"
	f.Add(ok + "Content-Length: 2\r\n\r\nok")
	f.Add(ok + "Content-Length: 5000\r\n\r\n" + strings.Repeat("x", 5001))
	f.Add("HTTP/1.1 100 Continue\r\n\r\n" + ok + "Transfer-Encoding: chunked\r\n\r\n1\r\na\r\n0\r\nA: b\r\n\r\n")
	f.Add("HTTP/1.0 204 None\r\nConnection: keep-alive\r\n\r\n")
	var next atomic.Pointer[string]
	server := serve(f, func(w http.ResponseWriter, _ *http.Request) {
		conn, _, _ := http.NewResponseController(w).Hijack()
		defer conn.Close()
		io.WriteString(conn, *next.Load())
	})
	server.server.TLS.DynamicRecordSizingDisabled = true
	f.Fuzz(func(t *testing.T, sent string) {
		sent = sent[:min(len(sent), recordSize)] // one record, so that what follows a response comes with it
		next.Store(&sent)
		c, err := server.Connect(t.Context(), server.server.Listener.Addr().String())
		if err != nil {
			t.Fatal(err)
		}
		defer c.Close()
		req, _ := http.NewRequestWithContext(t.Context(), http.MethodGet, server.server.URL, nil)
		resp, err := c.RoundTrip(req)
		got := bytes.NewBuffer(make([]byte, 0, 2*recordSize))
		if err == nil {
			_, err = got.ReadFrom(resp.Body)
		}
		if err != nil {
			if c.Idle() {
				t.Errorf("the connection outlived %v", err)
			}
			return
		}

		in := bufio.NewReader(strings.NewReader(sent))
		want, err := http.ReadResponse(in, req)
		for err == nil && want.StatusCode < http.StatusOK {
			want, err = http.ReadResponse(in, req)
		}
		if err != nil {
			t.Fatal(err)
		}
		body, err := io.ReadAll(want.Body)
		if err != nil || resp.StatusCode != want.StatusCode || !bytes.Equal(got.Bytes(), body) {
			t.Errorf("got %d %.100q, want %d %.100q, %v", resp.StatusCode, got, want.StatusCode, body, err)
		}
		// TLS's closing notice may have come too, which rightly ends the connection.
		if rest, _ := io.ReadAll(in); c.Idle() && (len(rest) > 0 || want.Close) {
			t.Errorf("the connection was kept, with %.100q unread", rest)
		}
	})
}
