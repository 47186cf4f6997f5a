// Package signer holds an issuer's private key, and blind-signs with it
// (RFC 9474). It is apart from package token so that phones do not link it.
package signer

import (
	"errors"
	"math/big"

	"filippo.io/bigmod"

	"larchmere.example/blindlot/internal/operator/ifma"
	"larchmere.example/blindlot/internal/operator/signer/mont"
	"larchmere.example/blindlot/internal/wire/problem"
	"larchmere.example/blindlot/internal/wire/token"
	"larchmere.example/blindlot/internal/wire/token/issuing"
)

// A Key is an issuer's private key. It signs in constant time, and is safe for
// concurrent use.
type Key struct {
	public *token.PublicKey
	n      *bigmod.Modulus
	primes []*big.Int
	shares []share
	joiner joiner
}

// New returns the key whose modulus, of 2048 bits, is the product of primes.
func New(primes []*big.Int) (*Key, error) { return newKey(primes, mont.Kernels()[0]) }

func newKey(primes []*big.Int, kernel *mont.Kernel) (k *Key, err error) {
	n, powerBits := big.NewInt(1), mont.PowerBits
	for _, p := range primes {
		n.Mul(n, p)
		powerBits = max(powerBits, p.BitLen())
	}
	if n.BitLen() != 8*token.ModulusSize {
		return nil, errors.New("a token key has 2048 bits")
	}
	k = &Key{primes: primes, shares: make([]share, len(primes))}
	if k.public, err = token.NewPublicKey(token.Block(n.Bytes())); err != nil {
		return nil, err
	}
	k.public = ifma.TokenKey(k.public)
	if k.n, err = bigmod.NewModulus(n.Bytes()); err != nil {
		return nil, err
	}
	k.joiner = newJoiner(n, powerBits)
	for i, p := range primes {
		if k.shares[i], err = newShare(n, p, kernel, &k.joiner); err != nil {
			return nil, err
		}
	}
	return k, nil
}

// Public returns the public key.
func (k *Key) Public() *token.PublicKey { return k.public }

// Check refuses what Sign would refuse, at no cost.
func (k *Key) Check(blinded []token.Block) error {
	for i := range blinded {
		if !k.public.Modulus().Above(&blinded[i]) {
			return problem.New(problem.Malformed, "a blinded message is not below the key's modulus")
		}
	}
	return nil
}

// Sign returns the signature of each blinded message. It checks every one before
// returning any, since a single faulty signature gives the key away. Eight
// signatures can cost as little as one.
func (k *Key) Sign(blinded []token.Block) ([]token.Block, error) {
	if err := k.Check(blinded); err != nil {
		return nil, err
	}
	n, signatures := k.public.Modulus(), make([]token.Block, len(blinded))
	sums := make([]sum, len(blinded))
	for _, s := range k.shares {
		for i, power := range s.powers(blinded, k.n) {
			k.joiner.add(&sums[i], &power, &s.unit)
		}
	}
	for i := range signatures {
		signatures[i] = k.joiner.reduce(&sums[i])
		if !n.Above(&signatures[i]) || n.Pow65537(signatures[i]) != blinded[i] {
			return nil, errors.New("a signature failed its check: this machine's processor or memory is faulty")
		}
	}
	return signatures, nil
}

// Mint returns n finished tokens without a trip to an issuer, for tests and drills.
func (k *Key) Mint(n int) ([]token.Token, error) {
	request, err := token.NewRequest(k.public, n)
	if err != nil {
		return nil, err
	}
	_, blinded, err := issuing.ParseRequest(request.Body(), true)
	if err != nil {
		return nil, err
	}
	signatures, err := k.Sign(blinded)
	if err != nil {
		return nil, err
	}
	return request.Finalize(issuing.MarshalBatchResponse(signatures, n))
}
