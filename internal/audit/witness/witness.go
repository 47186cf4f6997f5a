// Package witness cosigns a log's checkpoints, as long as each extends the last
// (C2SP tlog-witness, with Ed25519 cosignatures from C2SP tlog-cosignature).
//
// It sees only checkpoints and entries, which are public, and keeps the newest entries for a log
// that loses them. It cosigns a checkpoint only once that is
// on its own disk and on most of its peers'. It cannot tell whether its disk is old, so at
// every start it first hears from most of the other witnesses, stores what they say, and
// cosigns nothing that the log has not proven to extend it all.
//
// It leaves its branch only for one that a quorum has cosigned already, and keeps both as evidence.
//
// A witness therefore never helps two conflicting checkpoints to a quorum, even with a hostile log
// and one hostile peer, provided that only one witness at a time has a damaged disk and
// has yet to catch up. A second machine with its key counts as that damaged disk.
package witness

import (
	"cmp"
	"context"
	"crypto/rand"
	"crypto/sha256"
	"errors"
	"fmt"
	"net/http"
	"os"
	"slices"
	"sync"
	"sync/atomic"

	"github.com/prometheus/client_golang/prometheus"
	"golang.org/x/sync/errgroup"

	"larchmere.example/blindlot/internal/base/config"
	"larchmere.example/blindlot/internal/base/durable"
	"larchmere.example/blindlot/internal/server/serve"
	"larchmere.example/blindlot/internal/verify/checkpoint"
	"larchmere.example/blindlot/internal/verify/checkpoint/notesign"
	"larchmere.example/blindlot/internal/verify/sign/signing"
)

type witness struct {
	cfg     Config
	env     serve.Env
	disk    disk
	shelf   *shelf
	circle  atomic.Pointer[circle]
	quorums quorums
	// run identifies this run of the process.
	run string
	// step says by how much a new incarnation exceeds the last. A simulation has its own.
	step func() uint64

	signer    notesign.WitnessSigner
	reporter  signing.Signer[reportKind]
	depositor signing.Signer[depositKind]
	receipter signing.Signer[receiptKind]

	requests *prometheus.CounterVec

	// cosigning lets one request at a time past the checks that need no state.
	cosigning turn
	// claimed says that this run's incarnation is safe with the peers, and deposited which
	// checkpoint last was.
	incarnation uint64
	claimed     bool
	deposited   checkpoint.Tree

	// writing guards flushed, the count of changes that the disk holds.
	writing turn
	flushed uint64

	mu sync.Mutex
	// state has no head while the disk is empty or damaged and nothing has been learnt.
	state    state
	changes  uint64
	caughtUp bool
	// cosigned is the last checkpoint cosigned in this run, as a note.
	cosigned []byte
	// stuck is why the last good checkpoint could not be cosigned, or nil.
	stuck error
	// halted is set when two heads conflict, until a quorum decides between them.
	halted bool
}

// Create makes the state of a witness for a new log. A witness that joins or
// rejoins a log needs no Create: it starts empty and learns from its peers.
func Create(ctx context.Context, cfg Config) error {
	if _, err := os.Stat(statePath(cfg)); !errors.Is(err, os.ErrNotExist) {
		return errors.Join(fmt.Errorf("%s already holds a witness's state", cfg.DataDir), err)
	}
	w, err := open(cfg, serve.NewEnv(cfg.Name))
	if err != nil {
		return err
	}
	defer w.circle.Load().client.CloseIdleConnections()
	return w.create(ctx)
}

// create refuses if a peer has seen a checkpoint, since an empty state would vouch to
// others that there has been none. Peers that do not answer may be yet to be created.
func (w *witness) create(ctx context.Context) error {
	var asking errgroup.Group
	for _, p := range w.peers() {
		asking.Go(func() error {
			r, _ := w.ask(ctx, p)
			if slices.ContainsFunc(r.Heads, func(h head) bool { return h.Size > 0 }) {
				return fmt.Errorf("the log is not new: %s has seen a checkpoint of it; start this witness without creating it, and it will learn from its peers", p.Key.Name())
			}
			return nil
		})
	}
	if err := asking.Wait(); err != nil {
		return err
	}
	return w.disk.write(state{Heads: make([]head, 1)}.encode())
}

// Run serves as a witness until ctx ends.
func Run(ctx context.Context, cfg Config, env serve.Env) error {
	w, err := open(cfg, env)
	if err != nil {
		return err
	}
	defer func() { w.circle.Load().client.CloseIdleConnections() }()
	tlsConfig, err := cfg.Public.ServerConfig()
	if err != nil {
		return err
	}
	w.loadDepositors()
	w.load()
	w.observe()
	g, ctx := errgroup.WithContext(ctx)
	g.Go(func() error { w.followPeers(ctx); return nil })
	g.Go(func() error { return serve.Public(ctx, cfg.Public.Listen, tlsConfig, w.handler()) })
	return g.Wait()
}

func open(cfg Config, env serve.Env) (*witness, error) {
	seed, err := config.Secret(cfg.Key)
	if err != nil {
		return nil, err
	}
	client, err := peerClient(cfg)
	if err != nil {
		return nil, err
	}
	return newWitness(cfg, env, seed, stateFile(statePath(cfg)), client), durable.MkdirAll(string(cfg.DataDir))
}

func newWitness(cfg Config, env serve.Env, seed [32]byte, d disk, client *http.Client) *witness {
	w := &witness{
		cfg: cfg, env: env, disk: d, shelf: newShelf(cfg), run: rand.Text(), step: incarnationStep, cosigning: newTurn(), writing: newTurn(),
		signer: notesign.NewWitnessSigner(cfg.Name, seed), reporter: signing.NewSigner[reportKind](seed),
		depositor: signing.NewSigner[depositKind](seed), receipter: signing.NewSigner[receiptKind](seed),
		requests: prometheus.NewCounterVec(prometheus.CounterOpts{
			Name: "blindlot_witness_requests_total", Help: "Requests to cosign, by HTTP status.",
		}, []string{"status"}),
	}
	w.meet(cfg, client)
	return w
}

// load reads what earlier runs left.
func (w *witness) load() {
	data, err := w.disk.read()
	if err == nil {
		w.state, err = parseState(data, w.cfg.Origin)
	}
	if err != nil {
		w.env.Log.Warn("no usable state; it will be learnt from the other witnesses", "file", statePath(w.cfg), "error", err)
	}
	w.state.Deposits = slices.DeleteFunc(w.state.Deposits, func(d deposit) bool { return !w.genuine(d) }) // of former peers
	if _, err := os.Stat(conflictPath(w.cfg)); err == nil {
		w.halted = true
		w.env.Log.Error("halted by an earlier conflict", "evidence", conflictPath(w.cfg))
	}
}

// observe adds the witness's metrics and its condition of readiness.
func (w *witness) observe() {
	w.env.Metrics.MustRegister(w.requests)
	w.env.Gauge("blindlot_witness_halted", "1 if the witness met conflicting checkpoints and has stopped.", w.gauge(func() bool { return w.halted }))
	w.env.Gauge("blindlot_witness_branches_left", "Files of evidence about branches that the witness left for a quorum's.", w.branchesLeft)
	w.env.Gauge("blindlot_witness_caught_up", "1 once the witness has heard from most of its peers.", w.gauge(func() bool { return w.caughtUp }))
	w.env.Needs("entries", w.shelf.readiness)
	w.env.Ready("witness", func() error {
		w.mu.Lock()
		defer w.mu.Unlock()
		return cmp.Or(w.ready(), w.stuck)
	})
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
	mux.HandleFunc("POST /add-parcel", w.serveAddParcel)
	mux.HandleFunc("GET /parcel/{index}", w.serveParcel)
	mux.HandleFunc("POST /deposit", w.serveDeposit)
	mux.HandleFunc("GET /latest", w.serveLatest)
	mux.HandleFunc(fmt.Sprintf("GET /%x/checkpoint", sha256.Sum256([]byte(w.cfg.Origin))), w.serveCosigned)
	return mux
}

func (w *witness) ready() error {
	switch {
	case w.halted:
		return errors.New("halted: the log signed conflicting checkpoints")
	case !w.caughtUp:
		return errors.New("catching up from the other witnesses")
	}
	return nil
}

// addHead records that h must be extended, and halts if that cannot be. The caller holds w.mu.
func (w *witness) addHead(h head) {
	i, found := slices.BinarySearchFunc(w.state.Heads, h.Size, func(h head, size uint64) int { return cmp.Compare(h.Size, size) })
	switch {
	case !found:
		w.state.Heads = slices.Insert(w.state.Heads, i, h)
		w.changes++
	case w.state.Heads[i].Root != h.Root && h.Size > 0:
		w.halted = true
		err := saveEvidence(conflictPath(w.cfg), w.state.Heads[i].note, h.note)
		w.env.Log.Error("halted: the log signed two checkpoints of one size", "size", h.Size, "evidence", conflictPath(w.cfg), "error", err)
	}
}
