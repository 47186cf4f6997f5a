package serve

import (
	"crypto/ed25519"
	"crypto/rand"
	"crypto/tls"
	"crypto/x509"
	"crypto/x509/pkix"
	"log/slog"
	"testing"
	"time"
)

func TestARenewalThatPhonesWouldRefuseIsHeldBack(t *testing.T) {
	public, private, _ := ed25519.GenerateKey(nil)
	issue := func(name string, by *x509.Certificate) *x509.Certificate {
		template := &x509.Certificate{Subject: pkix.Name{CommonName: name}, NotAfter: time.Now().Add(time.Hour), IsCA: true, BasicConstraintsValid: true}
		if by == nil {
			by = template
		}
		der, err := x509.CreateCertificate(rand.Reader, template, by, public, private)
		if err != nil {
			t.Fatal(err)
		}
		cert, _ := x509.ParseCertificate(der)
		return cert
	}
	root := issue("root", nil)
	middle := issue("middle", root)
	first, renewed := issue("first", middle).Raw, issue("renewed", middle).Raw
	onDisk := &tls.Certificate{Certificate: [][]byte{issue("private", nil).Raw}}
	c := &PublicCert{load: func() *tls.Certificate { return onDisk }, roots: x509.NewCertPool(), log: slog.New(slog.DiscardHandler)}
	c.roots.AddCert(root)
	config := c.Config()
	for i, chain := range [][][]byte{{first}, {first, middle.Raw}, onDisk.Certificate} {
		if whole := c.isWhole(&tls.Certificate{Certificate: chain}, ""); whole != (i > 0) {
			t.Errorf("chain %d is whole: %v", i, whole)
		}
	}
	for _, step := range []struct {
		name  string
		chain [][]byte
		taken bool
	}{
		{"another that the machine cannot judge", [][]byte{issue("private too", nil).Raw}, true},
		{"a whole chain", [][]byte{first, middle.Raw}, true},
		{"a leaf alone", [][]byte{renewed}, false},
		{"that leaf with its chain", [][]byte{renewed, middle.Raw}, true},
	} {
		onDisk = &tls.Certificate{Certificate: step.chain}
		c.renew()
		if served, _ := config.GetCertificate(nil); (served == onDisk) != step.taken || c.heldBack.Load() == step.taken {
			t.Errorf("%s: served %v, and held back %v", step.name, served == onDisk, c.heldBack.Load())
		}
	}
}
