package account

import (
	"context"
	"encoding/json"
	"io"
	"net/http"
	"slices"
	"sync"
	"time"

	"github.com/go-jose/go-jose/v4"

	"larchmere.example/blindlot/internal/server/serve"
)

const (
	// SetPath is where an issuer shows its peers the provider's last key set.
	SetPath = "/v1/provider-keys"
	// recallTimeout bounds the wait for the disk and the peers together.
	recallTimeout = time.Second
)

// AskPeers has a Verifier that starts while the provider is down ask other issuers for their last key set. It must be called before Run.
func (v *Verifier) AskPeers(client *http.Client, list func() []serve.Endpoint) {
	v.peerClient, v.peers = client, list
}

// ServeSet answers a peer with the set in use, which is the zero one if there is none.
func (v *Verifier) ServeSet(w http.ResponseWriter, _ *http.Request) {
	v.mu.Lock()
	set := v.set
	v.mu.Unlock()
	w.Header().Set("Content-Type", "application/json")
	_ = json.NewEncoder(w).Encode(set) // the peer asks again
}

// recall takes the newest set that the disk or a peer has, until the provider has given this run one. It is called only after
// a read has failed, so that such a set never serves while the provider can say that a key is withdrawn.
func (v *Verifier) recall() {
	v.mu.Lock()
	wanted := v.recalled && v.config.JWKSURL != ""
	v.mu.Unlock()
	if !wanted {
		return
	}
	ctx, cancel := context.WithTimeout(context.Background(), recallTimeout)
	defer cancel()
	var peers []serve.Endpoint
	if v.peers != nil {
		peers = v.peers()
	}
	sets := make([]storedSet, 1+len(peers))
	var asking sync.WaitGroup
	for i, peer := range peers {
		asking.Go(func() { sets[1+i] = v.setOfPeer(ctx, peer) })
	}
	sets[0] = v.setOfDisk(ctx)
	asking.Wait()
	// The newest comes first, so that no older set serves even for a moment.
	slices.SortFunc(sets, func(a, b storedSet) int { return b.Read.Compare(a.Read) })
	for _, set := range sets {
		v.takeIfNewer(set)
	}
}

// setOfDisk reads the disk only once in a run, so that a hung one piles nothing up. It returns the zero set after that.
func (v *Verifier) setOfDisk(ctx context.Context) (set storedSet) {
	if v.dir == "" {
		return set
	}
	v.askDisk.Do(func() {
		go func() {
			v.disk <- v.readStored()
			close(v.disk)
		}()
	})
	select {
	case set = <-v.disk:
	case <-ctx.Done():
	}
	return set
}

// setOfPeer returns the zero set if the peer is down, or of 3c689641.
func (v *Verifier) setOfPeer(ctx context.Context, peer serve.Endpoint) (set storedSet) {
	resp, err := serve.Call(ctx, v.peerClient, http.MethodGet, peer.URL(SetPath), nil)
	if err != nil {
		return set
	}
	defer resp.Body.Close()
	if json.NewDecoder(io.LimitReader(resp.Body, 2*maxJWKSSize)).Decode(&set) != nil {
		return storedSet{}
	}
	return set
}

// takeIfNewer puts a recalled set in use if it is this provider's, under a day old, and newer than any in use.
func (v *Verifier) takeIfNewer(set storedSet) {
	var keys []jose.JSONWebKey
	var err error
	if set.JWKS != nil {
		keys, err = parseJWKS(set.JWKS)
	}
	v.mu.Lock()
	defer v.mu.Unlock()
	if err != nil || set.URL != v.config.JWKSURL || time.Since(set.Read).Abs() > maxStoredAge || !v.recalled || !set.Read.After(v.set.Read) {
		return
	}
	v.set = set
	v.keys.Store(&keys)
	v.loaded.Store(&set.Read)
}
