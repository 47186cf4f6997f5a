package fileevents

import (
	"encoding/binary"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"sync/atomic"

	"golang.org/x/sys/unix"
)

const (
	ownWrites    = unix.IN_MODIFY | unix.IN_CLOSE_WRITE | unix.IN_DELETE_SELF
	entryChanges = unix.IN_CREATE | unix.IN_DELETE | unix.IN_MOVE
)

// An instance is the process's one inotify instance. A user has few of those, and a limited number of watches,
// so seats that run one release share theirs. A watch lasts until its file is deleted.
type instance struct {
	fd int

	mu      sync.Mutex
	watches map[int32]*inode
	buffer  [64 << 10]byte
}

// An inode is a watched file or folder.
type inode struct {
	inodeCounts
	// renames are those of all its names.
	renames atomic.Uint64
	// entries count how often each watched name in a folder came or went.
	entries map[entryKey]*atomic.Uint64
}

var shared = sync.OnceValue(func() *instance {
	fd, err := unix.InotifyInit1(unix.IN_CLOEXEC | unix.IN_NONBLOCK)
	in := &instance{fd: fd, watches: map[int32]*inode{}}
	if err == nil {
		go in.keepReading()
	}
	return in
})

// Add watches what a path leads to. If the kernel refuses, as it does past fs.inotify.max_user_watches, the Watch counts nothing.
func Add(path string) *Watch {
	target, err := filepath.EvalSymlinks(path)
	if err != nil {
		return unwatched()
	}
	in := shared()
	in.mu.Lock()
	defer in.mu.Unlock()
	file := in.add(target, ownWrites|entryChanges|unix.IN_MOVE_SELF)
	if file == nil {
		return unwatched()
	}
	w := &Watch{inode: &file.inodeCounts}
	for _, step := range stepsOf(path) {
		// Only the folder hears which of a file's hard links was renamed. Without its watch, the rename of any counts.
		folder := in.add(filepath.Dir(step), entryChanges)
		if folder == nil {
			w.names = append(w.names, &file.renames)
			continue
		}
		name := keyIn(os.DirFS(filepath.Dir(step)), filepath.Base(step))
		if folder.entries[name] == nil {
			folder.entries[name] = new(atomic.Uint64)
		}
		w.names = append(w.names, folder.entries[name])
	}
	return w
}

// stepsOf returns each folder, symbolic link and file through which an absolute path leads.
func stepsOf(path string) (steps []string) {
	const maxSteps = 4096 // for links that have become a circle
	at, names := "/", strings.Split(path, "/")
	for len(names) > 0 && len(steps) < maxSteps {
		next := filepath.Join(at, names[0])
		steps, names = append(steps, next), names[1:]
		if target, err := os.Readlink(next); err != nil {
			at = next
		} else if names = append(strings.Split(target, "/"), names...); filepath.IsAbs(target) {
			at = "/"
		}
	}
	return steps
}

// add asks for more kinds of report of a path. It returns nil if the kernel refuses.
func (in *instance) add(path string, kinds uint32) *inode {
	id, err := unix.InotifyAddWatch(in.fd, path, kinds|unix.IN_MASK_ADD)
	if err != nil {
		return nil
	}
	if in.watches[int32(id)] == nil {
		in.watches[int32(id)] = &inode{entries: map[entryKey]*atomic.Uint64{}}
		in.watches[int32(id)].complete.Store(IsLocal(path))
	}
	return in.watches[int32(id)]
}

// IsLocal reports whether a path is on a file system that is known to change only through this kernel's calls on it.
// A network's does not, and nor does an overlay, whose layers can be written directly.
func IsLocal(path string) bool {
	var system unix.Statfs_t
	if unix.Statfs(path, &system) != nil {
		return false
	}
	switch uint32(system.Type) { //nolint:gosec // the magic numbers have 32 bits
	case unix.EXT4_SUPER_MAGIC, unix.XFS_SUPER_MAGIC, unix.BTRFS_SUPER_MAGIC, unix.TMPFS_MAGIC, unix.RAMFS_MAGIC, unix.HUGETLBFS_MAGIC:
		return true
	}
	return false
}

// Sync counts every report that the kernel has queued.
func Sync() { shared().read() }

// keepReading keeps the kernel's queue from overflowing when a whole environment is linked or touched.
func (in *instance) keepReading() {
	for {
		_, _ = unix.Poll([]unix.PollFd{{Fd: int32(in.fd), Events: unix.POLLIN}}, -1) // after a signal there is just nothing to read
		in.read()
	}
}

func (in *instance) read() {
	in.mu.Lock()
	defer in.mu.Unlock()
	for {
		n, err := unix.Read(in.fd, in.buffer[:])
		if err != nil {
			return
		}
		for data := in.buffer[:n]; len(data) > 0; {
			var event unix.InotifyEvent
			_, _ = binary.Decode(data, binary.NativeEndian, &event) // the kernel gives only whole events
			in.count(event, unix.ByteSliceToString(data[unix.SizeofInotifyEvent:][:event.Len]))
			data = data[unix.SizeofInotifyEvent+event.Len:]
		}
	}
}

func (in *instance) count(event unix.InotifyEvent, name string) {
	switch w := in.watches[event.Wd]; {
	case event.Mask&unix.IN_Q_OVERFLOW != 0:
		for _, w := range in.watches {
			w.overflows.Add(1)
		}
	case w == nil:
	case event.Mask&unix.IN_IGNORED != 0:
		w.complete.Store(false)
		delete(in.watches, event.Wd)
	case event.Mask&entryChanges != 0:
		w.writes.Add(1)
		for _, key := range []entryKey{{name: name}, anyCaseOf(name)} {
			if entry := w.entries[key]; entry != nil {
				entry.Add(1)
			}
		}
	case name != "": // A folder also hears what happens to the files in it, which have watches of their own.
	case event.Mask&ownWrites != 0:
		w.writes.Add(1)
	case event.Mask&unix.IN_MOVE_SELF != 0:
		w.renames.Add(1)
	}
}
