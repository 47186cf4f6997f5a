package client

import (
	"context"
	"math/rand/v2"
	"net/http"
	"net/url"
	"slices"
	"sync"
	"time"

	"larchmere.example/blindlot/internal/phone/transport"
	"larchmere.example/blindlot/internal/verify/trustroot"
)

const (
	// idleTime is how long an app's own transport is assumed to keep a connection.
	idleTime = 30 * time.Second
	// stockLasts is how long a relay is taken for a stock one. It may be upgraded, or only have lacked a view.
	stockLasts = 10 * time.Minute
	// For strainLasts after a refusal for overload, the client hedges late and draws nothing ahead of its view.
	strainLasts = 30 * time.Second
	// For admissionLasts, each new draw needs a view of its own, so that relays can refuse it before it is made.
	admissionLasts = 5 * time.Second
)

// A connector is a transport that knows its connections, as the default one does.
type connector interface {
	Connected(*url.URL) bool
	Connect(context.Context, *url.URL) error
	NetworkChanged()
}

// network is the client's transport, and what its calls have learnt of the way to the servers.
type network struct {
	config *Config
	given  http.RoundTripper // the app's, or nil
	now    func() time.Time
	// givenTrips serves a given transport that has no estimate of its own.
	givenTrips transport.Trips

	mu         sync.Mutex
	own        *transport.Transport                // nil until it is needed
	copies     map[*http.Transport]*http.Transport // of the app's
	ownRoots   string                              // the authorities that own or the copies trust
	last       string                              // the relay that last served a request
	lastAt     time.Time
	stock      map[string]time.Time // when a relay last showed that it is not Blindlot's
	noAck      time.Time            // when a reply last began without the ack that was asked for
	overloaded time.Time
}

func (n *network) start(config *Config, given http.RoundTripper, now func() time.Time) {
	n.config = config
	n.given = given
	n.now = now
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
	n.last = ""
	n.givenTrips.Reset()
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

// choose returns the server for a request. A question keeps to the one that last served it, or else to one that
// is connected. A new connection's server is drawn at random, so that a device has no relay of its own for a gateway
// to know it by. Servers that have failed the question are used only once all have, in turn.
func (n *network) choose(via http.RoundTripper, servers []string, preferred string, avoid []string) string {
	if slices.Contains(servers, preferred) {
		return preferred
	}
	candidates := slices.DeleteFunc(slices.Clone(servers), func(s string) bool { return slices.Contains(avoid, s) })
	if len(candidates) == 0 {
		return avoid[slices.IndexFunc(avoid, func(s string) bool { return slices.Contains(servers, s) })]
	}
	rand.Shuffle(len(candidates), func(i, j int) { candidates[i], candidates[j] = candidates[j], candidates[i] })

	n.mu.Lock()
	last, recent := n.last, n.now().Sub(n.lastAt).Abs() < idleTime
	n.mu.Unlock()
	if slices.Contains(candidates, last) && connected(via, last, recent) {
		return last
	}
	for _, server := range candidates {
		if connected(via, server, false) {
			return server
		}
	}
	return candidates[0]
}

// connected reports whether a transport has a connection to a server, or returns the guess if it cannot say.
func connected(via http.RoundTripper, server string, guess bool) bool {
	knows, ok := via.(connector)
	if !ok {
		return guess
	}
	u, err := url.Parse(server)
	return err == nil && knows.Connected(u)
}

// served notes that a relay has given a good reply.
func (n *network) served(relay string) {
	n.mu.Lock()
	defer n.mu.Unlock()
	n.last = relay
	n.lastAt = n.now()
}

// isStock reports whether a relay only forwards, with no heartbeat and no view beside its reply.
func (n *network) isStock(relay string) bool {
	n.mu.Lock()
	defer n.mu.Unlock()
	return trustroot.IsWhole(relay) || n.now().Sub(n.stock[relay]).Abs() < stockLasts
}

func (n *network) markStock(relay string) {
	n.mu.Lock()
	defer n.mu.Unlock()
	if n.stock == nil {
		n.stock = map[string]time.Time{}
	}
	n.stock[relay] = n.now()
}

func (n *network) missedAck() {
	n.mu.Lock()
	defer n.mu.Unlock()
	n.noAck = n.now()
}

// lacksAcks reports whether a relay, or a proxy before it, has lately given no ack. HTTP allows that.
func (n *network) lacksAcks() bool {
	n.mu.Lock()
	defer n.mu.Unlock()
	return !n.noAck.IsZero() && n.now().Sub(n.noAck).Abs() < stockLasts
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
	return &n.givenTrips
}

// noteOverload notes that this device met overload at the given time, and returns the latest at which it has.
func (n *network) noteOverload(at time.Time) time.Time {
	n.mu.Lock()
	defer n.mu.Unlock()
	if at.After(n.overloaded) && !at.After(n.now()) {
		n.overloaded = at
	}
	return n.overloaded
}

func (n *network) overloadedWithin(d time.Duration) bool {
	n.mu.Lock()
	defer n.mu.Unlock()
	return n.now().Sub(n.overloaded).Abs() < d
}
