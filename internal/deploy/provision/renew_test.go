package provision

import (
	"bytes"
	"crypto/tls"
	"os"
	"slices"
	"testing"

	"larchmere.example/blindlot/internal/deploy/topology"
	"larchmere.example/blindlot/internal/server/mtls"
	"larchmere.example/blindlot/internal/server/renewal"
)

func TestARenewalKeepsEachKeyAndLeavesOutARemovedMachine(t *testing.T) {
	top, f := small(), Folder(t.TempDir())
	must(t, All(f, top, Options{}))
	load := func(path string) tls.Certificate {
		pair, err := tls.LoadX509KeyPair(f.Path("machines", path), f.Path("machines", path))
		must(t, err)
		return pair
	}
	before := map[string]tls.Certificate{}
	for _, path := range []string{"relay-1/tls.pem", "relay-1/public.pem", "issuer-1/public.pem", "log-1/tls.pem", "platform-1/seats/0.pem", "gateway-3/tls.pem"} {
		before[path] = load(path)
	}
	top.Machines = slices.DeleteFunc(top.Machines, func(m topology.Machine) bool { return m.Name == "gateway-3" })
	listed := map[mtls.RenewalID][]byte{}
	for _, p := range []Party{Relays, Operator} {
		must(t, Machines(f, top, p, Options{RenewAll: true}))
		list, err := os.ReadFile(f.Certificates(p))
		must(t, err)
		certs, err := renewal.Decode(list)
		must(t, err)
		for _, cert := range certs {
			listed[mtls.RenewalIDOf(cert)] = cert.Raw
		}
	}
	for path, old := range before {
		now, public := load(path).Leaf.Raw, listed[mtls.RenewalIDOf(old.Leaf)]
		if renewed := bytes.Equal(now, public) && !bytes.Equal(now, old.Leaf.Raw); renewed == (path == "gateway-3/tls.pem") || !renewed && public != nil {
			t.Errorf("%s: renewed %v, listed %v", path, renewed, public != nil)
		}
	}
	must(t, os.RemoveAll(f.Path("machines", "gateway-2"))) // as after a restore from a backup without it
	refuses(t, f, "need new keys: gateway-2.", func() error { return Machines(f, top, Operator, Options{RenewAll: true}) })
}
