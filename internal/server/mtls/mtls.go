// Package mtls gives servers their identities and lets each role call only
// what it needs.
//
// A certificate names its holder as NAME.ROLE.blindlot.invalid. Each party has
// its own certificate authority, and a server's config says which roles each
// authority may vouch for, so a relay's operator cannot mint a gateway. An
// authority's file also lists the machines that its party has removed.
package mtls

import (
	"context"
	"crypto/tls"
	"crypto/x509"
	"crypto/x509/pkix"
	"fmt"
	"net"
	"net/http"
	"slices"
	"strings"
	"time"

	"larchmere.example/blindlot/internal/server/dial"
	"larchmere.example/blindlot/internal/server/link/sock"
	"larchmere.example/blindlot/internal/server/respond"
	"larchmere.example/blindlot/internal/wire/problem"
)

// A Role is a job in the fabric.
type Role string

// The roles that hold certificates.
const (
	Relay    Role = "relay"
	Gateway  Role = "gateway"
	Issuer   Role = "issuer"
	Ledger   Role = "ledger"
	Log      Role = "log"
	Witness  Role = "witness"
	Platform Role = "platform"
	Node     Role = "node"
	Operator Role = "operator"
)

// A Peer is one holder of a certificate.
type Peer struct {
	Role Role
	Name string
}

const domain = ".blindlot.invalid"

// ServerName returns the TLS server name of p, or that of any holder of its
// role if Name is empty.
func (p Peer) ServerName() string {
	if p.Name == "" {
		return string(p.Role) + domain
	}
	return p.Name + "." + string(p.Role) + domain
}

// NodeName returns the name in the certificate of a seat's node.
func NodeName(seat uint32) string { return fmt.Sprint(seatPrefix, seat) }

// PeerOf returns the other end of a connection that an Identity verified. It is
// the zero Peer for any other connection.
func PeerOf(state tls.ConnectionState) Peer {
	if len(state.VerifiedChains) == 0 {
		return Peer{}
	}
	return holder(state.VerifiedChains[0][0])
}

func holder(cert *x509.Certificate) Peer {
	if len(cert.DNSNames) != 2 {
		return Peer{}
	}
	name, ofRole, _ := strings.Cut(cert.DNSNames[0], ".")
	role, inDomain := strings.CutSuffix(ofRole, domain)
	if name == "" || !inDomain || cert.DNSNames[1] != ofRole {
		return Peer{}
	}
	return Peer{Role(role), name}
}

// Shrink has an accepted connection forget all of its caller's certificate but what HolderOf reads. That counts where a server
// keeps thousands. It must come before any other goroutine has the state. A server parses each certificate anew, so no other connection is touched.
func Shrink(state tls.ConnectionState) {
	if len(state.VerifiedChains) == 0 {
		return
	}
	whole := state.PeerCertificates[0]
	least := &x509.Certificate{DNSNames: whole.DNSNames, Subject: pkix.Name{OrganizationalUnit: whole.Subject.OrganizationalUnit}}
	state.PeerCertificates[0] = least
	for _, chain := range state.VerifiedChains {
		chain[0] = least
	}
}

// DNSNames returns the names in the peer's certificate.
func (p Peer) DNSNames() []string { return []string{p.ServerName(), Peer{Role: p.Role}.ServerName()} }

// verify goes by the authorities' files as they are now.
func (id *Identity) verify(state tls.ConnectionState) error { return id.currentTrust().admit(state) }

// ServerConfig returns a config that admits any certified peer. Use Allow or
// PeerOf to decide what each may do.
func (id *Identity) ServerConfig() *tls.Config {
	return &tls.Config{
		MinVersion:             tls.VersionTLS13,
		GetCertificate:         func(*tls.ClientHelloInfo) (*tls.Certificate, error) { return id.pair.Current(), nil },
		ClientAuth:             tls.RequireAndVerifyClientCert,
		ClientCAs:              id.currentTrust().pool,
		VerifyConnection:       id.verify,
		SessionTicketsDisabled: true,
	}
}

// ClientConfig returns a config that connects only to want. An empty Name
// admits any holder of the role.
func (id *Identity) ClientConfig(want Peer) *tls.Config {
	return &tls.Config{
		MinVersion:           tls.VersionTLS13,
		GetClientCertificate: func(*tls.CertificateRequestInfo) (*tls.Certificate, error) { return id.pair.Current(), nil },
		RootCAs:              id.currentTrust().pool,
		ServerName:           want.ServerName(),
		VerifyConnection:     id.verify,
	}
}

// Transport returns an HTTP/2 transport that connects only to want, and that
// drops a connection within three seconds of its going silent.
func (id *Identity) Transport(want Peer) *http.Transport {
	return &http.Transport{
		DialContext:         dialQuietly,
		TLSClientConfig:     id.ClientConfig(want),
		TLSHandshakeTimeout: 3 * time.Second,
		ForceAttemptHTTP2:   true,
		DisableCompression:  true,
		IdleConnTimeout:     30 * time.Second, // until then it is pinged
		// The first is longer than a long poll of the log, which then needs no ping.
		HTTP2: &http.HTTP2Config{SendPingTimeout: 1200 * time.Millisecond, PingTimeout: 1800 * time.Millisecond},
	}
}

func dialQuietly(ctx context.Context, _, addr string) (net.Conn, error) {
	return sock.Quiet(dial.TCP(ctx, net.Dialer{Timeout: 2 * time.Second}, addr))
}

// HTTPClient returns a client, with its own connections, for servers of one
// role. Callers bound each request with its context.
func (id *Identity) HTTPClient(role Role) *http.Client {
	return &http.Client{
		Transport:     id.Transport(Peer{Role: role}),
		CheckRedirect: func(*http.Request, []*http.Request) error { return http.ErrUseLastResponse },
	}
}

// Caller returns who sent r.
func Caller(r *http.Request) Peer {
	if r.TLS == nil {
		return Peer{}
	}
	return PeerOf(*r.TLS)
}

// Allow refuses callers of h that hold none of the roles.
func Allow(h http.Handler, roles ...Role) http.Handler {
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if role := Caller(r).Role; !slices.Contains(roles, role) {
			respond.Problem(w, problem.New(problem.Forbidden, "role %q may not call this", role))
			return
		}
		h.ServeHTTP(w, r)
	})
}
