package session

import (
	"bytes"
	"context"
	"crypto/tls"
	"fmt"
	"maps"
	"net/http"
	"slices"
	"sync"
	"time"

	"larchmere.example/blindlot/internal/server/link/sock"
)

// A Client is the caller's end of a session. It is an http.RoundTripper, and is safe for concurrent use.
type Client struct {
	*wire
	notices chan []byte
	done    chan struct{}
	err     error // why done was closed

	mu       sync.Mutex
	calls    map[uint32]func(response []byte, err error)
	lastCall uint32
	asker    chan []byte // gets the next notice, unless it is nil
	patience time.Duration
	// waiting says that something was sent since the server was last heard, so that the read deadline runs.
	waiting bool
}

func newClient(conn *tls.Conn, patience time.Duration) *Client {
	return &Client{wire: newWire(conn), notices: make(chan []byte, 1), done: make(chan struct{}), calls: map[uint32]func([]byte, error){}, patience: patience}
}

// Notices gives the server's notices, in order. One that has not been taken when the next comes is dropped.
func (c *Client) Notices() <-chan []byte { return c.notices }

// Notify sends a notice, which the server must answer with one of its own. From now on
// the session ends if the server says nothing at all for patience after any message.
func (c *Client) Notify(notice []byte, patience time.Duration) error {
	c.mu.Lock()
	c.patience = patience
	c.await()
	c.mu.Unlock()
	return c.send(frame{kind: frameNotice, payload: notice}, nil)
}

// Ask is Notify for a caller that takes no other notices than the answers to its own. It returns the next, which is the
// answer to an earlier one if the server is behind. It gives up as soon as a later Ask begins, so that no backlog of askers can last.
func (c *Client) Ask(ctx context.Context, notice []byte, patience time.Duration) ([]byte, error) {
	reply := make(chan []byte, 1)
	c.mu.Lock()
	if c.asker != nil {
		close(c.asker)
	}
	c.asker = reply
	c.mu.Unlock()
	if err := c.Notify(notice, patience); err != nil {
		return nil, err
	}
	select {
	case answer, answered := <-reply:
		if !answered {
			return nil, errOvertaken
		}
		return answer, nil
	case <-c.done:
		return nil, c.err
	case <-ctx.Done():
		return nil, ctx.Err()
	}
}

// await starts the time in which the server must be heard, unless that runs already. It needs c.mu.
func (c *Client) await() {
	if !c.waiting {
		c.waiting = true
		_ = sock.Under(c.conn).SetReadDeadline(time.Now().Add(c.patience)) // if it is closed, receive finds out
	}
}

// RoundTrip implements http.RoundTripper.
func (c *Client) RoundTrip(request *http.Request) (*http.Response, error) {
	var encoded bytes.Buffer
	if err := request.Write(&encoded); err != nil {
		return nil, err
	}
	reply := make(chan []byte, 1)
	call := c.expect(func(response []byte, err error) {
		if err == nil {
			reply <- response
		}
	})
	defer c.end(call, nil, context.Canceled)
	if err := c.send(frame{frameRequest, call, encoded.Bytes()}, nil); err != nil {
		return nil, err
	}
	select {
	case response := <-reply:
		return http.ReadResponse(newReader(response), request)
	case <-c.done:
		return nil, c.err
	case <-request.Context().Done():
		return nil, request.Context().Err()
	}
}

// expect numbers a call, whose response goes to done.
func (c *Client) expect(done func([]byte, error)) (call uint32) {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.lastCall++
	c.calls[c.lastCall] = done
	c.await()
	return c.lastCall
}

// end gives a call its outcome, unless it has had one.
func (c *Client) end(call uint32, response []byte, err error) {
	c.mu.Lock()
	done := c.calls[call]
	delete(c.calls, call)
	c.mu.Unlock()
	if done != nil {
		done(response, err)
	}
}

// Done is closed when the session has ended.
func (c *Client) Done() <-chan struct{} { return c.done }

// Err says why the session has ended, or is nil.
func (c *Client) Err() error {
	select {
	case <-c.done:
		return c.err
	default:
		return nil
	}
}

// Close ends the session.
func (c *Client) Close() error {
	c.abort()
	return nil
}

// receive reads until the session ends.
func (c *Client) receive() {
	defer c.failCalls()
	defer close(c.done)
	defer c.abort()
	for {
		f, err := readFrame(patientReader{c})
		if err == nil && (f.kind == frameRequest || f.kind == frameQuery) {
			err = errProtocol
		}
		if err != nil {
			c.err = fmt.Errorf("the session has ended: %w", err)
			return
		}
		if c.deliver(f); f.kind == frameResponse {
			c.end(f.call, f.payload, nil)
		}
	}
}

// failCalls follows the session's end. A call that begins later fails to be sent.
func (c *Client) failCalls() {
	c.mu.Lock()
	open := slices.Sorted(maps.Keys(c.calls))
	c.mu.Unlock()
	for _, call := range open {
		c.end(call, nil, c.err)
	}
}

// A patientReader gives the server its time anew whenever bytes come, since a large response may take long on a slow link.
type patientReader struct{ *Client }

func (r patientReader) Read(p []byte) (int, error) {
	n, err := r.conn.Read(p)
	r.mu.Lock()
	defer r.mu.Unlock()
	if n > 0 && r.waiting {
		r.waiting = false
		r.await()
	}
	return n, err
}

// deliver notes that the server was heard, and passes a notice on.
func (c *Client) deliver(f frame) {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.waiting = false
	_ = sock.Under(c.conn).SetReadDeadline(time.Time{}) // if it is closed, the next read fails
	switch {
	case f.kind == frameNotice && c.asker != nil:
		c.asker <- f.payload
		c.asker = nil
	case f.kind == frameNotice:
		select {
		case <-c.notices:
		default:
		}
		c.notices <- f.payload
	}
}
