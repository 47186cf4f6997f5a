package direct

import (
	"cmp"
	"context"
	"errors"
	"net/http"
	"slices"

	"larchmere.example/blindlot/internal/verify/checkpoint"
	"larchmere.example/blindlot/internal/verify/tiles"
	"larchmere.example/blindlot/internal/verify/trustroot"
	"larchmere.example/blindlot/internal/verify/view"
)

// ReadLog returns the largest witnessed checkpoint that any of a few relays has, and the entries under it. It asks the relays from first on.
func ReadLog(ctx context.Context, via http.RoundTripper, root *trustroot.Root, first int) (head checkpoint.Tree, entries [][]byte, err error) {
	type offer struct {
		relay string
		head  checkpoint.Tree
	}
	var offers []offer
	for i := 0; i < len(root.Relays) && len(offers) < 5; i++ {
		relay := root.Relays[(first+i)%len(root.Relays)]
		data, failure := Get(ctx, via, relay+view.Memory{}.Path(root))
		var v *view.View
		if failure == nil {
			v, failure = view.Parse(data)
		}
		if failure == nil {
			_, failure = view.Follow(root, checkpoint.Cosigned{}, v)
		}
		if err = errors.Join(err, failure); failure == nil {
			offers = append(offers, offer{relay, v.Checkpoint.Tree})
		}
	}
	if len(offers) == 0 {
		return head, nil, err
	}
	best := slices.MaxFunc(offers, func(a, b offer) int { return cmp.Compare(a.head.Size, b.head.Size) })
	for uint64(len(entries)) < best.head.Size {
		tile := tiles.At(tiles.Entries, uint64(len(entries)), best.head.Size)
		data, err := Get(ctx, via, best.relay+"/log/"+tiles.Path(tile))
		if err != nil {
			return head, nil, err
		}
		more, err := tiles.ParseBundle(tile, data)
		if err != nil {
			return head, nil, err
		}
		entries = append(entries, more...)
	}
	return best.head, entries, nil
}
