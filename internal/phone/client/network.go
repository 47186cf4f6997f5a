package client

import (
	"context"
	"net/http"
	"net/url"
	"sync"
	"time"

	"larchmere.example/blindlot/internal/phone/transport"
	"larchmere.example/blindlot/internal/verify/trustroot"
)

// A connector is a transport that knows its connections, as the default one does.
type connector interface {
	Connected(*url.URL) bool
	Connect(context.Context, *url.URL) error
	NetworkChanged()
}

// network is the client's transport.
type network struct {
	config *Config
	given  http.RoundTripper // the app's, or nil
	now    func() time.Time

	mu     sync.Mutex
	own    *transport.Transport                // nil until it is needed
	copies map[*http.Transport]*http.Transport // of the app's
	// givenTrips serves a given transport that has no estimate of its own.
	givenTrips *transport.Trips
	ownRoots   string // the authorities that own or the copies trust
}

// transport returns the transport under a trust root, which may name other authorities than the one before it.
func (n *network) transport(root *trustroot.Root) http.RoundTripper {
	if n.given != nil {
		return n.givenUnder(root)
	}
	n.mu.Lock()
	defer n.mu.Unlock()
	if n.own != nil && n.ownRoots == root.TLSRoots {
		return n.own
	}
	if n.own != nil {
		n.own.Close()
	}
	authorities := n.config.tlsRoots
	if root.TLSRoots != n.config.root.TLSRoots {
		authorities = root.CertPool
	}
	n.own = transport.New(transport.Config{Roots: authorities(), Now: n.now})
	n.ownRoots = root.TLSRoots
	return n.own
}

func (n *network) changed() {
	n.mu.Lock()
	defer n.mu.Unlock()
	n.givenTrips = new(transport.Trips)
	n.dropCopies()
	switch given := n.given.(type) {
	case connector:
		given.NetworkChanged()
	case interface{ CloseIdleConnections() }:
		given.CloseIdleConnections()
	}
	if n.own != nil {
		n.own.NetworkChanged()
	}
}

func (n *network) close() {
	n.mu.Lock()
	defer n.mu.Unlock()
	n.dropCopies()
	if n.own != nil {
		n.own.Close()
		n.own = nil
	}
}

// Connected implements call.Driver.
func (n *network) Connected(root *trustroot.Root, server string, guess bool) bool {
	knows, ok := n.transport(root).(connector)
	if !ok {
		return guess
	}
	u, err := url.Parse(server)
	return err == nil && knows.Connected(u)
}

// Trip implements call.Driver.
func (n *network) Trip() time.Duration { return n.trips().Usual() }

// ObserveTrip implements call.Driver.
func (n *network) ObserveTrip(took, usual time.Duration) {
	n.trips().Observe(transport.Plausible(took, usual))
}

// trips returns the transport's estimate of its round trips, or the client's own if it keeps none.
func (n *network) trips() *transport.Trips {
	if given, ok := n.given.(interface{ Trips() *transport.Trips }); ok {
		return given.Trips()
	}
	n.mu.Lock()
	defer n.mu.Unlock()
	if n.own != nil {
		return n.own.Trips()
	}
	return n.givenTrips
}
