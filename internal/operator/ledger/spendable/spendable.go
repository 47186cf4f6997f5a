// Package spendable says where a token of the key in use can be spent. The controller, the gateways' reports and
// the readiness of gateways and issuers all ask it, so that none of them counts a shard that would refuse.
package spendable

import (
	"slices"

	"larchmere.example/blindlot/internal/verify/manifest"
	"larchmere.example/blindlot/internal/verify/manifest/homes"
	"larchmere.example/blindlot/internal/verify/manifest/lives"
	"larchmere.example/blindlot/internal/verify/pool"
	"larchmere.example/blindlot/internal/wire/problem"
)

// The reasons why a region can take no token.
var (
	ErrStopped = problem.New(problem.LedgerUnavailable, "no shard of the ledger that takes the token key in use has a quorum in reach")
	ErrRefused = problem.New(problem.LedgerUnavailable, "the ledger refuses the token key in use: it has had a break, or the log's leader has not heard it since the key changed")
)

// Shards are one region's, under the token key in use.
type Shards struct {
	// Mapped are those over which the key's tokens are spread. There are none in a region that was added since the key began.
	Mapped []uint16
	// Taking are those of them whose present life has the key's epoch. The others refuse each of its tokens.
	Taking []uint16
}

// In returns what a manifest says of a region's shards.
func In(m *manifest.Manifest, home pool.Tag) Shards {
	inUse, _ := homes.Find(homes.Epochs(m), manifest.Tokens, m.Token.Epoch)
	mapped, record := inUse.Homes.Shards(home), lives.In(m)
	refuses := func(shard uint16) bool { return !record.Of(m, shard).Has(m.Token.Epoch) }
	return Shards{mapped, slices.DeleteFunc(slices.Clone(mapped), refuses)}
}

// Check returns nil if some token can be spent now, given which shards the caller knows to have a quorum that votes.
func (s Shards) Check(votes func(shard uint16) bool) error {
	switch {
	case slices.ContainsFunc(s.Taking, votes):
		return nil
	case slices.ContainsFunc(s.Mapped, votes):
		return ErrRefused
	}
	return ErrStopped
}
