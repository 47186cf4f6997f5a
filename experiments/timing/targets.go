package main

import (
	"crypto/rand"
	"crypto/subtle"
	"encoding/binary"
	"math/bits"

	"filippo.io/bigmod"
	"filippo.io/edwards25519/field"

	"larchmere.example/blindlot/experiments/hpke"
	"larchmere.example/blindlot/internal/operator/ifma"
	"larchmere.example/blindlot/internal/operator/signer"
	"larchmere.example/blindlot/internal/operator/signer/mont"
	"larchmere.example/blindlot/internal/wire/token"
)

func must[T any](v T, err error) T {
	if err != nil {
		panic(err)
	}
	return v
}

// fill makes b random, or else a copy of value, by the same steps in both cases.
// Fixed values are mostly zeros, which is where careless arithmetic takes a short cut.
func fill(b []byte, fixed bool, value ...byte) {
	rand.Read(b)
	padded, pick := make([]byte, len(b)), 0
	if copy(padded, value); fixed {
		pick = 1
	}
	subtle.ConstantTimeCopy(pick, b, padded)
}

func secret(fixed bool, value ...byte) *[32]byte {
	s := new([32]byte)
	fill(s[:], fixed, value...)
	return s
}

// block returns a number below any token key's modulus: a random one, or a fixed small one.
func block(fixed bool, small byte) *token.Block {
	b, value := new(token.Block), token.Block{len(token.Block{}) - 1: small}
	fill(b[:], fixed, value[:]...)
	b[0] &= 0x7f
	return b
}

var (
	key     = must(signer.Derive(*secret(false), 0))
	modulus = key.Public().Modulus()
	curve   = must(hpke.NewX25519Key(*secret(false)))
	peer    = curve.Public()
)

// controls have the usual mistakes, from gross to slight.
func controls() []target {
	n := modulus.Block()
	var sink field.Element
	return []target{
		{"control, square and multiply: the exponent", true, func(fixed bool) func() {
			x, base, exponent := block(false, 0), block(false, 0), secret(fixed)
			return func() {
				for i := range 64 {
					if *x = modulus.Mul(*x, *x); exponent[i/8]>>(i%8)&1 == 1 {
						*x = modulus.Mul(*x, *base)
					}
				}
			}
		}},
		{"control, X25519 that branches on 64 bits: the key", true, func(fixed bool) func() {
			s := secret(fixed)
			k := must(hpke.NewX25519Key(*s))
			return func() {
				must(k.Receive(peer, hpke.AES128GCM, nil))
				for range bits.OnesCount64(binary.BigEndian.Uint64(s[1:])) {
					sink.Multiply(&sink, &sink)
				}
			}
		}},
		{"control, Mul that subtracts only if it must: a factor", true, func(fixed bool) func() {
			x, y := block(fixed, 0), block(false, 0)
			return func() {
				if z := modulus.Mul(*x, *y); z[0] > n[0]/2 {
					for i := range z {
						y[i] = z[i] - n[i]
					}
				}
			}
		}},
	}
}

func operations() []target {
	hybrid := must(hpke.GenerateHybridKey())
	var sealed [hpke.HybridEncSize]byte
	must(hpke.SendHybrid(&sealed, hybrid.Public(), hpke.ExportOnly, nil))
	factor := must(rand.Prime(rand.Reader, 683))
	prime := must(bigmod.NewModulus(factor.Bytes()))
	list := []target{
		{"hpke.NewX25519Key: the key", false, func(fixed bool) func() {
			s := secret(fixed)
			return func() { must(hpke.NewX25519Key(*s)) }
		}},
		{"hpke.X25519Key.Receive: the key", false, func(fixed bool) func() {
			k := must(hpke.NewX25519Key(*secret(fixed)))
			return func() { must(k.Receive(peer, hpke.AES128GCM, nil)) }
		}},
		{"hpke.X25519Key.Receive: the point", false, func(fixed bool) func() {
			enc := secret(fixed, 9)
			return func() { must(curve.Receive(*enc, hpke.AES128GCM, nil)) }
		}},
		{"hpke.HybridKey.Receive: a good ciphertext, against noise", false, func(fixed bool) func() {
			enc := new([hpke.HybridEncSize]byte)
			fill(enc[:], fixed, sealed[:]...)
			return func() { must(hybrid.Receive(enc, hpke.ExportOnly, nil)) }
		}},
		{"hpke.Extract: the salt and the secret", false, func(fixed bool) func() {
			salt, s := secret(fixed), secret(fixed)
			return func() { hpke.Extract(salt[:], s[:]) }
		}},
		{"modn.Mul: a factor", false, func(fixed bool) func() {
			x, y := block(fixed, 0), block(false, 0)
			return func() { modulus.Mul(*x, *y) }
		}},
		{"modn.Pow65537: the base", false, func(fixed bool) func() {
			x := block(fixed, 1)
			return func() { modulus.Pow65537(*x) }
		}},
		{"signer.Sign: the message", false, func(fixed bool) func() {
			blinded := []token.Block{*block(fixed, 1)}
			return func() { must(key.Sign(blinded)) }
		}},
	}
	for _, kernel := range mont.Kernels() {
		list = append(list, target{"mont.Power.Exp, " + kernel.Name + ": the exponent", false, func(fixed bool) func() {
			exponent := make([]byte, prime.Size())
			fill(exponent, fixed)
			power, bases := mont.NewPower(kernel, factor, exponent), []token.Block{*block(false, 0)}
			return func() { power.Exp(bases) }
		}})
	}
	if !ifma.Supported() {
		return list
	}
	return append(list,
		target{"ifma.X25519: the key", false, func(fixed bool) func() {
			s := secret(fixed)
			return func() { ifma.X25519(s, &peer) }
		}},
	)
}
