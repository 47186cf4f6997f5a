package pool

import (
	"slices"

	"golang.org/x/crypto/cryptobyte"

	"larchmere.example/blindlot/internal/verify/attest/attested"
	"larchmere.example/blindlot/internal/verify/manifest"
	"larchmere.example/blindlot/internal/wire/codec"
)

// A List holds a fleet's pools, in the approval's order.
type List []Pool

// All returns the pools of m's approval. The trust root's least number of live seats binds the first, as it does
// for released phones. With an error it returns the first pool alone, with no name.
func All(m *manifest.Manifest, leastLive int) (List, error) {
	t, err := TableOf(m.Approval)
	if !t.Pools.Named() {
		return List{First(m, leastLive)}, err
	}
	t.Pools[0].LeastLive = max(t.Pools[0].LeastLive, leastLive)
	return t.Pools, nil
}

// Named reports whether the pools come from a table.
func (l List) Named() bool { return len(l) > 0 && l[0].Name != "" }

// Index returns the place of the pool with a name, or -1.
func (l List) Index(name string) int {
	return slices.IndexFunc(l, func(p Pool) bool { return p.Name == name })
}

// Of returns the place of the pool whose roster has a seat. A seat that is in no roster counts toward the first.
func (l List) Of(seat attested.Seat) int {
	return max(slices.IndexFunc(l, func(p Pool) bool { return p.Roster.Has(seat) }), 0)
}

// Models returns each name that the pools answer to, once.
func (l List) Models() []string { return each(l, func(p Pool) []string { return p.Models }) }

// each returns the items that the pools have, once each and in the order of their first use.
func each[T comparable](l List, of func(Pool) []T) (items []T) {
	for _, p := range l {
		for _, item := range of(p) {
			if !slices.Contains(items, item) {
				items = append(items, item)
			}
		}
	}
	return items
}

// Serving returns the places of the pools that may answer a request for a model, best first.
// A request that names none is for the first pool's first model.
func (l List) Serving(model string) (places []int) {
	if len(l) <= 1 {
		return []int{0}
	}
	if model == "" {
		model = l[0].Models[0]
	}
	for i := range l {
		if slices.Contains(l[i].Models, model) {
			places = append(places, i)
		}
	}
	return places
}

// AddNames writes what Serving needs of each pool.
func (l List) AddNames(b *cryptobyte.Builder) {
	codec.AddList(b, l, func(b *cryptobyte.Builder, p Pool) {
		codec.AddText(b, p.Name)
		codec.AddList(b, p.Models, codec.AddText)
		codec.AddText(b, p.Region)
	})
}

// ReadNames reads what AddNames wrote. The pools have no seats.
func (l *List) ReadNames(s *cryptobyte.String) bool {
	ok := codec.ReadList(s, (*[]Pool)(l), func(s *cryptobyte.String, p *Pool) bool {
		return codec.ReadText(s, &p.Name) && codec.ReadList(s, &p.Models, codec.ReadText) && codec.ReadText(s, &p.Region)
	})
	return ok && l.Named() && (len(*l) == 1 || len((*l)[0].Models) > 0)
}
