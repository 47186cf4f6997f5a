package platform

import (
	"crypto/sha256"
	"encoding/base64"
	"encoding/hex"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"strings"

	"golang.org/x/mod/sumdb/dirhash"
)

// Digest returns the SHA-256 of a file in hex. That of a folder is the SHA-256 of a line "DIGEST  NAME" for each
// file below it, sorted by name. A link to a file counts as that file. A link to another part of the folder counts
// as a file "NAME/" that holds the part's name.
func Digest(path string) (string, error) { return digestNoting(path, map[string]bool{}) }

// digestNoting adds the real path of each file that it reads to seen.
func digestNoting(path string, seen map[string]bool) (string, error) {
	root, isDir, err := resolve(path)
	if err != nil {
		return "", err
	}
	if !isDir {
		seen[root] = true
		return digestFile(root)
	}
	var names []string
	targets := map[string]string{}
	err = fs.WalkDir(os.DirFS(root), ".", func(name string, d fs.DirEntry, err error) error {
		if err != nil || d.IsDir() {
			return err
		}
		target, isDir, err := resolve(filepath.Join(root, name))
		if err != nil {
			return err
		}
		if !isDir {
			seen[target] = true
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

// fileStates remember how measured files looked, so that a later change is noticed without reading them all again.
type fileStates map[string]fs.FileInfo

func statesOf(paths []string) fileStates {
	states := fileStates{}
	for _, path := range paths {
		states[path], _ = os.Stat(path) // a file that has gone counts as changed
	}
	return states
}

// check fails if a file has been written or replaced. A server that maps its weights would see that at once.
func (f fileStates) check() error {
	for path, was := range f {
		now, err := os.Stat(path)
		if err != nil || !os.SameFile(was, now) || !now.IsDir() && (now.Size() != was.Size() || !now.ModTime().Equal(was.ModTime())) {
			return fmt.Errorf("%s has changed since it was measured", path)
		}
	}
	return nil
}
