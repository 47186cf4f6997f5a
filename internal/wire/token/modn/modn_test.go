package modn_test

import (
	"bytes"
	"math/big"
	"testing"

	"filippo.io/bigmod"

	"larchmere.example/blindlot/internal/operator/ifma"
	"larchmere.example/blindlot/internal/wire/token/modn"
)

type Block = modn.Block

func fastest(m *modn.Modulus) *modn.Modulus {
	if !ifma.Supported() {
		return m
	}
	return m.WithMultiplier(func(n *bigmod.Modulus) modn.Multiplier { return ifma.NewModulus(n) })
}

func FuzzAgainstBig(f *testing.F) {
	f.Add(bytes.Repeat([]byte{0xff}, 3*256))
	f.Add(append(make([]byte, 256), bytes.Repeat([]byte{0xfe, 0x31, 0x77}, 200)...))
	f.Fuzz(func(t *testing.T, data []byte) {
		data = append(data, make([]byte, 3*256)...)
		n, x, y := Block(data), Block(data[256:]), Block(data[512:])
		n[0] |= 0x80
		n[255] |= 1
		number := func(b Block) *big.Int { return new(big.Int).SetBytes(b[:]) }
		m, err := modn.New(n)
		if err != nil {
			t.Fatal(err)
		}
		for _, m := range []*modn.Modulus{m, fastest(m)} {
			for got, want := range map[Block]*big.Int{
				m.Mul(x, y):   new(big.Int).Mul(number(x), number(y)),
				m.Pow65537(x): new(big.Int).Exp(number(x), big.NewInt(65537), number(n)),
			} {
				if number(got).Cmp(want.Mod(want, number(n))) != 0 {
					t.Fatalf("got %x, want %x", got, want)
				}
			}
		}
	})
}
