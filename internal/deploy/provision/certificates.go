package provision

import (
	"crypto/tls"
	"crypto/x509"
	"fmt"
	"slices"
	"time"

	"larchmere.example/blindlot/internal/base/config"
	"larchmere.example/blindlot/internal/deploy/topology"
	"larchmere.example/blindlot/internal/server/mtls"
	"larchmere.example/blindlot/internal/server/serve"
	"larchmere.example/blindlot/internal/verify/attest"
)

const defaultCertificateLife = 90 * 24 * time.Hour

// A certifier makes one party's certificates. Each file holds a certificate and its key, so
// that one rename renews both.
type certifier struct {
	*job
	authority *mtls.Authority
	cert      *x509.Certificate
	life      time.Duration
	certified map[attest.Seat]attest.Certificate // the hardware authority's, once read
}

func (j *job) certifier() *certifier {
	c := &certifier{job: j, life: j.topology.CertificateLife.Or(defaultCertificateLife)}
	pair := j.secret(caFile)
	if parsed, err := tls.X509KeyPair(pair, pair); j.check(err) {
		c.cert = parsed.Leaf
		c.authority, err = mtls.ParseAuthority(pair, pair)
		j.check(err)
	}
	return c
}

// certify makes sure that path holds a certificate for hosts, with a third of its life ahead.
func (c *certifier) certify(path string, hosts []string, issue func() (cert, key []byte, err error)) {
	if c.err != nil {
		return
	}
	pair := c.existing(path)
	if old, err := tls.X509KeyPair(pair, pair); err == nil && !c.opts.Renew && time.Until(old.Leaf.NotAfter) > c.life/3 &&
		names(old.Leaf, hosts) && old.Leaf.CheckSignatureFrom(c.cert) == nil {
		return
	}
	cert, key, err := issue()
	c.check(err)
	c.writeKey(path, slices.Concat(cert, key))
}

func names(cert *x509.Certificate, hosts []string) bool {
	return !slices.ContainsFunc(hosts, func(host string) bool { return cert.VerifyHostname(host) != nil })
}

func (c *certifier) certifyPeer(path string, p mtls.Peer) {
	c.certify(path, []string{p.ServerName()}, func() ([]byte, []byte, error) { return c.authority.Issue(p, c.life) })
}

// fabricFiles is the "tls" section for a certificate at path, and for the two parties' authorities.
func fabricFiles(path, operator, relays string) mtls.Files {
	return mtls.Files{Cert: config.Path(path), Key: config.Path(path), Authorities: []mtls.AuthorityFile{
		{Cert: config.Path(operator), Roles: []mtls.Role{mtls.Gateway, mtls.Issuer, mtls.Ledger, mtls.Log, mtls.Platform, mtls.Node, mtls.Operator}},
		{Cert: config.Path(relays), Roles: []mtls.Role{mtls.Relay}},
	}}
}

// fabricTLS gives m its place in the servers' mutual TLS.
func (c *certifier) fabricTLS(m topology.Machine) mtls.Files {
	c.certifyPeer(machineFile(m.Name, "tls.pem"), mtls.Peer{Role: m.Role, Name: m.Name})
	return fabricFiles("tls.pem",
		string(c.give(m, "operator-ca.pem", c.public(Operator, caFile))),
		string(c.give(m, "relays-ca.pem", c.public(Relays, caFile))))
}

// publicTLS gives m a listener for callers with no certificate.
func (c *certifier) publicTLS(m topology.Machine) serve.PublicTLS {
	if m.PublicCert != "" {
		return serve.PublicTLS{Listen: m.Bound().PublicAddr(), Cert: config.Path(m.PublicCert), Key: config.Path(m.PublicKey)}
	}
	hosts := c.publicHosts(m)
	c.certify(machineFile(m.Name, "public.pem"), hosts, func() ([]byte, []byte, error) { return c.authority.IssuePublic(hosts, c.life) })
	return serve.PublicTLS{Listen: m.Bound().PublicAddr(), Cert: "public.pem", Key: "public.pem"}
}

// publicRoots returns the authorities of these public machines, or nothing if the system's
// own vouch for them all. Callers trust the one set or the other, so a mix is an error.
func (j *job) publicRoots(machines []topology.Machine) (roots []byte) {
	var seen []Party
	for _, m := range machines {
		if (m.PublicCert == "") != (machines[0].PublicCert == "") {
			j.check(fmt.Errorf(`key "public_cert": give it for both %s and %s, or for neither`, machines[0].Name, m.Name))
		}
		if p := partyOf(m); m.PublicCert == "" && !slices.Contains(seen, p) {
			seen, roots = append(seen, p), append(roots, j.public(p, caFile)...)
		}
	}
	return roots
}
