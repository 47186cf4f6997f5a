// Package durable writes files so that they survive a power loss.
package durable

import (
	"bytes"
	"errors"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"regexp"
)

// SyncWith calls sync on a file or folder. Every sync of the product goes through it, so that testkit/simdisk,
// which alone replaces it, knows what a power loss would leave.
var SyncWith = func(f *os.File, sync func(*os.File) error) error { return sync(f) }

// Watch is called as each write begins, and its result as that ends. Package hung alone replaces it.
var Watch = func(string) (done func()) { return func() {} }

// Sync makes what was written to f durable.
func Sync(f *os.File) error { return SyncWith(f, (*os.File).Sync) }

// WriteFile replaces the file at path. After a crash the file is whole, old or
// new; after a nil return it is new.
func WriteFile(path string, data []byte, perm fs.FileMode) error {
	defer Watch(path)()
	return WriteFrom(path, bytes.NewReader(data), perm)
}

// WriteFrom is WriteFile for a stream. If r fails, the old file stays.
func WriteFrom(path string, r io.Reader, perm fs.FileMode) error {
	dir := filepath.Dir(path)
	f, err := os.CreateTemp(dir, tempPattern(filepath.Base(path)))
	if err != nil {
		return err
	}
	_, err = io.Copy(f, r)
	defer Watch(path)() // until here it may have been r that was slow
	if err = errors.Join(err, f.Chmod(perm), Sync(f), f.Close()); err == nil {
		err = os.Rename(f.Name(), path)
	}
	if err != nil {
		return errors.Join(err, os.Remove(f.Name()))
	}
	return SyncDir(dir)
}

func tempPattern(name string) string { return "." + name + ".tmp*" }

// tempEnd tells what os.CreateTemp makes of that pattern from somebody's own file, such as .config.tmpl.
var tempEnd = regexp.MustCompile(`\.tmp[0-9]+$`)

// Sweep removes from dir what a crash left of writes to the named files. A name may be a pattern.
// The caller must hold a lock that keeps other writers out.
func Sweep(dir string, names ...string) (err error) {
	for _, name := range names {
		left, globErr := fs.Glob(os.DirFS(dir), tempPattern(name))
		err = errors.Join(err, globErr)
		for _, temp := range left {
			if tempEnd.MatchString(temp) {
				err = errors.Join(err, os.Remove(filepath.Join(dir, temp)))
			}
		}
	}
	return err
}

// SyncDir makes the creations, renames and removals in dir durable.
func SyncDir(dir string) error {
	defer Watch(dir)()
	d, err := openToSync(dir)
	if err != nil {
		return err
	}
	return errors.Join(Sync(d), d.Close())
}

// MkdirAll durably creates dir and its missing parents, for the owner only.
func MkdirAll(dir string) error {
	defer Watch(dir)()
	dir = filepath.Clean(dir)
	if info, err := os.Stat(dir); err == nil && info.IsDir() {
		return nil
	}
	parent := filepath.Dir(dir)
	if parent != dir {
		if err := MkdirAll(parent); err != nil {
			return err
		}
	}
	if err := os.MkdirAll(dir, 0o700); err != nil {
		return err
	}
	return SyncDir(parent)
}
