package mirror

import (
	"context"
	"encoding/binary"
	"math/rand/v2"
	"sync"
	"time"

	"golang.org/x/mod/sumdb/tlog"
	"golang.org/x/sync/singleflight"

	"larchmere.example/blindlot/internal/verify/tiles"
	"larchmere.example/blindlot/internal/wire/problem"
)

const (
	bundleCacheBytes = 32 << 20
	// maxBundleFetches bounds the load that monitors can put on the log.
	maxBundleFetches = 4
	// hedgeDelay is how long a replica has before the next is asked too.
	hedgeDelay = 250 * time.Millisecond
)

// bundleCache holds verified entry bundles. Only monitors ask for them, so they
// are fetched on demand.
type bundleCache struct {
	fetches singleflight.Group
	slots   chan struct{}

	mu     sync.Mutex
	widest map[int64]bundle // by tile number
	bytes  int
}

type bundle struct {
	width int
	data  []byte
}

// cut returns the bundle of b's first width entries.
func (b bundle) cut(width int) []byte {
	end := 0
	for range width {
		end += 2 + int(binary.BigEndian.Uint16(b.data[end:]))
	}
	return b.data[:end]
}

func (c *bundleCache) get(n int64) bundle {
	c.mu.Lock()
	defer c.mu.Unlock()
	return c.widest[n]
}

func (c *bundleCache) put(n int64, b bundle) {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.bytes += len(b.data) - len(c.widest[n].data)
	c.widest[n] = b
	for victim, old := range c.widest { // in no set order
		if c.bytes <= bundleCacheBytes {
			break
		}
		delete(c.widest, victim)
		c.bytes -= len(old.data)
	}
}

func (m *Mirror) bundle(ctx context.Context, t tlog.Tile, hashes tiles.Hashes) ([]byte, error) {
	if b := m.bundles.get(t.N); b.width >= t.W {
		return b.cut(t.W), nil
	}
	widest := tiles.At(tiles.Entries, uint64(t.N)*tiles.Width, hashes.Size())
	fetched, err, _ := m.bundles.fetches.Do(tiles.Path(widest), func() (any, error) {
		m.bundles.slots <- struct{}{}
		defer func() { <-m.bundles.slots }()
		b, err := m.fetchBundle(context.WithoutCancel(ctx), widest, hashes)
		if err == nil {
			m.bundles.put(t.N, b)
		}
		return b, err
	})
	if err != nil {
		return nil, err
	}
	return fetched.(bundle).cut(t.W), nil
}

// fetchBundle returns the first good copy that a replica gives.
func (m *Mirror) fetchBundle(ctx context.Context, t tlog.Tile, hashes tiles.Hashes) (bundle, error) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	results, order := make(chan [][]byte, len(m.replicas)), rand.Perm(len(m.replicas))
	for failed := 0; failed < len(m.replicas); {
		if len(order) > 0 {
			go func(replica tiles.Client) {
				entries, _ := replica.Entries(ctx, t, hashes) // nil on failure, which follow reports
				results <- entries
			}(m.replicas[order[0]])
			order = order[1:]
		}
		select {
		case entries := <-results:
			if entries != nil {
				return bundle{t.W, tiles.Bundle(entries)}, nil
			}
			failed++
		case <-time.After(hedgeDelay):
		}
	}
	return bundle{}, problem.New(problem.Unavailable, "no log replica gave those entries")
}
