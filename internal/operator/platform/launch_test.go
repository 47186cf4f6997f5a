package platform

import (
	"errors"
	"os"
	"path/filepath"
	"testing"

	"larchmere.example/blindlot/internal/base/config"
	"larchmere.example/blindlot/internal/server/mtls"
	"larchmere.example/blindlot/internal/verify/attest"
)

func TestAnImageThatWasOnlyCheckedAgainRestartsNoSoundNode(t *testing.T) {
	ordered, damaged := attest.Measurement{1}, attest.Measurement{2}
	s := &seat{Platform: new(Platform)}
	s.orders.Store(&map[attest.Seat]attest.Measurement{0: ordered})
	running := &Image{Binary: "a", Config: []byte("{}")}
	for name, c := range map[string]struct {
		wanted   *Image
		measured attest.Measurement
		stays    bool
	}{
		"checked again":          {&Image{Binary: "a", Config: []byte("{}")}, ordered, true},
		"mended":                 {&Image{Binary: "a", Config: []byte("{}")}, damaged, false},
		"damaged, with no other": {running, damaged, true},
		"another":                {&Image{Binary: "b", Config: []byte("{}")}, ordered, false},
		"nothing":                {nil, ordered, false},
	} {
		s.wanted = c.wanted
		if s.stillWants(running, c.measured) != c.stays {
			t.Errorf("%s: the node should stay: %v", name, c.stays)
		}
	}
}

func TestANodeGetsEachAuthorityByItself(t *testing.T) {
	const first, second = "-----BEGIN CERTIFICATE-----\nAQ==\n-----END CERTIFICATE-----\n", "-----BEGIN CERTIFICATE-----\nAg==\n-----END CERTIFICATE-----\n"
	file := config.Path(filepath.Join(t.TempDir(), "both.pem"))
	s := &seat{Platform: new(Platform), config: SeatConfig{Cert: file, Key: file}}
	s.cfg.TLS.Authorities = []mtls.AuthorityFile{{Cert: file, Roles: []mtls.Role{mtls.Gateway}}}
	written := os.WriteFile(string(file), []byte(first+second), 0o600)
	material, err := s.bootTLS()
	if got := material.Authorities; errors.Join(written, err) != nil || len(got) != 2 || string(got[0].Cert) != first || string(got[1].Cert) != second || got[1].Roles[0] != mtls.Gateway {
		t.Errorf("got %q, %v", got, err)
	}
}

func TestEachAuthorityKeepsTheListOfRemovedMachines(t *testing.T) {
	const cert = "-----BEGIN CERTIFICATE-----\nAQ==\n-----END CERTIFICATE-----\n"
	removed := string(mtls.Removed{{Role: mtls.Gateway, Name: "old"}: 1}.PEM())
	got := oneEach([]mtls.Trusted{{Cert: []byte(cert + cert + removed)}})
	if len(got) != 2 || string(got[0].Cert) != cert+removed || string(got[1].Cert) != cert+removed {
		t.Errorf("got %q", got)
	}
}
