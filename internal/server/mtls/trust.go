package mtls

import (
	"bytes"
	"context"
	"crypto/tls"
	"crypto/x509"
	"encoding/pem"
	"errors"
	"fmt"
	"math/rand/v2"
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
	roles        []Role
	removed      Removed
	replacements Replacements
}

func newTrust(files []Trusted) (*trust, error) {
	t := &trust{pool: x509.NewCertPool(), authorities: map[string][]authority{}}
	for _, file := range files {
		certs, a, err := parseAuthorities(file)
		if err != nil {
			return nil, fmt.Errorf("authority for %v: %w", file.Roles, err)
		}
		for _, cert := range certs {
			t.pool.AddCert(cert)
			t.authorities[string(cert.Raw)] = append(t.authorities[string(cert.Raw)], a)
		}
		last := slices.MaxFunc(certs, func(a, b *x509.Certificate) int { return a.NotAfter.Compare(b.NotAfter) })
		if t.expiry.IsZero() || last.NotAfter.Before(t.expiry) {
			t.expiry = last.NotAfter
		}
	}
	return t, nil
}

// parseAuthorities reads a party's file: one certificate, or two during a
// rotation, and then any lists of removed and replaced machines. A file that was cut short is an error.
func parseAuthorities(file Trusted) (certs []*x509.Certificate, a authority, err error) {
	a = authority{file.Roles, Removed{}, Replacements{}}
	for data := file.Cert; ; {
		block, rest := pem.Decode(data)
		switch {
		case block == nil && (certs == nil || bytes.Contains(rest, []byte("-----"))):
			return nil, a, errors.New("no whole PEM certificate found")
		case block == nil:
			return certs, a, nil
		case block.Type == removedBlock:
			err = parseList(block.Bytes, a.removed)
		case block.Type == replacementsBlock:
			err = parseList(block.Bytes, a.replacements)
		case block.Type == "CERTIFICATE":
			var cert *x509.Certificate
			cert, err = x509.ParseCertificate(block.Bytes)
			certs = append(certs, cert)
		}
		if err != nil {
			return nil, a, err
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
			if a.removed[peer] > 0 && a.refuses(HolderOf(chain[0])) {
				return fmt.Errorf("mtls: %s %s has been removed or replaced", peer.Role, peer.Name)
			}
			return nil
		}
	}
	return errors.New("mtls: the peer's authority may not vouch for its role")
}

func (a authority) refuses(h Holder) bool {
	least := a.removed[h.Peer]
	return h.Generation < least || h.Generation == least && h.Replacement != a.replacements[h.Peer]
}

// Connections are checked each recheckEvery, at a multiple of recheckStep since the process began, so that thousands share few wake-ups.
const recheckEvery, recheckStep = 15 * time.Second, 50 * time.Millisecond

var processBegan = time.Now()

func onRecheckStep(d time.Duration) time.Duration {
	age := time.Since(processBegan)
	return (age + d).Round(recheckStep) - age
}

// Recheck closes conn, which was dialled or accepted under config, soon after its peer is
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
			periodic.AfterFunc(ctx, onRecheckStep(recheckEvery), check)
		}
	}
	if config.VerifyConnection != nil {
		// Retiring an authority ends every connection. Those of one node began together, and must not end together.
		periodic.AfterFunc(ctx, onRecheckStep(rand.N(recheckEvery)), check)
	}
	return func() { stopped.Store(true) }
}
