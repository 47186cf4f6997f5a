package token

import (
	"filippo.io/bigmod"

	"larchmere.example/blindlot/internal/wire/token/modn"
)

// WithMultiplier returns the same key, whose arithmetic uses the Multiplier that prepare makes.
func (k *PublicKey) WithMultiplier(prepare func(*bigmod.Modulus) modn.Multiplier) *PublicKey {
	fast := *k
	fast.n = k.n.WithMultiplier(prepare)
	return &fast
}
