package provision

import (
	"bytes"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"larchmere.example/blindlot/internal/base/config"
	"larchmere.example/blindlot/internal/deploy/topology"
	"larchmere.example/blindlot/internal/operator/ledger"
	"larchmere.example/blindlot/internal/operator/platform"
	"larchmere.example/blindlot/internal/server/mtls"
)

func must(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func small() *topology.Topology {
	t := topology.Standard("test", topology.Size{Seats: 4})
	t.AssignPorts(7000)
	t.Development = true
	return t
}

// files returns all that f holds, by relative path.
func files(t *testing.T, f Folder) map[string][]byte {
	all := map[string][]byte{}
	must(t, fs.WalkDir(os.DirFS(string(f)), ".", func(path string, d fs.DirEntry, err error) error {
		if err == nil && !d.IsDir() {
			all[path], err = os.ReadFile(f.Path(path))
		}
		return err
	}))
	return all
}

func changed(before, after map[string][]byte) (paths []string) {
	for path, data := range before {
		if !bytes.Equal(data, after[path]) {
			paths = append(paths, path)
		}
	}
	return paths
}

func TestPartiesShareNoSecret(t *testing.T) {
	top, folders := small(), map[Party]Folder{}
	for _, p := range Parties(top) {
		folders[p] = Folder(t.TempDir())
	}
	publish := func(from Party) {
		for p, to := range folders {
			if p != from {
				must(t, os.RemoveAll(to.Path("public", string(from))))
				must(t, os.CopyFS(to.Path("public", string(from)), os.DirFS(folders[from].Path("public", string(from)))))
			}
		}
	}
	for p, f := range folders {
		must(t, Keys(f, top, p, Options{}))
		publish(p)
	}
	before := files(t, folders[Operator])
	if err := Machines(folders[Operator], top, Operator, Options{}); err == nil || !strings.Contains(err.Error(), `party "app"`) {
		t.Fatalf("without the trust root: %v", err)
	} else if len(files(t, folders[Operator])) != len(before) {
		t.Fatal("a failed step wrote files")
	}
	for _, p := range Parties(top) {
		must(t, Machines(folders[p], top, p, Options{}))
		publish(p)
	}

	for owner, f := range folders {
		for path, secret := range files(t, f) {
			if !strings.HasPrefix(path, "secrets/") && !strings.Contains(path, "/sealed/") {
				continue
			}
			secret = secret[max(0, len(secret)-80):]
			for other, g := range folders {
				for where, data := range files(t, g) {
					if (other != owner || strings.HasPrefix(where, "public/")) && bytes.Contains(data, secret) {
						t.Errorf("%s's %s is in %s's %s", owner, path, other, where)
					}
				}
			}
		}
	}

	// A platform works from the operator's folder and the hardware authority's, laid together anywhere.
	machine := filepath.Join(t.TempDir(), "etc")
	must(t, os.CopyFS(machine, os.DirFS(folders[Operator].Path("machines", "platform-2"))))
	must(t, os.CopyFS(machine, os.DirFS(folders[Hardware].Path("machines", "platform-2"))))
	var cfg platform.Config
	must(t, config.Load(filepath.Join(machine, configFile), &cfg))
	_, err := mtls.Load(cfg.TLS)
	must(t, err)
	_, err = config.Secret(cfg.Seats[0].RootKey)
	must(t, err)
}

func TestRerunChangesOnlyWhatItMust(t *testing.T) {
	top, f := small(), Folder(t.TempDir())
	must(t, All(f, top, Options{}))
	first := files(t, f)
	must(t, All(f, top, Options{}))
	if paths := changed(first, files(t, f)); paths != nil {
		t.Errorf("a plain rerun changed %v", paths)
	}

	last := &top.Machines[len(top.Machines)-1]
	last.Seats = append(last.Seats, 4, 5)
	for i, name := range []string{"ledger-2a", "ledger-2b", "ledger-2c"} {
		top.Machines = append(top.Machines, topology.Machine{Name: name, Role: mtls.Ledger, Shard: 2, Zone: "zone-1", Host: "127.0.0.1", Port: 9000 + 10*i})
	}
	var notes []string
	must(t, All(f, top, Options{Note: func(text string) { notes = append(notes, text) }}))
	grown := files(t, f)
	for _, path := range changed(first, grown) {
		if strings.HasPrefix(path, "machines/ledger-") && filepath.Base(path) == "operator-ca.pem" && bytes.HasPrefix(grown[path], first["machines/log-1/operator-ca.pem"]) {
			continue // only the list of machines that follows the authorities has changed
		}
		if !slices.Contains([]string{configFile, seatsFile, registerFile, placesFile, replicasFile, "operator.json"}, filepath.Base(path)) && path != "machines/platform-4/tls.pem" {
			t.Errorf("growing changed %s", path)
		}
	}
	if grown["machines/platform-4/sealed/5.key"] == nil || grown["machines/ledger-2c/tls.pem"] == nil {
		t.Error("the new seat or the new shard has no keys")
	}
	if len(notes) != 1 || grown[proposedRootFile] == nil {
		t.Errorf("the floor rose, and the notes are %q", notes)
	}

	must(t, All(f, top, Options{NewKeys: true}))
	renewed := changed(grown, files(t, f))
	if !slices.Contains(renewed, "machines/relay-1/public.pem") || !slices.Contains(renewed, "machines/platform-1/seats/0.pem") {
		t.Errorf("renewal changed only %v", renewed)
	}
	for _, path := range renewed {
		if filepath.Ext(path) != ".pem" || strings.HasSuffix(path, caFile) {
			t.Errorf("renewal changed %s", path)
		}
	}
}

func TestLostSecretIsNotMadeAnew(t *testing.T) {
	top, f := small(), Folder(t.TempDir())
	must(t, All(f, top, Options{}))
	must(t, os.Remove(string(f.Secret(App, RootKeyFile(1))))) // taken offline, as it should be
	must(t, All(f, top, Options{}))
	must(t, os.Remove(string(f.Secret(Operator, ledger.KeyFile(0)))))
	if err := All(f, top, Options{}); err == nil || !strings.Contains(err.Error(), ledger.KeyFile(0)) {
		t.Errorf("with a seed lost: %v", err)
	}
}
