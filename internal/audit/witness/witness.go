// Package witness cosigns a log's checkpoints, as long as each extends the last
// (C2SP tlog-witness, with Ed25519 cosignatures from C2SP tlog-cosignature).
//
// It sees only checkpoints, which are public. It cosigns a checkpoint only once
// that is on its disk. It cannot tell whether its disk is old, so at every start
// it first hears from most of the other witnesses, and cosigns nothing that the
// log has not proven to extend all that they hold.
package witness

import (
	"cmp"
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"sync"

	"github.com/prometheus/client_golang/prometheus"
	"golang.org/x/sync/errgroup"

	"larchmere.example/blindlot/internal/base/config"
	"larchmere.example/blindlot/internal/base/durable"
	"larchmere.example/blindlot/internal/server/serve"
	"larchmere.example/blindlot/internal/verify/checkpoint"
	"larchmere.example/blindlot/internal/verify/sign"
)

// A head is a log-signed checkpoint.
type head struct {
	checkpoint.Tree
	note []byte
}

type witness struct {
	cfg      Config
	env      serve.Env
	signer   checkpoint.WitnessSigner
	reporter sign.Signer[reportKind]
	requests *prometheus.CounterVec

	mu sync.Mutex
	// stored is what the disk holds, or nil if it is empty or damaged.
	stored *head
	// heads are the checkpoints that the next cosigned one must extend, by rising
	// size. There is none until the witness has caught up, and one once it cosigns.
	heads []head
	// cosigned is the last checkpoint cosigned in this run, as a note.
	cosigned []byte
	// halted is set for good when two heads conflict.
	halted bool
}

// Create makes the state of a witness for a new log. A witness that joins or
// rejoins a log needs no Create: it starts empty and learns from its peers.
func Create(cfg Config) error {
	if _, err := os.Stat(statePath(cfg)); !errors.Is(err, os.ErrNotExist) {
		return errors.Join(fmt.Errorf("%s already holds a witness's state", cfg.DataDir), err)
	}
	if err := durable.MkdirAll(string(cfg.DataDir)); err != nil {
		return err
	}
	return saveState(cfg, head{})
}

// Run serves as a witness until ctx ends.
func Run(ctx context.Context, cfg Config, env serve.Env) error {
	w, err := open(cfg, env)
	if err != nil {
		return err
	}
	tlsConfig, err := cfg.Public.ServerConfig()
	if err != nil {
		return err
	}
	client, err := peerClient(cfg)
	if err != nil {
		return err
	}
	defer client.CloseIdleConnections()
	g, ctx := errgroup.WithContext(ctx)
	g.Go(func() error { w.catchUp(ctx, client); return nil })
	g.Go(func() error { return serve.Public(ctx, cfg.Public.Listen, tlsConfig, w.handler()) })
	return g.Wait()
}

func open(cfg Config, env serve.Env) (*witness, error) {
	seed, err := config.Secret(cfg.Key)
	if err == nil {
		err = durable.MkdirAll(string(cfg.DataDir))
	}
	if err != nil {
		return nil, err
	}
	w := &witness{
		cfg: cfg, env: env, signer: checkpoint.NewWitnessSigner(cfg.Name, seed), reporter: sign.NewSigner[reportKind](seed),
		requests: prometheus.NewCounterVec(prometheus.CounterOpts{
			Name: "blindlot_witness_requests_total", Help: "Requests to cosign, by HTTP status.",
		}, []string{"status"}),
	}
	if w.stored, err = loadState(cfg); err != nil {
		env.Log.Warn("no usable state; it will be learnt from the other witnesses", "error", err)
	}
	if _, err := os.Stat(conflictPath(cfg)); err == nil {
		w.halted = true
		env.Log.Error("halted by an earlier conflict", "evidence", conflictPath(cfg))
	}
	env.Metrics.MustRegister(w.requests)
	env.Gauge("blindlot_witness_halted", "1 if the witness met conflicting checkpoints and has stopped.", w.gauge(func() bool { return w.halted }))
	env.Gauge("blindlot_witness_caught_up", "1 once the witness has heard from most of its peers.", w.gauge(func() bool { return w.heads != nil }))
	env.Ready("witness", func() error {
		w.mu.Lock()
		defer w.mu.Unlock()
		return w.ready()
	})
	return w, nil
}

func (w *witness) gauge(holds func() bool) func() float64 {
	return func() float64 {
		w.mu.Lock()
		defer w.mu.Unlock()
		if holds() {
			return 1
		}
		return 0
	}
}

func (w *witness) handler() http.Handler {
	mux := http.NewServeMux()
	mux.HandleFunc("POST /add-checkpoint", w.serveAddCheckpoint)
	mux.HandleFunc("GET /latest", w.serveLatest)
	mux.HandleFunc(fmt.Sprintf("GET /%x/checkpoint", sha256.Sum256([]byte(w.cfg.Origin))), w.serveCosigned)
	return mux
}

func (w *witness) ready() error {
	switch {
	case w.halted:
		return errors.New("halted: the log signed conflicting checkpoints")
	case w.heads == nil:
		return errors.New("catching up from the other witnesses")
	}
	return nil
}

// addHead records that h must be extended, and halts if that cannot be.
func (w *witness) addHead(h head) {
	i, found := slices.BinarySearchFunc(w.heads, h.Size, func(h head, size uint64) int { return cmp.Compare(h.Size, size) })
	switch {
	case !found:
		w.heads = slices.Insert(w.heads, i, h)
	case w.heads[i].Root != h.Root && h.Size > 0:
		w.halted = true
		err := config.Save(conflictPath(w.cfg), map[string]string{"accepted": string(w.heads[i].note), "offered": string(h.note)})
		w.env.Log.Error("halted: the log signed two checkpoints of one size", "size", h.Size, "evidence", conflictPath(w.cfg), "error", err)
	}
}

func conflictPath(cfg Config) string { return filepath.Join(string(cfg.DataDir), "conflict.json") }
