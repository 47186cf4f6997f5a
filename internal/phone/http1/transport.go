package http1

import (
	"cmp"
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"net"
	"net/http"
	"net/url"
	"slices"
	"sync"
	"time"
)

// A Transport is an [http.RoundTripper] for https URLs, which keeps idle connections for later requests.
type Transport struct {
	Dial func(ctx context.Context, network, addr string) (net.Conn, error)
	TLS  *tls.Config
	// ConnectTime bounds a connection's two handshakes, and IdleTime its life between requests.
	ConnectTime, IdleTime time.Duration
	// MaxIdle is how many idle connections are kept, to all servers.
	MaxIdle int

	mu      sync.Mutex
	idle    []*kept // longest idle first
	retired bool
}

type kept struct {
	*Conn
	addr   string
	expiry *time.Timer
}

// Addr returns the host and port of an https URL.
func Addr(u *url.URL) string {
	if u.Port() != "" {
		return u.Host
	}
	return net.JoinHostPort(u.Hostname(), "443")
}

// Connect makes a connection that is the caller's own. See the function Connect.
func (t *Transport) Connect(ctx context.Context, addr string) (*Conn, error) {
	ctx, cancel := context.WithTimeout(ctx, t.ConnectTime)
	defer cancel()
	socket, err := t.Dial(ctx, "tcp", addr)
	if err != nil {
		return nil, err
	}
	return Connect(ctx, socket, addr, t.TLS)
}

// RoundTrip implements [http.RoundTripper].
func (t *Transport) RoundTrip(req *http.Request) (*http.Response, error) {
	if req.URL.Scheme != "https" {
		closeBody(req)
		return nil, fmt.Errorf("%s is not an https URL", req.URL.Redacted())
	}
	ctx, addr := req.Context(), Addr(req.URL)
	if k := t.take(addr); k != nil {
		// A server may close an idle connection just as it is used. Only a GET is safe to send again.
		resp, err := k.RoundTrip(req)
		if !errors.As(err, new(unanswered)) || cmp.Or(req.Method, http.MethodGet) != http.MethodGet || req.Body != nil {
			return resp, err
		}
	}
	c, err := t.Connect(ctx, addr)
	if err != nil {
		closeBody(req)
		return nil, err
	}
	k := &kept{Conn: c, addr: addr}
	c.freed = func() { t.put(k) }
	return c.RoundTrip(req)
}

// take returns the connection to addr that was last used, if one is ready.
func (t *Transport) take(addr string) *kept {
	t.mu.Lock()
	defer t.mu.Unlock()
	for i := len(t.idle) - 1; i >= 0; i-- {
		if k := t.idle[i]; k.addr == addr {
			if t.remove(i); k.Ready() {
				return k
			}
			_ = k.Close()
		}
	}
	return nil
}

func (t *Transport) remove(i int) *kept {
	k := t.idle[i]
	k.expiry.Stop()
	t.idle = slices.Delete(t.idle, i, i+1)
	return k
}

func (t *Transport) put(k *kept) {
	t.mu.Lock()
	defer t.mu.Unlock()
	if t.retired {
		_ = k.Close()
		return
	}
	if k.expiry == nil {
		k.expiry = time.AfterFunc(t.IdleTime, func() { t.expire(k) })
	} else {
		k.expiry.Reset(t.IdleTime)
	}
	if t.idle = append(t.idle, k); len(t.idle) > t.MaxIdle {
		_ = t.remove(0).Close()
	}
}

func (t *Transport) expire(k *kept) {
	t.mu.Lock()
	defer t.mu.Unlock()
	if i := slices.Index(t.idle, k); i >= 0 {
		_ = t.remove(i).Close()
	}
}

// Retire closes the idle connections, and each of the others when its request ends.
func (t *Transport) Retire() {
	t.mu.Lock()
	defer t.mu.Unlock()
	for t.retired = true; len(t.idle) > 0; {
		_ = t.remove(0).Close()
	}
}

// Has reports whether a connection to addr is idle.
func (t *Transport) Has(addr string) bool {
	t.mu.Lock()
	defer t.mu.Unlock()
	return slices.ContainsFunc(t.idle, func(k *kept) bool { return k.addr == addr })
}
