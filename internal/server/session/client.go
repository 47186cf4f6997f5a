package session

import (
	"bytes"
	"context"
	"crypto/tls"
	"fmt"
	"net/http"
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
	calls    map[uint32]chan []byte
	lastCall uint32
	asker    chan []byte // gets the next notice, unless it is nil
	patience time.Duration
	// waiting says that something was sent since the server was last heard, so that the read deadline runs.
	waiting bool
}

func newClient(conn *tls.Conn, patience time.Duration) *Client {
	return &Client{wire: newWire(conn), notices: make(chan []byte, 1), done: make(chan struct{}), calls: map[uint32]chan []byte{}, patience: patience}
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
	c.mu.Lock()
	c.lastCall++
	call := c.lastCall
	c.calls[call] = reply
	c.await()
	c.mu.Unlock()
	defer func() {
		c.mu.Lock()
		defer c.mu.Unlock()
		delete(c.calls, call)
	}()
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
	defer close(c.done)
	defer c.abort()
	for {
		f, err := readFrame(patientReader{c})
		if err == nil && f.kind == frameRequest {
			err = errProtocol
		}
		if err != nil {
			c.err = fmt.Errorf("the session has ended: %w", err)
			return
		}
		c.deliver(f)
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

func (c *Client) deliver(f frame) {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.waiting = false
	_ = sock.Under(c.conn).SetReadDeadline(time.Time{}) // if it is closed, the next read fails
	switch reply := c.calls[f.call]; {
	case f.kind == frameNotice && c.asker != nil:
		c.asker <- f.payload
		c.asker = nil
	case f.kind == frameNotice:
		select {
		case <-c.notices:
		default:
		}
		c.notices <- f.payload
	case reply != nil:
		delete(c.calls, f.call)
		reply <- f.payload
	}
}
