package fileevents

import (
	"encoding/binary"
	"sync"

	"golang.org/x/sys/unix"
)

const (
	ownWrites    = unix.IN_MODIFY | unix.IN_MOVE_SELF | unix.IN_DELETE_SELF
	entryChanges = unix.IN_CREATE | unix.IN_DELETE | unix.IN_MOVE
)

// An instance is the process's one inotify instance. A user has few of those, and a limited number of watches,
// so seats that run one release share theirs. A watch lasts until its file is deleted.
type instance struct {
	fd int

	mu      sync.Mutex
	watches map[int32]*Watch
	buffer  [64 << 10]byte
}

var shared = sync.OnceValue(func() *instance {
	fd, err := unix.InotifyInit1(unix.IN_CLOEXEC | unix.IN_NONBLOCK)
	in := &instance{fd: fd, watches: map[int32]*Watch{}}
	if err == nil {
		go in.keepReading()
	}
	return in
})

// Add watches what a path leads to. If the kernel refuses, as it does past fs.inotify.max_user_watches, the Watch counts nothing.
func Add(path string) *Watch {
	in := shared()
	in.mu.Lock()
	defer in.mu.Unlock()
	id, err := unix.InotifyAddWatch(in.fd, path, ownWrites|entryChanges|unix.IN_ATTRIB)
	if err != nil {
		return new(Watch)
	}
	if in.watches[int32(id)] == nil {
		in.watches[int32(id)] = new(Watch)
	}
	return in.watches[int32(id)]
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
			in.count(event)
			data = data[unix.SizeofInotifyEvent+event.Len:]
		}
	}
}

func (in *instance) count(event unix.InotifyEvent) {
	switch w := in.watches[event.Wd]; {
	case event.Mask&unix.IN_Q_OVERFLOW != 0:
		for _, w := range in.watches {
			w.overflows.Add(1)
		}
	case w == nil, event.Mask&unix.IN_IGNORED != 0:
		delete(in.watches, event.Wd)
	case event.Mask&entryChanges != 0:
		w.writes.Add(1)
	case event.Len > 0: // A folder also hears what happens to the files in it, which have watches of their own.
	case event.Mask&ownWrites != 0:
		w.writes.Add(1)
	case event.Mask&unix.IN_ATTRIB != 0:
		w.attributes.Add(1)
	}
}
