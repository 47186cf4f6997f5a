package mtls

import (
	"bytes"
	"context"
	"crypto/tls"
	"crypto/x509"
	"encoding/pem"
	"errors"
	"fmt"
	"slices"
	"sync/atomic"
	"time"

	"larchmere.example/blindlot/internal/base/periodic"
)

// trust is whom an identity accepts. It never changes.
type trust struct {
	pool        *x509.CertPool
	authorities map[string][]authority // by certificate
	// expiry is when the first role is left with no valid authority.
	expiry time.Time
}

type authority struct {
	roles   []Role
	removed Removed
}

func newTrust(files []Trusted) (*trust, error) {
	t := &trust{pool: x509.NewCertPool(), authorities: map[string][]authority{}}
	for _, file := range files {
		certs, removed, err := parseAuthorities(file.Cert)
		if err != nil {
			return nil, fmt.Errorf("authority for %v: %w", file.Roles, err)
		}
		for _, cert := range certs {
			t.pool.AddCert(cert)
			t.authorities[string(cert.Raw)] = append(t.authorities[string(cert.Raw)], authority{file.Roles, removed})
		}
		last := slices.MaxFunc(certs, func(a, b *x509.Certificate) int { return a.NotAfter.Compare(b.NotAfter) })
		if t.expiry.IsZero() || last.NotAfter.Before(t.expiry) {
			t.expiry = last.NotAfter
		}
	}
	return t, nil
}

// parseAuthorities reads a party's file: one certificate, or two during a
// rotation, and then any list of removed machines. A file that was cut short is an error.
func parseAuthorities(data []byte) (certs []*x509.Certificate, removed Removed, err error) {
	removed = Removed{}
	for {
		block, rest := pem.Decode(data)
		switch {
		case block == nil && (certs == nil || bytes.Contains(rest, []byte("-----"))):
			return nil, nil, errors.New("no whole PEM certificate found")
		case block == nil:
			return certs, removed, nil
		case block.Type == removedBlock:
			err = removed.parse(block.Bytes)
		case block.Type == "CERTIFICATE":
			var cert *x509.Certificate
			cert, err = x509.ParseCertificate(block.Bytes)
			certs = append(certs, cert)
		}
		if err != nil {
			return nil, nil, err
		}
		data = rest
	}
}

// admit runs after crypto/tls has checked the chain. It adds that the authority
// may vouch for the role, and has not removed the machine.
func (t *trust) admit(state tls.ConnectionState) error {
	peer := PeerOf(state)
	for _, chain := range state.VerifiedChains {
		for _, a := range t.authorities[string(chain[len(chain)-1].Raw)] {
			if !slices.Contains(a.roles, peer.Role) {
				continue
			}
			if least := a.removed[peer]; least > 0 && generation(chain[0]) < least {
				return fmt.Errorf("mtls: %s %s has been removed or replaced", peer.Role, peer.Name)
			}
			return nil
		}
	}
	return errors.New("mtls: the peer's authority may not vouch for its role")
}

const recheckEvery = 15 * time.Second

// Recheck closes conn, which was accepted under config, soon after its peer is
// removed. Call stop once the connection has ended.
func Recheck(ctx context.Context, conn *tls.Conn, config *tls.Config) (stop func()) {
	state := conn.ConnectionState()
	var stopped atomic.Bool
	var check func()
	check = func() {
		switch {
		case stopped.Load():
		case config.VerifyConnection(state) != nil:
			conn.Close()
		default:
			periodic.AfterFunc(ctx, recheckEvery, check)
		}
	}
	if config.VerifyConnection != nil {
		periodic.AfterFunc(ctx, recheckEvery, check)
	}
	return func() { stopped.Store(true) }
}
