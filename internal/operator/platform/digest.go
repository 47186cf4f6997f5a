package platform

import (
	"crypto/sha256"
	"encoding/base64"
	"encoding/hex"
	"fmt"
	"hash/maphash"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"strings"

	"golang.org/x/mod/sumdb/dirhash"
	"golang.org/x/sys/unix"
)

// Digest returns the SHA-256 of a file in hex. That of a folder is the SHA-256 of a line "DIGEST  NAME" for each
// file below it, sorted by name. A link to a file counts as that file. A link to another part of the folder counts
// as a file "NAME/" that holds the part's name.
func Digest(path string) (string, error) { return digestNoting(path, fileStates{}) }

// digestNoting notes each file, folder and link in seen before it reads it, so that seen shows any change that the digest has missed.
func digestNoting(path string, seen fileStates) (string, error) {
	seen.note(path)
	root, isDir, err := resolve(path)
	if err != nil {
		return "", err
	}
	seen.note(root)
	if !isDir {
		return digestFile(root)
	}
	var names []string
	targets := map[string]string{}
	err = fs.WalkDir(os.DirFS(root), ".", func(name string, d fs.DirEntry, err error) error {
		seen.note(filepath.Join(root, name)) // WalkDir lists a folder only after this
		if err != nil || d.IsDir() {
			return err
		}
		target, isDir, err := resolve(filepath.Join(root, name))
		if err != nil {
			return err
		}
		if !isDir {
			seen.note(target)
		} else if target, err = filepath.Rel(root, target); err != nil || !filepath.IsLocal(target) {
			return fmt.Errorf("%s links to a folder outside %s, which the digest would not cover", name, path)
		} else {
			name += "/"
		}
		names, targets[name] = append(names, name), target
		return nil
	})
	if err != nil {
		return "", err
	}
	h1, err := dirhash.Hash1(names, func(name string) (io.ReadCloser, error) {
		if strings.HasSuffix(name, "/") {
			return io.NopCloser(strings.NewReader(targets[name])), nil
		}
		return os.Open(targets[name])
	})
	if err != nil {
		return "", err
	}
	sum, err := base64.StdEncoding.DecodeString(strings.TrimPrefix(h1, "h1:"))
	return hex.EncodeToString(sum), err
}

func resolve(path string) (target string, isDir bool, err error) {
	info, err := os.Stat(path)
	if err != nil {
		return "", false, err
	}
	if path, err = filepath.Abs(path); err != nil {
		return "", false, err
	}
	target, err = filepath.EvalSymlinks(path)
	return target, info.IsDir(), err
}

func digestFile(path string) (string, error) {
	f, err := os.Open(path)
	if err != nil {
		return "", err
	}
	defer f.Close()
	hash := sha256.New()
	_, err = io.Copy(hash, f)
	return hex.EncodeToString(hash.Sum(nil)), err
}

// fileStates remember how measured paths looked, so that a later change is noticed without reading a disk's files again.
type fileStates map[string]fileState

// A fileState describes what a path leads to, and is zero if it leads nowhere. A folder's times move when an entry is added,
// removed or replaced. A copy can keep a file's size and its modified time, but no program can set the changed time.
type fileState struct {
	device, inode     uint64
	size              int64
	modified, changed unix.Timespec
	// content is the fingerprint of a file whose times do not show a write through a shared memory mapping.
	content uint64
}

func stateOf(path string) fileState {
	var s unix.Stat_t
	if unix.Stat(path, &s) != nil {
		return fileState{}
	}
	state := fileState{device: uint64(s.Dev), inode: s.Ino, size: s.Size, modified: s.Mtim, changed: s.Ctim} //nolint:unconvert // Dev is narrower on macOS
	if s.Mode&unix.S_IFMT == unix.S_IFREG && !datesMappedWrites(path) {
		state.content = fingerprint(path)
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

// note keeps the first state that it sees of a path, since a release may list a file and its folder too.
func (f fileStates) note(path string) {
	if !f.has(path) {
		f[path] = stateOf(path)
	}
}

func (f fileStates) has(path string) bool {
	_, ok := f[path]
	return ok
}

// check fails if anything has been written, added, removed or replaced. A server that maps its weights would see that at once.
func (f fileStates) check() error {
	for path, was := range f {
		if stateOf(path) != was {
			return fmt.Errorf("%s has changed since it was measured", path)
		}
	}
	return nil
}
