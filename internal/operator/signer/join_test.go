package signer

import (
	"bytes"
	"math/big"
	"testing"

	"larchmere.example/blindlot/internal/wire/token"
)

func FuzzJoin(f *testing.F) {
	ones := bytes.Repeat([]byte{0xff}, token.ModulusSize)
	for _, short := range []uint8{0, 11, 15, 31} {
		f.Add(ones, ones, ones[1:], short)
		f.Add([]byte{}, ones, ones, short)
		f.Add(private.N.Bytes(), ones, private.D.Bytes(), short)
		f.Add(private.N.Bytes(), []byte{}, []byte{1}, short)
		f.Add(private.N.Bytes(), []byte{1}, []byte{1}, short)
	}
	f.Fuzz(func(t *testing.T, modulus, power, unit []byte, short uint8) {
		low := func(p []byte, size int) *big.Int { return new(big.Int).SetBytes(p[:min(len(p), size)]) }
		n, size := low(modulus, token.ModulusSize), 8*(1+int(short)%words)
		n.SetBit(n, 0, 1).SetBit(n, 8*token.ModulusSize-1, 1)
		x, y, j := low(power, size), low(unit, token.ModulusSize), newJoiner(n, 8*size)
		var s sum
		want := new(big.Int)
		for range 3 {
			j.add(&s, new(block(x)), new(j.scale(y, n)))
			want.Add(want, new(big.Int).Mul(x, y))
			y.Sub(n, y).Add(y, want).Mod(y, n)
		}
		if got := j.reduce(&s); got != block(want.Mod(want, n)) {
			t.Errorf("got %x, want %x", got, want)
		}
	})
}
