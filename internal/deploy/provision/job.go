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
	"slices"

	"golang.org/x/sync/errgroup"

	"larchmere.example/blindlot/internal/base/config"
	"larchmere.example/blindlot/internal/base/durable"
	"larchmere.example/blindlot/internal/base/durable/sweep"
	"larchmere.example/blindlot/internal/deploy/topology"
)

// A job is one step of one party. It keeps its first error, and writes nothing until it has
// worked everything out, so a missing file leaves the folder as it was.
type job struct {
	folder   Folder
	topology *topology.Topology
	party    Party
	opts     Options
	// development exempts the deployment from what production needs.
	development bool

	err error
	// Keys are on disk before anything that names them, so that a rerun after a crash finds them.
	keyFiles, otherFiles []file
	// records are the public files that must never be made anew once they exist.
	records         []string
	removals, notes []string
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

// record returns one of this party's public files that cannot be worked out
// again, or nil if it was never written. One that has been lost is an error.
func (j *job) record(name string) []byte {
	j.records = append(j.records, name)
	data := j.existing(publicFile(j.party, name))
	if data == nil && j.existing(j.receipt(name)) != nil {
		j.check(j.lost(name))
	}
	return data
}

// receipt is the path of a file that says, to whoever restores only the secrets, that a record existed.
func (j *job) receipt(name string) string { return secretFile(j.party, name+".published") }

func (j *job) lost(name string) error {
	return fmt.Errorf("%s is missing, though this party was provisioned before. Restore all of %s, from a backup or from any other party's copy",
		j.folder.Path(publicFile(j.party, name)), j.folder.Path(publicFile(j.party, "")))
}

// note tells a person of something, once the job has succeeded.
func (j *job) note(text string) { j.notes = append(j.notes, text) }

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

// remove deletes a file, if it exists, after all the writes.
func (j *job) remove(path string) { j.removals = append(j.removals, path) }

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

// commit carries out the job, unless it has failed.
func (j *job) commit() error {
	if j.err == nil {
		// A run that was killed in a write has left a copy of a key, which would outlast that key's retirement.
		sweep.Tree(j.folder.Path(secretFile(j.party, "")))
	}
	j.writeAll(j.keyFiles)
	j.writeAll(j.otherFiles)
	var receipts []file
	for _, name := range slices.Compact(slices.Sorted(slices.Values(j.records))) {
		if j.existing(publicFile(j.party, name)) != nil {
			receipts = append(receipts, file{j.receipt(name), fmt.Appendf(nil, "Back up %s with this folder.\n", publicFile(j.party, name))})
		}
	}
	j.writeAll(receipts)
	for _, path := range j.removals {
		if j.existing(path) != nil && j.err == nil {
			j.check(os.Remove(j.folder.Path(path)))
		}
	}
	if j.err == nil && j.opts.Note != nil {
		for _, text := range j.notes {
			j.opts.Note(text)
		}
	}
	return j.err
}

// writeAll writes the files that have changed. It writes many at once, so that they share syncs.
func (j *job) writeAll(files []file) {
	var group errgroup.Group
	group.SetLimit(32)
	for _, f := range files {
		path := j.folder.Path(f.path)
		if j.err != nil || bytes.Equal(j.existing(f.path), f.data) {
			continue
		}
		if j.check(durable.MkdirAll(filepath.Dir(path))) {
			group.Go(func() error { return durable.WriteFile(path, f.data, 0o600) })
		}
	}
	j.check(group.Wait())
}
