// Package disk damages a server's data folder as failing hardware would. It knows no
// server's file format, so it cannot spare what a format forgot to protect.
package disk

import (
	"bytes"
	"errors"
	"io/fs"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"time"
)

// Empty removes all that dir holds.
func Empty(dir string) error {
	entries, err := os.ReadDir(dir)
	for _, entry := range entries {
		err = errors.Join(err, os.RemoveAll(filepath.Join(dir, entry.Name())))
	}
	return err
}

// Copy makes the folder to hold what from holds, and nothing else.
func Copy(to, from string) error {
	if err := errors.Join(os.MkdirAll(to, 0o700), Empty(to)); err != nil {
		return err
	}
	return os.CopyFS(to, os.DirFS(from))
}

// Restore is Copy, made durable so that a later power loss does not take the copy away.
func Restore(to, from string) error {
	if err := Copy(to, from); err != nil {
		return err
	}
	return filepath.WalkDir(to+"/", func(path string, _ fs.DirEntry, err error) error {
		if err != nil {
			return err
		}
		f, err := os.Open(path)
		if err != nil {
			return err
		}
		return errors.Join(f.Sync(), f.Close())
	})
}

// Tear leaves the start of an unfinished write after the last byte of the file written last.
// It returns that file's path, or "" if dir holds no data.
func Tear(dir string, random *rand.Rand) (string, error) {
	files, err := storedFiles(dir)
	if len(files) == 0 {
		return "", err
	}
	f := slices.MaxFunc(files, func(a, b storedFile) int { return a.written.Compare(b.written) })
	// The file's own recent bytes look more like a record than noise does.
	recent := f.data[max(0, len(f.data)-64):]
	return f.path, writeAt(f.path, recent[:1+random.IntN(len(recent))], len(f.data))
}

// FlipBit inverts one bit in each file, so that no small file hides behind a large one.
// It returns their paths.
func FlipBit(dir string, random *rand.Rand) ([]string, error) {
	files, err := storedFiles(dir)
	var paths []string
	for _, f := range files {
		at := random.IntN(len(f.data))
		err = errors.Join(err, writeAt(f.path, []byte{f.data[at] ^ 1<<random.IntN(8)}, at))
		paths = append(paths, f.path)
	}
	return paths, err
}

type storedFile struct {
	path    string
	written time.Time
	data    []byte // less the zeros of space reserved at its end
}

func storedFiles(dir string) (files []storedFile, err error) {
	err = filepath.WalkDir(dir+"/", func(path string, entry fs.DirEntry, err error) error {
		if err != nil || !entry.Type().IsRegular() {
			return err
		}
		info, err := entry.Info()
		if err != nil {
			return err
		}
		data, err := os.ReadFile(path)
		if data = bytes.TrimRight(data, "\x00"); len(data) > 0 {
			files = append(files, storedFile{path, info.ModTime(), data})
		}
		return err
	})
	return files, err
}

func writeAt(path string, data []byte, offset int) error {
	f, err := os.OpenFile(path, os.O_WRONLY, 0)
	if err != nil {
		return err
	}
	_, err = f.WriteAt(data, int64(offset))
	return errors.Join(err, f.Sync(), f.Close())
}
