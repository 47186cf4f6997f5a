package api

import (
	"context"
	"math/rand/v2"
	"net/http"
	"sync"
	"sync/atomic"
	"time"

	"larchmere.example/blindlot/internal/base/sleep"
	"larchmere.example/blindlot/internal/server/mtls"
	"larchmere.example/blindlot/internal/server/serve"
)

// A platform keeps a connection to every replica, so that a new leader hears the whole fleet without a handshake.
// journal/standby-connections.md has the measurements.

// standbyEvery is about how long a replica that has started waits for its last platform's connection.
const standbyEvery = 2 * time.Minute

// perReplica has a transport for each address, so that one connection can be dropped alone.
type perReplica struct {
	id         *mtls.Identity
	transports sync.Map
}

func (p *perReplica) to(addr string) *http.Transport {
	t, ok := p.transports.Load(addr)
	if !ok {
		t, _ = p.transports.LoadOrStore(addr, p.id.PatientTransport(mtls.Peer{Role: mtls.Log}))
	}
	return t.(*http.Transport)
}

func (p *perReplica) RoundTrip(r *http.Request) (*http.Response, error) {
	return p.to(r.URL.Host).RoundTrip(r)
}

func (p *perReplica) CloseIdleConnections() {
	for _, t := range p.transports.Range {
		t.(*http.Transport).CloseIdleConnections()
	}
}

// keepStandby calls each follower in turn, which opens a connection if there is none, until ctx ends.
// It waits while heartbeats fail, since the replicas may then be short of time for handshakes.
func (c *Client) keepStandby(ctx context.Context, answered *atomic.Bool) {
	for i := rand.N(1 << 16); ; i++ {
		replicas := c.known.all()
		gap := standbyEvery / time.Duration(len(replicas))
		if sleep.For(ctx, gap/2+rand.N(gap/2)) != nil {
			return
		}
		if !answered.Load() || int64(i%len(replicas)) == c.leader.Load() {
			continue
		}
		try, cancel := context.WithTimeout(ctx, gap)
		if resp, err := serve.Call(try, c.http, http.MethodHead, replicas[i%len(replicas)].URL("/log/checkpoint"), nil); err == nil {
			resp.Body.Close()
		}
		cancel()
	}
}
