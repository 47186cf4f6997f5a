package signer

import (
	"bytes"
	"crypto/rand"
	"crypto/sha3"
	"math/big"
	"testing"

	"larchmere.example/blindlot/internal/operator/signer/mont"
	"larchmere.example/blindlot/internal/wire/token"
)

func must[T any](v T, err error) T {
	if err != nil {
		panic(err)
	}
	return v
}

var private = func() (k struct {
	Primes []*big.Int
	N, D   *big.Int
}) {
	random, totient := sha3.NewSHAKE256(), big.NewInt(1)
	k.N = big.NewInt(1)
	for _, bits := range primeBits {
		p := nextPrime(random, bits)
		k.Primes = append(k.Primes, p)
		k.N.Mul(k.N, p)
		totient.Mul(totient, new(big.Int).Sub(p, big.NewInt(1)))
	}
	k.D = new(big.Int).ModInverse(big.NewInt(token.Exponent), totient)
	return k
}()

func implementations() map[string]*Key {
	library := must(New(private.Primes))
	for i := range library.shares {
		library.shares[i].power = nil
	}
	keys := map[string]*Key{"bigmod": library}
	for _, kernel := range mont.Kernels() {
		keys[kernel.Name] = must(newKey(private.Primes, kernel))
	}
	return keys
}

func block(x *big.Int) token.Block { return token.Block(x.FillBytes(make([]byte, token.ModulusSize))) }

func FuzzSign(f *testing.F) {
	keys := implementations()
	f.Add([]byte{}, uint8(0))
	f.Add(private.Primes[0].Bytes(), uint8(4))
	f.Add(private.Primes[1].Bytes(), uint8(6))
	f.Add(new(big.Int).Sub(private.N, big.NewInt(1)).Bytes(), uint8(9))
	f.Fuzz(func(t *testing.T, first []byte, more uint8) {
		x := new(big.Int).SetBytes(first)
		var in, want []token.Block
		for range 1 + more%10 {
			in, want = append(in, block(x.Mod(x, private.N))), append(want, block(new(big.Int).Exp(x, private.D, private.N)))
			x.Mul(x, x).Add(x, private.D)
		}
		for name, key := range keys {
			for i, got := range must(key.Sign(in)) {
				if got != want[i] {
					t.Fatalf("%s: %x signed as %x", name, in[i], got)
				}
			}
		}
	})
}

// A signature that is wrong modulo only one prime would reveal the others.
func TestAFaultReleasesNothing(t *testing.T) {
	for name, key := range implementations() {
		key.shares[1].unit[100] ^= 1
		if got, err := key.Sign([]token.Block{{}, {1, 2, 3}}); err == nil || got != nil {
			t.Errorf("%s: released %x", name, got)
		}
	}
}

func TestDerive(t *testing.T) {
	first, again, next := must(Derive([32]byte{1}, 1)).Public(), must(Derive([32]byte{1}, 1)).Public(), must(Derive([32]byte{1}, 2)).Public()
	if !bytes.Equal(first.Bytes(), again.Bytes()) || first.ID().Truncated()%2 != 1 || next.ID().Truncated()%2 != 0 {
		t.Errorf("key IDs %x, %x, %x", first.ID(), again.ID(), next.ID())
	}
}

func BenchmarkDerive(b *testing.B) {
	for epoch := uint32(0); b.Loop(); epoch++ {
		must(Derive([32]byte{}, epoch))
	}
}

func BenchmarkSign(b *testing.B) {
	in := make([]token.Block, 16)
	for i := range in {
		in[i] = block(must(rand.Int(rand.Reader, private.N)))
	}
	for name, key := range implementations() {
		b.Run(name, func(b *testing.B) {
			for b.Loop() {
				must(key.Sign(in))
			}
			b.ReportMetric(float64(b.Elapsed().Microseconds())/float64(b.N*len(in)), "µs/token")
		})
	}
}
