package provision

import (
	"bytes"
	"crypto/tls"
	"crypto/x509"
	"errors"
	"os"
	"slices"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"larchmere.example/blindlot/internal/deploy/topology"
	"larchmere.example/blindlot/internal/server/mtls"
	"larchmere.example/blindlot/internal/server/renewal"
	"larchmere.example/blindlot/internal/verify/manifest"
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
	must(t, Machines(f, top, Operator, Options{}))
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

// running returns a fleet whose machines show the certificates that their folders in f have now.
func running(t *testing.T, f Folder, top *topology.Topology, but ...string) Options {
	opts, shown := following(t, f), map[string]*x509.Certificate{}
	for _, m := range top.Machines {
		for file, addr := range map[string]string{fabricCertFile: m.Addr(), publicCertFile: m.DirectPublicAddr()} {
			path := f.Path(machineFile(m.Name, file))
			if pair, err := tls.LoadX509KeyPair(path, path); err == nil && !slices.Contains(but, m.Name) {
				shown[addr] = pair.Leaf
			}
		}
	}
	opts.Certificate = func(addr string) *x509.Certificate { return shown[addr] }
	return opts
}

func TestOnlyTheKeysThatMachinesUseAreRenewed(t *testing.T) {
	for party, name := range map[Party]string{Operator: "gateway-1", Relays: "relay-1", "witness-1": "witness-1"} {
		synctest.Test(t, func(t *testing.T) {
			f, top := provisioned(t)
			backup, before := copyOf(t, f), running(t, f, top)
			time.Sleep(time.Minute)
			before.NewKeys = true
			must(t, Machines(f, top, party, before))
			before.NewKeys, before.RenewAll = false, true
			refuses(t, f, "could use no renewal: "+name, func() error { return Machines(f, top, party, before) })
			if err := Machines(f, top, party, before); !errors.Is(err, ErrStillInUse) {
				t.Errorf("the command would not wait for a folder that has just been copied: %v", err)
			}

			time.Sleep(20 * 24 * time.Hour) // after which plain provisioning renews too
			after := running(t, f, top)
			for _, after.RenewAll = range []bool{false, true} {
				refuses(t, backup, "later keys than it has: "+name, func() error { return Machines(backup, top, party, after) })
				must(t, Machines(f, top, party, after))
			}
			after.RenewAll = false
			refuses(t, backup, "later keys than it has: "+name, func() error { return Advance(backup, top, party, TLSAuthority, Introduce, after) })
			after.NewKeys = true
			must(t, Machines(backup, top, party, after))
		})
	}
}

func TestARenewalNamesTheMachinesThatItCouldNotAsk(t *testing.T) {
	f, top := provisioned(t)
	var notes string
	fleet := running(t, f, top, "relay-2")
	fleet.RenewAll, fleet.Note = true, func(text string) { notes += text }
	if must(t, Machines(f, top, Relays, fleet)); !strings.HasSuffix(notes, "folders: relay-2") {
		t.Errorf("the notes are %q", notes)
	}
	fleet.Certificate = func(string) *x509.Certificate { return nil }
	refuses(t, f, "--fleet-down", func() error { return Machines(f, top, Relays, fleet) })
}

func TestAPlatformLeavesOnlyOnceItsSeatsAreRetired(t *testing.T) {
	f, top := provisioned(t)
	platform := top.With(mtls.Platform)[1]
	fleet, err := following(t, f).Fleet()
	must(t, err)
	fleet.Approved = manifest.NewRoster(0, 1, 2)
	refuses(t, f, "the topology lacks seat 1", func() error { return Machines(f, without(platform.Name), Operator, fleetOf(fleet)) })
	fleet.Retired = manifest.NewRoster(1)
	must(t, Machines(f, without(platform.Name), Operator, fleetOf(fleet)))
}

func TestARenewalRemovesNoMachineOfEitherParty(t *testing.T) {
	for _, name := range []string{"gateway-3", "relay-3"} {
		f, _ := provisioned(t)
		for _, p := range []Party{Relays, Operator} {
			refuses(t, f, "lacks "+name+", and a renewal removes nothing", func() error { return Machines(f, without(name), p, Options{RenewAll: true}) })
		}
		must(t, Machines(f, without(name), Operator, Options{}))
		must(t, Machines(f, without(name), Operator, Options{RenewAll: true}))
	}
}
