package ifma

import (
	"crypto/ecdh"
	"crypto/subtle"
	"encoding/binary"
	"errors"

	"filippo.io/edwards25519/field"
	"github.com/cloudflare/circl/dh/x25519"
)

const (
	fieldLimbBits = 51
	fieldLimbMask = 1<<fieldLimbBits - 1
)

// X25519 is the function of RFC 7748. The lanes share the work of this one call, so it
// waits for no batch. The caller must refuse a result of zero.
func X25519(scalar, point *[32]byte) [32]byte {
	x, z := multiply(scalar, point)
	return [32]byte(x.Multiply(&x, z.Invert(&z)).Bytes())
}

// KeyExchanger returns an X25519 key that uses the ladder. Without IFMA it uses CIRCL's assembly,
// which takes two thirds of the standard library's time.
func KeyExchanger(key *ecdh.PrivateKey) ecdh.KeyExchanger {
	return &exchanger{key, [32]byte(key.Bytes()), Supported()}
}

type exchanger struct {
	*ecdh.PrivateKey
	scalar   [32]byte
	withIFMA bool
}

var errPoint = errors.New("ifma: not an X25519 point of large order")

// ECDH implements ecdh.KeyExchanger.
func (e *exchanger) ECDH(peer *ecdh.PublicKey) ([]byte, error) {
	if peer.Curve() != ecdh.X25519() {
		return nil, errPoint
	}
	var shared [32]byte
	if point := (*[32]byte)(peer.Bytes()); e.withIFMA {
		shared = X25519(&e.scalar, point)
	} else if !x25519.Shared((*x25519.Key)(&shared), (*x25519.Key)(&e.scalar), (*x25519.Key)(point)) {
		return nil, errPoint
	}
	if subtle.ConstantTimeCompare(shared[:], make([]byte, len(shared))) == 1 {
		return nil, errPoint
	}
	return shared[:], nil
}

// multiply returns the result of X25519 as a fraction.
func multiply(scalar, point *[32]byte) (x, z field.Element) {
	k := *scalar
	k[0] &^= 7
	k[31] = k[31]&0x7f | 0x40
	var swaps [255]int8
	var previous byte
	for i := range swaps {
		position := len(swaps) - 1 - i
		bit := k[position/8] >> (position % 8) & 1
		swaps[i], previous = -int8(bit^previous), bit
	}

	// The lanes are x2, z2, x3, z3, u·x3 and u·z3.
	u, one := element(point), new(field.Element).One()
	var state [5]vector
	for lane, e := range [...]*field.Element{one, new(field.Element), u, one, new(field.Element).Square(u), u} {
		for i, limb := range limbsOf(e) {
			state[i][lane] = limb
		}
	}
	ladder(&state, &swaps)

	// The scalar is even, so the last step leaves the result in the first two lanes.
	return fromLane(&state, 0), fromLane(&state, 1)
}

// element ignores the top bit of b, and takes numbers from p up.
func element(b *[32]byte) *field.Element {
	e, _ := new(field.Element).SetBytes(b[:]) // fails only on a wrong length
	return e
}

func limbsOf(e *field.Element) (limbs [5]uint64) {
	var b [40]byte
	copy(b[:], e.Bytes())
	for i := range limbs {
		limbs[i] = binary.LittleEndian.Uint64(b[i*fieldLimbBits/8:]) >> (i * fieldLimbBits % 8) & fieldLimbMask
	}
	return limbs
}

// fromLane takes limbs below 2^52.
func fromLane(state *[5]vector, lane int) field.Element {
	var b [40]byte
	var c uint64
	for i := range state {
		c += state[i][lane]
		word := b[i*fieldLimbBits/8:]
		binary.LittleEndian.PutUint64(word, binary.LittleEndian.Uint64(word)|c&fieldLimbMask<<(i*fieldLimbBits%8))
		c >>= fieldLimbBits
	}
	e := element((*[32]byte)(b[:]))
	return *e.Add(e, element(&[32]byte{byte(19 * c)})) // 2^255 = 19, and c is at most 2
}
