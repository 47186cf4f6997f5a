package api

import (
	"context"
	"time"
)

// A Rotation orders that the key of epoch From give way as soon as its promise allows.
type Rotation struct {
	Kind KeyKind `json:"kind"`
	From uint32  `json:"from"`
	// Stolen also discards the coming keys, which a thief of the key in use has too.
	// Tokens that phones hold under them are then worthless.
	Stolen bool `json:"stolen,omitempty"`
}

// Rotated acknowledges a Rotation.
type Rotated struct {
	// WaitsUntil is zero if the next key is in use. Otherwise the old one is promised to
	// phones until then, and the controller will replace it by itself.
	WaitsUntil time.Time `json:"waits_until,omitzero"`
}

// RotateKey rotates a key ahead of schedule.
func (c *Client) RotateKey(ctx context.Context, kind KeyKind, stolen bool) (Rotated, error) {
	status, err := c.Status(ctx)
	if err != nil {
		return Rotated{}, err
	}
	r := Rotation{Kind: kind, From: status.GatewayEpoch, Stolen: stolen}
	if kind == TokenKey {
		r.From = status.TokenEpoch
	}
	return call[Rotated](ctx, c, "rotate", r, orderPatience)
}
