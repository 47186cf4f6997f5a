package api

import (
	"net/http"
	"slices"
	"strings"
	"sync"

	"larchmere.example/blindlot/internal/server/serve"
	"larchmere.example/blindlot/internal/wire/problem"
)

// replicaHeader has one value for each log replica: its address, a space, and its name.
const replicaHeader = "Blindlot-Replica"

// Refer tells a caller that this replica does not lead, and where the replicas are. The leader may be a
// replacement at an address that the caller's config lacks, and a platform that cannot reach it counts as dead.
func Refer(w http.ResponseWriter, replicas []serve.Endpoint) {
	for _, r := range replicas {
		w.Header().Add(replicaHeader, r.Addr+" "+r.Name)
	}
	problem.Write(w, problem.NotLeader)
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

func (r *replicas) learn(h http.Header) {
	r.mu.Lock()
	defer r.mu.Unlock()
	for _, value := range h.Values(replicaHeader) {
		addr, name, ok := strings.Cut(value, " ")
		if ok && !slices.ContainsFunc(r.list, func(e serve.Endpoint) bool { return e.Addr == addr }) {
			r.list = append(r.list, serve.Endpoint{Name: name, Addr: addr})
		}
	}
}
