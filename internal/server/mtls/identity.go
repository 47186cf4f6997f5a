package mtls

import (
	"cmp"
	"crypto/tls"
	"errors"
	"fmt"
	"log/slog"
	"os"
	"reflect"
	"sync"
	"time"

	"larchmere.example/blindlot/internal/base/config"
)

// Files is the "tls" section of a config.
type Files struct {
	Cert        config.Path     `json:"cert"`
	Key         config.Path     `json:"key"`
	Authorities []AuthorityFile `json:"authorities"`
	// Renewals may be nil. No file can set it.
	Renewals Renewals `json:"-"`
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
	m.Cert, m.Key = renewed(read(f.Cert), f.Renewals), read(f.Key)
	for _, a := range f.Authorities {
		m.Authorities = append(m.Authorities, Trusted{read(a.Cert), a.Roles})
	}
	return m, err
}

// An Identity is a certificate and the authorities that its holder trusts.
type Identity struct {
	pair *KeyPair

	mu    sync.Mutex
	trust *trust
	// files are those that trust came from, if any, and when they were last read.
	files Files
	read  time.Time
	last  []Trusted
}

// Load returns the identity in the files. It picks up a renewed certificate, a
// removed machine or a retired authority without a restart. It takes a restart
// to trust a new authority.
func Load(f Files) (*Identity, error) {
	m, err := f.Read()
	if err != nil {
		return nil, err
	}
	id, err := New(m)
	if err != nil {
		return nil, fmt.Errorf("%s: %w", f.Cert, err)
	}
	id.pair.certFile, id.pair.keyFile, id.pair.renewals = f.Cert, f.Key, f.Renewals
	id.files, id.read, id.last = f, time.Now(), m.Authorities
	return id, nil
}

// New returns the identity in m.
func New(m Material) (*Identity, error) {
	id := &Identity{pair: &KeyPair{}}
	if err := id.Renew(m); err != nil {
		return nil, err
	}
	return id, nil
}

// Renew makes new connections use m's certificate, and refuses the machines that m has as removed.
func (id *Identity) Renew(m Material) error {
	cert, err := tls.X509KeyPair(m.Cert, m.Key)
	if err != nil {
		return err
	}
	trust, err := newTrust(m.Authorities)
	if err != nil {
		return err
	}
	id.mu.Lock()
	id.trust = trust
	id.mu.Unlock()
	id.pair.mu.Lock()
	id.pair.cert = &cert
	id.pair.mu.Unlock()
	return nil
}

// currentTrust reads the files again when that is due. A hung disk holds up only
// the one caller that reads.
func (id *Identity) currentTrust() *trust {
	id.mu.Lock()
	due := !id.read.IsZero() && time.Since(id.read) > rereadEvery
	if due {
		id.read = time.Time{} // one reader at a time
	}
	id.mu.Unlock()
	if due {
		id.reread()
	}
	id.mu.Lock()
	defer id.mu.Unlock()
	return id.trust
}

func (id *Identity) reread() {
	m, err := id.files.Read()
	var changed *trust
	if err == nil && !reflect.DeepEqual(m.Authorities, id.last) {
		id.last = m.Authorities
		changed, err = newTrust(m.Authorities)
	}
	if err != nil {
		slog.Warn("cannot read the authorities again, so the old ones stay in use", "error", err)
	}
	id.mu.Lock()
	defer id.mu.Unlock()
	id.trust, id.read = cmp.Or(changed, id.trust), time.Now()
}

// AuthorityExpiry returns when the first of the trusted parties has no valid authority left.
func (id *Identity) AuthorityExpiry() time.Time { return id.currentTrust().expiry }

// Self returns the holder of the identity.
func (id *Identity) Self() Peer { return holder(id.pair.Current().Leaf) }

// Expiry returns when the certificate in use runs out.
func (id *Identity) Expiry() time.Time { return id.pair.Current().Leaf.NotAfter }

// A KeyPair is a certificate and key that follow their files.
type KeyPair struct {
	certFile, keyFile config.Path
	renewals          Renewals

	mu     sync.Mutex
	cert   *tls.Certificate
	read   time.Time
	warned time.Time
}

const rereadEvery = 5 * time.Second

// LoadKeyPair reads a certificate and its key. renewals may be nil.
func LoadKeyPair(certFile, keyFile config.Path, renewals Renewals) (k *KeyPair, err error) {
	k = &KeyPair{certFile: certFile, keyFile: keyFile, renewals: renewals, read: time.Now()}
	if k.cert, err = k.load(); err != nil {
		return nil, fmt.Errorf("certificate %q: %w", certFile, err)
	}
	return k, nil
}

func (k *KeyPair) load() (*tls.Certificate, error) {
	certPEM, certErr := os.ReadFile(string(k.certFile))
	keyPEM, keyErr := os.ReadFile(string(k.keyFile))
	cert, err := tls.X509KeyPair(renewed(certPEM, k.renewals), keyPEM)
	return &cert, cmp.Or(certErr, keyErr, err)
}

// Current returns the newest certificate that loaded. While a renewal has
// replaced only one of the two files, that is the old one.
func (k *KeyPair) Current() *tls.Certificate {
	k.mu.Lock()
	defer k.mu.Unlock()
	if k.certFile != "" && time.Since(k.read) > rereadEvery {
		k.read = time.Now()
		if cert, err := k.load(); err == nil {
			k.cert = cert
		} else if time.Since(k.warned) > time.Hour {
			k.warned = k.read
			slog.Warn("cannot read the certificate again, so the old one stays in use", "file", k.certFile, "error", err)
		}
	}
	return k.cert
}
