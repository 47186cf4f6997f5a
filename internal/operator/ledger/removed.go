package ledger

import (
	"context"
	"encoding/json"
	"errors"
	"net/http"
	"sync"

	"larchmere.example/blindlot/internal/server/mtls"
	"larchmere.example/blindlot/internal/server/serve"
)

// removedPath gives an operator the removed machines that the replica's folder lists, as JSON: the least generation by role and name.
const removedPath = "/v1/removed"

func (s *server) serveRemoved(w http.ResponseWriter, _ *http.Request) {
	byRole := map[mtls.Role]mtls.Removals{}
	for _, authority := range s.cfg.TLS.Authorities {
		for _, role := range authority.Roles {
			byRole[role] = s.id.Removals(role)
		}
	}
	w.Header().Set("Content-Type", "application/json")
	_ = json.NewEncoder(w).Encode(byRole) // a lost reply is the caller's to notice
}

// Removed returns the machines that any of the replicas refuses. It fails only if none has answered when ctx ends.
func Removed(ctx context.Context, id *mtls.Identity, replicas []serve.Endpoint) (mtls.Removed, error) {
	client := id.HTTPClient(mtls.Ledger)
	defer client.CloseIdleConnections()
	replies := make([]map[mtls.Role]mtls.Removals, len(replicas))
	failures := make([]error, len(replicas))
	var wg sync.WaitGroup
	for i, replica := range replicas {
		wg.Go(func() { failures[i] = serve.GetJSON(ctx, client, replica.URL(removedPath), &replies[i]) })
	}
	wg.Wait()
	removed, err := mtls.Removed{}, errors.New("there is no replica to ask")
	for i, reply := range replies {
		if err != nil {
			err = failures[i]
		}
		for role, removals := range reply {
			for name, least := range removals {
				peer := mtls.Peer{Role: role, Name: name}
				removed[peer] = max(removed[peer], least)
			}
		}
	}
	return removed, err
}
