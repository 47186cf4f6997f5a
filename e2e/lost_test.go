package e2e

import (
	"context"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"larchmere.example/blindlot/internal/operator/controller/api"
	"larchmere.example/blindlot/internal/server/mtls"
)

func TestABinaryThatTwoDisksLoseIsNamedAndComesBackFromTheArchive(t *testing.T) {
	takeTurn(t)
	f, archive := startFleet(t, 3), t.TempDir()
	logs := f.processes(mtls.Log)
	f.nameFirstRelease("spring")
	eventually(t, func() error {
		size := f.status().LogSize
		metrics, err := f.admin(logs[2].Name, "/metrics")
		return unless(strings.Contains(string(metrics), fmt.Sprintf("\nblindlot_log_size %d\n", size)), "the third replica lacks the name: %v", err)
	})
	eventually(t, func() error { // A release is acknowledged once two replicas have it, and the third follows.
		files, err := filepath.Glob(filepath.Join(logs[2].DataDir, "binaries", strings.Repeat("[0-9a-f]", 64)))
		return unless(len(files) == 1, "the third replica lacks the first binary: %v", err)
	})
	f.kill(logs[2].Name)
	binary := filepath.Join(t.TempDir(), "node")
	ok(t, os.WriteFile(binary, []byte("another binary"), 0o600))
	succeed(t, "release", "publish", "--dir", f.dir, "--binary", binary)
	succeed(t, "log", "archive", "--dir", f.dir, "--once", archive)
	for _, p := range logs[:2] {
		f.kill(p.Name)
		ok(t, os.RemoveAll(p.DataDir))
	}
	f.restart(logs[0].Name, logs[1].Name, logs[2].Name)
	eventually(t, func() error {
		out := run("status", "--dir", f.dir).stdout
		return unless(strings.Count(out, "no log replica in reach has its binary") == 1, "%s", out)
	})
	if name := f.status().Releases[0].Name; name != "spring" {
		t.Errorf("the release that the third replica knew by name is now %q", name)
	}

	spawn(t, command(context.Background(), "log", "archive", "--dir", f.dir, archive), filepath.Join(t.TempDir(), "archive.txt"))
	eventually(t, func() error {
		releases := f.status().Releases
		return unless(len(releases) == 2 && !slices.ContainsFunc(releases, func(r api.Release) bool { return r.LostBinary != "" }), "%+v", releases)
	})
	eventually(t, func() error {
		files, err := os.ReadDir(filepath.Join(logs[2].DataDir, "binaries"))
		return unless(len(files) == 2, "%v, %v", files, err)
	})
}

// nameFirstRelease also logs an entry, so that a replica with every entry has the name.
func (f *fleet) nameFirstRelease(name string) {
	op := must(api.OpenOperator(f.dir))
	defer op.Close()
	ok(f.t, op.Name(f.t.Context(), api.Naming{Release: f.status().Releases[0].Measurement, Name: name}))
	ok(f.t, op.Restate(f.t.Context(), 1))
}
