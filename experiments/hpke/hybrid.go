package hpke

import (
	"crypto/rand"
	"crypto/sha3"
	"errors"

	"github.com/cloudflare/circl/kem/mlkem/mlkem768"
)

const (
	// HybridPublicSize is the size of an MLKEM768-X25519 public key.
	HybridPublicSize = mlkem768.PublicKeySize + len(Point{})
	// HybridEncSize is the size of its encapsulated key.
	HybridEncSize = mlkem768.CiphertextSize + len(Point{})
)

// A HybridKey is an MLKEM768-X25519 private key. It is safe for concurrent use.
type HybridKey struct {
	lattice *mlkem768.PrivateKey
	curve   X25519Key
	public  []byte
}

// GenerateHybridKey returns a new key.
func GenerateHybridKey() (*HybridKey, error) {
	var seed [32]byte
	rand.Read(seed[:])
	return NewHybridKey(seed)
}

// NewHybridKey returns the key that a secret seed expands to.
func NewHybridKey(seed [32]byte) (*HybridKey, error) {
	seeds := sha3.SumSHAKE256(seed[:], mlkem768.KeySeedSize+32)
	curve, err := NewX25519Key([32]byte(seeds[mlkem768.KeySeedSize:]))
	if err != nil {
		return nil, err
	}
	latticePublic, lattice := mlkem768.NewKeyFromSeed(seeds[:mlkem768.KeySeedSize])
	public := make([]byte, mlkem768.PublicKeySize, HybridPublicSize)
	latticePublic.Pack(public)
	return &HybridKey{lattice, curve, append(public, curve.public[:]...)}, nil
}

// Public returns the public key, which the caller must not change.
func (k *HybridKey) Public() []byte { return k.public }

func hybridContext(lattice, dh [32]byte, curveEnc, recipient Point, aead uint16, info []byte) Context {
	const label = `\./` + `/^\`
	input := make([]byte, 0, 4*32+len(label))
	for _, part := range [...][32]byte{lattice, dh, curveEnc, recipient} {
		input = append(input, part[:]...)
	}
	return newContext(KEMHybrid, aead, sha3.Sum256(append(input, label...)), info)
}

// SendHybrid sets up a sender's context, and fills in the encapsulated key.
func SendHybrid(enc *[HybridEncSize]byte, recipient []byte, aead uint16, info []byte) (Context, error) {
	if len(recipient) != HybridPublicSize {
		return Context{}, errors.New("hpke: not an MLKEM768-X25519 key")
	}
	var lattice mlkem768.PublicKey
	if err := lattice.Unpack(recipient[:mlkem768.PublicKeySize]); err != nil {
		return Context{}, err
	}
	curve := Point(recipient[mlkem768.PublicKeySize:])
	curveEnc, dh, err := agreeOnce(curve)
	if err != nil {
		return Context{}, err
	}
	var shared [32]byte
	lattice.EncapsulateTo(enc[:mlkem768.CiphertextSize], shared[:], nil)
	copy(enc[mlkem768.CiphertextSize:], curveEnc[:])
	return hybridContext(shared, dh, curveEnc, curve, aead, info), nil
}

// Receive sets up a recipient's context.
func (k *HybridKey) Receive(enc *[HybridEncSize]byte, aead uint16, info []byte) (Context, error) {
	curveEnc := Point(enc[mlkem768.CiphertextSize:])
	dh, err := k.curve.agree(curveEnc)
	if err != nil {
		return Context{}, err
	}
	var shared [32]byte
	k.lattice.DecapsulateTo(shared[:], enc[:mlkem768.CiphertextSize])
	return hybridContext(shared, dh, curveEnc, k.curve.public, aead, info), nil
}
