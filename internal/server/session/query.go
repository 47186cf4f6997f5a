package session

import (
	"os"
	"sync/atomic"
	"time"

	"larchmere.example/blindlot/internal/server/link/sock"
)

// A query is a call for a few servers that ask one another often. It has none of HTTP's forms, and each end handles it on the
// goroutine that reads the session. A request takes five more goroutines, each of which may wake a thread. journal/keepers.md has the gain.

// Query sends a query, and never waits. It calls done once, with the server's answer, or with an error if none comes
// within the given time. done may run before Query returns, and must not wait.
func (c *Client) Query(query []byte, within time.Duration, done func(answer []byte, err error)) {
	var timer atomic.Pointer[time.Timer]
	call := c.expect(func(answer []byte, err error) {
		if t := timer.Load(); t != nil {
			t.Stop()
		}
		done(answer, err)
	})
	timer.Store(time.AfterFunc(within, func() { c.end(call, nil, os.ErrDeadlineExceeded) }))
	if err := c.send(frame{frameQuery, call, query}, nil); err != nil {
		c.end(call, nil, err)
	}
}

// Session returns the open session to addr, or nil if there is none just now. Unlike Connect it neither dials nor waits.
func (t *Transport) Session(addr string) *Client {
	t.mu.Lock()
	d := t.dials[addr]
	t.mu.Unlock()
	if d == nil {
		return nil
	}
	select {
	case <-d.done:
		if c, is := d.conn.(*Client); is && c.Err() == nil {
			return c
		}
	default:
	}
	return nil
}

// serveQueries takes the place of serve in a server that answers queries. It keeps its goroutine, since such a server has few callers.
func (c *Caller) serveQueries() {
	defer c.end()
	for {
		_ = sock.Under(c.conn).SetReadDeadline(time.Now().Add(idleTime)) // If it fails, so does the read.
		if kind, err := readKind(c.conn); err != nil || c.take(kind) != nil {
			return
		}
	}
}

func (c *Caller) answerQuery(f frame) error {
	if c.server.Answer == nil {
		return errProtocol
	}
	answer, err := c.server.Answer(c, f.payload)
	if err != nil {
		return err
	}
	return c.send(frame{frameResponse, f.call, answer}, nil)
}
