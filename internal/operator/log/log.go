package log

import (
	"context"
	"errors"
	"fmt"
	"path/filepath"

	"golang.org/x/sync/errgroup"

	"larchmere.example/blindlot/internal/base/durable"
	"larchmere.example/blindlot/internal/operator/log/consensus"
	"larchmere.example/blindlot/internal/operator/log/wal"
	"larchmere.example/blindlot/internal/server/mtls"
	"larchmere.example/blindlot/internal/server/renewal"
	"larchmere.example/blindlot/internal/server/serve"
)

// Create makes the data folder of one replica of a new log. A replica that
// replaces another, or that lost its disk, needs no Create.
func Create(cfg Config) error {
	if cfg.Generation > 0 {
		return fmt.Errorf("%s is a replacement, and would forget logged entries if it were created: start it on an empty folder", cfg.Name)
	}
	return withDisk(cfg, func(file *wal.File, disk consensus.Disk) error {
		if disk.Snapshot != nil || file.Dropped > 0 || file.OtherSize {
			return fmt.Errorf("%s already holds a log replica", cfg.DataDir)
		}
		return file.Write(consensus.Genesis())
	})
}

// Run serves one replica until ctx ends, then hands over any leadership. It
// stops with an error at the first write that fails.
func Run(ctx context.Context, cfg Config, env serve.Env, app App) error {
	return withDisk(cfg, func(file *wal.File, disk consensus.Disk) error {
		id, err := mtls.Load(cfg.TLS)
		if err != nil {
			return err
		}
		if want := (mtls.Peer{Role: mtls.Log, Name: cfg.Name}); id.Self() != want {
			return fmt.Errorf("tls: the certificate is for %s, not %s", id.Self().ServerName(), want.ServerName())
		}
		notary, err := newNotary(cfg, env)
		if err != nil {
			return err
		}
		r, err := newReplica(cfg, env, id, file, disk)
		if err != nil {
			return err
		}
		r.latest.Store(notary)
		r.vitals.issuersReached = app.IssuersReached
		defer func() { r.latest.Load().client.CloseIdleConnections() }()
		r.observe()

		// The replica outlives ctx by as long as the handover takes.
		g, running := errgroup.WithContext(context.WithoutCancel(ctx))
		spawn := func(f func(context.Context)) { g.Go(func() error { f(running); return nil }) }
		g.Go(func() error { return r.loop(running) })
		depot := renewal.OpenDepot(string(cfg.DataDir), id)
		g.Go(func() error { return r.listen(running, id, app, depot) })
		spawn(func(ctx context.Context) { depot.CopyFromPeers(ctx, cfg.Peers, env.Log) })
		for _, l := range r.links {
			spawn(func(ctx context.Context) { l.run(ctx, l.bulk) })
			spawn(func(ctx context.Context) { l.run(ctx, l.control) })
		}
		spawn(r.installSnapshots)
		spawn(r.scrub)
		spawn(func(ctx context.Context) { r.leadWhenElected(ctx, app) })
		spawn(r.followWitnesses)
		g.Go(func() error {
			select {
			case <-ctx.Done():
				r.resign(running)
			case <-running.Done():
			}
			return errStopped
		})
		if err := g.Wait(); !errors.Is(err, errStopped) {
			return err
		}
		return nil
	})
}

var errStopped = errors.New("the replica is stopping")

// withDisk calls f with the Raft state that the data folder holds.
func withDisk(cfg Config, f func(*wal.File, consensus.Disk) error) error {
	if err := cfg.Validate(); err != nil {
		return err
	}
	dir := string(cfg.DataDir)
	if err := durable.MkdirAll(dir); err != nil {
		return err
	}
	file, disk, err := wal.Open(filepath.Join(dir, "raft"), fmt.Sprintf("replica %d of %s", cfg.idOf(cfg.Name), cfg.Origin), len(cfg.Peers))
	if err != nil {
		return err
	}
	defer file.Close()
	return f(file, disk)
}
