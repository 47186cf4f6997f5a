package ledger

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"net/http"
	"slices"
	"sync"

	"larchmere.example/blindlot/internal/operator/ledger/core"
	"larchmere.example/blindlot/internal/server/mtls"
	"larchmere.example/blindlot/internal/server/serve"
)

const (
	// removedPath gives an operator the removed machines that the replica's folder lists, as JSON: the least generation by role and name.
	removedPath = "/v1/removed"
	// machinesPath gives the rest of Known.
	machinesPath = "/v1/machines"
)

// Known is what one replica knows of the fleet's machines.
type Known struct {
	// Removed also has each machine that was never removed or replaced, with the generation 0.
	Removed mtls.Removed `json:"-"`
	// Name is the replica's own.
	Name string `json:"name"`
	// Replacements has the IDs that its folder demands, by name.
	Replacements map[string]mtls.ReplacementID `json:"replacements"`
	// Shard has the machine that it has seen in each place of its shard, whatever its folder says.
	Shard map[string]core.Machine `json:"shard"`
}

func (s *server) serveRemoved(w http.ResponseWriter, _ *http.Request) {
	byRole := map[mtls.Role]mtls.Removals{}
	for _, authority := range s.cfg.TLS.Authorities {
		for _, role := range authority.Roles {
			byRole[role] = s.id.Removals(role)
		}
	}
	writeJSON(w, byRole)
}

func writeJSON(w http.ResponseWriter, v any) {
	w.Header().Set("Content-Type", "application/json")
	_ = json.NewEncoder(w).Encode(v) // a lost reply is the caller's to notice
}

func (s *server) serveMachines(w http.ResponseWriter, _ *http.Request) {
	known := Known{Replacements: map[string]mtls.ReplacementID{}, Shard: map[string]core.Machine{}, Name: s.cfg.Name}
	for peer, id := range s.id.Replacements() {
		known.Replacements[peer.Name] = id
	}
	s.store.with(func(r *core.Replica) {
		for i, e := range s.cfg.Shard.Replicas {
			known.Shard[e.Name] = r.State().Machines[i]
		}
	})
	writeJSON(w, known)
}

// AskKnown returns what each of the replicas knows that answers before ctx ends. It fails only if none does.
func AskKnown(ctx context.Context, id *mtls.Identity, replicas []serve.Endpoint) ([]Known, error) {
	client := id.HTTPClient(mtls.Ledger)
	defer client.CloseIdleConnections()
	all, failures := make([]Known, len(replicas)), make([]error, len(replicas))
	var wg sync.WaitGroup
	for i, replica := range replicas {
		wg.Go(func() { all[i], failures[i] = askKnown(ctx, client, replica) })
	}
	wg.Wait()
	if all = slices.DeleteFunc(all, func(k Known) bool { return k.Removed == nil }); len(all) == 0 {
		return nil, cmp.Or(cmp.Or(failures...), errors.New("there is no replica to ask"))
	}
	return all, nil
}

func askKnown(ctx context.Context, client *http.Client, replica serve.Endpoint) (known Known, err error) {
	var byRole map[mtls.Role]mtls.Removals
	if err := serve.GetJSON(ctx, client, replica.URL(removedPath), &byRole); err != nil {
		return known, err
	}
	known.Removed = mtls.Removed{}
	for role, removals := range byRole {
		for name, least := range removals {
			known.Removed[mtls.Peer{Role: role, Name: name}] = least
		}
	}
	err = serve.GetJSON(ctx, client, replica.URL(machinesPath), &known)
	return known, err
}
