package main

import (
	"archive/tar"
	"bytes"
	"compress/gzip"
	"errors"
	"maps"
	"path"
	"slices"
	"strings"
	"time"
)

// A tree holds the entries of a tar file by path. A folder's path ends in a slash.
type tree map[string]entry

type entry struct {
	data  []byte
	mode  int64
	owner int
}

const (
	plain      = 0o644
	executable = 0o755
)

// add adds a file, and the folders above it.
func (t tree) add(name string, data []byte, mode int64) {
	t[name] = entry{data: data, mode: mode}
	for dir := path.Dir(name); dir != "."; dir = path.Dir(dir) {
		t[dir+"/"] = entry{mode: executable}
	}
}

// tar returns the tree in order of path, under a prefix, with nothing of the machine that made it.
func (t tree) tar(prefix string, date time.Time) ([]byte, error) {
	var out bytes.Buffer
	w := tar.NewWriter(&out)
	for _, name := range slices.Sorted(maps.Keys(t)) {
		e := t[name]
		header := &tar.Header{Typeflag: tar.TypeReg, Name: prefix + name, Size: int64(len(e.data)), Mode: e.mode, Uid: e.owner, Gid: e.owner, ModTime: date}
		if strings.HasSuffix(name, "/") {
			header.Typeflag = tar.TypeDir
		}
		if err := w.WriteHeader(header); err != nil {
			return nil, err
		}
		if _, err := w.Write(e.data); err != nil {
			return nil, err
		}
	}
	err := w.Close()
	return out.Bytes(), err
}

func compress(data []byte) ([]byte, error) {
	var out bytes.Buffer
	w := gzip.NewWriter(&out)
	_, err := w.Write(data)
	err = errors.Join(err, w.Close())
	return out.Bytes(), err
}
