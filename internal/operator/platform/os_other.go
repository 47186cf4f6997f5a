//go:build !linux

package platform

import (
	"errors"
	"io"
	"os"
	"path/filepath"

	"larchmere.example/blindlot/internal/base/durable"
)

// datesMappedWrites trusts a file's times, since only development fleets run here.
func datesMappedWrites(string) bool { return true }

// hasWriter never knows, since only Linux has leases.
func hasWriter(string) (has, known bool) { return false, false }

// frozen is a read-only file in a private folder.
type frozen struct {
	dir  string
	file *os.File // always nil, since only a sandbox needs it
}

func freeze(r io.Reader) (frozen, error) {
	dir, err := os.MkdirTemp("", programName)
	if err != nil {
		return frozen{}, err
	}
	f := frozen{dir: dir}
	if err := durable.WriteFrom(f.path(), r, 0o500); err != nil {
		return frozen{}, errors.Join(err, os.RemoveAll(dir))
	}
	return f, nil
}

func (f frozen) path() string { return filepath.Join(f.dir, programName) }

func (frozen) compact() {}

func (f frozen) discard() { _ = os.RemoveAll(f.dir) }
