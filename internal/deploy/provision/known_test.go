package provision

import (
	"bytes"
	"crypto/tls"
	"crypto/x509"
	"errors"
	"os"
	"slices"
	"testing"

	"larchmere.example/blindlot/internal/deploy/topology"
	"larchmere.example/blindlot/internal/operator/ledger"
	"larchmere.example/blindlot/internal/operator/ledger/core"
	"larchmere.example/blindlot/internal/server/mtls"
	"larchmere.example/blindlot/internal/server/serve"
	"larchmere.example/blindlot/internal/verify/manifest"
	"larchmere.example/blindlot/internal/verify/manifest/homes"
	"larchmere.example/blindlot/internal/verify/trustroot"
)

// grown returns a folder with the small topology, and a backup of it from before it had one of the machines.
func grown(t *testing.T, name string) (f, backup Folder) {
	f = Folder(t.TempDir())
	must(t, All(f, without(name), Options{}))
	backup = copyOf(t, f)
	must(t, All(f, small(), Options{}))
	return f, backup
}

// restoredFrom returns a folder with only what the manual says to back up.
func restoredFrom(t *testing.T, f Folder) Folder {
	restored := Folder(t.TempDir())
	for _, part := range []string{"secrets", "public"} {
		must(t, os.CopyFS(restored.Path(part), os.DirFS(f.Path(part))))
	}
	return restored
}

func TestAnAuthorityIsNotRetiredWhileANodeShowsItsCertificate(t *testing.T) {
	f, top := provisioned(t)
	platform, fleet := top.With(mtls.Platform)[0], following(t, f)
	shown := func() *x509.Certificate {
		path := f.Path(machineFile(platform.Name, "tls.pem"))
		pair, err := tls.LoadX509KeyPair(path, path)
		must(t, err)
		return pair.Leaf
	}
	onNode := map[string]*x509.Certificate{platform.NodeAddr(0): shown()}
	fleet.Certificate = func(addr string) *x509.Certificate { return onNode[addr] }
	must(t, errors.Join(Advance(f, top, Operator, TLSAuthority, Introduce, Options{}), Advance(f, top, Operator, TLSAuthority, Activate, Options{})))
	fleet.Fleet = nil
	retire := func() error { return Advance(f, top, Operator, TLSAuthority, Retire, fleet) }
	refuses(t, f, "still in use: "+platform.Name, retire)
	onNode[platform.NodeAddr(0)] = shown()
	must(t, retire())
}

func TestAWitnessesAuthorityIsNotRetiredWhileItsPublicPortShowsIt(t *testing.T) {
	f, top := provisioned(t)
	witness := top.With(mtls.Witness)[0]
	party, path := partyOf(witness), f.Path(machineFile(witness.Name, "public.pem"))
	pair, err := tls.LoadX509KeyPair(path, path)
	must(t, errors.Join(err, Advance(f, top, party, TLSAuthority, Introduce, Options{}), Advance(f, top, party, TLSAuthority, Activate, Options{})))
	shown := map[string]*x509.Certificate{witness.PublicAddr(): pair.Leaf}
	refuses(t, f, "still in use: "+witness.Name, func() error {
		return Advance(f, top, party, TLSAuthority, Retire, Options{Certificate: func(addr string) *x509.Certificate { return shown[addr] }})
	})
}

func TestABackupThatLacksAMachineIsRefused(t *testing.T) {
	for _, name := range []string{"gateway-3", "platform-4", "relay-3"} {
		f, backup := grown(t, name)
		fleet := askingLedger(t, f)
		refuses(t, backup, "does not know of "+name, func() error { return Machines(backup, without(name), Operator, fleet) })
		must(t, Machines(f, without(name), Operator, fleet))
	}
}

func TestABackupCertifiesNoSeatAgain(t *testing.T) {
	f, backup := grown(t, "platform-4")
	for _, fleet := range []InForce{{Serving: manifest.FirstSeats(4)}, {Approved: manifest.FirstSeats(9)}} {
		refuses(t, backup, "seat 3 is approved or in service", func() error { return Machines(backup, small(), Hardware, fleetOf(fleet)) })
		must(t, Machines(f, small(), Hardware, fleetOf(fleet)))
	}
	waiting := fleetOf(InForce{Enrolled: manifest.FirstSeats(4)})
	refuses(t, backup, "the log names a chip for seat 3", func() error { return Machines(backup, small(), Hardware, waiting) })
	must(t, Machines(f, small(), Hardware, waiting))
}

func TestATopologyThatLacksAShardInUseIsRefused(t *testing.T) {
	f, top := provisioned(t)
	fleet := InForce{Homes: []homes.Home{{Shards: top.Shards()}, {Tag: [8]byte{1}, Shards: []uint16{8}}}} // the second region has left
	must(t, Machines(f, top, Operator, fleetOf(fleet)))
	fleet.Homes[0].Shards = append(top.Shards(), 7)
	refuses(t, f, "lacks shard 7", func() error { return Machines(f, top, Operator, fleetOf(fleet)) })
}

func TestAShardCannotTakeAllNewNames(t *testing.T) {
	f, top := provisioned(t)
	for i, m := range top.Machines {
		if m.Role == mtls.Ledger && m.Shard == 0 {
			top.Machines[i].Name += "-new"
		}
	}
	refuses(t, f, "keep their names", func() error { return Machines(f, top, Operator, Options{}) })
	must(t, os.RemoveAll(f.Path("machines")))
	refuses(t, f, "keep their names", func() error { return Keys(f, top, Operator, Options{}) })
}

func TestAQuorumIsNotReplacedWhileItRuns(t *testing.T) {
	f, top := provisioned(t)
	oldA := top.Replicas(0)[0].Endpoint()
	must(t, errors.Join(top.Replace("ledger-0a", "127.0.0.8"), top.Replace("ledger-0b", "127.0.0.9")))
	fleet, running := following(t, f), []serve.Endpoint{top.Replicas(0)[2].Endpoint(), oldA}
	fleet.Ledger = func(_ mtls.Files, asked []serve.Endpoint) (all []ledger.Known, _ error) {
		for _, e := range running {
			if slices.Contains(asked, e) {
				all = append(all, ledger.Known{Name: e.Name, Shard: map[string]core.Machine{"ledger-0a": {}, "ledger-0b": {}, "ledger-0c": {}}})
			}
		}
		return all, nil
	}
	for _, desk := range []Folder{f, restoredFrom(t, f)} {
		refuses(t, desk, "the old ledger-0a still runs", func() error { return Machines(desk, top, Operator, fleet) })
	}
	running = running[:1]
	must(t, Machines(f, top, Operator, fleet))
}

func TestALaterTrustRootHidesNoRetiredKey(t *testing.T) {
	for p, rotate := range map[Party]func(Folder, *topology.Topology, Party) error{Operator: rotateKey(t), Hardware: rotateKey(t), Relays: rotateAuthority} {
		f, top := provisioned(t)
		must(t, rotate(f, top, p))
		backup := copyOf(t, f)
		must(t, rotate(f, top, p))
		fleet, _ := following(t, f).Fleet()
		fleet.Root.Version = 5
		must(t, Machines(f, top, p, fleetOf(fleet)))
		refuses(t, backup, "older than the fleet", func() error { return Machines(backup, top, p, fleetOf(fleet)) })
	}
}

func rotateKey(t *testing.T) func(Folder, *topology.Topology, Party) error {
	return func(f Folder, top *topology.Topology, p Party) error {
		return errors.Join(RotateKey(f, top, p, Options{}), RetireKey(f, top, p, following(t, f)))
	}
}

func rotateAuthority(f Folder, top *topology.Topology, p Party) (err error) {
	for _, stage := range []Stage{Introduce, Activate, Retire} {
		err = errors.Join(err, Advance(f, top, p, TLSAuthority, stage, Options{}))
	}
	return err
}

func TestABackupBringsBackNoWitnessesAuthority(t *testing.T) {
	f, top := provisioned(t)
	backup, fleet, witness := copyOf(t, f), following(t, f), top.With(mtls.Witness)[0]
	must(t, rotateAuthority(f, top, partyOf(witness)))
	path := f.Path(machineFile(witness.Name, "public.pem"))
	shown, err := tls.LoadX509KeyPair(path, path)
	must(t, err)
	fleet.Handshake = func(url string, authorities *x509.CertPool) error {
		if url != witness.URL() {
			return errors.New("it is down")
		}
		_, err := shown.Leaf.Verify(x509.VerifyOptions{Roots: authorities})
		return err
	}
	for _, p := range []Party{Operator, partyOf(witness), "witness-2"} {
		must(t, Machines(f, top, p, fleet))
		refuses(t, backup, "TLS authority that the folder lacks", func() error { return Machines(backup, top, p, fleet) })
	}
}

func TestAnAuthorityIsTheSameHoweverItsFileWasSaved(t *testing.T) {
	f, top := provisioned(t)
	first, _ := following(t, f).Fleet()
	resave := func(text []byte) []byte { return bytes.ReplaceAll(bytes.TrimSpace(text), []byte("\n"), []byte("\r\n")) }
	fleet := InForce{Root: first.Root, Earlier: []*trustroot.Root{&first.Root}}
	fleet.Root.TLSRoots = string(resave([]byte(first.Root.TLSRoots)))
	for _, p := range []Party{Operator, Relays} {
		path := publicFile(p, caFile)
		must(t, os.WriteFile(f.Path(path), append([]byte("\ufeff"), resave(files(t, f)[path])...), 0o600))
	}
	if next, _ := following(t, f).Fleet(); next.Root.TLSRoots != first.Root.TLSRoots {
		t.Errorf("the next trust root would have %q", next.Root.TLSRoots)
	}
	must(t, errors.Join(Machines(f, top, Operator, fleetOf(fleet)), Machines(f, top, Relays, fleetOf(fleet))))
}
