package platform

import (
	"context"
	"encoding/json"
	"net/http"

	"larchmere.example/blindlot/internal/server/serve"
	"larchmere.example/blindlot/internal/verify/attest"
)

const nodesPath, gpusPath = "/v1/seats", "/v1/gpu-evidence"

// A Node is a running node's process.
type Node struct {
	Seat  attest.Seat `json:"seat"`
	PID   int         `json:"pid"`
	Addr  string      `json:"addr"`
	Argv  []string    `json:"argv"`
	Ready bool        `json:"ready"`
}

func (p *Platform) listNodes(w http.ResponseWriter, _ *http.Request) {
	nodes := []Node{}
	for _, s := range p.seats {
		s.mu.Lock()
		if s.pid != 0 {
			nodes = append(nodes, Node{Seat: s.number, PID: s.pid, Addr: s.status.Addr, Argv: nodeArgv(), Ready: s.status.Ready})
		}
		s.mu.Unlock()
	}
	w.Header().Set("Content-Type", "application/json")
	_ = json.NewEncoder(w).Encode(nodes) // a caller that has gone needs no error
}

// Nodes asks the platform at addr for its running nodes. The client is an
// operator's, from HTTPClient(mtls.Platform).
func Nodes(ctx context.Context, client *http.Client, addr string) (nodes []Node, err error) {
	err = serve.GetJSON(ctx, client, serve.Endpoint{Addr: addr}.URL(nodesPath), &nodes)
	return nodes, err
}

func (p *Platform) listGPUEvidence(w http.ResponseWriter, _ *http.Request) {
	collections := [][]byte{}
	for _, s := range p.seats {
		if quoted := s.quotedGPUs.Load(); quoted != nil && *quoted != nil {
			collections = append(collections, *quoted)
		}
	}
	w.Header().Set("Content-Type", "application/json")
	_ = json.NewEncoder(w).Encode(collections) // a caller that has gone needs no error
}

// GPUEvidence asks as Nodes does, for the evidence whose digests the platform's latest quotes hold.
func GPUEvidence(ctx context.Context, client *http.Client, addr string) (collections [][]byte, err error) {
	err = serve.GetJSON(ctx, client, serve.Endpoint{Addr: addr}.URL(gpusPath), &collections)
	return collections, err
}
