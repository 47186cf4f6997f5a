package mtls

import (
	"crypto/tls"
	"crypto/x509"
	"encoding/pem"
	"errors"
	"fmt"
	"log/slog"
	"os"
	"sync"
	"time"

	"larchmere.example/blindlot/internal/base/config"
)

// Files is the "tls" section of a config.
type Files struct {
	Cert        config.Path     `json:"cert"`
	Key         config.Path     `json:"key"`
	Authorities []AuthorityFile `json:"authorities"`
}

// An AuthorityFile names an authority's certificate and the roles that it may
// vouch for.
type AuthorityFile struct {
	Cert  config.Path `json:"cert"`
	Roles []Role      `json:"roles"`
}

// Material is the content of Files, for a process that reads no disk.
type Material struct {
	Cert        []byte    `json:"cert"`
	Key         []byte    `json:"key"`
	Authorities []Trusted `json:"authorities"`
}

// Trusted is the content of an AuthorityFile.
type Trusted struct {
	Cert  []byte `json:"cert"`
	Roles []Role `json:"roles"`
}

// Read returns the content of the files.
func (f Files) Read() (m Material, err error) {
	if f.Cert == "" || f.Key == "" || len(f.Authorities) == 0 {
		return m, errors.New(`key "tls" needs "cert", "key" and "authorities"`)
	}
	read := func(path config.Path) []byte {
		data, readErr := os.ReadFile(string(path))
		err = errors.Join(err, readErr)
		return data
	}
	m.Cert, m.Key = read(f.Cert), read(f.Key)
	for _, a := range f.Authorities {
		m.Authorities = append(m.Authorities, Trusted{read(a.Cert), a.Roles})
	}
	return m, err
}

// An Identity is a certificate and the authorities that its holder trusts.
type Identity struct {
	pair  *KeyPair
	pool  *x509.CertPool
	roles map[string][]Role // by an authority's certificate
}

// Load returns the identity in the files. It picks up a renewed certificate
// without a restart.
func Load(f Files) (*Identity, error) {
	m, err := f.Read()
	if err != nil {
		return nil, err
	}
	id, err := New(m)
	if err != nil {
		return nil, fmt.Errorf("%s: %w", f.Cert, err)
	}
	id.pair.certFile, id.pair.keyFile = f.Cert, f.Key
	return id, nil
}

// New returns the identity in m.
func New(m Material) (*Identity, error) {
	id := &Identity{pair: &KeyPair{}, pool: x509.NewCertPool(), roles: map[string][]Role{}}
	if err := id.Renew(m.Cert, m.Key); err != nil {
		return nil, err
	}
	for _, a := range m.Authorities {
		cert, err := parseCertificate(a.Cert)
		if err != nil {
			return nil, fmt.Errorf("authority for %v: %w", a.Roles, err)
		}
		id.pool.AddCert(cert)
		id.roles[string(cert.Raw)] = append(id.roles[string(cert.Raw)], a.Roles...)
	}
	return id, nil
}

// Renew makes new connections use another certificate.
func (id *Identity) Renew(certPEM, keyPEM []byte) error {
	cert, err := tls.X509KeyPair(certPEM, keyPEM)
	if err != nil {
		return err
	}
	id.pair.mu.Lock()
	defer id.pair.mu.Unlock()
	id.pair.cert = &cert
	return nil
}

// Self returns the holder of the identity.
func (id *Identity) Self() Peer { return holder(id.pair.Current().Leaf) }

// Expiry returns when the certificate in use runs out.
func (id *Identity) Expiry() time.Time { return id.pair.Current().Leaf.NotAfter }

func parseCertificate(certPEM []byte) (*x509.Certificate, error) {
	block, _ := pem.Decode(certPEM)
	if block == nil {
		return nil, errors.New("no PEM certificate found")
	}
	return x509.ParseCertificate(block.Bytes)
}

// A KeyPair is a certificate and key that follow their files.
type KeyPair struct {
	certFile, keyFile config.Path

	mu     sync.Mutex
	cert   *tls.Certificate
	read   time.Time
	warned time.Time
}

const rereadEvery = 5 * time.Second

// LoadKeyPair reads a certificate and its key.
func LoadKeyPair(certFile, keyFile config.Path) (*KeyPair, error) {
	cert, err := tls.LoadX509KeyPair(string(certFile), string(keyFile))
	if err != nil {
		return nil, fmt.Errorf("certificate %q: %w", certFile, err)
	}
	return &KeyPair{certFile: certFile, keyFile: keyFile, cert: &cert, read: time.Now()}, nil
}

// Current returns the newest certificate that loaded. While a renewal has
// replaced only one of the two files, that is the old one.
func (k *KeyPair) Current() *tls.Certificate {
	k.mu.Lock()
	defer k.mu.Unlock()
	if k.certFile != "" && time.Since(k.read) > rereadEvery {
		k.read = time.Now()
		if cert, err := tls.LoadX509KeyPair(string(k.certFile), string(k.keyFile)); err == nil {
			k.cert = &cert
		} else if time.Since(k.warned) > time.Hour {
			k.warned = k.read
			slog.Warn("cannot read the certificate again, so the old one stays in use", "file", k.certFile, "error", err)
		}
	}
	return k.cert
}
