// Package mtlstest makes identities and addresses for tests.
package mtlstest

import (
	"fmt"
	"math/rand/v2"
	"net"
	"os"
	"path/filepath"
	"testing"
	"time"

	"larchmere.example/blindlot/internal/base/config"
	"larchmere.example/blindlot/internal/deploy/authority"
	"larchmere.example/blindlot/internal/server/mtls"
)

// A Party is an authority that is trusted for every role.
type Party struct {
	*authority.Authority
	t testing.TB
}

// New returns a Party with a fresh key.
func New(t testing.TB) *Party {
	t.Helper()
	a, err := authority.New("test")
	if err != nil {
		t.Fatal(err)
	}
	return &Party{a, t}
}

// Files issues a certificate and writes it to a temporary folder.
func (p *Party) Files(role mtls.Role, name string) mtls.Files {
	p.t.Helper()
	return p.FilesOf(mtls.Holder{Peer: mtls.Peer{Role: role, Name: name}})
}

// Platform issues the certificate of a platform that may speak for the seats, and loads it.
func (p *Party) Platform(name string, seats ...uint32) *mtls.Identity {
	p.t.Helper()
	return p.load(p.FilesOf(mtls.Holder{Peer: mtls.Peer{Role: mtls.Platform, Name: name}, Seats: seats}))
}

// FilesOf is Files for a holder with a generation or seats.
func (p *Party) FilesOf(holder mtls.Holder) mtls.Files {
	p.t.Helper()
	cert, key, err := p.IssueTo(holder, time.Hour)
	if err != nil {
		p.t.Fatal(err)
	}
	dir := p.t.TempDir()
	write := func(name string, data []byte) config.Path {
		path := filepath.Join(dir, name)
		if err := os.WriteFile(path, data, 0o600); err != nil {
			p.t.Fatal(err)
		}
		return config.Path(path)
	}
	all := []mtls.Role{mtls.Relay, mtls.Gateway, mtls.Issuer, mtls.Ledger, mtls.Log, mtls.Witness, mtls.Platform, mtls.Node, mtls.Operator}
	return mtls.Files{
		Cert: write("cert.pem", cert), Key: write("key.pem", key),
		Authorities: []mtls.AuthorityFile{{Cert: write("ca.pem", p.CertPEM), Roles: all}},
	}
}

// Identity issues a certificate and loads it.
func (p *Party) Identity(role mtls.Role, name string) *mtls.Identity {
	p.t.Helper()
	return p.load(p.Files(role, name))
}

func (p *Party) load(files mtls.Files) *mtls.Identity {
	p.t.Helper()
	id, err := mtls.Load(files)
	if err != nil {
		p.t.Fatal(err)
	}
	return id
}

// FreeAddr returns a loopback address that nothing listens on, by TCP or UDP. Its port lies below
// those of outgoing connections and of development clusters, and a UDP socket on
// the next port keeps other tests off it until this one ends.
func FreeAddr(t testing.TB) string {
	t.Helper()
	for range 1000 {
		port := 2000 + 2*rand.IntN(4000)
		addr := fmt.Sprint("127.0.0.1:", port)
		claim, err := net.ListenPacket("udp", fmt.Sprint("127.0.0.1:", port+1))
		if err != nil {
			continue
		}
		t.Cleanup(func() { claim.Close() })
		if udp, err := net.ListenPacket("udp", addr); err != nil || udp.Close() != nil {
			continue
		}
		if l, err := net.Listen("tcp", addr); err == nil && l.Close() == nil {
			return addr
		}
	}
	t.Fatal("found no free port")
	return ""
}
