package platform

import (
	"fmt"
	"hash/maphash"
	"io"
	"maps"
	"os"
	"slices"
	"sync"
	"time"

	"golang.org/x/sys/unix"

	"larchmere.example/blindlot/internal/operator/platform/fileevents"
)

// measuredFiles remember how measured paths looked and what they held, so that only a path that looks different must be read again.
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

// A fileWatch holds what the kernel had reported of a path before its state was last noted.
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
	isDir             bool
	attributes        attributes
	// fingerprint is set for a file whose times do not show a write through a shared memory mapping.
	fingerprint uint64
}

// attributes are what can move a file's changed time with no write.
type attributes struct {
	links, mode  uint64
	owner, group uint32
}

func stateOf(path string) fileState {
	var s unix.Stat_t
	if unix.Stat(path, &s) != nil {
		return fileState{}
	}
	state := fileState{device: uint64(s.Dev), inode: s.Ino, size: s.Size, modified: s.Mtim, changed: s.Ctim} //nolint:unconvert // Dev is narrower on macOS
	state.attributes = attributes{uint64(s.Nlink), uint64(s.Mode), s.Uid, s.Gid}                             //nolint:unconvert // So is Nlink
	state.isDir = s.Mode&unix.S_IFMT == unix.S_IFDIR
	if s.Mode&unix.S_IFMT == unix.S_IFREG && !datesMappedWrites(path) {
		state.fingerprint = fingerprint(path)
	}
	return state
}

// fingerprintSeed is the platform's secret, so that no edit can be made to keep a fingerprint.
var fingerprintSeed = maphash.MakeSeed()

// fingerprint is several times as fast as a digest. It returns 0 for a file that cannot be read.
func fingerprint(path string) uint64 {
	f, err := os.Open(path)
	if err != nil {
		return 0
	}
	defer f.Close()
	var hash maphash.Hash
	hash.SetSeed(fingerprintSeed)
	if _, err := io.Copy(&hash, f); err != nil {
		return 0
	}
	return hash.Sum64()
}

// read returns contentOf a path. It notes the path's state first, so that a later check finds any change that it has missed.
// It reads a path once, since a release may list a file and its folder too.
func (f *measuredFiles) read(path string) (content string, err error) {
	if !f.has(path) {
		f.watch(path)
		f.states[path] = stateOf(path)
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

// reportLag is how long a check waits for the report of a change that it has seen. The kernel makes the change first.
const reportLag = 250 * time.Millisecond

// check fails if any file has been written or replaced, or any folder's entries have changed. That holds even if all is now
// as before, since the server may have read something else meanwhile, and would keep that.
func (f *measuredFiles) check() error {
	f.mu.Lock()
	defer f.mu.Unlock()
	if f.changed == nil {
		f.changed = f.compare()
	}
	return f.changed
}

// compare looks at every path before it hashes any, since hashing takes long.
func (f *measuredFiles) compare() error {
	type look struct {
		reported fileevents.Counts
		state    fileState
	}
	suspects := map[string]look{}
	fileevents.Sync()
	for path, was := range f.states {
		w := f.watches[path]
		switch now := (look{w.Counts(), stateOf(path)}); {
		case now.reported.Writes != w.noted.Writes || !now.state.sameFile(was):
			return errChanged(path)
		case now.state != was:
			suspects[path] = now
		default:
			w.noted = now.reported
		}
	}
	reportedBy := time.Now().Add(reportLag)
	for path, now := range suspects {
		if !f.onlyAttributesChanged(path, now.state, reportedBy) {
			return errChanged(path)
		}
		f.watches[path].noted, f.states[path] = now.reported, now.state
	}
	return nil
}

// sameFile reports whether two states agree in all but their times and attributes.
func (s fileState) sameFile(other fileState) bool {
	s.modified, s.changed, s.attributes = other.modified, other.changed, other.attributes
	return s == other
}

// onlyAttributesChanged reports whether a new link, mode, owner or time accounts for a path's new state, and its content is as before.
// A write through a mapping moves the times with no report, so the lack of a reported write is not enough.
func (f *measuredFiles) onlyAttributesChanged(path string, is fileState, reportedBy time.Time) bool {
	w, was := f.watches[path], f.states[path]
	// This much shows even where the kernel reports nothing.
	evident := is.attributes != was.attributes && is.modified == was.modified
	if !evident && w.Counts() == w.noted {
		time.Sleep(time.Until(reportedBy))
	}
	fileevents.Sync()
	reported := w.Counts()
	// A new access time, or the rename of another hard link, is not counted. But a write would have moved the modified time,
	// and a complete watch would have heard that being put back.
	explained := evident || reported != w.noted || w.Complete() && is.modified == was.modified
	if reported.Writes != w.noted.Writes || reported.Overflows != w.noted.Overflows || !explained {
		return false
	}
	content, err := contentOf(path, is.isDir)
	return err == nil && content == f.contents[path]
}

func errChanged(path string) error { return fmt.Errorf("%s has changed since it was measured", path) }
