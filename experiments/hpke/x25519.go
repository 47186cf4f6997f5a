package hpke

import (
	"crypto/rand"
	"crypto/subtle"
	"errors"

	"filippo.io/edwards25519"
	"github.com/cloudflare/circl/dh/x25519"

	"larchmere.example/blindlot/internal/operator/ifma"
)

// A Point is an X25519 public key, or an encapsulated key.
type Point = [32]byte

// useIFMA is a variable so that tests can run both implementations.
var useIFMA = ifma.Supported()

var errLowOrder = errors.New("hpke: an X25519 point of low order")

// An X25519Key is a private key of DHKEM(X25519, HKDF-SHA256). It is safe for
// concurrent use.
type X25519Key struct {
	scalar [32]byte
	public Point
}

// NewX25519Key returns the key with the given scalar.
func NewX25519Key(scalar [32]byte) (X25519Key, error) {
	s, err := new(edwards25519.Scalar).SetBytesWithClamping(scalar[:])
	if err != nil {
		return X25519Key{}, err
	}
	// The Edwards form has a table for the base point, which takes a third of a ladder's time.
	return X25519Key{scalar, Point(new(edwards25519.Point).ScalarBaseMult(s).BytesMontgomery())}, nil
}

// Public returns the public key.
func (k *X25519Key) Public() Point { return k.public }

func (k *X25519Key) agree(peer Point) (shared [32]byte, err error) {
	if useIFMA {
		shared = ifma.X25519(&k.scalar, &peer)
	} else if !x25519.Shared((*x25519.Key)(&shared), (*x25519.Key)(&k.scalar), (*x25519.Key)(&peer)) {
		return shared, errLowOrder
	}
	return shared, refuseZero(&shared)
}

func refuseZero(shared *[32]byte) error {
	if subtle.ConstantTimeCompare(shared[:], make([]byte, len(shared))) == 1 {
		return errLowOrder
	}
	return nil
}

// agreeOnce agrees on a secret with a new key, and returns that key's public half.
func agreeOnce(peer Point) (enc Point, shared [32]byte, err error) {
	var scalar [32]byte
	if rand.Read(scalar[:]); useIFMA {
		enc, shared = ifma.X25519(&scalar, &Point{9}), ifma.X25519(&scalar, &peer)
		return enc, shared, refuseZero(&shared)
	}
	key, err := NewX25519Key(scalar)
	if err == nil {
		shared, err = key.agree(peer)
	}
	return key.public, shared, err
}

func x25519Context(dh [32]byte, enc, recipient Point, aead uint16, info []byte) Context {
	suite := []byte{'K', 'E', 'M', 0, KEMX25519}
	var shared [32]byte
	var both [64]byte
	prk := labeledExtract(suite, nil, "eae_prk", dh[:])
	prk.labeledExpand(shared[:], suite, "shared_secret", append(append(both[:0], enc[:]...), recipient[:]...))
	return newContext(KEMX25519, aead, shared, info)
}

// SendX25519 sets up a sender's context.
func SendX25519(recipient Point, aead uint16, info []byte) (enc Point, c Context, err error) {
	enc, dh, err := agreeOnce(recipient)
	if err != nil {
		return enc, c, err
	}
	return enc, x25519Context(dh, enc, recipient, aead, info), nil
}

// Receive sets up a recipient's context.
func (k *X25519Key) Receive(enc Point, aead uint16, info []byte) (Context, error) {
	dh, err := k.agree(enc)
	if err != nil {
		return Context{}, err
	}
	return x25519Context(dh, enc, k.public, aead, info), nil
}
