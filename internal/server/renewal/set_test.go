package renewal

import (
	"crypto/tls"
	"crypto/x509"
	"os"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"larchmere.example/blindlot/internal/deploy/authority"
	"larchmere.example/blindlot/internal/server/mtls"
)

func must[T any](v T, err error) T {
	if err != nil {
		panic(err)
	}
	return v
}

func TestASetKeepsTheLatestThatItsAuthoritiesVouchFor(t *testing.T) {
	operator, relays, stranger := must(authority.New("operator")), must(authority.New("relays")), must(authority.New("operator"))
	gateway, gone := mtls.Peer{Role: mtls.Gateway, Name: "gateway-1"}, mtls.Peer{Role: mtls.Gateway, Name: "gateway-2"}
	cert, key, _ := operator.Issue(gateway, time.Hour)
	goneCert, _, _ := operator.Issue(gone, time.Hour)
	id := must(mtls.New(mtls.Material{Cert: cert, Key: key, Authorities: []mtls.Trusted{
		{Cert: slices.Concat(operator.CertPEM, mtls.Removed{gone: 1}.PEM()), Roles: []mtls.Role{mtls.Gateway}},
		{Cert: relays.CertPEM, Roles: []mtls.Role{mtls.Relay}},
	}}))
	first := must(tls.X509KeyPair(cert, key)).Leaf
	renew := func(by *authority.Authority, life time.Duration) *x509.Certificate {
		return must(Decode(must(by.Renew(first, life))))[0]
	}
	best, file := renew(operator, 3*time.Hour), filepath.Join(t.TempDir(), OwnFile)
	all := []*x509.Certificate{
		best, renew(operator, 2*time.Hour), renew(operator, -time.Hour), renew(relays, 9*time.Hour), renew(stranger, 9*time.Hour), must(Decode(goneCert))[0],
	}
	set := Open(file)
	if receipt := must(set.add(all, id)); receipt.Added != 1 || receipt.Refused != 3 {
		t.Errorf("%+v", receipt)
	}
	slices.Reverse(all)
	reversed := Open(file + "-reversed")
	must(reversed.add(all, id))
	for _, s := range []*Set{set, reversed, Open(file)} {
		if der, _ := s.Latest(mtls.RenewalIDOf(first)); !slices.Equal(der, best.Raw) || s.content.Load().digest != set.content.Load().digest {
			t.Errorf("%s differs", s.file)
		}
	}

	damaged := must(os.ReadFile(file))
	damaged[len(damaged)/2] ^= 1
	must(0, os.WriteFile(file, damaged, 0o600))
	if len(Open(file).content.Load().byID) > 0 {
		t.Error("a damaged file was used")
	}
	// A disk that takes no write keeps no renewal out of use.
	unsaved := Open(filepath.Join(file, "under-a-file"))
	_, err := unsaved.add(all, id)
	if der, _ := unsaved.Latest(mtls.RenewalIDOf(first)); err == nil || der == nil {
		t.Errorf("with no disk: %v", err)
	}
	for _, bad := range [][]byte{slices.Concat(cert, key), slices.Concat(key, cert), cert[:len(cert)/2]} {
		if _, err := Decode(bad); err == nil {
			t.Errorf("%s was read", bad)
		}
	}
}
