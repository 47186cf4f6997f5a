package sign

import (
	"bytes"
	"crypto/ed25519"
	"crypto/sha256"
	"slices"
	"testing"

	"filippo.io/edwards25519"
	"filippo.io/edwards25519/field"

	"larchmere.example/blindlot/internal/operator/ifma"
)

func needLanes(t testing.TB) {
	if !ifma.Supported() {
		t.Skip("this needs a processor with AVX-512 IFMA")
	}
}

func TestLanesMultiplyAnyPointAsTheLibraryDoes(t *testing.T) {
	needLanes(t)
	extended := func(p *edwards25519.Point) *ifma.Extended {
		x, y, z, t := p.ExtendedCoordinates()
		return &ifma.Extended{X: *x, Y: *y, Z: *z, T: *t}
	}
	points := smallOrder()
	for _, small := range smallOrder() {
		points = append(points, small.Add(small, new(edwards25519.Point).ScalarBaseMult(randomScalar())))
	}
	one, _ := new(edwards25519.Scalar).SetCanonicalBytes(append([]byte{1}, make([]byte, 31)...))
	for _, p := range points {
		for _, q := range append(slices.Clip(points), new(edwards25519.Point).Negate(p)) {
			for _, k := range []*edwards25519.Scalar{edwards25519.NewScalar(), one, new(edwards25519.Scalar).Negate(one), randomScalar(), randomScalar()} {
				got := make([]projective, 1)
				got[0].x, got[0].y, got[0].z = ifma.MultiplyAdd((*[32]byte)(k.Bytes()), extended(p), extended(q))
				makeAffine(got, make([]field.Element, 1))
				want := new(edwards25519.Point).ScalarMult(k, p)
				if got[0].encode() != [32]byte(want.Add(want, q).Bytes()) {
					t.Fatalf("%x times %x, plus %x", k.Bytes(), p.Bytes(), q.Bytes())
				}
			}
		}
	}
}

// The standard library takes a key whose y is not reduced, or whose x is a zero with its sign set.
func TestOddKeysGetTheStandardVerdict(t *testing.T) {
	needLanes(t)
	base, accepted := newBase(), 0
	for low := range 256 {
		for _, rest := range [][]byte{make([]byte, 31), bytes.Repeat([]byte{0xff}, 31)} {
			for _, sign := range []byte{0, 0x80} {
				c := Claim{Key: [32]byte(append([]byte{byte(low)}, rest...))}
				c.Key[31] = c.Key[31]&0x7f | sign
				for i := range 8 {
					s := randomScalar()
					c.Message, c.Signature = []byte{byte(i)}, Signature(append(new(edwards25519.Point).ScalarBaseMult(s).Bytes(), s.Bytes()...))
					want := ed25519.Verify(c.Key[:], c.Message, c.Signature[:])
					if c.verifyInLanes(base) != want {
						t.Fatalf("key %x, signature %x: want %v", c.Key, c.Signature, want)
					} else if want {
						accepted++
					}
				}
			}
		}
	}
	if accepted == 0 {
		t.Error("no key of small order was tried")
	}
}

func FuzzVerifyInLanes(f *testing.F) {
	needLanes(f)
	base := newBase()
	f.Add([]byte("message"), []byte{})
	f.Add([]byte{}, []byte{0, 1})
	f.Add([]byte{}, append(make([]byte, 64), 1))
	f.Fuzz(func(t *testing.T, message, damage []byte) {
		seed := sha256.Sum256(message)
		private := ed25519.NewKeyFromSeed(seed[:])
		both := slices.Concat(ed25519.Sign(private, message), private.Public().(ed25519.PublicKey))
		for i, d := range damage {
			both[i%len(both)] ^= d
		}
		c := Claim{Key: [32]byte(both[64:]), Message: message, Signature: Signature(both)}
		if want := ed25519.Verify(c.Key[:], message, c.Signature[:]); c.verifyInLanes(base) != want {
			t.Fatalf("want %v", want)
		}
	})
}
