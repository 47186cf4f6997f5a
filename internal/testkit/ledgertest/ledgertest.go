// Package ledgertest runs real ledger replicas inside a test's process.
package ledgertest

import (
	"context"
	"fmt"
	"log/slog"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"larchmere.example/blindlot/internal/base/config"
	"larchmere.example/blindlot/internal/operator/ledger"
	"larchmere.example/blindlot/internal/server/mtls"
	"larchmere.example/blindlot/internal/server/serve"
	"larchmere.example/blindlot/internal/testkit/mtlstest"
	"larchmere.example/blindlot/internal/testkit/simhost"
)

// A Cluster is shards numbered from 0, with digest key 0.
type Cluster struct {
	// Client is for ledger.NewClient, or for a gateway's or an issuer's config.
	Client ledger.ClientConfig
	Shards [][]*Replica
}

// A Replica can be changed while it is stopped.
type Replica struct {
	Config    ledger.Config
	Manifests ledger.Log

	t     testing.TB
	env   serve.Env
	stop  context.CancelFunc
	ended chan error
}

// Start creates shards of three, and returns once they vote. They stop with the test.
func Start(t testing.TB, party *mtlstest.Party, shards int, manifests ledger.Log) *Cluster {
	t.Helper()
	return StartSized(t, party, manifests, slices.Repeat([]int{3}, shards)...)
}

// StartSized is Start with the number of replicas of each shard.
func StartSized(t testing.TB, party *mtlstest.Party, manifests ledger.Log, sizes ...int) *Cluster {
	t.Helper()
	dir := t.TempDir()
	key := filepath.Join(dir, "digest.key")
	if err := os.WriteFile(key, []byte(strings.Repeat("5a", 32)+"\n"), 0o600); err != nil {
		t.Fatal(err)
	}
	c := &Cluster{Client: ledger.ClientConfig{DigestKeys: []ledger.DigestKey{{File: config.Path(key)}}}}
	for id, size := range sizes {
		shard := ledger.Shard{ID: uint16(id), Replicas: make([]serve.Endpoint, size)}
		for i := range shard.Replicas {
			shard.Replicas[i] = serve.Endpoint{Name: fmt.Sprintf("ledger-%d-%d", id, i), Addr: mtlstest.FreeAddr(t)}
		}
		replicas := make([]*Replica, size)
		for i, e := range shard.Replicas {
			r := &Replica{t: t, Manifests: manifests, Config: ledger.Config{
				Config: serve.Config{
					Name: e.Name, Listen: e.Addr, DataDir: config.Path(filepath.Join(dir, e.Name)), TLS: party.Files(mtls.Ledger, e.Name),
				},
				Shard: ledger.Shard{ID: shard.ID, Replicas: slices.Clone(shard.Replicas)}, DigestKeys: c.Client.DigestKeys,
			}}
			r.Start()
			t.Cleanup(r.Stop)
			replicas[i] = r
		}
		c.Client.Shards, c.Shards = append(c.Client.Shards, shard), append(c.Shards, replicas)
	}
	for _, replicas := range c.Shards {
		for _, r := range replicas {
			r.Await()
		}
	}
	return c
}

// Start starts a stopped replica.
func (r *Replica) Start() {
	env, ended := simhost.NewEnv(r.t, r.Config.Name), make(chan error, 1)
	ctx, stop := context.WithCancel(env.Background())
	env.Log = slog.New(slog.NewTextHandler(r.t.Output(), nil)).With("server", r.Config.Name)
	r.env, r.stop, r.ended = env, stop, ended
	cfg, manifests := r.Config, r.Manifests
	go func() { ended <- ledger.Serve(ctx, cfg, env, manifests) }()
}

// Twin returns another machine with the replica's config, which has not been started. It stops with the test.
func (r *Replica) Twin() *Replica {
	twin := &Replica{Config: r.Config, Manifests: r.Manifests, t: r.t}
	r.t.Cleanup(twin.Stop)
	return twin
}

// Readiness returns why the replica is not ready.
func (r *Replica) Readiness() error { return r.env.Readiness() }

// Await returns once the replica is ready.
func (r *Replica) Await() {
	r.t.Helper()
	for deadline := time.Now().Add(time.Minute); r.Readiness() != nil; time.Sleep(5 * time.Millisecond) {
		if len(r.ended) > 0 {
			r.t.Fatalf("%s ended: %v", r.Config.Name, r.Wait())
		} else if time.Now().After(deadline) {
			r.t.Fatalf("%s is not ready: %v", r.Config.Name, r.Readiness())
		}
	}
}

// Wait returns the error with which the replica ends.
func (r *Replica) Wait() error {
	err := <-r.ended
	r.stop()
	r.ended = nil
	return err
}

// Stop stops the replica, if it runs.
func (r *Replica) Stop() {
	if r.ended == nil {
		return
	}
	r.stop()
	if err := r.Wait(); err != nil {
		r.t.Errorf("%s: %v", r.Config.Name, err)
	}
}
