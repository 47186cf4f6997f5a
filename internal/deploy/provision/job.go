package provision

import (
	"bytes"
	"crypto/rand"
	"encoding/hex"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"

	"golang.org/x/sync/errgroup"

	"larchmere.example/blindlot/internal/base/config"
	"larchmere.example/blindlot/internal/base/durable"
	"larchmere.example/blindlot/internal/deploy/topology"
)

// A job is one step of one party. It keeps its first error, and writes nothing until it has
// worked everything out, so a missing file leaves the folder as it was.
type job struct {
	folder   Folder
	topology *topology.Topology
	party    Party
	opts     Options

	err error
	// Keys are on disk before anything that names them, so that a rerun after a crash finds them.
	keyFiles, otherFiles []file
}

type file struct {
	path string
	data []byte
}

func (j *job) check(err error) bool {
	if j.err == nil {
		j.err = err
	}
	return j.err == nil
}

// existing returns a file's content, or nil if there is no such file.
func (j *job) existing(path string) []byte {
	data, err := os.ReadFile(j.folder.Path(path))
	if !errors.Is(err, fs.ErrNotExist) {
		j.check(err)
	}
	return data
}

// public returns one of a party's public files.
func (j *job) public(p Party, name string) []byte {
	data := j.existing(publicFile(p, name))
	if data == nil {
		j.check(fmt.Errorf("%s is missing: get it from the party %q", j.folder.Path(publicFile(p, name)), p))
	}
	return data
}

// secret returns one of this party's secrets.
func (j *job) secret(name string) []byte {
	data := j.existing(secretFile(j.party, name))
	if data == nil {
		j.check(fmt.Errorf(`%s is missing: run "provision keys" first`, j.folder.Secret(j.party, name)))
	}
	return data
}

// keep returns the secret at path, which it generates if there is none.
func (j *job) keep(path string, generate func() []byte) []byte {
	data := j.existing(path)
	if data == nil {
		data = generate()
		j.writeKey(path, data)
	}
	return data
}

// keepSeed is keep for 32 random bytes.
func (j *job) keepSeed(path string) [32]byte {
	var seed [32]byte
	if j.existing(path) != nil {
		var err error
		seed, err = config.Secret(config.Path(j.folder.Path(path)))
		j.check(err)
		return seed
	}
	_, _ = rand.Read(seed[:]) // it cannot fail
	j.writeKey(path, seedText(seed))
	return seed
}

func seedText(seed [32]byte) []byte { return []byte(hex.EncodeToString(seed[:]) + "\n") }

func (j *job) writeKey(path string, data []byte) { j.keyFiles = append(j.keyFiles, file{path, data}) }

func (j *job) write(path string, data []byte) { j.otherFiles = append(j.otherFiles, file{path, data}) }

func (j *job) writeJSON(path string, v any) {
	if validator, ok := v.(interface{ Validate() error }); ok && j.err == nil {
		if err := validator.Validate(); err != nil {
			j.check(fmt.Errorf("%s: %w", j.folder.Path(path), err))
		}
	}
	j.write(path, j.marshal(v))
}

func (j *job) marshal(v any) []byte {
	data, err := json.MarshalIndent(v, "", "  ")
	j.check(err)
	return append(data, '\n')
}

// commit writes the files that have changed. It writes many at once, so that they share syncs.
func (j *job) commit() error {
	for _, files := range [][]file{j.keyFiles, j.otherFiles} {
		var group errgroup.Group
		group.SetLimit(32)
		for _, f := range files {
			path := j.folder.Path(f.path)
			if !bytes.Equal(j.existing(f.path), f.data) && j.err == nil && j.check(durable.MkdirAll(filepath.Dir(path))) {
				group.Go(func() error { return durable.WriteFile(path, f.data, 0o600) })
			}
		}
		j.check(group.Wait())
	}
	return j.err
}
