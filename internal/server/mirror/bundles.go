package mirror

import (
	"encoding/binary"
	"sync"

	"golang.org/x/mod/sumdb/tlog"

	"larchmere.example/blindlot/internal/verify/tiles"
)

const bundleCacheBytes = 32 << 20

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
	data, err := hashes.fetch(widest, func(data []byte) bool {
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
