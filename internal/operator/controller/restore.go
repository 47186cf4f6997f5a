package controller

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"larchmere.example/blindlot/internal/base/sleep"
	"larchmere.example/blindlot/internal/operator/controller/api"
	"larchmere.example/blindlot/internal/operator/controller/plan"
	"larchmere.example/blindlot/internal/operator/log"
	"larchmere.example/blindlot/internal/server/mtls"
	"larchmere.example/blindlot/internal/server/serve"
	"larchmere.example/blindlot/internal/verify/manifest"
	"larchmere.example/blindlot/internal/verify/tiles"
)

// KeepArchive copies the log and its binaries into dir, and goes on doing so until ctx ends. With
// once it returns when it has caught up with one replica. It returns the archive's size.
func KeepArchive(ctx context.Context, op *api.Operator, dir string, once bool, env serve.Env) (size uint64, err error) {
	archive, err := log.OpenArchive(dir)
	if err != nil {
		return 0, err
	}
	entries := prometheus.NewGauge(prometheus.GaugeOpts{Name: "blindlot_archive_size", Help: "Entries that the archive holds."})
	env.Metrics.MustRegister(entries)
	client, held := op.Identity.HTTPClient(mtls.Log), newBinaries(filepath.Join(dir, "binaries"))
	defer client.CloseIdleConnections()
	env.Ready("archive", func() error { return nil })
	var tag string
	for i, failures := 0, 0; ctx.Err() == nil; {
		at := op.Config.Logs[i%len(op.Config.Logs)]
		tag, err = archive.Pull(ctx, tiles.Client{HTTP: client, Prefix: at.URL("/log/")}, tag)
		if err == nil && !held.copyFrom(ctx, at, op.Client, env.Log) {
			err = errors.New("its binaries were not all copied")
		}
		switch {
		case err == nil && once:
			return archive.Size(), nil
		case err == nil:
			entries.Set(float64(archive.Size()))
			failures = 0
		case once && failures >= len(op.Config.Logs):
			return 0, fmt.Errorf("%s: %w", at.Name, err)
		case ctx.Err() == nil:
			env.Log.Warn("cannot archive from a log replica", "replica", at.Name, "error", err)
			i, failures = i+1, failures+1
			_ = sleep.For(ctx, min(time.Duration(failures)*100*time.Millisecond, 5*time.Second))
		}
	}
	return archive.Size(), nil
}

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
	releases []plan.Release
	last     []byte
}

// Visit implements log.Rebuilder.
func (r *rebuilder) Visit(index uint64, data []byte) {
	entry, _ := manifest.ParseEntry(data) // only releases matter here, and State checks the last entry
	if release, ok := entry.(*manifest.Release); ok {
		r.releases = append(r.releases, plan.Release{Measurement: release.Measurement(), Index: index, Commit: release.Commit})
	}
	r.last = data
}

// State implements log.Rebuilder.
func (r *rebuilder) State() ([]byte, error) {
	m, err := manifest.Parse(r.last)
	if err != nil {
		return nil, fmt.Errorf("the archive does not end in a manifest: %w", err)
	}
	return json.Marshal(stored{storedVersion, plan.Recover(r.releases, m)})
}
