package platform

import (
	"crypto/sha256"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"larchmere.example/blindlot/internal/wire/launch"
)

func TestDigestOfAFolderWithLinks(t *testing.T) {
	dir := t.TempDir()
	do := func(err error) {
		t.Helper()
		if err != nil {
			t.Fatal(err)
		}
	}
	do(os.Mkdir(filepath.Join(dir, "lib"), 0o700))
	do(os.WriteFile(filepath.Join(dir, "lib", "a.so.1"), []byte("code"), 0o600))
	do(os.Symlink("a.so.1", filepath.Join(dir, "lib", "a.so")))
	do(os.Symlink("lib", filepath.Join(dir, "lib64")))
	code := sha256.Sum256([]byte("code"))
	lines := fmt.Appendf(nil, "%x  lib/a.so\n%x  lib/a.so.1\n%x  lib64/\n", code, code, sha256.Sum256([]byte("lib")))
	if got, err := Digest(dir); err != nil || got != fmt.Sprintf("%x", sha256.Sum256(lines)) {
		t.Errorf("got %s, %v", got, err)
	}
	do(os.Symlink(t.TempDir(), filepath.Join(dir, "plugins")))
	if _, err := Digest(dir); err == nil || !strings.Contains(err.Error(), "plugins links to a folder outside") {
		t.Errorf("a link to another folder gave %v", err)
	}
}

func TestWeightsThatAreUnlistedOrChangedAreNoticed(t *testing.T) {
	weights := filepath.Join(t.TempDir(), "weights")
	if err := os.WriteFile(weights, []byte("first"), 0o600); err != nil {
		t.Fatal(err)
	}
	file := func(path string) launch.File {
		digest, _ := Digest(path)
		return launch.File{Path: path, SHA256: digest}
	}
	model := &launch.Model{Server: file("/bin/sh"), Args: []string{"--model=" + weights}}
	if _, err := measure(model, false); err == nil || !strings.Contains(err.Error(), "does not list") {
		t.Errorf("with no sandbox to hide them, unlisted weights gave %v", err)
	}
	model.Files = []launch.File{file(filepath.Dir(weights))}
	states, err := measure(model, false)
	if err != nil || states.check() != nil {
		t.Fatal(err, states.check())
	}
	os.WriteFile(weights, []byte("another"), 0o600)
	if err := states.check(); err == nil {
		t.Error("other weights went unnoticed")
	}
}
