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
	"larchmere.example/blindlot/internal/verify/manifest"
)

// Restore fills one replica's empty data folder from the archive in dir, and returns the log's size.
func Restore(ctx context.Context, cfg Config, dir string, env serve.Env) (uint64, error) {
	archive, err := log.OpenArchive(dir)
	if err != nil {
		return 0, err
	}
	from, to := newBinaries(filepath.Join(dir, "binaries")), newBinaries(binariesDir(cfg))
	for _, d := range from.digests() {
		f, err := os.Open(from.path(d))
		if err != nil {
			return 0, err
		}
		err = errors.Join(to.store(d, api.Checked(f, d)), f.Close())
		if err != nil {
			return 0, fmt.Errorf("%s: %w", f.Name(), err)
		}
	}
	return archive.Size(), log.Restore(ctx, cfg.Config, env, archive, &rebuilder{})
}

// A rebuilder recovers the controller's state from public entries.
type rebuilder struct {
	history plan.History
	last    []byte
}

// Visit implements log.Rebuilder.
func (r *rebuilder) Visit(index uint64, data []byte) {
	entry, _ := manifest.ParseEntry(data) // only releases and manifests matter here, and State checks the last entry
	switch entry := entry.(type) {
	case *manifest.Release:
		r.history.Release(plan.Release{Measurement: entry.Measurement(), Index: index, Commit: entry.Commit})
	case *manifest.Manifest:
		r.history.Manifest(entry)
	}
	r.last = data
}

// State implements log.Rebuilder.
func (r *rebuilder) State() ([]byte, error) {
	if _, err := manifest.Parse(r.last); err != nil {
		return nil, fmt.Errorf("the archive does not end in a manifest: %w", err)
	}
	return json.Marshal(stored{storedVersion, r.history.Recover()})
}
