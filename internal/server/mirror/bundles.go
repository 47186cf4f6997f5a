package mirror

import (
	"context"
	"encoding/binary"
	"math/rand/v2"
	"sync"
	"time"

	"golang.org/x/mod/sumdb/tlog"

	"larchmere.example/blindlot/internal/verify/tiles"
	"larchmere.example/blindlot/internal/wire/problem"
)

const (
	bundleCacheBytes = 32 << 20
	// maxFetches bounds the load that monitors and long absent phones can put on the log.
	maxFetches = 4
	fetchTime  = 10 * time.Second
	// hedgeDelay is how long a replica has before the next is asked too.
	hedgeDelay = 250 * time.Millisecond
)

// bundleCache holds verified entry bundles. Only monitors ask for them, so they
// are fetched on demand.
type bundleCache struct {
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

func (m *Mirror) bundle(t tlog.Tile, hashes reader) ([]byte, error) {
	if b := m.bundles.get(t.N); b.width >= t.W {
		return b.cut(t.W), nil
	}
	leaves, err := hashes.tile(0, t.N)
	if err != nil {
		return nil, err
	}
	widest := tiles.At(tiles.Entries, uint64(t.N)*tiles.Width, hashes.Size)
	data, err := m.fetch(widest, func(data []byte) bool {
		entries, err := tiles.ParseBundle(widest, data)
		for i, e := range entries {
			if tlog.RecordHash(e) != leaves.Leaf(uint64(i)) {
				return false
			}
		}
		return err == nil
	})
	if err != nil {
		return nil, err
	}
	b := bundle{widest.W, data}
	m.bundles.put(t.N, b)
	return b.cut(t.W), nil
}

var errNoTile = problem.New(problem.Unavailable, "no log replica gave that part of the log")

// fetch returns the first sound copy of a tile or bundle that a replica gives.
func (m *Mirror) fetch(t tlog.Tile, sound func([]byte) bool) ([]byte, error) {
	data, err, _ := m.fetches.Do(tiles.Path(t), func() (any, error) {
		ctx, cancel := context.WithTimeout(context.Background(), fetchTime)
		defer cancel()
		select {
		case m.slots <- struct{}{}:
			defer func() { <-m.slots }()
			return m.hedge(ctx, t, sound)
		case <-ctx.Done():
			return []byte(nil), errNoTile
		}
	})
	return data.([]byte), err
}

func (m *Mirror) hedge(ctx context.Context, t tlog.Tile, sound func([]byte) bool) ([]byte, error) {
	results, order := make(chan []byte, len(m.replicas)), rand.Perm(len(m.replicas))
	for failed := 0; failed < len(m.replicas); {
		if len(order) > 0 {
			go func(replica tiles.Client) {
				data, _ := sourceAt(ctx, replica)(t) // nil on failure, which follow reports
				results <- data
			}(m.replicas[order[0]])
			order = order[1:]
		}
		select {
		case data := <-results:
			if sound(data) {
				return data, nil
			}
			failed++
		case <-time.After(hedgeDelay):
		}
	}
	return nil, errNoTile
}

func sourceAt(ctx context.Context, replica tiles.Client) source {
	return func(t tlog.Tile) ([]byte, error) {
		_, data, err := replica.Get(ctx, tiles.Path(t), tiles.MaxBundleSize)
		return data, err
	}
}
