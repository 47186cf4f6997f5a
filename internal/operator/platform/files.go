package platform

import (
	"fmt"
	"maps"
	"slices"
	"sync"

	"golang.org/x/sys/unix"

	"larchmere.example/blindlot/internal/operator/platform/fileevents"
)

// measuredFiles remember how measured paths looked and what they held.
type measuredFiles struct {
	// contents holds contentOf each path that was hashed. It does not change after that.
	contents map[string]string

	mu     sync.Mutex
	states map[string]fileState
	// watches is nil if the files are only hashed, and never checked.
	watches map[string]*fileWatch
	// changed is the first failure of a check, which no later change takes back.
	changed error
}

// A fileWatch holds what the kernel had reported of a path before it was hashed.
type fileWatch struct {
	*fileevents.Watch
	noted fileevents.Counts
}

func newMeasuredFiles() *measuredFiles {
	return &measuredFiles{contents: map[string]string{}, states: map[string]fileState{}}
}

// A fileState describes what a path leads to, and is zero if it leads nowhere. A folder's times move when an entry is added,
// removed or replaced. A copy can keep a file's size and its modified time, but no program can set the changed time.
// That also moves with a new hard link, owner or mode.
type fileState struct {
	device, inode     uint64
	size              int64
	modified, changed unix.Timespec
	isDir, isFile     bool
}

func stateOf(path string) fileState {
	var s unix.Stat_t
	if unix.Stat(path, &s) != nil {
		return fileState{}
	}
	state := fileState{device: uint64(s.Dev), inode: s.Ino, size: s.Size, modified: s.Mtim, changed: s.Ctim} //nolint:unconvert // Dev is narrower on macOS
	state.isDir, state.isFile = s.Mode&unix.S_IFMT == unix.S_IFDIR, s.Mode&unix.S_IFMT == unix.S_IFREG
	return state
}

// read returns contentOf a path. It notes the path's state first, so that a later check finds any change that it has missed.
// It reads a path once, since a release may list a file and its folder too.
func (f *measuredFiles) read(path string) (content string, err error) {
	if !f.has(path) {
		f.watch(path)
		f.states[path] = stateOf(path)
		if f.states[path].isFile {
			datesMappedWrites(path) // so that one during the hashing shows. The check judges a failure.
		}
		f.contents[path], err = contentOf(path, f.states[path].isDir)
	}
	return f.contents[path], err
}

// readThrough is read for a path that may lead through links. It notes the path and its target.
func (f *measuredFiles) readThrough(path string) (target, content string, isDir bool, err error) {
	f.watch(path)
	state := stateOf(path)
	if target, isDir, err = resolve(path); err != nil {
		return "", "", false, err
	}
	content, err = f.read(target)
	if !f.has(path) {
		f.states[path], f.contents[path] = state, content
	}
	return target, content, isDir, err
}

func (f *measuredFiles) watch(path string) {
	if f.watches != nil && f.watches[path] == nil {
		w := fileevents.Add(path)
		fileevents.Sync()
		f.watches[path] = &fileWatch{w, w.Counts()}
	}
}

func (f *measuredFiles) has(path string) bool {
	_, ok := f.contents[path]
	return ok
}

func (f *measuredFiles) paths() []string { return slices.Collect(maps.Keys(f.contents)) }

// check fails if any file may have been written or replaced, or any folder's entries have changed. That holds even if all is now
// as before, since the server may have read something else meanwhile, and would keep that.
// A time that has moved is excused only by proof that no program has had the file open for writing.
func (f *measuredFiles) check() error {
	f.mu.Lock()
	defer f.mu.Unlock()
	if f.changed == nil {
		f.changed = f.compare()
	}
	return f.changed
}

func (f *measuredFiles) compare() error {
	for _, path := range slices.Sorted(maps.Keys(f.states)) {
		was, is, w := f.states[path], stateOf(path), f.watches[path]
		dated, open, known := true, false, true
		if is.isFile {
			dated = datesMappedWrites(path)
			open, known = hasWriter(path)
		}
		// The kernel reports that a writer has closed the file before it stops counting that writer, so none slips between these two looks.
		fileevents.Sync()
		reported := w.Counts()
		unwritten := known && w.Complete() && reported == w.noted
		switch {
		case open:
			return fmt.Errorf("%s is open for writing", path)
		case reported.Writes != w.noted.Writes, !is.sameFile(was), is != was && !unwritten:
			return errChanged(path)
		case !dated && !unwritten:
			return fmt.Errorf("a write to %s could go unseen: keep it on a disk, or have the platform's user own it", path)
		}
		f.states[path], w.noted = is, reported
	}
	return nil
}

// sameFile reports whether two states agree in all but their times.
func (s fileState) sameFile(other fileState) bool {
	s.modified, s.changed = other.modified, other.changed
	return s == other
}

func errChanged(path string) error { return fmt.Errorf("%s has changed since it was measured", path) }
