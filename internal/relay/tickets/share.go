package tickets

import (
	"bytes"
	"context"
	"crypto/tls"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net/http"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"larchmere.example/blindlot/internal/base/sleep"
	"larchmere.example/blindlot/internal/server/dial"
	"larchmere.example/blindlot/internal/server/mtls"
	"larchmere.example/blindlot/internal/server/respond"
	"larchmere.example/blindlot/internal/server/serve"
	"larchmere.example/blindlot/internal/wire/problem"
)

const (
	keysPath = "/v1/ticket-keys"
	maxKeys  = 4 << 10 // bytes

	// A starting relay waits startTime for a peer's keys before it makes its own.
	startTime    = 300 * time.Millisecond
	exchangeTime = 2 * time.Second
	// Keys are exchanged with every peer at each roundTime, and sooner after a failure.
	roundTime, retryTime = time.Minute, 5 * time.Second
)

var errRemoved = errors.New("that relay has been removed or replaced")

// A Party is the relays that share keys, as one of them sees it. Each exchange sends all of one relay's keys and
// returns all of the other's, over mutual TLS under the party's own authority. The operator has no part in it.
type Party struct {
	keys      *Keys
	peers     atomic.Pointer[[]serve.Endpoint]
	id        *mtls.Identity
	removed   *memory
	unreached atomic.Int64 // peers, in the last round
}

// NewParty returns the party of a relay with those peers, which may be none. dir is its data folder.
func NewParty(keys *Keys, id *mtls.Identity, peers []serve.Endpoint, dir string, env serve.Env) *Party {
	p := &Party{keys: keys, id: id, removed: openMemory(id, dir, env.Log)}
	p.SetPeers(peers)
	env.Gauge("blindlot_relay_peers_unreached", "Relays of the same party with which the last exchange of ticket keys failed.", func() float64 {
		return float64(p.unreached.Load())
	})
	return p
}

// SetPeers replaces the list of peers.
func (p *Party) SetPeers(peers []serve.Endpoint) { p.peers.Store(&peers) }

// Handler answers the peers' exchanges.
func (p *Party) Handler() http.Handler {
	mux := http.NewServeMux()
	mux.HandleFunc("POST "+keysPath, func(w http.ResponseWriter, r *http.Request) {
		caller := mtls.Caller(r)
		listed := slices.ContainsFunc(*p.peers.Load(), func(e serve.Endpoint) bool { return e.Name == caller.Name })
		if caller.Role != mtls.Relay || !listed {
			respond.Problem(w, problem.New(problem.Forbidden, `only the relays under "peers" get ticket keys`))
			return
		}
		p.removed.hear(r.Header, r.TLS)
		theirs, err := readKeys(r.Body)
		if err != nil {
			respond.Problem(w, problem.New(problem.Malformed, "want a list of ticket keys"))
			return
		}
		var ours []key
		refused := p.removed.refuses(r.TLS)
		if !refused {
			ours = p.keys.exchange(theirs)
			refused = p.removed.refuses(r.TLS) // Another peer's keys may just have come, with the news of this one's removal.
		}
		if refused {
			respond.Problem(w, problem.New(problem.Forbidden, "%v", errRemoved))
			return
		}
		p.removed.tell(w.Header())
		_ = json.NewEncoder(w).Encode(ours) // a peer that has gone asks again
	})
	return mux
}

func readKeys(r io.Reader) (keys []key, err error) {
	err = json.NewDecoder(io.LimitReader(r, maxKeys)).Decode(&keys)
	return keys, err
}

// Start gives the relay keys: its peers' if one answers soon, and otherwise new ones.
func (p *Party) Start(ctx context.Context) {
	ctx, cancel := context.WithTimeout(ctx, startTime)
	defer cancel()
	p.round(ctx, func() {
		if p.keys.of(periodOf(p.keys.now())) != nil {
			cancel()
		}
	})
	p.keys.Rotate()
}

// Run rotates the keys and keeps them the same as the peers', until ctx ends.
func (p *Party) Run(ctx context.Context) {
	go p.removed.keep(ctx)
	var due time.Time
	for ctx.Err() == nil {
		if p.keys.Rotate() || time.Now().After(due) {
			unreached := p.round(ctx, func() {})
			p.unreached.Store(unreached)
			due = time.Now().Add(roundTime)
			if unreached > 0 {
				due = time.Now().Add(retryTime)
			}
		}
		_ = sleep.For(ctx, time.Second) // the loop checks ctx
	}
}

// round exchanges keys with every peer at once, calls each after each success, and returns how many failed.
func (p *Party) round(ctx context.Context, each func()) int64 {
	ctx, cancel := context.WithTimeout(ctx, exchangeTime)
	defer cancel()
	var failed atomic.Int64
	var exchanges sync.WaitGroup
	for _, peer := range *p.peers.Load() {
		exchanges.Go(func() {
			if p.exchange(ctx, peer) == nil {
				each()
			} else {
				failed.Add(1)
			}
		})
	}
	exchanges.Wait()
	return failed.Load()
}

func (p *Party) exchange(ctx context.Context, peer serve.Endpoint) error {
	ours, err := json.Marshal(p.keys.exchange(nil))
	if err != nil {
		return err
	}
	req, err := http.NewRequestWithContext(ctx, http.MethodPost, peer.URL(keysPath), bytes.NewReader(ours))
	if err != nil {
		return err
	}
	p.removed.tell(req.Header)
	config := p.id.ClientConfig(mtls.Peer{Role: mtls.Relay, Name: peer.Name})
	verify := config.VerifyConnection
	config.VerifyConnection = func(state tls.ConnectionState) error {
		if p.removed.refuses(&state) {
			return errRemoved
		}
		return verify(state)
	}
	resp, err := (&http.Transport{DialContext: dial.Context, TLSClientConfig: config, DisableKeepAlives: true}).RoundTrip(req)
	if err != nil {
		return err
	}
	defer resp.Body.Close()
	if resp.StatusCode != http.StatusOK {
		return fmt.Errorf("status %d", resp.StatusCode)
	}
	p.removed.hear(resp.Header, resp.TLS)
	theirs, err := readKeys(resp.Body)
	if err == nil {
		p.keys.exchange(theirs)
	}
	return err
}
