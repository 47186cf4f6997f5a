//go:build !linux

package platform

import (
	"crypto/sha256"
	"errors"
	"io"
	"os"
	"path/filepath"
	"syscall"

	"larchmere.example/blindlot/internal/base/durable"
)

// frozen is a read-only file in a private folder.
type frozen struct{ dir string }

func freeze(r io.Reader) (frozen, error) {
	dir, err := os.MkdirTemp("", programName)
	if err != nil {
		return frozen{}, err
	}
	f := frozen{dir}
	if err := durable.WriteFrom(f.path(), r, 0o500); err != nil {
		return frozen{}, errors.Join(err, os.RemoveAll(dir))
	}
	return f, nil
}

// Twin makes nothing, since only Linux can show that another's file will never change.
func Twin(io.Reader) (path string, release func(), err error) { return "", func() {}, nil }

func adopt(string, [sha256.Size]byte) (_ frozen, ok bool) { return frozen{}, false }

func (f frozen) path() string { return filepath.Join(f.dir, programName) }

func (frozen) compact() {}

func (f frozen) discard() { _ = os.RemoveAll(f.dir) }

// childAttributes are none: a node exits when its standard input closes.
func childAttributes() *syscall.SysProcAttr { return nil }

// loadedCode finds nothing, since only Linux lists what a process has mapped.
func loadedCode(int) ([]string, error) { return nil, nil }
