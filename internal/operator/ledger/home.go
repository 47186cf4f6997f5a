package ledger

import (
	"encoding/hex"
	"fmt"

	"larchmere.example/blindlot/internal/verify/manifest"
	"larchmere.example/blindlot/internal/verify/manifest/homes"
	"larchmere.example/blindlot/internal/verify/pool"
)

// A Home is the tag of a spender's region, as its config has it.
type Home pool.Tag

// MarshalText implements encoding.TextMarshaler.
func (h Home) MarshalText() ([]byte, error) { return hex.AppendEncode(nil, h[:]), nil }

// UnmarshalText implements encoding.TextUnmarshaler.
func (h *Home) UnmarshalText(text []byte) error {
	tag, err := hex.AppendDecode(nil, text)
	if err != nil || len(tag) != len(h) {
		return fmt.Errorf("%q is not 16 hexadecimal digits", text)
	}
	*h = Home(tag)
	return nil
}

// Home returns the tag of the client's region. It never changes while the server runs.
func (c *Client) Home() pool.Tag { return c.home }

// narrowed holds the last result of Local.
type narrowed struct{ whole, local *manifest.Manifest }

// Local returns m with only the shards of the client's region in each epoch. Spend and Start must be given those epochs.
func (c *Client) Local(m *manifest.Manifest) *manifest.Manifest {
	last := c.narrowed.Load()
	if last == nil || last.whole != m {
		last = &narrowed{m, homes.At(m, c.home)}
		c.narrowed.Store(last)
	}
	return last.local
}

// localManifests show a server only the shards of its own region.
type localManifests struct {
	Manifests
	narrow func(*manifest.Manifest) *manifest.Manifest
}

func (l localManifests) Latest() (*manifest.Manifest, <-chan struct{}) {
	m, changed := l.Manifests.Latest()
	return l.narrow(m), changed
}

func manifestsAt(shard uint16, all Manifests) Manifests {
	return localManifests{all, func(m *manifest.Manifest) *manifest.Manifest { return homes.AtShard(m, shard) }}
}
