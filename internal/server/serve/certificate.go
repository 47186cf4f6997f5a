package serve

import (
	"bytes"
	"context"
	"crypto/tls"
	"crypto/x509"
	"errors"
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
	pair, err := mtls.LoadKeyPair(p.Cert, p.Key, env.Renewals)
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
		if err := verifyChain(next, c.roots); err != nil && verifyChain(present, c.roots) == nil {
			if !c.heldBack.Swap(true) {
				c.log.Warn(`the renewed certificate is not trusted, so the old one stays in use: "public.cert" must hold the whole chain`, "error", err)
			}
			return
		}
		c.inUse.Store(next)
	}
	c.heldBack.Store(false)
}

// NeedWholeChain makes the server unready while its chain leads to no authority. phones returns the authorities
// that the trust root names, in PEM, and own has those with which provisioning certifies servers.
func (c *PublicCert) NeedWholeChain(env Env, own mtls.Files, phones func() string) error {
	material, err := own.Read()
	var provisioned []byte
	for _, authority := range material.Authorities {
		provisioned = append(append(provisioned, '\n'), authority.Cert...)
	}
	var whole atomic.Pointer[tls.Certificate]
	env.Needs("certificate", func() error {
		cert := c.inUse.Load()
		if whole.Load() != cert && !c.isWhole(cert, phones()+string(provisioned)) {
			return errors.New(`"public.cert" leads to no authority that phones or this machine trust: it must hold the whole chain, and a private authority's root too`)
		}
		whole.Store(cert)
		return nil
	})
	return err
}

// isWhole reports whether a chain ends in a root of its own, or leads to one of the machine's authorities or of those given in PEM.
func (c *PublicCert) isWhole(cert *tls.Certificate, authorities string) bool {
	named := x509.NewCertPool()
	named.AppendCertsFromPEM([]byte(authorities))
	if last, err := x509.ParseCertificate(cert.Certificate[len(cert.Certificate)-1]); err == nil && bytes.Equal(last.RawIssuer, last.RawSubject) {
		named.AddCert(last)
	}
	return slices.ContainsFunc([]*x509.CertPool{named, c.roots}, func(roots *x509.CertPool) bool {
		_, unknown := errors.AsType[x509.UnknownAuthorityError](verifyChain(cert, roots))
		return !unknown
	})
}

func verifyChain(cert *tls.Certificate, roots *x509.CertPool) error {
	chain, err := x509.ParseCertificates(bytes.Join(cert.Certificate, nil))
	if err != nil {
		return err
	}
	options := x509.VerifyOptions{Roots: roots, Intermediates: x509.NewCertPool()}
	for _, intermediate := range chain[1:] {
		options.Intermediates.AddCert(intermediate)
	}
	_, err = chain[0].Verify(options)
	return err
}
