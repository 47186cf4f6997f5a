package mirror

import (
	"context"
	"net/http"
	"slices"
	"strings"
	"sync"

	"larchmere.example/blindlot/internal/server/mtls"
	"larchmere.example/blindlot/internal/server/serve"
	"larchmere.example/blindlot/internal/server/session"
	"larchmere.example/blindlot/internal/verify/tiles"
)

// LogClient returns the client with which a mirror from New calls the log's replicas.
func LogClient(id *mtls.Identity) *http.Client {
	client := id.HTTPClient(mtls.Log)
	like := func() *http.Transport { return id.Transport(mtls.Peer{Role: mtls.Log}) }
	client.Transport = logTransport{session.NewTransport(like), like()}
	return client
}

// A logTransport calls over sessions, which cost a replica half as much as HTTP/2 does. Only bundles of entries may not fit in one.
type logTransport struct {
	sessions *session.Transport
	bundles  *http.Transport
}

func (t logTransport) RoundTrip(r *http.Request) (*http.Response, error) {
	if strings.HasPrefix(r.URL.Path, "/log/tile/entries/") {
		return t.bundles.RoundTrip(r)
	}
	return t.sessions.RoundTrip(r)
}

// CloseIdleConnections also ends the calls that are under way on sessions.
func (t logTransport) CloseIdleConnections() {
	t.sessions.Close()
	t.bundles.CloseIdleConnections()
}

// A logList is the log's replicas and deputies, until replaced is closed.
type logList struct {
	replicas, deputies []tiles.Client
	replaced           chan struct{}
}

// useServers replaces the replicas and deputies. Calls must come one at a time.
func (m *Mirror) useServers(servers serve.LogServers) {
	old, next := m.logs.Load(), &logList{clients(m.logClient, servers.Replicas), clients(m.deputyClient, servers.Deputies), make(chan struct{})}
	if old != nil && slices.Equal(old.replicas, next.replicas) && slices.Equal(old.deputies, next.deputies) {
		return
	}
	m.logs.Store(next)
	if old != nil {
		close(old.replaced)
	}
}

func clients(client *http.Client, servers []serve.Endpoint) (list []tiles.Client) {
	for _, server := range servers {
		list = append(list, tiles.Client{HTTP: client, Prefix: server.URL("/log/")})
	}
	return list
}

// followReplicas listens to every replica of the present list, until ctx ends.
func (m *Mirror) followReplicas(ctx context.Context) {
	for ctx.Err() == nil {
		logs := m.logs.Load()
		stop := m.followEach(ctx, logs.replicas)
		select {
		case <-logs.replaced:
		case <-ctx.Done():
		}
		stop()
	}
}

func (m *Mirror) followEach(ctx context.Context, servers []tiles.Client) (stop func()) {
	ctx, cancel := context.WithCancel(ctx)
	var following sync.WaitGroup
	for _, server := range servers {
		following.Go(func() { m.follow(ctx, server) })
	}
	return func() { cancel(); following.Wait() }
}
