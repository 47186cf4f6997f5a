package controller

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"path/filepath"

	"larchmere.example/blindlot/internal/operator/controller/api"
	"larchmere.example/blindlot/internal/operator/controller/plan"
	"larchmere.example/blindlot/internal/operator/log"
	"larchmere.example/blindlot/internal/server/serve"
	"larchmere.example/blindlot/internal/verify/attest"
	"larchmere.example/blindlot/internal/verify/manifest"
	"larchmere.example/blindlot/internal/verify/manifest/logentry"
)

// Restored describes a restored log.
type Restored struct {
	Entries uint64
	// Missing lists the releases, not revoked, whose binaries the archive lacks.
	Missing []attest.Measurement
	// Inferred is nil unless an earlier release wrote the last manifest, which then lacks most of the orders.
	// It has the release that each pool was taken to run, by the pool's name.
	Inferred map[string]attest.Measurement
}

// Restore fills one replica's empty data folder from the archive in dir, and from the witnesses.
func Restore(ctx context.Context, cfg Config, dir string, env serve.Env) (r Restored, err error) {
	archive, err := log.OpenArchiveToRestore(dir)
	if err != nil {
		return r, err
	}
	from, to := newBinaries(filepath.Join(dir, "binaries")), newBinaries(binariesDir(cfg))
	for _, d := range from.digests() {
		f, err := os.Open(from.path(d))
		if err != nil {
			return r, err
		}
		err = errors.Join(to.store(d, api.Checked(f, d)), f.Close())
		if errors.Is(err, api.ErrDigest) {
			env.Log.Warn("a binary in the archive is damaged, and counts as missing", "file", f.Name())
		} else if err != nil {
			return r, fmt.Errorf("%s: %w", f.Name(), err)
		}
	}
	names, err := archivedNames(dir)
	if err != nil {
		env.Log.Warn("the archive's names of releases are damaged: name the releases again", "error", err)
	}
	seal, err := cfg.loadSeal()
	if err != nil {
		return r, err
	}
	rebuilt := newRebuilder(names, seal)
	if r.Entries, err = log.Restore(ctx, cfg.Config, env, archive, rebuilt); err != nil {
		return r, err
	}
	fleet, inferred := rebuilt.history.Recover()
	if inferred {
		r.Inferred = map[string]attest.Measurement{}
		for _, part := range fleet.Parts() {
			r.Inferred[part.Pool.Name] = part.Measurement(part.Current)
		}
	}
	for _, release := range fleet.Releases {
		if !release.Revoked && !to.holds(rebuilt.binaries[release.Measurement]) {
			r.Missing = append(r.Missing, release.Measurement)
		}
	}
	return r, nil
}

// A rebuilder recovers the controller's state from public entries. Names that the log lacks come from an archive or a survivor.
type rebuilder struct {
	history  plan.History
	binaries map[attest.Measurement]api.Digest
	names    releaseNames
	seal     nameSeal
	last     []byte
}

func newRebuilder(names releaseNames, seal nameSeal) *rebuilder {
	return &rebuilder{binaries: map[attest.Measurement]api.Digest{}, names: names, seal: seal}
}

// Rebuilder implements log.App.
func (a app) Rebuilder(former []byte) log.Rebuilder { return newRebuilder(namesIn(former), a.nameSeal) }

// Visit implements log.Rebuilder.
func (r *rebuilder) Visit(index uint64, data []byte) {
	entry, _ := logentry.Parse(data) // only releases and manifests matter here, and State checks the last entry
	switch entry := entry.(type) {
	case *logentry.Release:
		r.history.Release(plan.Release{Measurement: entry.Measurement(), Index: index, Commit: entry.Commit})
		r.binaries[entry.Measurement()] = entry.Binary
	case *manifest.Manifest:
		r.history.Manifest(index, entry)
		if named, ok := r.seal.open(entry.Extension(extensionName), index); ok {
			r.names[named.Release] = named.Name
		}
	}
	r.last = data
}

// State implements log.Rebuilder.
func (r *rebuilder) State() ([]byte, error) {
	m, err := manifest.Parse(r.last)
	if err != nil {
		return nil, fmt.Errorf("the log does not end in a manifest: %w", err)
	}
	fleet, _ := r.history.Recover()
	for i, release := range fleet.Releases {
		fleet.Releases[i].Name = r.names[release.Measurement]
	}
	return json.Marshal(stored{versionFor(m), fleet})
}
