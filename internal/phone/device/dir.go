package device

import (
	"errors"
	"io/fs"
	"os"
	"path/filepath"
	"sync"

	"github.com/gofrs/flock"
	"golang.org/x/sys/unix"

	"larchmere.example/blindlot/internal/base/durable"
)

// Dir is a Storage that keeps each record as a file in a folder that only its owner can read.
type Dir struct {
	path string
	mu   sync.Mutex // the file lock does not exclude goroutines that share it
	lock *flock.Flock
}

// OpenDir opens the storage in a folder, which it makes if it is missing.
func OpenDir(path string) (*Dir, error) {
	if err := durable.MkdirAll(path); err != nil {
		return nil, &StorageError{err}
	}
	d := &Dir{path: path, lock: flock.New(filepath.Join(path, "lock"))}
	if err := d.sweep(); err != nil {
		return nil, &StorageError{err}
	}
	return d, nil
}

// sweep removes the half-written files of processes that were killed while they saved. If another process
// holds the lock, which a paused one can do for any time, that is left to the next that opens the folder.
func (d *Dir) sweep() error {
	if locked, err := d.lock.TryLock(); !locked {
		return err
	}
	return errors.Join(durable.Sweep(d.path, StateRecord, installedRecord, EvidenceRecord, clockRecord, refillsRecord, batchRecord), d.lock.Unlock())
}

// Lock implements Storage.
func (d *Dir) Lock() error {
	d.mu.Lock()
	err := d.lock.Lock()
	if err != nil {
		d.mu.Unlock()
	}
	return err
}

// Unlock implements Storage.
func (d *Dir) Unlock() error {
	defer d.mu.Unlock()
	return d.lock.Unlock()
}

// stamp returns a number that changes when the folder is copied or restored, and with each call of spend: the time
// at which the inode of its lock file last changed, which no backup can carry, plus the file's size, since
// that time is coarse. It also reports whether spend has been called on that file.
func (d *Dir) stamp() (stamp uint64, spent bool, err error) {
	var stat unix.Stat_t
	err = unix.Stat(d.lock.Path(), &stat)
	return uint64(stat.Ctim.Nano()) + uint64(stat.Size), stat.Size > 0, err
}

// spend changes the stamp for good, by adding a byte to the lock file.
// So a state that is older than the last redraw is known even if a restore leaves that file alone.
func (d *Dir) spend() error {
	f, err := os.OpenFile(d.lock.Path(), os.O_WRONLY|os.O_APPEND, 0)
	if err != nil {
		return err
	}
	_, err = f.Write([]byte{0})
	return errors.Join(err, f.Sync(), f.Close())
}

// Load implements Storage.
func (d *Dir) Load(name string) ([]byte, error) {
	path := filepath.Join(d.path, name)
	if name == StateRecord {
		return loadTwin(path)
	}
	return readIfAny(path)
}

// Save implements Storage. The state, which every question saves, is a twin file. The rest are plain.
func (d *Dir) Save(name string, data []byte) error {
	path := filepath.Join(d.path, name)
	if name == StateRecord {
		return saveTwin(path, data)
	}
	return durable.WriteFile(path, data, 0o600)
}

func readIfAny(path string) ([]byte, error) {
	data, err := os.ReadFile(path)
	if errors.Is(err, fs.ErrNotExist) {
		return nil, nil
	}
	return data, err
}
