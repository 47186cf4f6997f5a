package durable

import (
	"errors"
	"io"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"testing/iotest"
)

func TestFailedWriteKeepsTheOldFile(t *testing.T) {
	dir := filepath.Join(t.TempDir(), "a", "b")
	path := filepath.Join(dir, "f")
	if err := errors.Join(MkdirAll(dir), WriteFile(path, []byte("old"), 0o600)); err != nil {
		t.Fatal(err)
	}
	cut := io.MultiReader(strings.NewReader("new"), iotest.ErrReader(io.ErrUnexpectedEOF))
	if err := WriteFrom(path, cut, 0o600); !errors.Is(err, io.ErrUnexpectedEOF) {
		t.Errorf("got %v", err)
	}
	data, _ := os.ReadFile(path)
	if files, _ := os.ReadDir(dir); string(data) != "old" || len(files) != 1 {
		t.Errorf("the file holds %q, among %v", data, files)
	}
}

type readerFunc func([]byte) (int, error)

func (f readerFunc) Read(p []byte) (int, error) { return f(p) }

func TestSweepRemovesOnlyWhatACrashLeft(t *testing.T) {
	root := t.TempDir()
	dir := filepath.Join(root, "tile[0]")
	if err := errors.Join(MkdirAll(dir), WriteFile(filepath.Join(dir, "a"), nil, 0o600)); err != nil {
		t.Fatal(err)
	}
	for _, name := range []string{"a", "b"} {
		func() {
			defer func() { _ = recover() }()
			_ = WriteFrom(filepath.Join(dir, name), readerFunc(func([]byte) (int, error) { panic("crash") }), 0o600)
		}()
	}
	want := func(n int) {
		t.Helper()
		if files, err := os.ReadDir(dir); err != nil || len(files) != n || files[n-1].Name() != "a" {
			t.Fatalf("got %v, %v; want %d files", files, err, n)
		}
	}
	want(3)
	if err := Sweep(dir, "a"); err != nil {
		t.Fatal(err)
	}
	want(2)
	SweepTree(root)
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
	SweepTree(dir)
	if files, err := os.ReadDir(dir); err != nil || len(files) != len(names) {
		t.Errorf("%v are left of %v: %v", files, names, err)
	}
}
