package bars

import (
	"context"
	"encoding/hex"
	"encoding/json"
	"errors"
	"io"
	"io/fs"
	"log/slog"
	"net/http"
	"path/filepath"
	"sync"
	"sync/atomic"
	"time"

	"larchmere.example/blindlot/internal/base/durable"
	"larchmere.example/blindlot/internal/base/durable/summed"
	"larchmere.example/blindlot/internal/base/sleep"
	"larchmere.example/blindlot/internal/operator/issuer/account"
	"larchmere.example/blindlot/internal/server/mtls"
	"larchmere.example/blindlot/internal/server/respond"
	"larchmere.example/blindlot/internal/server/serve"
	"larchmere.example/blindlot/internal/wire/problem"
)

const (
	// Path takes the operator's Order by POST, and replies with the account's State once that is on disk. GET gives another issuer the list.
	Path = "/v1/bars"
	// listFile is in the data folder, summed.
	listFile = "barred"

	// roundEvery is how often the other issuers are asked, and how long a round waits for them. A slower reply still counts when it comes.
	roundEvery   = 2 * time.Second
	fetchTimeout = 10 * time.Second
	// eagerEvery is the pause between rounds while the issuer has no list.
	eagerEvery = 100 * time.Millisecond
	// An issuer signs only within staleAfter of the start of a round that has ended. So one that was stopped or frozen first asks the others.
	staleAfter = 5 * time.Second
	maxList    = 16 << 20
)

var (
	errNoList = problem.New(problem.Unavailable, "no other issuer has said which accounts are barred. In a new fleet, start every issuer once")
	// errNoneEither is a peer's reply, as status 204, while it has no list itself.
	errNoneEither = errors.New("that issuer has no list either")
)

// A Keeper holds one issuer's list.
type Keeper struct {
	path   string
	client *http.Client
	peers  func() []serve.Endpoint
	log    *slog.Logger

	mu   sync.Mutex // for changes of list
	list atomic.Pointer[list]
	// founded says that the list came from the disk or from another issuer, or that no other has one.
	founded atomic.Bool
	round   atomic.Pointer[round]

	writing chan struct{} // holds a value while stored is in use
	stored  *list
}

// A round is the last one that has ended.
type round struct {
	began time.Time
	// next is closed when another has ended.
	next chan struct{}
}

// Open reads the list in an issuer's data folder. peers returns the other issuers of all regions. The caller must call Run.
func Open(dir string, client *http.Client, peers func() []serve.Endpoint, log *slog.Logger) *Keeper {
	k := &Keeper{path: filepath.Join(dir, listFile), client: client, peers: peers, log: log, writing: make(chan struct{}, 1)}
	k.list.Store(newList(map[Tag]State{}))
	k.round.Store(&round{next: make(chan struct{})})
	data, err := summed.Read(k.path)
	if err == nil {
		err = k.take(data)
	}
	if err == nil {
		k.stored = k.list.Load()
	} else if !errors.Is(err, fs.ErrNotExist) {
		log.Warn("cannot read the list of barred accounts, so waiting for another issuer's", "error", err)
	}
	return k
}

// Check returns problem.Forbidden for a barred account, and problem.Unavailable if it cannot tell.
func (k *Keeper) Check(ctx context.Context, id account.ID) error {
	for r := k.round.Load(); time.Since(r.began) > staleAfter; r = k.round.Load() {
		select {
		case <-r.next:
		case <-ctx.Done():
			return errNoList
		}
	}
	if err := k.Ready(); err != nil {
		return err
	}
	if k.list.Load().states[TagOf(id)].Barred {
		return problem.Forbidden
	}
	return nil
}

// Ready fails while an issuer that began with an empty disk has been given no list, and some other may have one.
func (k *Keeper) Ready() error {
	if !k.founded.Load() {
		return errNoList
	}
	return nil
}

// Run follows the other issuers' lists until ctx ends.
func (k *Keeper) Run(ctx context.Context) {
	var work sync.WaitGroup
	defer work.Wait()
	changed := make(chan struct{}, 1)
	defer close(changed)
	work.Go(func() { k.keepStored(ctx, changed) }) // apart from the rounds, so that a hung disk stops no signing
	for {
		began, pause := time.Now(), roundEvery
		k.askPeers(ctx, &work)
		if ctx.Err() != nil {
			return
		}
		close(k.round.Swap(&round{began, make(chan struct{})}).next)
		if k.founded.Load() {
			select {
			case changed <- struct{}{}:
			default:
			}
		} else {
			pause = eagerEvery
		}
		if sleep.For(ctx, pause-time.Since(began)) != nil {
			return
		}
	}
}

// askPeers returns once every peer has answered or failed, or after roundEvery.
// A list starts empty only if every peer says that it has none, since a silent one may hold the last copy of a bar.
func (k *Keeper) askPeers(ctx context.Context, work *sync.WaitGroup) {
	peers := k.peers()
	replies := make(chan error, len(peers))
	for _, peer := range peers {
		work.Go(func() { replies <- k.fetch(ctx, peer) })
	}
	late, nobodyHasOne := time.After(roundEvery), true
	for range peers {
		select {
		case err := <-replies:
			nobodyHasOne = nobodyHasOne && errors.Is(err, errNoneEither)
		case <-late:
			return
		}
	}
	if nobodyHasOne {
		k.founded.Store(true)
	}
}

func (k *Keeper) fetch(ctx context.Context, peer serve.Endpoint) error {
	ctx, cancel := context.WithTimeout(ctx, fetchTimeout)
	defer cancel()
	req, err := http.NewRequestWithContext(ctx, http.MethodGet, peer.URL(Path), nil)
	if err != nil {
		return err
	}
	req.Header.Set("If-None-Match", k.list.Load().etag())
	resp, err := k.client.Do(req)
	if err != nil {
		return err
	}
	defer resp.Body.Close()
	switch resp.StatusCode {
	case http.StatusNoContent:
		return errNoneEither
	case http.StatusNotModified, http.StatusNotFound: // an issuer of 3c689641 has no list
		k.founded.Store(true)
		return nil
	case http.StatusOK:
		data, err := io.ReadAll(http.MaxBytesReader(nil, resp.Body, maxList))
		if err != nil {
			return err
		}
		return k.take(data)
	default:
		return problem.Read(resp)
	}
}

func (l *list) etag() string { return `"` + hex.EncodeToString(l.digest[:]) + `"` }

// take merges a whole list into this issuer's.
func (k *Keeper) take(data []byte) error {
	orders, err := parseList(data)
	if err == nil {
		k.apply(orders...)
		k.founded.Store(true)
	}
	return err
}

func (k *Keeper) apply(orders ...Order) {
	k.mu.Lock()
	defer k.mu.Unlock()
	k.list.Store(k.list.Load().with(orders, time.Now()))
}

func (k *Keeper) keepStored(ctx context.Context, changed <-chan struct{}) {
	failing := false
	for range changed {
		err := k.store(ctx)
		if err != nil && !failing && ctx.Err() == nil {
			k.log.Warn("cannot store the list of barred accounts", "error", err)
		}
		failing = err != nil
	}
}

// store returns nil once the disk has the list as it was at the call, or a later one.
func (k *Keeper) store(ctx context.Context) error {
	select {
	case k.writing <- struct{}{}:
		defer func() { <-k.writing }()
	case <-ctx.Done():
		return ctx.Err()
	}
	l := k.list.Load()
	if l == k.stored {
		return nil
	}
	err := errors.Join(durable.MkdirAll(filepath.Dir(k.path)), summed.Write(k.path, l.encoded, 0o600))
	if err == nil {
		k.stored = l
	}
	return err
}

// Serve adds Path to an issuer's listener for other servers.
func (k *Keeper) Serve(mux *http.ServeMux) {
	mux.Handle("GET "+Path, mtls.Allow(http.HandlerFunc(k.serveList), mtls.Issuer))
	mux.Handle("POST "+Path, mtls.Allow(http.HandlerFunc(k.serveOrder), mtls.Operator))
}

func (k *Keeper) serveList(w http.ResponseWriter, r *http.Request) {
	switch founded, l := k.founded.Load(), k.list.Load(); {
	case !founded:
		w.WriteHeader(http.StatusNoContent)
	case r.Header.Get("If-None-Match") == l.etag():
		w.WriteHeader(http.StatusNotModified)
	default:
		_, _ = w.Write(l.encoded) // the peer asks again
	}
}

func (k *Keeper) serveOrder(w http.ResponseWriter, r *http.Request) {
	var o Order
	if err := json.NewDecoder(http.MaxBytesReader(w, r.Body, 1<<10)).Decode(&o); err != nil {
		respond.Problem(w, problem.New(problem.Malformed, "%v", err))
		return
	}
	state, err := k.obey(r.Context(), o)
	if err != nil {
		respond.Problem(w, err)
		return
	}
	w.Header().Set("Content-Type", "application/json")
	_ = json.NewEncoder(w).Encode(state) // the operator is told that no reply came
}

func (k *Keeper) obey(ctx context.Context, o Order) (State, error) {
	if err := k.Ready(); err != nil {
		return State{}, err
	}
	states := k.list.Load().states
	if _, known := states[o.Tag]; !known && len(states) >= maxAccounts {
		return State{}, problem.New(problem.TooLarge, "the list already holds %d accounts", maxAccounts)
	}
	k.apply(o)
	state := k.list.Load().states[o.Tag]
	if err := k.store(ctx); err != nil {
		return State{}, problem.New(problem.Unavailable, "it obeys, but cannot store the order: %v", err)
	}
	return state, nil
}
