package transport

import (
	"context"
	"errors"
	"fmt"
	"io"
	"net/http"
	"net/url"
	"time"

	"larchmere.example/blindlot/internal/wire/handshake"
)

// handoverAfter is how long a response must last to be worth a TCP connection. A response that comes whole has
// ended by then, and every further 150 ms would bring one more chunk over QUIC.
const handoverAfter = 30 * time.Millisecond

// A handover is the body of a response that begins over QUIC and, if it lasts, goes on over TCP. That costs the relay
// less, and leaves a connection for the next turn. Until the relay has the TCP request it keeps to QUIC, so nothing waits.
type handover struct {
	resp   *http.Response
	start  io.ReadCloser // the part over QUIC
	moved  bool          // that has ended, and rest goes on
	timer  *time.Timer
	cancel context.CancelFunc
	conn   *Conn

	asked chan struct{} // closed once rest and err are set
	rest  *http.Response
	err   error
}

// handOver replaces resp's body, if its relay offers to move it.
func (t *Transport) handOver(c *Conn, r *request, resp *http.Response) {
	secret := resp.Header.Get(handshake.HandoverField)
	if secret == "" {
		return
	}
	ctx, cancel := context.WithCancel(context.WithValue(r.ctx, optionsKey{}, Options{Arrived: r.options.Arrived}))
	h := &handover{resp: resp, start: resp.Body, cancel: cancel, conn: c, asked: make(chan struct{})}
	req := &http.Request{
		Method: http.MethodGet, URL: &url.URL{Scheme: "https", Host: r.URL.Host, Path: handshake.HandoverPath},
		Header: http.Header{handshake.HandoverField: {secret}},
	}
	h.timer = time.AfterFunc(handoverAfter, func() {
		defer close(h.asked)
		h.rest, h.err = t.askForRest(c, req.WithContext(ctx)) //nolint:bodyclose // cancel closes it
	})
	resp.Body = h
}

func (t *Transport) askForRest(c *Conn, req *http.Request) (*http.Response, error) {
	if c.owner.Load() != t {
		return nil, errors.New("the network has changed") // the secret would link the two
	}
	resp, err := t.RoundTrip(req)
	if err != nil || resp.StatusCode == http.StatusOK {
		return resp, err
	}
	_, _ = io.CopyN(io.Discard, resp.Body, maxHead) // so that the connection is kept
	_ = resp.Body.Close()
	return nil, fmt.Errorf("status %d", resp.StatusCode)
}

func (h *handover) Read(p []byte) (int, error) {
	if h.moved {
		return h.rest.Body.Read(p)
	}
	n, err := h.start.Read(p)
	if err != io.EOF || h.resp.Trailer.Get(handshake.HandoverField) != handshake.HandedOver {
		return n, err
	}
	h.stop()
	<-h.asked
	if h.err != nil {
		return n, fmt.Errorf("taking a response over from QUIC: %w", h.err)
	}
	h.moved = true
	h.conn.retire()
	if n > 0 {
		return n, nil
	}
	return h.rest.Body.Read(p)
}

// stop keeps the request for the rest from being made, if it has not been.
func (h *handover) stop() {
	if h.timer.Stop() {
		h.err = errors.New("it was never asked for")
		close(h.asked)
	}
}

// Close may be called during a Read.
func (h *handover) Close() error {
	h.stop()
	h.cancel()
	return h.start.Close()
}
