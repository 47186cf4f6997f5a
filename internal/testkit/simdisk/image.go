package simdisk

import (
	"bytes"
	"errors"
	"io/fs"
	"maps"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
)

// sector is the most that a disk writes at once.
const sector = 512

// An Image is a file or a folder at one moment. The zero Image stands for an empty disk.
type Image struct {
	mode    fs.FileMode
	data    []byte
	entries map[string]*Image
	// durable is nil if no sync has met the file.
	durable *inode
}

// Freeze notes what the folder holds now, as its process dies. The goroutines that played that process may still write,
// and Thaw undoes it. Freezing a frozen disk changes nothing.
func (d *Disk) Freeze() (err error) {
	d.mu.Lock()
	defer d.mu.Unlock()
	if d.frozen == nil {
		d.frozen, err = d.capture(d.dir)
		d.change.Broadcast()
	}
	return err
}

// LosePower freezes the disk, and then loses, keeps or tears each write that was not synced, as r decides.
func (d *Disk) LosePower(r *rand.Rand) error {
	if err := d.Freeze(); err != nil {
		return err
	}
	d.mu.Lock()
	defer d.mu.Unlock()
	d.frozen = survivor(r, d.root, d.frozen).settled()
	return nil
}

// Snapshot returns the disk as a backup of this moment would have it.
func (d *Disk) Snapshot() (image *Image, err error) {
	d.mu.Lock()
	defer d.mu.Unlock()
	if d.frozen != nil {
		return d.frozen, nil
	}
	return d.capture(d.dir)
}

// Restore freezes the disk with the content of a snapshot, which may be another disk's.
func (d *Disk) Restore(image *Image) {
	d.mu.Lock()
	defer d.mu.Unlock()
	d.frozen = image.settled()
	d.change.Broadcast()
}

// Thaw rewrites the folder of a frozen disk for the next process. Nothing may have a file open there.
func (d *Disk) Thaw() error {
	d.mu.Lock()
	defer d.mu.Unlock()
	if d.frozen == nil {
		return nil
	}
	image := d.frozen
	image.mode = fs.ModeDir | 0o700
	d.unpinAll()
	d.root, d.frozen = image.durable, nil
	return errors.Join(os.RemoveAll(d.dir), d.write(d.dir, image))
}

// capture passes over a file that is renamed or removed meanwhile.
func (d *Disk) capture(path string) (*Image, error) {
	info, err := os.Lstat(path)
	if err != nil {
		return nil, err
	}
	image := &Image{mode: info.Mode(), durable: d.inodes[numberOf(info)], entries: map[string]*Image{}}
	if !info.IsDir() {
		image.data, err = os.ReadFile(path)
		return image, err
	}
	listed, err := os.ReadDir(path)
	for _, e := range listed {
		if child, failure := d.capture(filepath.Join(path, e.Name())); failure == nil {
			image.entries[e.Name()] = child
		} else if !errors.Is(failure, fs.ErrNotExist) {
			return nil, failure
		}
	}
	return image, err
}

func (d *Disk) write(path string, image *Image) (err error) {
	if image.mode.IsDir() {
		err = os.Mkdir(path, image.mode.Perm())
	} else {
		err = os.WriteFile(path, image.data, image.mode.Perm())
	}
	for name, child := range image.entries {
		err = errors.Join(err, d.write(filepath.Join(path, name), child))
	}
	n := image.durable
	if err != nil || n == nil {
		return err
	}
	if n.pin, err = os.Open(path); err != nil {
		return err
	}
	info, err := n.pin.Stat()
	if err == nil {
		d.inodes[numberOf(info)] = n
	}
	return err
}

// settled returns a copy of the image in which everything is durable.
func (image *Image) settled() *Image {
	n := &inode{mode: image.mode, data: bytes.Clone(image.data), entries: map[string]*inode{}}
	copied := &Image{mode: image.mode, data: image.data, durable: n, entries: map[string]*Image{}}
	for name, child := range image.entries {
		copied.entries[name] = child.settled()
		n.entries[name] = copied.entries[name].durable
	}
	return copied
}

// survivor returns what a power loss leaves of one file or folder. old is nil if it was never synced, and now if it has been removed.
func survivor(r *rand.Rand, old *inode, now *Image) *Image {
	if old == nil {
		old = &inode{mode: now.mode}
	} else if now == nil {
		now = &Image{mode: old.mode, data: old.data}
	}
	left := &Image{mode: now.mode, data: tear(r, old.data, now.data), entries: map[string]*Image{}}
	names := slices.AppendSeq(slices.Collect(maps.Keys(old.entries)), maps.Keys(now.entries))
	slices.Sort(names)
	for _, name := range slices.Compact(names) {
		switch was, is := old.entries[name], now.entries[name]; {
		case was != nil && is != nil && is.durable == was:
			left.entries[name] = survivor(r, was, is)
		case r.IntN(2) == 0: // The change of this name has reached the disk.
			if is != nil {
				left.entries[name] = survivor(r, is.durable, is)
			}
		case was != nil:
			left.entries[name] = survivor(r, was, nil)
		}
	}
	return left
}

// tear returns the old content, the new, or the length of either with each sector from either.
func tear(r *rand.Rand, old, now []byte) []byte {
	if bytes.Equal(old, now) {
		return now
	}
	either := func() []byte { return [][]byte{old, now}[r.IntN(2)] }
	if r.IntN(2) == 0 {
		return either()
	}
	torn := make([]byte, len(either()))
	for at := 0; at < len(torn); at += sector {
		from := either()
		copy(torn[at:min(at+sector, len(torn))], from[min(at, len(from)):])
	}
	return torn
}
