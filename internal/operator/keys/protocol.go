package keys

import (
	"context"
	"encoding/json"
	"errors"
	"io"
	"iter"
	"net/http"
	"time"

	"larchmere.example/blindlot/internal/server/mtls"
	"larchmere.example/blindlot/internal/server/respond"
	"larchmere.example/blindlot/internal/server/serve"
	"larchmere.example/blindlot/internal/wire/problem"
)

// Prefix is where a gateway or an issuer mounts its ring's Handler.
const Prefix = "/v1/keys/"

// Each call is a POST of JSON, and is answered with JSON.
const (
	makePath    = Prefix + "make"    // from the log: a makeOrder, answered with []Public
	storePath   = Prefix + "store"   // from the log: a storeOrder, answered with all []Public on disk
	secretsPath = Prefix + "secrets" // from a peer: []Name, answered with those []secret that it has
)

const (
	maxMessage = 1 << 20
	// maxKeysAtOnce bounds the keys that one call can have a machine make or fetch.
	maxKeysAtOnce = 32
	// fetchTimeout bounds the wait for peers.
	fetchTimeout = time.Second
)

// A makeOrder asks for a key for each of Count epochs from First on.
type makeOrder struct {
	First uint32 `json:"first"`
	Count int    `json:"count"`
	// Listed are the keys from which the new ones must differ in their last byte.
	Listed []Name `json:"listed"`
	// Series names the orders that may be answered with the same keys.
	Series string `json:"series,omitempty"`
	// Removed is as in a storeOrder.
	Removed mtls.Removals `json:"removed,omitempty"`
}

// A storeOrder tells a machine who its peers are, and which new keys to fetch and store.
type storeOrder struct {
	Machines []serve.Endpoint `json:"machines"`
	Fetch    []Name           `json:"fetch,omitempty"`
	From     serve.Endpoint   `json:"from,omitzero"`
	// Removed comes with the order, so that a machine refuses those before it has the new keys, whatever its own folder says.
	Removed mtls.Removals `json:"removed,omitempty"`
}

type secret struct {
	Name   Name   `json:"name"`
	Secret []byte `json:"secret"`
	// Removed are those who must not have it. The receiver may have an old folder, and no log to tell it.
	Removed mtls.Removals `json:"removed,omitempty"`
}

func call[Reply any](ctx context.Context, client *http.Client, removed mtls.Removals, to serve.Endpoint, path string, request any) (reply Reply, err error) {
	body, err := json.Marshal(request)
	if err != nil {
		return reply, err
	}
	resp, err := serve.Call(ctx, client, http.MethodPost, to.URL(path), body)
	if err != nil {
		return reply, err
	}
	defer resp.Body.Close()
	// Two names at one address would count as two machines.
	if got := mtls.PeerOf(*resp.TLS).Name; got != to.Name {
		return reply, errors.New(got + " answers at the address of " + to.Name)
	}
	if removed.Refuse(resp.TLS) {
		return reply, errors.New(to.Name + " has been removed or replaced")
	}
	err = json.NewDecoder(io.LimitReader(resp.Body, maxMessage)).Decode(&reply)
	return reply, err
}

func handle[Request, Reply any](answer func(*http.Request, Request) (Reply, error)) http.Handler {
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		var request Request
		if err := json.NewDecoder(http.MaxBytesReader(w, r.Body, maxMessage)).Decode(&request); err != nil {
			respond.Problem(w, problem.New(problem.Malformed, "%v", err))
			return
		}
		reply, err := answer(r, request)
		if err != nil {
			respond.Problem(w, err)
			return
		}
		w.Header().Set("Content-Type", "application/json")
		_ = json.NewEncoder(w).Encode(reply) // a caller that has gone asks again
	})
}

// ask asks all the machines at once, so that a dead one delays nothing, and yields each
// reply as it comes. A failed call yields nothing of use.
func ask(ctx context.Context, client *http.Client, machines []serve.Endpoint, names []Name) iter.Seq[[]secret] {
	return func(yield func([]secret) bool) {
		ctx, cancel := context.WithTimeout(ctx, fetchTimeout)
		defer cancel()
		replies := make(chan []secret, len(machines))
		for _, machine := range machines {
			go func() {
				reply, _ := call[[]secret](ctx, client, nil, machine, secretsPath, names) // the caller asks again for what is still missing
				replies <- reply
			}()
		}
		for range machines {
			if !yield(<-replies) {
				return
			}
		}
	}
}

// Fetch gets one private key from machines of its role, as one of their peers would. It is
// for drills and tests that play a dishonest operator, so id must be a listed machine's.
func Fetch[K any](ctx context.Context, kind Kind[K], id *mtls.Identity, machines []serve.Endpoint, name Name) (key K, err error) {
	client := id.HTTPClient(kind.Role)
	defer client.CloseIdleConnections()
	for reply := range ask(ctx, client, machines, []Name{name}) {
		for _, s := range reply {
			if h, err := kind.hold(s.Secret, name.Epoch); err == nil && h.public.Name() == name {
				return h.key, nil
			}
		}
	}
	return key, problem.New(problem.NotFound, "no %s gave the key %s", kind.Role, name)
}
