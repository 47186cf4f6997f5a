package controller

import (
	"context"
	"encoding/hex"
	"errors"
	"io"
	"log/slog"
	"net/http"
	"os"
	"path/filepath"
	"sync/atomic"
	"time"

	"larchmere.example/blindlot/internal/base/durable"
	"larchmere.example/blindlot/internal/base/sleep"
	"larchmere.example/blindlot/internal/operator/controller/api"
	"larchmere.example/blindlot/internal/server/mtls"
	"larchmere.example/blindlot/internal/server/respond"
	"larchmere.example/blindlot/internal/server/serve"
	"larchmere.example/blindlot/internal/wire/problem"
)

// binaries holds published node binaries, each in a file named by its SHA-256.
// They are too large for the replicated log, and need no order: publishing
// stores one on a majority, and every replica copies what it lacks. A replica is
// ready only once it has, so disks that are replaced one at a time lose none.
type binaries struct {
	dir string
	// Platforms come to the leader last.
	sending, sendingAsLeader *api.Uploads
	whole                    atomic.Bool
	// checked says when each file was last found to match its name. Only copyFromPeers uses it.
	checked map[api.Digest]time.Time
}

const (
	copyEvery, copyRetry = 2 * time.Second, 50 * time.Millisecond
	checkEvery           = 6 * time.Hour
	// maxDownloads leaves a replica the time for its other work, however many platforms fetch.
	maxDownloads = 4
)

func binariesDir(cfg Config) string { return filepath.Join(string(cfg.DataDir), "binaries") }

func newBinaries(dir string) *binaries {
	return &binaries{dir: dir, sending: &api.Uploads{Most: maxDownloads}, sendingAsLeader: &api.Uploads{Most: 1}, checked: map[api.Digest]time.Time{}}
}

func (b *binaries) readiness() error {
	if !b.whole.Load() {
		return errors.New("still copying them from the other replicas")
	}
	return nil
}

func (b *binaries) path(d api.Digest) string { return filepath.Join(b.dir, hex.EncodeToString(d[:])) }

func parseDigest(s string) (api.Digest, error) {
	d, err := hex.DecodeString(s)
	if err != nil || len(d) != len(api.Digest{}) {
		return api.Digest{}, problem.New(problem.Malformed, "a binary is named by its SHA-256 in hex")
	}
	return api.Digest(d), nil
}

// store keeps what a checked reader gives.
func (b *binaries) store(d api.Digest, checked io.Reader) error {
	if err := durable.MkdirAll(b.dir); err != nil {
		return err
	}
	return durable.WriteFrom(b.path(d), checked, 0o600)
}

func (b *binaries) put(w http.ResponseWriter, r *http.Request) {
	d, err := parseDigest(r.PathValue("digest"))
	if err != nil {
		respond.Problem(w, err)
	} else if err := b.store(d, api.Checked(r.Body, d)); errors.Is(err, api.ErrDigest) {
		respond.Problem(w, problem.New(problem.Malformed, "%v", err))
	} else if err != nil {
		respond.Problem(w, problem.New(problem.Internal, "storing the binary: %v", err))
	}
}

func (b *binaries) get(w http.ResponseWriter, r *http.Request, uploads *api.Uploads) {
	d, err := parseDigest(r.PathValue("digest"))
	if err != nil {
		respond.Problem(w, err)
		return
	}
	api.SendBinary(w, r, b.path(d), uploads)
}

// holds reports whether the binary is here and sound.
func (b *binaries) holds(d api.Digest) bool {
	f, err := os.Open(b.path(d))
	if err != nil {
		return false
	}
	defer f.Close()
	if at, ok := b.checked[d]; !ok || time.Since(at) > checkEvery {
		if _, err := io.Copy(io.Discard, api.Checked(f, d)); err != nil {
			_ = os.Remove(f.Name()) // so that no peer waits to copy it
			return false
		}
		b.checked[d] = time.Now()
	}
	return true
}

func (b *binaries) digests() (digests []api.Digest) {
	files, _ := os.ReadDir(b.dir) // no folder, no binaries
	for _, f := range files {
		if d, err := parseDigest(f.Name()); err == nil {
			digests = append(digests, d)
		}
	}
	return digests
}

func (b *binaries) list(w http.ResponseWriter, _ *http.Request) {
	for _, d := range b.digests() {
		_, _ = w.Write(d[:])
	}
}

func (b *binaries) copyFromPeers(ctx context.Context, cfg Config, id *mtls.Identity, log *slog.Logger) {
	peers := map[serve.Endpoint]*api.Client{}
	for _, peer := range cfg.Peers {
		if peer.Name != cfg.Name {
			peers[peer] = api.NewClient([]serve.Endpoint{peer}, id)
			defer peers[peer].Close()
		}
	}
	for _, d := range b.digests() {
		b.holds(d) // drops a copy that has rotted
	}
	// A published binary was on a majority. So many peers include one of those, even if this replica was another.
	needed, copied := min(len(cfg.Peers)/2+1, len(peers)), map[serve.Endpoint]bool{}
	for wait := time.Duration(0); sleep.For(ctx, wait) == nil; {
		for peer, client := range peers {
			if b.copyFrom(ctx, peer, client, log) {
				copied[peer] = true
			}
		}
		wait = copyRetry
		if len(copied) >= needed {
			b.whole.Store(true)
			wait = copyEvery
		}
	}
}

// copyFrom reports whether this replica now holds all that a peer does.
func (b *binaries) copyFrom(ctx context.Context, peer serve.Endpoint, client *api.Client, log *slog.Logger) bool {
	digests, err := client.Binaries(ctx, peer)
	all := err == nil
	for _, d := range digests {
		if b.holds(d) {
			continue
		}
		err := client.Binary(ctx, d, func(r io.Reader) error { return b.store(d, r) })
		if err != nil && ctx.Err() == nil {
			log.Warn("could not copy a node binary", "from", peer.Name, "error", err)
		}
		all = all && err == nil
	}
	return all
}
