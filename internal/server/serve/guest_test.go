package serve

import (
	"context"
	"io"
	"net"
	"net/http"
	"testing"
	"testing/synctest"
	"time"

	"larchmere.example/blindlot/internal/server/link/sock"
)

// visit connects one guest to a public server, on a simulated clock, over a connection that buffers nothing.
func visit(t *testing.T, h http.HandlerFunc, guest func(t *testing.T, conn net.Conn, crowd *Crowd)) {
	synctest.Test(t, func(t *testing.T) {
		crowd, l := new(Crowd), sock.NewHandoff(&net.TCPAddr{})
		ctx, stop := context.WithCancel(t.Context())
		defer stop()
		go crowd.Serve(ctx, l, h)
		near, far := net.Pipe()
		defer near.Close()
		l.Give(far)
		guest(t, near, crowd)
	})
}

func TestAGuestThatStallsIsDismissableAndThenDropped(t *testing.T) {
	small := func(w http.ResponseWriter, _ *http.Request) { io.WriteString(w, "small") }
	large := func(w http.ResponseWriter, _ *http.Request) { w.Write(make([]byte, 1<<20)) }
	const get, post = "GET / HTTP/1.1\r\nHost: h\r\n\r\n", "POST / HTTP/1.1\r\nHost: h\r\nContent-Length: 5\r\n\r\n"
	for name, c := range map[string]struct {
		h       http.HandlerFunc
		request string
		reads   bool
	}{
		"a body that never comes, and is not asked for": {small, post, true},
		"the same, before a large response":             {large, post, true},
		"a small response that is never taken":          {small, get, false},
		"a large one":                                   {large, get, false},
	} {
		t.Run(name, func(t *testing.T) {
			visit(t, c.h, func(t *testing.T, conn net.Conn, crowd *Crowd) {
				io.WriteString(conn, c.request)
				if c.reads {
					go io.Copy(io.Discard, conn)
				}
				time.Sleep(2 * stallTime)
				if _, waiting := crowd.Guests()[0].Waiting(); !waiting {
					t.Error("it could not be dismissed")
				}
				if time.Sleep(guestTime); crowd.Len() > 0 {
					t.Error("it still has its connection")
				}
			})
		})
	}
}

func TestASlowReaderAndASlowHandlerKeepTheirConnection(t *testing.T) {
	const size = 1 << 20
	visit(t, func(w http.ResponseWriter, r *http.Request) {
		io.Copy(io.Discard, r.Body)
		for range 2 {
			if time.Sleep(time.Minute); r.Context().Err() != nil {
				return
			}
			w.Write(make([]byte, size))
			http.NewResponseController(w).Flush()
		}
	}, func(t *testing.T, conn net.Conn, _ *Crowd) {
		io.WriteString(conn, "POST / HTTP/1.1\r\nHost: h\r\nConnection: close\r\nContent-Length: 1\r\n\r\nx")
		var total int64
		for err := error(nil); err == nil; time.Sleep(time.Second) {
			var n int64
			n, err = io.CopyN(io.Discard, conn, 4<<10)
			total += n
		}
		if total < 2*size {
			t.Errorf("the response was cut after %d bytes", total)
		}
	})
}
