package serve

import (
	"bytes"
	"context"
	"crypto/tls"
	"crypto/x509"
	"log/slog"
	"slices"
	"sync/atomic"
	"time"

	"larchmere.example/blindlot/internal/base/sleep"
	"larchmere.example/blindlot/internal/server/mtls"
)

// renewalPoll is how often a server asks whether its public certificate has been renewed.
const renewalPoll = time.Second

// A PublicCert is the certificate that phones get. A relay's handshakes run on loops, so only Follow reads the disk.
type PublicCert struct {
	load  func() *tls.Certificate
	roots *x509.CertPool // nil for the machine's own
	log   *slog.Logger

	inUse atomic.Pointer[tls.Certificate]
	// heldBack says that the certificate on the disk is not the one in use.
	heldBack atomic.Bool
}

// Config returns the listener's TLS config.
func (c *PublicCert) Config() *tls.Config {
	c.inUse.Store(c.load())
	return &tls.Config{
		MinVersion:     tls.VersionTLS13,
		GetCertificate: func(*tls.ClientHelloInfo) (*tls.Certificate, error) { return c.inUse.Load(), nil },
	}
}

// OpenCert reads the certificate of a relay or an issuer, and adds its metric to env.
func (p PublicTLS) OpenCert(role mtls.Role, env Env) (*PublicCert, error) {
	pair, err := mtls.LoadKeyPair(p.Cert, p.Key)
	if err != nil {
		return nil, err
	}
	c := &PublicCert{load: pair.Current, log: env.Log}
	env.Gauge("blindlot_"+string(role)+"_certificate_held_back", "1 while a renewed public certificate is not in use, because its chain is not trusted.", func() float64 {
		if c.heldBack.Load() {
			return 1
		}
		return 0
	})
	return c, nil
}

// Follow takes up renewals until ctx ends.
func (c *PublicCert) Follow(ctx context.Context) {
	for sleep.For(ctx, renewalPoll) == nil {
		c.renew()
	}
}

// renew keeps a chain that this machine trusts in place of one that it does not, such as a leaf without its intermediate.
// Phones would refuse that too. If the machine does not trust the present chain either, it cannot judge.
func (c *PublicCert) renew() {
	present, next := c.inUse.Load(), c.load()
	if !slices.EqualFunc(present.Certificate, next.Certificate, bytes.Equal) {
		if err := c.verify(next); err != nil && c.verify(present) == nil {
			if !c.heldBack.Swap(true) {
				c.log.Warn(`the renewed certificate is not trusted, so the old one stays in use: "public.cert" must hold the whole chain`, "error", err)
			}
			return
		}
		c.inUse.Store(next)
	}
	c.heldBack.Store(false)
}

func (c *PublicCert) verify(cert *tls.Certificate) error {
	chain, err := x509.ParseCertificates(bytes.Join(cert.Certificate, nil))
	if err != nil {
		return err
	}
	options := x509.VerifyOptions{Roots: c.roots, Intermediates: x509.NewCertPool()}
	for _, intermediate := range chain[1:] {
		options.Intermediates.AddCert(intermediate)
	}
	_, err = chain[0].Verify(options)
	return err
}
