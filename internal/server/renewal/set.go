package renewal

import (
	"bytes"
	"cmp"
	"crypto/sha256"
	"crypto/x509"
	"encoding/hex"
	"encoding/pem"
	"errors"
	"fmt"
	"maps"
	"slices"
	"sync/atomic"
	"time"

	"larchmere.example/blindlot/internal/base/durable/summed"
	"larchmere.example/blindlot/internal/base/slow"
	"larchmere.example/blindlot/internal/server/mtls"
)

// A Set holds the latest renewal of each certificate that it has heard of, in memory and in a file.
// Two sets that have heard of the same ones are equal, in whatever order they came.
type Set struct {
	file string
	// Readers take no lock, so a hung disk holds up no handshake.
	content atomic.Pointer[content]
	adding  slow.Mutex
	saved   string // the digest of what the file holds
}

type content struct {
	byID   map[mtls.RenewalID]renewal
	digest string
}

type renewal struct {
	der []byte
	end time.Time
}

// Open reads a set's file. One that is missing or damaged gives an empty set, since all that it held can be fetched again.
func Open(file string) *Set {
	s, byID := &Set{file: file}, map[mtls.RenewalID]renewal{}
	text, _ := summed.Read(file)
	certs, _ := Decode(text)
	for _, cert := range certs {
		byID[mtls.RenewalIDOf(cert)] = renewal{cert.Raw, cert.NotAfter}
	}
	s.saved = s.replace(byID).digest
	return s
}

func (s *Set) replace(byID map[mtls.RenewalID]renewal) *content {
	maps.DeleteFunc(byID, func(_ mtls.RenewalID, r renewal) bool { return time.Now().After(r.end) })
	c := &content{byID: byID}
	sum := sha256.Sum256(c.encode())
	c.digest = hex.EncodeToString(sum[:])
	s.content.Store(c)
	return c
}

func (c *content) encode() (text []byte) {
	for _, id := range slices.SortedFunc(maps.Keys(c.byID), func(a, b mtls.RenewalID) int { return bytes.Compare(a[:], b[:]) }) {
		text = append(text, Encode(c.byID[id].der)...)
	}
	return text
}

// Latest implements mtls.Renewals.
func (s *Set) Latest(id mtls.RenewalID) ([]byte, time.Time) {
	r := s.content.Load().byID[id]
	return r.der, r.end
}

// A Receipt says what a set made of some certificates.
type Receipt struct {
	// Added counts those that last longer than any that the set had.
	Added int `json:"added"`
	// Refused counts those of an unknown authority or a removed machine. Reason is the first one's.
	Refused int    `json:"refused"`
	Reason  string `json:"reason,omitempty"`
}

// add takes the certificates that id vouches for and that outlast what the set has. They are in use even if the file cannot be written.
func (s *Set) add(certs []*x509.Certificate, id *mtls.Identity) (receipt Receipt, err error) {
	s.adding.Lock()
	defer s.adding.Unlock()
	now := s.content.Load()
	byID := maps.Clone(now.byID)
	for _, cert := range certs {
		key := mtls.RenewalIDOf(cert)
		if had := byID[key]; time.Now().After(cert.NotAfter) || cmp.Or(cert.NotAfter.Compare(had.end), bytes.Compare(cert.Raw, had.der)) <= 0 {
			continue
		}
		if err := id.Vouch(cert); err != nil {
			receipt.Refused++
			receipt.Reason = cmp.Or(receipt.Reason, fmt.Sprintf("%s: %v", cert.Subject.CommonName, err))
			continue
		}
		byID[key] = renewal{bytes.Clone(cert.Raw), cert.NotAfter}
		receipt.Added++
	}
	if receipt.Added > 0 {
		now = s.replace(byID)
	}
	if now.digest != s.saved {
		if err = summed.Write(s.file, now.encode(), 0o600); err == nil {
			s.saved = now.digest
		}
	}
	return receipt, err
}

const certificateBlock = "CERTIFICATE"

// Encode returns a certificate as PEM.
func Encode(der []byte) []byte {
	return pem.EncodeToMemory(&pem.Block{Type: certificateBlock, Bytes: der})
}

// Decode reads a list of certificates in PEM. Anything else in it is an error, so that no private key is ever passed on.
func Decode(text []byte) (certs []*x509.Certificate, err error) {
	for block, rest := pem.Decode(text); block != nil && block.Type == certificateBlock; block, rest = pem.Decode(rest) {
		cert, err := x509.ParseCertificate(block.Bytes)
		if err != nil {
			return nil, err
		}
		certs = append(certs, cert)
	}
	if len(certs) != bytes.Count(text, []byte("-----BEGIN")) {
		return nil, errors.New("it is cut short, or holds something besides certificates")
	}
	return certs, nil
}
