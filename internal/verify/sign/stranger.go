package sign

import (
	"crypto/ed25519"

	"filippo.io/edwards25519"
	"filippo.io/edwards25519/field"

	"larchmere.example/blindlot/internal/operator/ifma"
)

// verify accepts exactly what ed25519.Verify accepts, under any key. It is faster with IFMA, once
// known keys have paid for the base point's table.
func (c *Claim) verify() bool {
	if !useIFMA || !tablesBuilt.Load() {
		return ed25519.Verify(c.Key[:], c.Message, c.Signature[:])
	}
	return c.verifyInLanes(baseTable())
}

// verifyInLanes checks the same equation as commitment, with no table for the key.
func (c *Claim) verifyInLanes(base *table) bool {
	key, err := new(edwards25519.Point).SetBytes(c.Key[:])
	if err != nil {
		return false
	}
	s, k, ok := c.scalars()
	if !ok {
		return false
	}
	w := workspaces.Get().(*workspace)
	defer workspaces.Put(w)

	var start ifma.Extended
	x, y, z := ifma.Sum(choose(w.plus[:0], w.minus[:0], base, base.lanes, &s))
	start.X.Multiply(&x, &z)
	start.Y.Multiply(&y, &z)
	start.Z.Square(&z)
	start.T.Multiply(&x, &y)

	keyX, keyY, keyZ, keyT := key.Negate(key).ExtendedCoordinates()
	r := w.points[:1]
	r[0].x, r[0].y, r[0].z = ifma.MultiplyAdd((*[32]byte)(k.Bytes()), &ifma.Extended{X: *keyX, Y: *keyY, Z: *keyZ, T: *keyT}, &start)
	makeAffine(r, make([]field.Element, 1))
	return r[0].encode() == [32]byte(c.Signature[:32])
}
