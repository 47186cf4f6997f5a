package mirror

import (
	"context"
	"slices"
	"sync"

	"larchmere.example/blindlot/internal/server/serve"
	"larchmere.example/blindlot/internal/verify/tiles"
)

// A logList is the log's replicas, until replaced is closed.
type logList struct {
	replicas []tiles.Client
	replaced chan struct{}
}

// SetLogs names the replicas to follow. An empty list changes nothing. Calls must come one at a time.
func (m *Mirror) SetLogs(logs []serve.Endpoint) {
	old, next := m.logs.Load(), &logList{replaced: make(chan struct{})}
	for _, log := range logs {
		next.replicas = append(next.replicas, tiles.Client{HTTP: m.client, Prefix: log.URL("/log/")})
	}
	if len(logs) == 0 || old != nil && slices.Equal(old.replicas, next.replicas) {
		return
	}
	m.logs.Store(next)
	if old != nil {
		close(old.replaced)
	}
}

// followAll listens to every replica of the present list, until ctx ends.
func (m *Mirror) followAll(ctx context.Context) {
	for ctx.Err() == nil {
		logs := m.logs.Load()
		listed, stop := context.WithCancel(ctx)
		var following sync.WaitGroup
		for _, replica := range logs.replicas {
			following.Go(func() { m.follow(listed, replica) })
		}
		select {
		case <-logs.replaced:
		case <-ctx.Done():
		}
		stop()
		following.Wait()
	}
}
