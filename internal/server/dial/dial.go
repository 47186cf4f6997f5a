// Package dial opens one server's TCP connections to another.
//
// Servers give up on a dial within a second or two, and a resolver whose first
// nameserver is silent takes longer than that. So a lookup here outlives the dial
// that began it, and later dials use the last answer while a new one is fetched.
package dial

import (
	"context"
	"errors"
	"net"
	"net/netip"
	"sync"
	"time"

	"larchmere.example/blindlot/internal/base/machine"
)

const (
	lookupPatience = time.Minute
	// An answer that is older than refreshAfter is still used, and looked up again.
	refreshAfter = time.Second
	// nextAddressAfter is RFC 8305's. It shrinks for a name with many addresses, since servers soon give up on a dial.
	nextAddressAfter, allAddressesWithin = 250 * time.Millisecond, time.Second
)

var names = &resolver{lookup: net.DefaultResolver.LookupNetIP, hosts: map[string]*host{}}

// Context is TCP in the form that http.Transport takes.
func Context(ctx context.Context, _, addr string) (net.Conn, error) {
	return TCP(ctx, net.Dialer{}, addr)
}

// TCP connects to a host and port with d.
func TCP(ctx context.Context, d net.Dialer, addr string) (net.Conn, error) {
	if m := machine.Of(ctx); m != nil {
		return m.Dial(ctx, addr)
	}
	return names.dial(ctx, d, addr)
}

type resolver struct {
	lookup func(ctx context.Context, network, host string) ([]netip.Addr, error)

	mu    sync.Mutex
	hosts map[string]*host
}

type host struct {
	addrs []netip.Addr // from the last lookup that succeeded
	err   error        // from the last lookup
	asked time.Time
	// pending is closed when the lookup under way ends. It is nil if there is none.
	pending chan struct{}
}

func (r *resolver) dial(ctx context.Context, d net.Dialer, addr string) (net.Conn, error) {
	name, port, err := net.SplitHostPort(addr)
	if _, notLiteral := netip.ParseAddr(name); err != nil || name == "" || notLiteral == nil {
		return d.DialContext(ctx, "tcp", addr)
	}
	if d.Timeout > 0 {
		var cancel context.CancelFunc
		ctx, cancel = context.WithTimeout(ctx, d.Timeout)
		defer cancel()
	}
	addrs, err := r.resolve(ctx, name)
	// The next address is tried once the last has failed, or has had nextAddressAfter. So a silent one hides no other.
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	conns, failures := make(chan net.Conn), make(chan error, len(addrs))
	try := func(ip netip.Addr) {
		conn, err := d.DialContext(ctx, "tcp", net.JoinHostPort(ip.Unmap().String(), port))
		if err != nil {
			failures <- err
			return
		}
		select {
		case conns <- conn:
		case <-ctx.Done():
			failures <- errors.Join(ctx.Err(), conn.Close())
		}
	}
	for tried, failed := 0, 0; failed < len(addrs); {
		var next <-chan time.Time
		if tried < len(addrs) {
			go try(addrs[tried])
			tried, next = tried+1, time.After(min(nextAddressAfter, allAddressesWithin/time.Duration(len(addrs))))
		}
		select {
		case conn := <-conns:
			return conn, nil
		case failure := <-failures:
			failed, err = failed+1, errors.Join(err, failure)
		case <-next:
		}
	}
	return nil, err
}

// resolve waits for a lookup only if none has succeeded yet.
func (r *resolver) resolve(ctx context.Context, name string) ([]netip.Addr, error) {
	r.mu.Lock()
	h := r.hosts[name]
	if h == nil {
		h = new(host)
		r.hosts[name] = h
	}
	if h.pending == nil && (h.addrs == nil || time.Since(h.asked) > refreshAfter) {
		h.pending, h.asked = make(chan struct{}), time.Now()
		go r.refresh(context.WithoutCancel(ctx), name, h)
	}
	addrs, pending := h.addrs, h.pending
	r.mu.Unlock()
	if addrs != nil {
		return addrs, nil
	}
	select {
	case <-pending:
	case <-ctx.Done():
		return nil, &net.DNSError{UnwrapErr: ctx.Err(), Err: "no answer yet", Name: name, IsTimeout: true}
	}
	r.mu.Lock()
	defer r.mu.Unlock()
	return h.addrs, h.err
}

func (r *resolver) refresh(ctx context.Context, name string, h *host) {
	ctx, cancel := context.WithTimeout(ctx, lookupPatience)
	defer cancel()
	addrs, err := r.lookup(ctx, "ip", name)
	r.mu.Lock()
	defer r.mu.Unlock()
	h.err = err
	if err == nil {
		h.addrs = addrs
	}
	close(h.pending)
	h.pending = nil
}
