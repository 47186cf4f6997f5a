package signer

import (
	"crypto/rand"
	"crypto/sha3"
	"encoding/binary"
	"errors"
	"io"
	"math/big"

	"larchmere.example/blindlot/internal/wire/token"
)

// A key has three primes (RFC 8017, section 3), which halves the work of signing and
// cannot be seen in the public key. At 2048 bits, three is the most for which finding
// one prime is no easier than factoring the modulus whole.
var primeBits = [...]int{683, 683, 682}

// primeSize is the size of each prime in a key's secret.
const primeSize = (683 + 7) / 8

// Generate returns a new random key. It takes about a twentieth of a second.
func Generate() (*Key, error) { return search(rand.Reader) }

// Derive returns the key that a seed gives for an epoch. The first release made all
// its keys so, and tests do. The search goes on until the low bit of the key's
// truncated ID is the epoch's.
func Derive(seed [32]byte, epoch uint32) (*Key, error) {
	random := sha3.NewSHAKE256()
	_, _ = random.Write(binary.BigEndian.AppendUint32(append([]byte("blindlot token key v1\n"), seed[:]...), epoch)) // never fails
	for {
		key, err := search(random)
		if err != nil || uint32(key.public.ID().Truncated())%2 == epoch%2 {
			return key, err
		}
	}
}

func search(random io.Reader) (*Key, error) {
	var primes []*big.Int
	for _, bits := range primeBits {
		primes = append(primes, nextPrime(random, bits))
	}
	return New(primes)
}

// Secret encodes a key from Generate or Derive as its primes, for Parse.
func (k *Key) Secret() []byte {
	var secret []byte
	for _, p := range k.primes {
		secret = append(secret, p.FillBytes(make([]byte, primeSize))...)
	}
	return secret
}

// Parse decodes what Secret wrote. The caller must check that the public key is the
// one that it expects, since Parse does not test the primes.
func Parse(secret []byte) (*Key, error) {
	if len(secret) != len(primeBits)*primeSize {
		return nil, errors.New("not the secret of a token key")
	}
	var primes []*big.Int
	for i, bits := range primeBits {
		p := new(big.Int).SetBytes(secret[i*primeSize:][:primeSize])
		if p.BitLen() != bits {
			return nil, errors.New("a prime of the token key has the wrong size")
		}
		primes = append(primes, p)
	}
	return New(primes)
}

// nextPrime draws afresh until it has a prime, so the rejects say nothing about it.
func nextPrime(random io.Reader, bits int) *big.Int {
	candidate, p := make([]byte, (bits+7)/8), new(big.Int)
	for {
		_, _ = random.Read(candidate) // never fails
		p.SetBytes(candidate).Rsh(p, uint(8*len(candidate)-bits))
		// With three top bits set in each prime, their product has its full length.
		for _, i := range [...]int{0, bits - 1, bits - 2, bits - 3} {
			p.SetBit(p, i, 1)
		}
		if new(big.Int).Mod(p, big.NewInt(token.Exponent)).Int64() != 1 && p.ProbablyPrime(8) {
			return p
		}
	}
}
