// Package authority issues the certificates that package mtls checks. Only provisioning links it.
package authority

import (
	"crypto"
	"crypto/ecdsa"
	"crypto/elliptic"
	"crypto/rand"
	"crypto/tls"
	"crypto/x509"
	"crypto/x509/pkix"
	"encoding/pem"
	"fmt"
	"net"
	"regexp"
	"time"

	"larchmere.example/blindlot/internal/server/mtls"
)

// An Authority is one party's certificate authority. Keys are ECDSA P-256,
// which every TLS stack takes.
type Authority struct {
	// CertPEM is public. KeyPEM stays with the party.
	CertPEM, KeyPEM []byte

	cert *x509.Certificate
	key  crypto.PrivateKey
}

const (
	authorityLife = 20 * 365 * 24 * time.Hour
	// backdate lets a machine whose clock is behind accept a new certificate.
	backdate = 48 * time.Hour
)

// New makes an authority with a fresh key.
func New(name string) (*Authority, error) {
	certPEM, keyPEM, err := (*Authority)(nil).sign(&x509.Certificate{
		Subject:               pkix.Name{CommonName: name},
		IsCA:                  true,
		BasicConstraintsValid: true,
		MaxPathLenZero:        true,
		KeyUsage:              x509.KeyUsageCertSign,
	}, authorityLife)
	if err != nil {
		return nil, err
	}
	return Parse(certPEM, keyPEM)
}

// Parse returns an authority made earlier.
func Parse(certPEM, keyPEM []byte) (*Authority, error) {
	pair, err := tls.X509KeyPair(certPEM, keyPEM)
	if err != nil {
		return nil, err
	}
	return &Authority{CertPEM: certPEM, KeyPEM: keyPEM, cert: pair.Leaf, key: pair.PrivateKey}, nil
}

var dnsLabel = regexp.MustCompile(`^[a-z0-9]([a-z0-9-]{0,61}[a-z0-9])?$`)

// Issue makes a key and a certificate for mutual TLS.
func (a *Authority) Issue(p mtls.Peer, life time.Duration) (certPEM, keyPEM []byte, err error) {
	return a.IssueTo(mtls.Holder{Peer: p}, life)
}

// IssueTo is Issue for a holder with a generation or seats.
func (a *Authority) IssueTo(p mtls.Holder, life time.Duration) (certPEM, keyPEM []byte, err error) {
	if !dnsLabel.MatchString(p.Name) {
		return nil, nil, fmt.Errorf("%s name %q: use lower-case letters, digits and hyphens", p.Role, p.Name)
	}
	return a.sign(&x509.Certificate{
		Subject:     pkix.Name{CommonName: p.Name, OrganizationalUnit: p.Units()},
		DNSNames:    p.DNSNames(),
		KeyUsage:    x509.KeyUsageDigitalSignature,
		ExtKeyUsage: []x509.ExtKeyUsage{x509.ExtKeyUsageServerAuth, x509.ExtKeyUsageClientAuth},
	}, life)
}

// IssuePublic makes a key and a server certificate for host names or addresses.
func (a *Authority) IssuePublic(hosts []string, life time.Duration) (certPEM, keyPEM []byte, err error) {
	template := &x509.Certificate{
		Subject:     pkix.Name{CommonName: "server"},
		KeyUsage:    x509.KeyUsageDigitalSignature,
		ExtKeyUsage: []x509.ExtKeyUsage{x509.ExtKeyUsageServerAuth},
	}
	for _, host := range hosts {
		if ip := net.ParseIP(host); ip != nil {
			template.IPAddresses = append(template.IPAddresses, ip)
		} else {
			template.DNSNames = append(template.DNSNames, host)
		}
	}
	return a.sign(template, life)
}

// Renew certifies the key and the names of one of the authority's certificates again.
func (a *Authority) Renew(old *x509.Certificate, life time.Duration) (certPEM []byte, err error) {
	return a.certify(&x509.Certificate{
		RawSubject: old.RawSubject, DNSNames: old.DNSNames, IPAddresses: old.IPAddresses, KeyUsage: old.KeyUsage, ExtKeyUsage: old.ExtKeyUsage,
	}, old.PublicKey, life)
}

func (a *Authority) certify(template *x509.Certificate, key crypto.PublicKey, life time.Duration) (certPEM []byte, err error) {
	template.NotBefore, template.NotAfter = time.Now().Add(-backdate), time.Now().Add(life)
	der, err := x509.CreateCertificate(rand.Reader, template, a.cert, key, a.key)
	return pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: der}), err
}

// sign certifies a fresh key. With a nil Authority the key signs itself.
func (a *Authority) sign(template *x509.Certificate, life time.Duration) (certPEM, keyPEM []byte, err error) {
	key, err := ecdsa.GenerateKey(elliptic.P256(), rand.Reader)
	if err != nil {
		return nil, nil, err
	}
	if a == nil {
		a = &Authority{cert: template, key: key}
	}
	if certPEM, err = a.certify(template, key.Public(), life); err != nil {
		return nil, nil, err
	}
	keyDER, err := x509.MarshalPKCS8PrivateKey(key)
	if err != nil {
		return nil, nil, err
	}
	return certPEM, pem.EncodeToMemory(&pem.Block{Type: "PRIVATE KEY", Bytes: keyDER}), nil
}
