package device

import (
	"bytes"
	"encoding/binary"
	"errors"
	"io/fs"
	"os"
	"path/filepath"
	"sync"

	"github.com/gofrs/flock"

	"larchmere.example/blindlot/internal/base/durable"
)

// Dir is a Storage that keeps each record as a file in a folder that only its owner can read.
type Dir struct {
	path string
	mu   sync.Mutex // the file lock does not exclude goroutines that share it
	lock *flock.Flock
	// Where the file system has no mark that a restore must change, the stamp is held in memory, which no backup reaches.
	// Each new Dir then takes the state for a restored one.
	stampInMemory bool
	stamp         []byte
}

// OpenDir opens the storage in a folder, which it makes if it is missing.
func OpenDir(path string) (*Dir, error) {
	if err := checkPrivate(path); err != nil {
		return nil, &StorageError{err}
	}
	if err := durable.MkdirAll(path); err != nil {
		return nil, &StorageError{err}
	}
	d := &Dir{path: path, lock: flock.New(filepath.Join(path, "lock")), stampInMemory: !hasInodes}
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
	return errors.Join(d.removeHalfWritten(), d.lock.Unlock())
}

func (d *Dir) removeHalfWritten() error {
	return durable.Sweep(d.path, StateRecord, installedRecord, stampRecord, EvidenceRecord, clockRecord, refillsRecord, batchRecord, pagePrefix+"*", "answer*")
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

// An inode is what the kernel keeps of a file, and no program can set.
type inode struct{ number, changed, size uint64 }

// seal returns bytes that change when the folder is copied or restored, and with each call of saveSealed: the time
// at which the inode of its lock file last changed, which no backup can carry, and the file's size, since that time is coarse.
func (d *Dir) seal() ([]byte, error) {
	lock, err := inodeOf(d.lock.Path())
	return binary.BigEndian.AppendUint64(binary.BigEndian.AppendUint64(nil, lock.changed), lock.size), err
}

// oldStamp returns the seal as a state of version 3 holds it, and whether any version that stamps states has added to the lock file.
func (d *Dir) oldStamp() (stamp uint64, grown bool, err error) {
	seal, err := d.seal()
	changed, size := binary.BigEndian.Uint64(seal), binary.BigEndian.Uint64(seal[8:])
	return changed + size, size > 0, err
}

// saveSealed saves a record that no restore brings back. It first adds a byte to the lock file,
// so that an older record does not pass even if a restore leaves that file alone.
func (d *Dir) saveSealed(path string, data []byte) error {
	if d.stampInMemory {
		d.stamp = data
		return nil
	}
	f, err := os.OpenFile(d.lock.Path(), os.O_WRONLY|os.O_APPEND, 0)
	if err != nil {
		return err
	}
	_, err = f.Write([]byte{0})
	if err := errors.Join(err, durable.Sync(f), f.Close()); err != nil {
		return err
	}
	seal, err := d.seal()
	if err != nil {
		return err
	}
	return durable.WriteFile(path, append(seal, data...), 0o600)
}

// loadSealed returns the record that saveSealed last saved in this very folder, or none.
func (d *Dir) loadSealed(path string) ([]byte, error) {
	if d.stampInMemory {
		return d.stamp, nil
	}
	seal, sealErr := d.seal()
	file, err := readIfAny(path)
	data, sealed := bytes.CutPrefix(file, seal)
	if !sealed {
		data = nil
	}
	return data, errors.Join(sealErr, err)
}

// Load implements Storage.
func (d *Dir) Load(name string) ([]byte, error) {
	switch path := filepath.Join(d.path, name); name {
	case StateRecord:
		return loadTwin(path)
	case stampRecord:
		return d.loadSealed(path)
	default:
		return readIfAny(path)
	}
}

// Save implements Storage. The state, which every question saves, is a twin file, and the stamp is sealed. The rest are plain.
func (d *Dir) Save(name string, data []byte) error {
	switch path := filepath.Join(d.path, name); name {
	case StateRecord:
		return saveTwin(path, data)
	case stampRecord:
		return d.saveSealed(path, data)
	default:
		return durable.WriteFile(path, data, 0o600)
	}
}

func readIfAny(path string) ([]byte, error) {
	data, err := os.ReadFile(path)
	if errors.Is(err, fs.ErrNotExist) {
		return nil, nil
	}
	return data, err
}
