// Package simdisk makes a temporary folder behave as a disk that fails.
//
// Programs read and write the folder as usual. Each sync comes here from package durable in place of the kernel, and the
// disk notes what it made durable. At a power loss the folder is rewritten with that, and with a random part of the rest.
package simdisk

import (
	"errors"
	"io/fs"
	"os"
	"path/filepath"
	"sync"
	"syscall"

	"larchmere.example/blindlot/internal/base/durable"
)

// mounts holds each *Disk by its folder.
var mounts sync.Map

// strays holds each function that OnStray was given, by its address.
var strays sync.Map

func init() {
	durable.SyncWith = func(f *os.File, sync func(*os.File) error) error {
		for dir := filepath.Clean(f.Name()); dir != filepath.Dir(dir); dir = filepath.Dir(dir) {
			if d, mounted := mounts.Load(dir); mounted {
				return d.(*Disk).sync(f)
			}
		}
		for report := range strays.Range {
			(*report.(*func(string)))(f.Name())
		}
		return sync(f)
	}
}

// OnStray has report called with the path of each sync that lies on no simulated disk, until stop is called.
func OnStray(report func(path string)) (stop func()) {
	strays.Store(&report, nil)
	return func() { strays.Delete(&report) }
}

// A Disk is one folder and all below it, but for other disks.
type Disk struct {
	dir string

	mu     sync.Mutex
	change sync.Cond // of hangs or frozen
	root   *inode
	inodes map[uint64]*inode // by the real file's number
	// frozen is the folder as it was when its process died. Until the next Thaw every sync fails.
	frozen      *Image
	hangs, full int // counts of the faults in force
	trap        func()
}

// An inode is what is durable of one file or folder.
type inode struct {
	mode    fs.FileMode
	data    []byte
	entries map[string]*inode
	// pin keeps the real file's number from passing to another file.
	pin *os.File
}

// Mount takes over dir, which must be absolute, and creates it if need be. What it holds counts as durable.
func Mount(dir string) (*Disk, error) {
	d := &Disk{dir: filepath.Clean(dir), inodes: map[uint64]*inode{}}
	d.change.L = &d.mu
	if err := os.MkdirAll(dir, 0o700); err != nil {
		return nil, err
	}
	now, err := d.capture(d.dir)
	if err != nil {
		return nil, err
	}
	d.frozen = now.settled()
	mounts.Store(d.dir, d)
	return d, d.Thaw()
}

// Close gives the folder back to the kernel.
func (d *Disk) Close() {
	mounts.Delete(d.dir)
	d.mu.Lock()
	defer d.mu.Unlock()
	d.unpinAll()
}

// Dir returns the disk's folder.
func (d *Disk) Dir() string { return d.dir }

// Hang makes every sync wait until heal is called, or the process dies.
func (d *Disk) Hang() (heal func()) { return d.begin(&d.hangs) }

// Fill makes the sync of a file that has grown fail, and drops the growth, until heal is called.
func (d *Disk) Fill() (heal func()) { return d.begin(&d.full) }

func (d *Disk) begin(count *int) (heal func()) {
	add := func(n int) {
		d.mu.Lock()
		defer d.mu.Unlock()
		*count += n
		d.change.Broadcast()
	}
	add(1)
	return sync.OnceFunc(func() { add(-1) })
}

// Trap has f called once, at the start of the next sync, so that a fault can strike in the middle of a write. A nil f clears it.
func (d *Disk) Trap(f func()) {
	d.mu.Lock()
	defer d.mu.Unlock()
	d.trap = f
}

func (d *Disk) sync(f *os.File) error {
	d.mu.Lock()
	defer d.mu.Unlock()
	if trap := d.trap; trap != nil {
		d.trap = nil
		d.mu.Unlock()
		trap()
		d.mu.Lock()
	}
	for d.hangs > 0 && d.frozen == nil {
		d.change.Wait()
	}
	if d.frozen != nil {
		return &fs.PathError{Op: "sync", Path: f.Name(), Err: syscall.EIO}
	}
	info, err := f.Stat()
	if err != nil {
		return err
	}
	n, err := d.inodeOf(f.Name(), info)
	switch {
	case errors.Is(err, fs.ErrNotExist):
		return nil // It has been removed, so nobody can read it after a crash.
	case err != nil:
		return err
	case info.IsDir():
		return d.syncEntries(f.Name(), n)
	case d.full > 0 && info.Size() > int64(len(n.data)):
		return errors.Join(&fs.PathError{Op: "sync", Path: f.Name(), Err: syscall.ENOSPC}, f.Truncate(int64(len(n.data))))
	}
	if n.mode = info.Mode(); int64(len(n.data)) != info.Size() {
		n.data = make([]byte, info.Size())
	}
	_, err = n.pin.ReadAt(n.data, 0)
	return err
}

func (d *Disk) syncEntries(path string, dir *inode) error {
	listed, err := os.ReadDir(path)
	entries := map[string]*inode{}
	for _, e := range listed {
		if info, gone := e.Info(); gone == nil {
			if n, gone := d.inodeOf(filepath.Join(path, e.Name()), info); gone == nil {
				entries[e.Name()] = n
			}
		}
	}
	for name, old := range dir.entries {
		if entries[name] != old {
			d.unpinIfRemoved(old)
		}
	}
	dir.entries = entries
	return err
}

func numberOf(info fs.FileInfo) uint64 { return info.Sys().(*syscall.Stat_t).Ino }

// inodeOf returns the inode of the file that info describes. Nothing is durable of one that is new to the disk.
func (d *Disk) inodeOf(path string, info fs.FileInfo) (*inode, error) {
	if n := d.inodes[numberOf(info)]; n != nil {
		return n, nil
	}
	pin, err := os.Open(path)
	if err != nil {
		return nil, err
	}
	if opened, err := pin.Stat(); err != nil || !os.SameFile(info, opened) {
		return nil, errors.Join(fs.ErrNotExist, err, pin.Close())
	}
	n := &inode{mode: info.Mode(), pin: pin}
	d.inodes[numberOf(info)] = n
	return n, nil
}

func (d *Disk) unpinIfRemoved(n *inode) {
	if info, err := n.pin.Stat(); err == nil && info.Sys().(*syscall.Stat_t).Nlink == 0 {
		delete(d.inodes, numberOf(info))
		n.pin.Close()
	}
}

func (d *Disk) unpinAll() {
	for _, n := range d.inodes {
		n.pin.Close()
	}
	clear(d.inodes)
}
