// Package wal keeps a log replica's Raft state in one file of checksummed
// records: a header, a snapshot, and the changes since.
//
// A torn or corrupt record ends the file. What comes before it is simply an
// old disk, which every start allows for.
package wal

import (
	"bytes"
	"errors"
	"fmt"
	"io/fs"
	"os"

	"larchmere.example/blindlot/internal/base/durable"
	"larchmere.example/blindlot/internal/operator/log/consensus"
)

// headerFor returns a file's format version and its owner. The format of five replicas has room for their generations.
func headerFor(replicas int, owner string) []byte {
	if replicas > consensus.FewestReplicas {
		return append([]byte{2}, owner...)
	}
	return append([]byte{1}, owner...)
}

// A File is an open write-ahead log.
type File struct {
	path     string
	header   []byte
	replicas int
	f        *os.File // nil until the file has a snapshot
	size     int      // of f, as it was last written

	// Grown is the number of bytes after the snapshot's record.
	Grown int
	// Dropped is the number of bytes that Open could not use.
	Dropped int
	// OtherSize says that the file is from a log with another number of replicas. It counts as empty, and
	// stays as it is until a log of this size fills it, so that a mistake in the config destroys nothing.
	OtherSize bool
}

// Open reads the file at path, which must belong to owner. A missing file is
// an empty disk. A damaged one is copied to path.damaged and then cut short.
func Open(path, owner string, replicas int) (*File, consensus.Disk, error) {
	w := &File{path: path, header: headerFor(replicas, owner), replicas: replicas}
	data, err := os.ReadFile(path)
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return nil, consensus.Disk{}, err
	}
	header, _, _ := cutRecord(data)
	if other := consensus.FewestReplicas + consensus.MostReplicas - replicas; bytes.Equal(header, headerFor(other, owner)) {
		w.OtherSize = true
		return w, consensus.Disk{}, nil
	}
	disk, sound, err := w.replay(data)
	if err != nil {
		return nil, consensus.Disk{}, fmt.Errorf("%s: %w", path, err)
	}
	if w.Dropped = len(data) - sound; w.Dropped > 0 {
		if err := durable.WriteFile(path+".damaged", data, 0o600); err != nil {
			return nil, consensus.Disk{}, err
		}
	}
	// What was read may have been in the page cache alone, after a failed
	// fsync too. It is about to be reported to peers, so write it afresh.
	if disk.Snapshot != nil {
		err = w.replace(data[:sound])
	}
	return w, disk, err
}

// replay returns what data holds, and how many of its bytes are sound.
func (w *File) replay(data []byte) (disk consensus.Disk, sound int, err error) {
	header, rest, ok := cutRecord(data)
	switch {
	case !ok:
		return disk, 0, nil
	case len(header) == 0 || header[0] != w.header[0]:
		return disk, 0, fmt.Errorf("is not of format version %d: a newer release wrote it, or another replica", w.header[0])
	case !bytes.Equal(header, w.header):
		return disk, 0, fmt.Errorf("belongs to %q, not to %q", header[1:], w.header[1:])
	}
	for first := true; ; first = false {
		payload, after, ok := cutRecord(rest)
		if !ok {
			return disk, sound, nil
		}
		change, err := parseChange(payload, first, w.replicas)
		if err == nil {
			disk, err = disk.With(change)
		}
		if err != nil {
			return disk, 0, fmt.Errorf("at byte %d: %w", len(data)-len(rest), err)
		}
		if !first {
			w.Grown += len(rest) - len(after)
		}
		rest, sound = after, len(data)-len(after)
	}
}

// Write makes a change durable. After an error the file's content is unknown,
// and the process must stop.
func (w *File) Write(change consensus.Disk) error {
	if w.OtherSize && change.Snapshot.GetMetadata().GetIndex() == 0 && len(change.Entries) == 0 {
		return nil // only a promise, which an empty disk may lose as long as it has not caught up
	}
	if change.Snapshot != nil {
		w.Grown, w.OtherSize = 0, false
		return w.replace(appendRecord(appendRecord(nil, w.header), marshalChange(change, w.replicas)))
	}
	// A record behind a gap could never be read back.
	info, err := w.f.Stat()
	if err != nil {
		return err
	}
	if info.Size() != int64(w.size) {
		return fmt.Errorf("%s has %d bytes, and not the %d that were written", w.path, info.Size(), w.size)
	}
	return w.append(change)
}

// append writes where the file should end. If it has shrunk since, that leaves zeros, which end it as any corrupt record does.
func (w *File) append(change consensus.Disk) error {
	n, err := w.f.WriteAt(appendRecord(nil, marshalChange(change, w.replicas)), int64(w.size))
	w.size += n
	if w.Grown += n; err != nil {
		return err
	}
	return durable.Sync(w.f)
}

func (w *File) replace(data []byte) (err error) {
	if err := errors.Join(w.Close(), durable.WriteFile(w.path, data, 0o600)); err != nil {
		return err
	}
	w.size = len(data)
	w.f, err = os.OpenFile(w.path, os.O_WRONLY, 0)
	return err
}

// Close closes the file. Every Write was already durable.
func (w *File) Close() error {
	if w.f == nil {
		return nil
	}
	return w.f.Close()
}
