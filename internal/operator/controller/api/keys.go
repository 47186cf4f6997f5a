package api

import (
	"context"
	"crypto/rand"
	"time"

	"larchmere.example/blindlot/internal/server/mtls"
)

// A Rotation orders that the key of epoch From give way as soon as its promise allows.
type Rotation struct {
	Kind KeyKind `json:"kind"`
	From uint32  `json:"from"`
	// Stolen also discards the coming keys, which a thief of the key in use has too.
	// Tokens that phones hold under them are then worthless. Such an order takes no notice
	// of From, since the thief has the keys that the schedule has rotated to as well.
	Stolen bool `json:"stolen,omitempty"`
	// ID tells a repeat of such an order from a new one.
	ID string `json:"id,omitempty"`
	// Removed are the role's machines that must not get the new keys.
	Removed mtls.Removals `json:"removed,omitempty"`
}

// Rotated acknowledges a Rotation.
type Rotated struct {
	// WaitsUntil is zero if the next key is in use. Otherwise the old one is promised to
	// phones until then, and the controller will replace it by itself.
	WaitsUntil time.Time `json:"waits_until,omitzero"`
	// HeldBecause is set if the key waits for a ledger shard, and not for its promise. It goes as soon as the shard is heard.
	HeldBecause string `json:"held_because,omitempty"`
}

// RotateKey rotates a key ahead of schedule.
func (o *Operator) RotateKey(ctx context.Context, kind KeyKind, stolen bool) (Rotated, error) {
	status, err := o.Status(ctx)
	if err != nil {
		return Rotated{}, err
	}
	r := Rotation{Kind: kind, From: status.GatewayEpoch, Stolen: stolen, ID: rand.Text(), Removed: o.Config.RemovedGateways}
	if kind == TokenKey {
		r.From, r.Removed = status.TokenEpoch, o.Config.RemovedIssuers
	}
	return call[Rotated](ctx, o.Client, "rotate", r, orderPatience)
}
