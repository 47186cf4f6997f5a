package client

import (
	"context"
	"net/http"

	"larchmere.example/blindlot/internal/verify/trustroot"
)

// A transport from NewTransport trusts the shipped TLS authorities, and is the app's, so it cannot be changed. Under a
// trust root that names others, its requests go through a copy that trusts those. If the app has wrapped it, the client
// cannot reach it to make that copy. So each request carries the means, and the transport itself hands the request over.

type copierKey struct{}

// A copier returns the transport that must carry a request in place of the app's, which may be that one.
type copier func(*http.Transport) *http.Transport

// A handOver sees each request of a transport from NewTransport before that does.
type handOver struct{ from *http.Transport }

func (h handOver) RoundTrip(req *http.Request) (*http.Response, error) {
	if replace, ok := req.Context().Value(copierKey{}).(copier); ok {
		if to := replace(h.from); to != h.from {
			return to.RoundTrip(req)
		}
	}
	return nil, http.ErrSkipAltProtocol
}

// wrapped is an app's transport that may have one from NewTransport inside.
type wrapped struct {
	given   http.RoundTripper
	replace copier
}

func (w wrapped) RoundTrip(req *http.Request) (*http.Response, error) {
	return w.given.RoundTrip(req.WithContext(context.WithValue(req.Context(), copierKey{}, w.replace)))
}

// givenUnder returns the app's transport, made to trust root's authorities where it trusts the shipped ones.
func (n *network) givenUnder(root *trustroot.Root) http.RoundTripper {
	if _, ours := n.given.(connector); ours || root.TLSRoots == n.config.root.TLSRoots {
		return n.given
	}
	if standard, ok := n.given.(*http.Transport); ok {
		return n.copyUnder(root, standard)
	}
	return wrapped{n.given, func(standard *http.Transport) *http.Transport { return n.copyUnder(root, standard) }}
}

func (n *network) copyUnder(root *trustroot.Root, standard *http.Transport) *http.Transport {
	if standard.TLSClientConfig == nil || standard.TLSClientConfig.RootCAs != n.config.tlsRoots() {
		return standard
	}
	n.mu.Lock()
	defer n.mu.Unlock()
	if n.copies == nil || n.ownRoots != root.TLSRoots {
		n.dropCopies()
		n.copies, n.ownRoots = map[*http.Transport]*http.Transport{}, root.TLSRoots
	}
	if n.copies[standard] == nil {
		n.copies[standard] = standard.Clone()
		n.copies[standard].TLSClientConfig.RootCAs = root.CertPool()
	}
	return n.copies[standard]
}

// dropCopies needs n.mu.
func (n *network) dropCopies() {
	for _, copied := range n.copies {
		copied.CloseIdleConnections()
	}
	n.copies = nil
}
