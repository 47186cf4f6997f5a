package device

import (
	"errors"
	"os"
	"path/filepath"
	"sync"
	"syscall"
	"time"

	"github.com/gofrs/flock"

	"larchmere.example/blindlot/internal/base/durable"
)

// Under Node.js, package os works through the module "fs". A browser has no folders.
const hasInodes = true

func inodeOf(path string) (inode, error) {
	var stat syscall.Stat_t
	err := syscall.Stat(path, &stat)
	return inode{number: stat.Ino, changed: uint64(time.Unix(stat.Ctime, stat.CtimeNsec).UnixNano()), size: uint64(stat.Size)}, err
}

// checkPrivate takes any folder, since each file's own mode keeps other users out.
func checkPrivate(string) error { return nil }

// A Locker is the half of a Storage that excludes its other users.
type Locker interface {
	Lock() error
	Unlock() error
}

// lockedDir is a Dir with another lock, since Node.js cannot lock a file.
type lockedDir struct {
	*Dir
	locker Locker
	swept  sync.Once
}

// OpenLockedDir is OpenDir for a folder whose users all take locker. No user of OpenDir may share it.
func OpenLockedDir(path string, locker Locker) (Storage, error) {
	if err := durable.MkdirAll(path); err != nil {
		return nil, &StorageError{err}
	}
	d := &Dir{path: path, lock: flock.New(filepath.Join(path, "lock"))}
	f, err := os.OpenFile(d.lock.Path(), os.O_WRONLY|os.O_CREATE, 0o600) // for its seal
	if err == nil {
		err = f.Close()
	}
	if err != nil {
		return nil, &StorageError{err}
	}
	return &lockedDir{Dir: d, locker: locker}, nil
}

// Lock implements Storage. The first call removes the half-written files of processes that were killed while they saved.
func (d *lockedDir) Lock() (err error) {
	if err := d.locker.Lock(); err != nil {
		return err
	}
	d.swept.Do(func() { err = d.removeHalfWritten() })
	if err != nil {
		return errors.Join(err, d.locker.Unlock())
	}
	return nil
}

// Unlock implements Storage.
func (d *lockedDir) Unlock() error { return d.locker.Unlock() }
