package api

import (
	"context"
	"fmt"
	"time"

	"larchmere.example/blindlot/internal/operator/controller/founding"
	"larchmere.example/blindlot/internal/server/serve"
)

// LedgerStatus is the leader's picture of the ledger.
type LedgerStatus struct {
	Shards []ShardStatus `json:"shards"`
	// StandInUntil is when the token key in use, which is a stand-in, is to reach phones that know none.
	StandInUntil time.Time `json:"stand_in_until,omitzero"`
	// Breaks counts how often phones lost their tokens today because a shard broke or stayed stopped.
	Breaks int `json:"breaks"`
	// KeyWaits says why the token key cannot give way now, though a shard refuses its tokens.
	KeyWaits string `json:"key_waits,omitempty"`
	// RotationHeld says why the token key stays, though its rotation is due.
	RotationHeld string `json:"rotation_held,omitempty"`
	// Upgrade is nil once life 1 has been ordered.
	Upgrade *Upgrade `json:"upgrade,omitempty"`
}

// Trusting returns an error if some shard is still in life 0.
func (s *LedgerStatus) Trusting() error {
	for _, shard := range s.Shards {
		if shard.TrustsDisks {
			return fmt.Errorf("ledger shard %d is still in life 0: %d of its replicas vote, and %d have applied for life 1", shard.Shard, shard.Voters, shard.Applicants)
		}
	}
	return nil
}

// ShardStatus is what the leader has logged and heard of one shard.
type ShardStatus struct {
	Shard  uint16 `json:"shard"`
	Life   uint32 `json:"life"`
	Origin string `json:"origin"`
	// TrustsDisks says that the shard is still in life 0 of an upgrade.
	TrustsDisks bool `json:"trusts_disks,omitempty"`
	Voters      int  `json:"voters"`
	Applicants  int  `json:"applicants"`
	// LeftOut says that the shard is meant to get token epochs, and that the one in use lacks it.
	LeftOut bool `json:"left_out,omitempty"`
}

// Upgrade says what life 1 waits for.
type Upgrade struct {
	// Unconfirmed names the servers and shards that have not lately shown that they run this release.
	Unconfirmed []string `json:"unconfirmed,omitempty"`
	// At is when life 1 will be ordered, if Unconfirmed is empty and stays so.
	At time.Time `json:"at,omitzero"`
}

// FoundLives orders every shard in life 0 to found life 1, and returns the servers that could not be asked
// whether they run this release. It fails if one answers that it does not.
func (c *Client) FoundLives(ctx context.Context) (silent []string, err error) {
	return call[[]string](ctx, c, "found-lives", struct{}{}, orderPatience)
}

// ReportReplica tells every replica of the log what a ledger replica is doing, and returns the leader's reply.
func (c *Client) ReportReplica(ctx context.Context, r founding.Report) (founding.Answer, error) {
	return tellAll(c, founding.ReportEvery, func(at serve.Endpoint) (founding.Answer, error) {
		return callAt[founding.Answer](ctx, c, at, "replica", r, readPatience)
	})
}
