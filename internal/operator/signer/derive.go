package signer

import (
	"crypto/sha3"
	"encoding/binary"
	"math/big"

	"larchmere.example/blindlot/internal/wire/token"
)

// A key has three primes (RFC 8017, section 3), which halves the work of signing and
// cannot be seen in the public key. At 2048 bits, three is the most for which finding
// one prime is no easier than factoring the modulus whole.
var primeBits = [...]int{683, 683, 682}

// Derive returns the key of an epoch. Issuers that share the seed agree on every key, so
// no private key has to travel. It takes about a tenth of a second.
//
// A request names its key by one byte, so neighbouring epochs must differ there: the
// search goes on until that byte's low bit is the epoch's.
func Derive(seed [32]byte, epoch uint32) (*Key, error) {
	random := sha3.NewSHAKE256()
	_, _ = random.Write(binary.BigEndian.AppendUint32(append([]byte("blindlot token key v1\n"), seed[:]...), epoch)) // never fails
	for {
		var primes []*big.Int
		for _, bits := range primeBits {
			primes = append(primes, nextPrime(random, bits))
		}
		key, err := New(primes)
		if err != nil || uint32(key.public.ID().Truncated())%2 == epoch%2 {
			return key, err
		}
	}
}

// nextPrime draws afresh until it has a prime, so the rejects say nothing about it.
func nextPrime(random *sha3.SHAKE, bits int) *big.Int {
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
