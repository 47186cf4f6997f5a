package signer

import (
	"encoding/binary"
	"math/big"
	"math/bits"

	"larchmere.example/blindlot/internal/wire/token"
)

const words = token.ModulusSize / 8

// A number is a token.Block in words, the lowest first.
type number [words]uint64

func numberOf(b *token.Block) (x number) {
	for i := range x {
		x[i] = binary.BigEndian.Uint64(b[len(b)-8*(i+1):])
	}
	return x
}

// A joiner adds up each share's power times its unit, modulo n and in constant time. A power is far shorter than n, so one
// short Montgomery reduction of the whole sum takes an eighth of the products that three modular multiplications would.
type joiner struct {
	n  number
	k0 uint64 // -1/n modulo 2^64
	// short is how many words hold any power. The reduction divides by one word more, which leaves the sum below 2n.
	short int
}

func newJoiner(n *big.Int, powerBits int) joiner {
	base := new(big.Int).Lsh(big.NewInt(1), 64)
	return joiner{n: numberOf((*token.Block)(n.Bytes())), k0: -new(big.Int).ModInverse(n, base).Uint64(), short: (powerBits + 63) / 64}
}

// scale returns a unit times what the reduction divides by. It does not take constant time.
func (j *joiner) scale(unit, n *big.Int) (scaled token.Block) {
	x := new(big.Int).Lsh(unit, uint(64*(j.short+1)))
	x.Mod(x, n).FillBytes(scaled[:])
	return scaled
}

// A sum has room for products of two numbers, and their carries.
type sum [2*words + 2]uint64

// addRow adds x times y, shifted up by so many words.
func (s *sum) addRow(x *number, y uint64, shift int) {
	row := (*number)(s[shift:])
	var carry uint64
	for i := range x {
		hi, lo := bits.Mul64(x[i], y)
		lo, c := bits.Add64(lo, row[i], 0)
		hi, _ = bits.Add64(hi, 0, c)
		row[i], c = bits.Add64(lo, carry, 0)
		carry, _ = bits.Add64(hi, 0, c)
	}
	for i := shift + words; i < len(s); i++ {
		s[i], carry = bits.Add64(s[i], carry, 0)
	}
}

// add adds a power times its scaled unit.
func (j *joiner) add(s *sum, power, unit *token.Block) {
	x, y := numberOf(unit), numberOf(power)
	for i := range j.short {
		s.addRow(&x, y[i], i)
	}
}

// reduce returns the signature, and uses s up.
func (j *joiner) reduce(s *sum) (signature token.Block) {
	for i := range j.short + 1 {
		s.addRow(&j.n, s[i]*j.k0, i)
	}
	x := s[j.short+1:]
	var less number
	var borrow uint64
	for i := range less {
		less[i], borrow = bits.Sub64(x[i], j.n[i], borrow)
	}
	_, borrow = bits.Sub64(x[words], 0, borrow)
	below := -borrow // all ones if x is below n already
	for i := range less {
		binary.BigEndian.PutUint64(signature[len(signature)-8*(i+1):], x[i]&below|less[i]&^below)
	}
	return signature
}
