package journal

import (
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"slices"

	"larchmere.example/blindlot/internal/base/durable"
)

// A Disk holds numbered segments.
type Disk interface {
	// List returns the segments' numbers in rising order.
	List() ([]uint64, error)
	// Allocate durably makes a segment of zeros, and makes earlier removals durable.
	Allocate(segment uint64, size int) (File, error)
	// Read returns n bytes from offset, or as many as there are, in the room of
	// buf. A negative n means all.
	Read(segment uint64, offset, n int, buf []byte) ([]byte, error)
	// Uncache makes the next Read of a segment come from the disk itself.
	Uncache(segment uint64) error
	// Seal cuts a segment to size and syncs it.
	Seal(segment uint64, size int) error
	Remove(segment uint64) error
}

// A File is a segment that is open for writing.
type File interface {
	io.WriterAt
	io.Closer
	// Sync makes the data written so far durable.
	Sync() error
}

// A Dir is a Disk in a folder.
type Dir string

const nameFormat = "%012d.segment"

func (d Dir) path(segment uint64) string {
	return filepath.Join(string(d), fmt.Sprintf(nameFormat, segment))
}

// List implements Disk.
func (d Dir) List() (numbers []uint64, err error) {
	entries, err := os.ReadDir(string(d))
	for _, e := range entries {
		var n uint64
		if _, err := fmt.Sscanf(e.Name(), nameFormat, &n); err == nil && e.Name() == fmt.Sprintf(nameFormat, n) {
			numbers = append(numbers, n)
		}
	}
	slices.Sort(numbers)
	return numbers, err
}

// Allocate implements Disk.
func (d Dir) Allocate(segment uint64, size int) (File, error) {
	f, err := os.OpenFile(d.path(segment), os.O_WRONLY|os.O_CREATE|os.O_TRUNC, 0o600)
	if err != nil {
		return nil, err
	}
	// Linux caches a large write in large pieces, and each later sync would then walk
	// all the blocks of one.
	page := make([]byte, os.Getpagesize())
	for left := size; left > 0 && err == nil; left -= len(page) {
		_, err = f.Write(page[:min(left, len(page))])
	}
	if err == nil {
		err = errors.Join(durable.Sync(f), durable.SyncDir(string(d)))
	}
	if err != nil {
		return nil, errors.Join(err, f.Close())
	}
	return &dirFile{File: f}, nil
}

// A dirFile blocks in the usual way, so that a disk that hangs stops no other goroutine.
type dirFile struct{ *os.File }

func (f *dirFile) Sync() error { return durable.SyncWith(f.File, syncData) }

// Read implements Disk.
func (d Dir) Read(segment uint64, offset, n int, buf []byte) ([]byte, error) {
	f, err := os.Open(d.path(segment))
	if err != nil {
		return nil, err
	}
	defer f.Close()
	if n < 0 {
		info, err := f.Stat()
		if err != nil {
			return nil, err
		}
		n = int(info.Size())
	}
	buf = slices.Grow(buf[:0], n)[:n]
	if n, err = f.ReadAt(buf, int64(offset)); errors.Is(err, io.EOF) {
		err = nil
	}
	return buf[:n], err
}

// Uncache implements Disk.
func (d Dir) Uncache(segment uint64) error {
	f, err := os.Open(d.path(segment))
	if err != nil {
		return err
	}
	return errors.Join(uncache(f), f.Close())
}

// Seal implements Disk.
func (d Dir) Seal(segment uint64, size int) error {
	f, err := os.OpenFile(d.path(segment), os.O_WRONLY, 0)
	if err != nil {
		return err
	}
	return errors.Join(f.Truncate(int64(size)), durable.Sync(f), f.Close())
}

// Remove implements Disk.
func (d Dir) Remove(segment uint64) error { return os.Remove(d.path(segment)) }
