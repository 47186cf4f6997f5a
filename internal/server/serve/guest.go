package serve

import (
	"context"
	"crypto/tls"
	"io"
	"net"
	"net/http"
	"sync/atomic"
	"time"
)

// On a public port, a request's body has guestTime to come, unless its handler allows more,
// and each writePiece of a response has guestTime to be taken.
const (
	guestTime  = 10 * time.Second
	writePiece = 16 << 10
)

// A webGuest is a connection that net/http serves.
type webGuest struct {
	conn     net.Conn
	active   atomic.Bool  // it has a request
	handlers atomic.Int32 // that are running. Before and after one, net/http only waits for the guest
	blocked  atomic.Int32 // reads of a body and writes of a response that are under way
	progress Progress
	paid     atomic.Bool // see Paid
}

func (g *webGuest) Waiting() (time.Duration, bool) {
	awaited := g.blocked.Load() > 0 || g.handlers.Load() == 0
	return g.progress.Since(), !g.active.Load() || awaited && g.progress.Stalled()
}

func (g *webGuest) Dismiss() {
	conn := g.conn
	if t, ok := conn.(*tls.Conn); ok {
		conn = t.NetConn() // a closing alert could wait for the peer
	}
	conn.Close()
}

type guestKey struct{}

// Paid reports whether a request was admitted with its connection. It does so only once for each connection.
func Paid(r *http.Request) bool {
	g, ok := r.Context().Value(guestKey{}).(*webGuest)
	return ok && g.paid.Swap(false)
}

// attend makes c look after a server's connections, and gives every read and write on them a deadline.
func (c *Crowd) attend(server *http.Server) {
	server.ConnContext = func(ctx context.Context, conn net.Conn) context.Context {
		g := &webGuest{conn: conn}
		if secured, ok := conn.(*tls.Conn); ok {
			_, paid := secured.NetConn().(paidConn)
			g.paid.Store(paid)
		}
		g.progress.Mark()
		c.add(conn, g)
		return context.WithValue(ctx, guestKey{}, g)
	}
	server.ConnState = c.follow
	// These two cover what net/http reads and writes for a request that reaches no handler.
	server.ReadTimeout, server.HTTP2.WriteByteTimeout = guestTime, guestTime
	h := server.Handler
	server.Handler = http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		g := r.Context().Value(guestKey{}).(*webGuest)
		response := &watchedResponse{ResponseWriter: w, control: http.NewResponseController(w), guest: g}
		if r.Body != http.NoBody {
			r = r.WithContext(r.Context()) // net/http still needs to see its own body
			r.Body = &watchedBody{ReadCloser: r.Body, guest: g}
		}
		g.handlers.Add(1)
		defer g.handlers.Add(-1)
		defer response.startWrite() // net/http sends the rest once the handler has returned
		h.ServeHTTP(response, r)
	})
}

func (c *Crowd) follow(conn net.Conn, state http.ConnState) {
	c.mu.Lock()
	defer c.mu.Unlock()
	g, known := c.guests[conn].(*webGuest)
	switch {
	case !known:
	case state == http.StateClosed || state == http.StateHijacked:
		delete(c.guests, conn)
	default:
		g.active.Store(state == http.StateActive)
		g.progress.Mark()
	}
}

// A watchedBody tells a guest's progress.
type watchedBody struct {
	io.ReadCloser
	guest *webGuest
}

func (b *watchedBody) Read(p []byte) (int, error) {
	b.guest.blocked.Add(1)
	defer b.guest.blocked.Add(-1)
	n, err := b.ReadCloser.Read(p)
	b.guest.progress.Add(n)
	return n, err
}

// A watchedResponse bounds each write, and tells a guest's progress. Between writes it has no deadline, since a model may think for long.
type watchedResponse struct {
	http.ResponseWriter
	control *http.ResponseController
	guest   *webGuest
}

func (w *watchedResponse) Unwrap() http.ResponseWriter { return w.ResponseWriter }

func (w *watchedResponse) startWrite() {
	w.guest.progress.Mark()
	_ = w.control.SetWriteDeadline(time.Now().Add(guestTime)) // if the connection has gone, the write says so
}

func (w *watchedResponse) watch(write func() error) error {
	w.startWrite()
	w.guest.blocked.Add(1)
	defer w.guest.blocked.Add(-1)
	if err := write(); err != nil {
		return err
	}
	return w.control.SetWriteDeadline(time.Time{})
}

func (w *watchedResponse) Write(p []byte) (written int, err error) {
	for first := true; err == nil && (first || written < len(p)); first = false {
		err = w.watch(func() error {
			n, err := w.ResponseWriter.Write(p[written:min(written+writePiece, len(p))])
			written += n
			return err
		})
	}
	return written, err
}

// FlushError is how an http.ResponseController flushes.
func (w *watchedResponse) FlushError() error { return w.watch(w.control.Flush) }
