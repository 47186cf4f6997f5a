package api

import (
	"context"
	"net/http"
	"slices"
	"strings"
	"sync"

	"larchmere.example/blindlot/internal/server/respond"
	"larchmere.example/blindlot/internal/server/serve"
	"larchmere.example/blindlot/internal/wire/problem"
)

// replicaHeader has one value for each log replica: its address, a space, and its name.
const replicaHeader = "Blindlot-Replica"

// Refer tells a caller that this replica does not lead, and where the replicas are. The leader may be a
// replacement at an address that the caller's config lacks, and a platform that cannot reach it counts as dead.
func Refer(w http.ResponseWriter, replicas []serve.Endpoint) {
	for _, r := range replicas {
		w.Header().Add(replicaHeader, r.Address()+" "+r.Name)
	}
	respond.Problem(w, problem.NotLeader)
}

// replicas lists the addresses at which the leader may be. It only grows: while a replacement is under
// way the replicas' own configs disagree, and nothing tells which is the newer.
type replicas struct {
	mu   sync.Mutex
	list []serve.Endpoint
}

func (r *replicas) all() []serve.Endpoint {
	r.mu.Lock()
	defer r.mu.Unlock()
	return r.list
}

func (r *replicas) add(e serve.Endpoint) {
	r.mu.Lock()
	defer r.mu.Unlock()
	if !slices.ContainsFunc(r.list, func(known serve.Endpoint) bool { return known.Address() == e.Addr }) {
		r.list = append(r.list, e)
	}
}

func referred(h http.Header) (replicas []serve.Endpoint) {
	for _, value := range h.Values(replicaHeader) {
		if addr, name, ok := strings.Cut(value, " "); ok {
			replicas = append(replicas, serve.Endpoint{Name: name, Addr: addr})
		}
	}
	return replicas
}

// PeerNames returns, for each replica that answers and does not lead, the sorted names of the replicas that it was started with.
func (c *Client) PeerNames(ctx context.Context) map[string][]string {
	ctx, cancel := context.WithTimeout(ctx, readPatience)
	defer cancel()
	names := map[string][]string{}
	var mu sync.Mutex
	var asking sync.WaitGroup
	for _, at := range c.known.all() {
		asking.Go(func() {
			resp, err := c.send(ctx, at, http.MethodPost, "approval", strings.NewReader("{}"))
			if err != nil {
				return
			}
			defer resp.Body.Close()
			var peers []string
			for _, peer := range referred(resp.Header) {
				peers = append(peers, peer.Name)
			}
			mu.Lock()
			defer mu.Unlock()
			if slices.Sort(peers); peers != nil {
				names[at.Name] = peers
			}
		})
	}
	asking.Wait()
	return names
}

// AddLogs has the client look for the leader among these replicas too, such as those of a restored log.
func (c *Client) AddLogs(logs []serve.Endpoint) {
	for _, e := range logs {
		c.known.add(e)
	}
}
