package blindlot

import (
	"context"
	"net/http"
	"net/url"
	"time"

	"larchmere.example/blindlot/internal/phone/http1"
)

// tokenLife is how long a device may be away before its tokens have probably expired.
const tokenLife = 24 * time.Hour

// An earlyConn is a connection to an issuer, made while the manifest is fetched, for one batch of tokens.
type earlyConn struct {
	issuer string
	began  time.Time
	drop   context.CancelFunc
	done   chan struct{}
	conn   connection // nil if it failed
}

// A connection is one that no transport shares out.
type connection interface {
	http.RoundTripper
	Ready() bool
	Close() error
}

type clientConn struct{ *http.ClientConn }

func (c clientConn) Ready() bool { return c.Err() == nil }

// connector returns the way to make a connection with a transport, or nil if it has none.
func connector(transport http.RoundTripper) func(context.Context, *url.URL) connection {
	switch t := transport.(type) {
	case *http1.Transport:
		return func(ctx context.Context, u *url.URL) connection {
			c, err := t.Connect(ctx, http1.Addr(u))
			if err != nil {
				return nil
			}
			_ = c.Flush() // after a failure it is not Ready
			return c
		}
	case *http.Transport:
		return func(ctx context.Context, u *url.URL) connection {
			c, err := t.NewClientConn(ctx, u.Scheme, http1.Addr(u))
			if err != nil {
				return nil
			}
			return clientConn{c}
		}
	default:
		return nil
	}
}

// connectEarly starts a connection to an issuer, if the transport is one that can make it.
func (c *Client) connectEarly(ctx context.Context) {
	connect := connector(c.roundTripper())
	c.mu.Lock()
	defer c.mu.Unlock()
	if connect == nil || c.early != nil || c.refilling != nil {
		return
	}
	e := &earlyConn{issuer: c.issuers.current(c.root.Issuers).url, began: time.Now(), done: make(chan struct{})}
	ctx, e.drop = context.WithTimeout(context.WithoutCancel(ctx), 2*raceLimit)
	c.early = e
	go func() {
		u, _ := url.Parse(e.issuer) // the trust root was validated
		e.conn = connect(ctx, u)
		close(e.done)
		if <-ctx.Done(); e.conn != nil {
			_ = e.conn.Close()
		}
		c.mu.Lock()
		defer c.mu.Unlock()
		if c.early == e {
			c.early = nil
		}
	}()
}

// toIssuer returns the way to send one request to an issuer. Call done once the reply has been read.
func (c *Client) toIssuer(ctx context.Context, issuer string) (via http.RoundTripper, done func()) {
	c.mu.Lock()
	e := c.early
	c.early = nil
	c.mu.Unlock()
	if e == nil {
		return c.roundTripper(), func() {}
	}
	// A handshake that takes much longer than the relay's has lost a packet, and a new one will be done first.
	if e.issuer == issuer && e.ready(ctx, e.began.Add(c.relays.slowAfter(slowRelay))) {
		return e.conn, e.drop
	}
	e.drop()
	return c.roundTripper(), func() {}
}

func (e *earlyConn) ready(ctx context.Context, by time.Time) bool {
	ctx, cancel := context.WithDeadline(ctx, by)
	defer cancel()
	_ = await(ctx, e.done) // it may have been done long before the deadline, which has passed too
	select {
	case <-e.done:
		return e.conn != nil && e.conn.Ready()
	default:
		return false
	}
}
