package mtls

import (
	"crypto/sha256"
	"crypto/tls"
	"crypto/x509"
	"encoding/pem"
	"fmt"
	"time"
)

// A RenewalID is the same for a certificate and its renewals, and for no other.
type RenewalID [sha256.Size]byte

// RenewalIDOf hashes the key, the authority and the names of a certificate.
func RenewalIDOf(c *x509.Certificate) RenewalID {
	return sha256.Sum256(fmt.Appendf(nil, "%x %x %x %x %q %q", c.RawSubjectPublicKeyInfo, c.RawIssuer, c.AuthorityKeyId, c.RawSubject, c.DNSNames, c.IPAddresses))
}

// Renewals are certificates that stand in for those in a server's folder, which it cannot write.
type Renewals interface {
	// Latest returns the renewal that ends last, in DER, and when it ends. It returns nil if there is none.
	Latest(RenewalID) ([]byte, time.Time)
}

// renewed returns the certificate in a PEM file, or a renewal of it that lasts longer. r may be nil.
func renewed(file []byte, r Renewals) []byte {
	block, _ := pem.Decode(file)
	if r == nil || block == nil {
		return file
	}
	if cert, err := x509.ParseCertificate(block.Bytes); err == nil {
		if der, end := r.Latest(RenewalIDOf(cert)); end.After(cert.NotAfter) {
			return pem.EncodeToMemory(&pem.Block{Type: block.Type, Bytes: der})
		}
	}
	return file
}

// Vouch returns nil if a trusted authority signed the certificate, and has not removed any machine that it names.
// The certificate may have expired.
func (id *Identity) Vouch(cert *x509.Certificate) error {
	trust, at := id.currentTrust(), time.Now()
	if at.After(cert.NotAfter) {
		at = cert.NotAfter
	}
	chains, err := cert.Verify(x509.VerifyOptions{Roots: trust.pool, CurrentTime: at})
	if err != nil || holder(cert) == (Peer{}) {
		return err
	}
	return trust.admit(tls.ConnectionState{VerifiedChains: chains})
}
