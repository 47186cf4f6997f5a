package provision

import (
	"errors"
	"os"
	"testing"
	"testing/synctest"
	"time"

	"larchmere.example/blindlot/internal/base/config"
	"larchmere.example/blindlot/internal/deploy/topology"
	"larchmere.example/blindlot/internal/operator/controller"
	"larchmere.example/blindlot/internal/operator/ledger"
	"larchmere.example/blindlot/internal/verify/manifest"
	"larchmere.example/blindlot/internal/verify/manifest/ledgerterms"
	"larchmere.example/blindlot/internal/verify/trustroot"
	"larchmere.example/blindlot/internal/verify/trustroot/rootfile"
)

func fleetOf(inForce InForce) Options {
	return Options{Fleet: func() (InForce, error) { return inForce, nil }}
}

var fleetDown = Options{FleetDown: true, Fleet: func() (InForce, error) { return InForce{}, errors.New("no relay answers") }}

// following returns a fleet whose trust root names the keys that f has now.
func following(t *testing.T, f Folder) Options {
	j := &job{folder: f, topology: small()}
	root := j.wantedRoot()
	must(t, j.err)
	return fleetOf(InForce{Root: *root})
}

func withEpochsUnder(keys ...uint16) Options {
	var inForce InForce
	for i, key := range keys {
		inForce.Ledger = append(inForce.Ledger, manifest.LedgerEpoch{Kind: manifest.Tokens, Number: uint32(i), DigestKey: key})
	}
	return fleetOf(inForce)
}

// refuses checks that a step fails, and changes no file.
func refuses(t *testing.T, f Folder, text string, step func() error) {
	t.Helper()
	before := files(t, f)
	wantError(t, step(), text)
	if paths := changed(before, files(t, f)); paths != nil {
		t.Errorf("a step that refused changed %v", paths)
	}
}

func copyOf(t *testing.T, f Folder) Folder {
	backup := Folder(t.TempDir())
	must(t, os.CopyFS(string(backup), os.DirFS(string(f))))
	return backup
}

// restore replaces one of f's folders with that of a backup.
func restore(t *testing.T, f, backup Folder, folder string) {
	must(t, os.RemoveAll(f.Path(folder)))
	must(t, os.CopyFS(f.Path(folder), os.DirFS(backup.Path(folder))))
}

func TestADigestKeyIsNotDestroyedWhileTheFleetUsesIt(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f, top := provisioned(t)
		old := copyOf(t, f)
		must(t, Advance(f, top, Operator, DigestKey, Introduce, withEpochsUnder(0)))
		refuses(t, f, "restore a newer backup", func() error { return Advance(f, top, Operator, DigestKey, Introduce, withEpochsUnder(1, 2)) })
		must(t, Advance(f, top, Operator, DigestKey, Introduce, withEpochsUnder(0, 1)))
		must(t, Advance(f, top, Operator, DigestKey, Activate, withEpochsUnder(0)))
		time.Sleep(30 * 24 * time.Hour)
		another := fleetOf(InForce{Ledger: []manifest.LedgerEpoch{{DigestKey: 1, RawChecks: string(ledgerterms.DigestChecks{1: 7}.Marshal())}}})
		for text, fleet := range map[string]Options{
			"copy its replicas' folders": withEpochsUnder(0, 0), "wait until it has closed": withEpochsUnder(0, 1),
			"no relay answers": fleetDown, "not the key that the fleet uses": another,
		} {
			refuses(t, f, text, func() error { return Advance(f, top, Operator, DigestKey, Retire, fleet) })
		}
		refuses(t, old, "restore a newer backup", func() error { return Advance(old, top, Operator, DigestKey, Introduce, withEpochsUnder(0, 1)) })
	})
}

func TestADeskThatLostTheNewDigestKeyHasAWayOn(t *testing.T) {
	f, top := provisioned(t)
	recovered, remade, bare := copyOf(t, f), copyOf(t, f), copyOf(t, f)
	must(t, Advance(f, top, Operator, DigestKey, Introduce, withEpochsUnder(0)))
	path := f.Secret(Operator, ledger.KeyFile(1))
	secret, err := config.Secret(path)
	must(t, err)
	// The log is set to use the key, and has opened no epoch under it.
	fleet := fleetOf(InForce{Ledger: []manifest.LedgerEpoch{{}}, DigestChecks: ledgerterms.DigestChecks{1: ledger.KeyCheck(secret)}})
	activated := func(f Folder) controller.Policy {
		must(t, Advance(f, top, Operator, DigestKey, Activate, fleet))
		var log controller.Config
		must(t, config.Load(f.Config("log-1"), &log))
		return log.Controller
	}

	rotate := func() error { return Advance(recovered, top, Operator, DigestKey, Introduce, fleet) }
	refuses(t, recovered, "copy that key from a gateway", rotate)
	must(t, os.WriteFile(string(recovered.Secret(Operator, ledger.KeyFile(1))), seedText(secret), 0o600))
	must(t, rotate())
	if p := activated(recovered); p.DigestKey != 1 || p.DigestCheck != ledger.KeyCheck(secret) {
		t.Errorf("with the key back, the log is given key %d, %x", p.DigestKey, p.DigestCheck)
	}

	must(t, Advance(remade, top, Operator, DigestKey, Introduce, withEpochsUnder(0)))
	for _, f := range []Folder{remade, remade, bare, bare} {
		if p := activated(f); p.DigestKey != 2 {
			t.Errorf("without the key, the log is given key %d", p.DigestKey)
		}
	}
}

func TestTheLogIsGivenTheCheckValueOfTheDigestKeyThatWasPublished(t *testing.T) {
	f, top := provisioned(t)
	var log controller.Config
	must(t, config.Load(f.Config("log-1"), &log))
	secret, err := config.Secret(config.Path(f.Path(machineFile("gateway-1", ledger.KeyFile(0)))))
	must(t, err)
	if log.Controller.DigestCheck != ledger.KeyCheck(secret) {
		t.Errorf("the log has the check value %x", log.Controller.DigestCheck)
	}
	must(t, os.WriteFile(string(f.Secret(Operator, ledger.KeyFile(0))), seedText([32]byte{1}), 0o600))
	refuses(t, f, "restore the right ones", func() error { return Machines(f, top, Operator, Options{}) })
}

func TestASigningKeyIsRetiredOnlyOnceTheFleetHasItsSuccessor(t *testing.T) {
	for _, p := range []Party{Operator, Hardware} {
		f, top := provisioned(t)
		first, err := rootfile.Load(f.FirstRoot())
		must(t, err)
		before := copyOf(t, f)
		must(t, RotateKey(f, top, p, Options{}))
		refuses(t, f, "finish that rotation", func() error { return RotateKey(f, top, p, Options{}) })

		// This is what a run leaves that is killed before it has published the new key.
		restore(t, f, before, "public")
		made := files(t, Folder(f.Path("secrets")))
		refuses(t, f, "cut short", func() error { return RetireKey(f, top, p, fleetOf(InForce{Root: *first})) })
		must(t, RotateKey(f, top, p, Options{}))
		if paths := changed(made, files(t, Folder(f.Path("secrets")))); paths != nil {
			t.Errorf("the second run changed %v", paths)
		}

		refuses(t, f, "still in use", func() error { return RetireKey(f, top, p, fleetOf(InForce{Root: *first})) })
		refuses(t, f, "no relay answers", func() error { return RetireKey(f, top, p, fleetDown) })
		for range 2 {
			must(t, RetireKey(f, top, p, following(t, f)))
		}
		if _, err := os.Stat(string(f.Secret(p, previous(rotatingKeys[p])))); err == nil {
			t.Errorf("the old key of %s is still there", p)
		}
	}
}

func TestSecretsFromBeforeTheEndOfARotationAreRefused(t *testing.T) {
	signing := func(p Party) []func(Folder) error {
		return []func(Folder) error{
			func(f Folder) error { return RotateKey(f, small(), p, Options{}) },
			func(f Folder) error { return RetireKey(f, small(), p, following(t, f)) },
		}
	}
	var authority []func(Folder) error
	for _, stage := range []Stage{Introduce, Activate, Retire} {
		authority = append(authority, func(f Folder) error { return Advance(f, small(), Relays, TLSAuthority, stage, Options{}) })
	}
	for p, steps := range map[Party][]func(Folder) error{Operator: signing(Operator), Hardware: signing(Hardware), Relays: authority} {
		f, top := provisioned(t)
		var backups []Folder
		for _, step := range steps {
			backups = append(backups, copyOf(t, f))
			must(t, step(f))
		}
		for _, backup := range backups {
			restore(t, f, backup, "secrets")
			refuses(t, f, "restore the right ones", func() error { return Machines(f, top, p, Options{}) })
			refuses(t, f, "restore the right ones", func() error { return Keys(f, top, p, Options{}) })
		}
	}
}

func TestAnOldBackupHandsOutNoRetiredKey(t *testing.T) {
	rotations := map[string]func(Folder, Party) error{
		"signing": func(f Folder, p Party) error {
			return errors.Join(RotateKey(f, small(), p, Options{}), RetireKey(f, small(), p, following(t, f)))
		},
		"tls": func(f Folder, p Party) (err error) {
			for _, stage := range []Stage{Introduce, Activate, Retire} {
				err = errors.Join(err, Advance(f, small(), p, TLSAuthority, stage, Options{}))
			}
			return err
		},
		"digest": func(f Folder, p Party) error {
			return errors.Join(Advance(f, small(), p, DigestKey, Introduce, withEpochsUnder(0)), Advance(f, small(), p, DigestKey, Activate, withEpochsUnder(0)))
		},
	}
	start, top := provisioned(t)
	first, _ := following(t, start).Fleet()
	for _, c := range []struct {
		key   string
		party Party
	}{{"signing", Operator}, {"signing", Hardware}, {"tls", Operator}, {"tls", Relays}, {"digest", Operator}} {
		f, old := copyOf(t, start), copyOf(t, start)
		must(t, rotations[c.key](f, c.party))
		// A folder that is ahead of the fleet is what a rotation needs.
		must(t, Machines(f, top, c.party, fleetOf(first)))
		fleet, _ := following(t, f).Fleet()
		fleet.Earlier = []*trustroot.Root{&first.Root}
		if c.key == "digest" {
			fleet.Ledger = []manifest.LedgerEpoch{{DigestKey: 0}, {DigestKey: 1}}
		}
		must(t, Machines(f, top, c.party, fleetOf(fleet)))
		renewing := fleetOf(fleet)
		renewing.NewKeys = true
		refuses(t, old, "older than the fleet", func() error { return Machines(old, top, c.party, renewing) })

		// Nor does it begin or end a rotation. One of the digest key is how a folder that lacks that key is mended.
		if _, signs := rotatingKeys[c.party]; signs {
			refuses(t, old, "older than the fleet", func() error { return RotateKey(old, top, c.party, renewing) })
			refuses(t, old, "older than the fleet", func() error { return RetireKey(old, top, c.party, renewing) })
		}
		if c.party != Hardware {
			for _, stage := range []Stage{Introduce, Retire} {
				refuses(t, old, "older than the fleet", func() error { return Advance(old, top, c.party, TLSAuthority, stage, renewing) })
			}
		}
		if c.party == Operator {
			refuses(t, old, "older than the fleet", func() error { return Advance(old, top, Operator, DigestKey, Retire, renewing) })
		}
		if c.party == Operator && c.key != "digest" {
			refuses(t, old, "older than the fleet", func() error { return Advance(old, top, Operator, DigestKey, Introduce, renewing) })
		}
		if c.key == "tls" {
			other := map[Party]Party{Operator: Relays, Relays: Operator}[c.party]
			refuses(t, old, "older than the fleet", func() error { return Machines(old, top, other, renewing) })
		}
		if c.key == "signing" { // A rotation while no relay answers hides the retired key behind a new one.
			must(t, RotateKey(old, top, c.party, fleetDown))
			refuses(t, old, "older than the fleet", func() error { return Machines(old, top, c.party, renewing) })
		}
	}
}

func TestABackupFromInsideARotationTrustsNoRetiredAuthority(t *testing.T) {
	f, top := provisioned(t)
	first, _ := following(t, f).Fleet()
	must(t, Advance(f, top, Relays, TLSAuthority, Introduce, fleetOf(first)))
	both := following(t, f)
	must(t, Advance(f, top, Relays, TLSAuthority, Activate, both))
	old := copyOf(t, f)
	must(t, Advance(f, top, Relays, TLSAuthority, Retire, both))
	fleet, _ := following(t, f).Fleet()
	fleet.Earlier = []*trustroot.Root{&first.Root}
	refuses(t, old, "provision retire --key tls", func() error { return Machines(old, top, Relays, fleetOf(fleet)) })
	refuses(t, old, "provision retire --key tls", func() error { return Advance(old, top, Relays, TLSAuthority, Activate, fleetOf(fleet)) })
	refuses(t, old, "older than the fleet", func() error { return Machines(old, top, Operator, fleetOf(fleet)) })
	must(t, errors.Join(Advance(old, top, Relays, TLSAuthority, Retire, fleetOf(fleet)), Machines(old, top, Relays, fleetOf(fleet))))
}

// journal/bugs/old-desk-unlists-digest-key.md says why the step cannot refuse.
func TestAnOldBackupStopsWhileNoRelayAnswers(t *testing.T) {
	f, top := provisioned(t)
	old := copyOf(t, f)
	must(t, errors.Join(RotateKey(f, top, Operator, Options{}), RetireKey(f, top, Operator, following(t, f))))
	must(t, os.RemoveAll(old.Path("machines")))
	for _, p := range Parties(top)[1:] {
		refuses(t, old, "--fleet-down", func() error { return Machines(old, top, p, Options{Fleet: fleetDown.Fleet}) })
		must(t, Machines(f, top, p, fleetDown))
	}

	fresh := Folder(t.TempDir())
	for _, step := range []func(Folder, *topology.Topology, Party, Options) error{Keys, Machines} {
		for _, p := range Parties(production()) {
			must(t, step(fresh, production(), p, Options{Fleet: fleetDown.Fleet}))
		}
	}
}

func TestOldSecretsDoNotUndoAStepOfATLSRotation(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f, top := provisioned(t)
		var backups []Folder
		for _, stage := range []Stage{Introduce, Activate, Retire} {
			backups = append(backups, copyOf(t, f))
			time.Sleep(time.Hour)
			must(t, Advance(f, top, Relays, TLSAuthority, stage, Options{}))
			for _, backup := range backups {
				desk := copyOf(t, f)
				restore(t, desk, backup, "secrets")
				refuses(t, desk, "are not those behind", func() error { return Advance(desk, top, Relays, TLSAuthority, Retire, Options{}) })
				refuses(t, desk, "are not those behind", func() error { return Machines(desk, top, Relays, Options{}) })
			}
		}
	})
}

func TestAKilledRunLeavesNoCopyOfAKey(t *testing.T) {
	f, top := provisioned(t)
	left := f.Path(secretFile(Operator, "."+previous(LogKeyFile)+".tmp123"))
	must(t, os.WriteFile(left, []byte("a key"), 0o600))
	must(t, RotateKey(f, top, Operator, Options{}))
	if _, err := os.Stat(left); err == nil {
		t.Error("the copy is still there")
	}
}
