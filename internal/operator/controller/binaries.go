package controller

import (
	"context"
	"encoding/hex"
	"errors"
	"io"
	"io/fs"
	"log/slog"
	"net/http"
	"os"
	"path/filepath"
	"time"

	"larchmere.example/blindlot/internal/base/durable"
	"larchmere.example/blindlot/internal/base/sleep"
	"larchmere.example/blindlot/internal/operator/controller/api"
	"larchmere.example/blindlot/internal/server/mtls"
	"larchmere.example/blindlot/internal/server/serve"
	"larchmere.example/blindlot/internal/wire/problem"
)

// binaries holds published node binaries, each in a file named by its SHA-256.
// They are too large for the replicated log, and need no order: publishing
// stores one on a majority, and every replica copies what it lacks.
type binaries struct{ dir string }

const copyEvery = 2 * time.Second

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
		problem.Write(w, err)
	} else if err := b.store(d, api.Checked(r.Body, d)); errors.Is(err, api.ErrDigest) {
		problem.Write(w, problem.New(problem.Malformed, "%v", err))
	} else if err != nil {
		problem.Write(w, problem.New(problem.Internal, "storing the binary: %v", err))
	}
}

func (b *binaries) get(w http.ResponseWriter, r *http.Request) {
	d, err := parseDigest(r.PathValue("digest"))
	if err != nil {
		problem.Write(w, err)
		return
	}
	f, err := os.Open(b.path(d))
	if err != nil {
		problem.Write(w, problem.New(problem.NotFound, "this replica does not hold that binary"))
		return
	}
	defer f.Close()
	// The caller checks the digest too. A damaged copy is dropped, so that it
	// is copied again from a peer.
	if _, err := io.Copy(w, api.Checked(f, d)); errors.Is(err, api.ErrDigest) {
		_ = os.Remove(f.Name())
	}
}

func (b *binaries) list(w http.ResponseWriter, _ *http.Request) {
	files, _ := os.ReadDir(b.dir) // no folder, no binaries
	for _, f := range files {
		if d, err := parseDigest(f.Name()); err == nil {
			_, _ = w.Write(d[:])
		}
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
	for {
		if sleep.For(ctx, copyEvery) != nil {
			return
		}
		for peer, client := range peers {
			digests, _ := client.Binaries(ctx, peer) // a peer that is down lists none
			for _, d := range digests {
				if _, err := os.Stat(b.path(d)); !errors.Is(err, fs.ErrNotExist) {
					continue
				}
				if err := client.Binary(ctx, d, func(r io.Reader) error { return b.store(d, r) }); err != nil && ctx.Err() == nil {
					log.Warn("could not copy a node binary", "from", peer.Name, "error", err)
				}
			}
		}
	}
}
