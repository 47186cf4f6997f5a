package sweep_test

import (
	"errors"
	"os"
	"path/filepath"
	"testing"

	"larchmere.example/blindlot/internal/base/durable"
	"larchmere.example/blindlot/internal/base/durable/sweep"
)

type readerFunc func([]byte) (int, error)

func (f readerFunc) Read(p []byte) (int, error) { return f(p) }

func TestSweepRemovesOnlyWhatACrashLeft(t *testing.T) {
	root := t.TempDir()
	dir := filepath.Join(root, "tile[0]")
	if err := errors.Join(durable.MkdirAll(dir), durable.WriteFile(filepath.Join(dir, "a"), nil, 0o600)); err != nil {
		t.Fatal(err)
	}
	for _, name := range []string{"a", "b"} {
		func() {
			defer func() { _ = recover() }()
			_ = durable.WriteFrom(filepath.Join(dir, name), readerFunc(func([]byte) (int, error) { panic("crash") }), 0o600)
		}()
	}
	want := func(n int) {
		t.Helper()
		if files, err := os.ReadDir(dir); err != nil || len(files) != n || files[n-1].Name() != "a" {
			t.Fatalf("got %v, %v; want %d files", files, err, n)
		}
	}
	want(3)
	if err := durable.Sweep(dir, "a"); err != nil {
		t.Fatal(err)
	}
	want(2)
	sweep.Tree(root)
	want(1)
}

func TestSweepLeavesFilesThatOnlyLookTemporary(t *testing.T) {
	dir := t.TempDir()
	names := []string{".config.tmpl", ".notes.tmp", ".state.tmp1.bak"}
	for _, name := range names {
		if err := os.WriteFile(filepath.Join(dir, name), nil, 0o600); err != nil {
			t.Fatal(err)
		}
	}
	sweep.Tree(dir)
	if files, err := os.ReadDir(dir); err != nil || len(files) != len(names) {
		t.Errorf("%v are left of %v: %v", files, names, err)
	}
}
