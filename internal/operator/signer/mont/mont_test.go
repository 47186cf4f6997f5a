package mont

import (
	"bytes"
	"crypto/rand"
	"math/big"
	"testing"
)

func check(t *testing.T, m *big.Int, exponent []byte, x Block) {
	t.Helper()
	block := NewPower(m, exponent).Exp(&x)
	got := new(big.Int).SetBytes(block[:])
	want := new(big.Int).Exp(new(big.Int).SetBytes(x[:]), new(big.Int).SetBytes(exponent), m)
	if got.Cmp(want) != 0 && (want.Sign() != 0 || got.Cmp(m) != 0) {
		t.Fatalf("%x ^ %x mod %x: got %x, want %x", x, exponent, m, got, want)
	}
}

func FuzzExp(f *testing.F) {
	ones := bytes.Repeat([]byte{0xff}, len(Block{}))
	f.Add(ones, ones[:86], ones)
	f.Add(append([]byte{0x80}, make([]byte, MaxBits/8-1)...), ones[:86], ones)
	f.Add(ones, []byte{0, 0}, []byte{})
	f.Add([]byte{3}, []byte{1}, []byte{})
	f.Add(ones[:85], []byte{2}, ones[:85])
	f.Fuzz(func(t *testing.T, modulus, exponent, base []byte) {
		m := new(big.Int).SetBytes(modulus[:min(len(modulus), MaxBits/8)])
		if m.SetBit(m, 0, 1); m.BitLen() < 2 || len(exponent) == 0 {
			return
		}
		var x Block
		copy(x[max(0, len(x)-len(base)):], base)
		check(t, m, exponent[:min(len(exponent), 100)], x)
	})
}

func random(n int) []byte {
	b := make([]byte, n)
	rand.Read(b)
	return b
}

func TestRandomNumbersOfEverySize(t *testing.T) {
	for size := 2; size <= MaxBits; size++ {
		m := new(big.Int).SetBytes(random(MaxBits / 8))
		m.Rsh(m, uint(MaxBits-size)).SetBit(m, size-1, 1).SetBit(m, 0, 1)
		check(t, m, random(1+size/8), Block(random(len(Block{}))))
	}
}

// Every limb is as large as it can be, so each column's sum is too.
func TestNoColumnOverflows(t *testing.T) {
	m := new(big.Int).Sub(new(big.Int).Lsh(big.NewInt(1), MaxBits), big.NewInt(1))
	p := NewPower(m, []byte{1})
	x := p.m.limbs
	x[limbs-1] = 8*x[limbs-1] + 7
	value := func(x number) *big.Int {
		b := join(&x)
		return new(big.Int).SetBytes(b[:])
	}
	product, portable, squared := x, x, x
	mul(&p.m, &product, &x, &x)
	mulPortable(&p.m, &portable, &x, &x)
	square(&p.m, &squared)
	want := new(big.Int).Exp(value(x), big.NewInt(2), m)
	got := new(big.Int).Lsh(value(product), limbs*limbBits)
	if squared != product || portable != product || got.Mod(got, m).Cmp(want) != 0 || value(product).Cmp(new(big.Int).Lsh(m, 1)) >= 0 {
		t.Errorf("the product is %x, or %x in Go, and the square %x", product, portable, squared)
	}
}

func TestTheKernelsAgreeWithGo(t *testing.T) {
	for range 2000 {
		m := new(big.Int).SetBytes(random(MaxBits / 8))
		p, in := NewPower(m.SetBit(m, 0, 1), []byte{1}), split((*Block)(random(len(Block{}))))
		x, y := in[0], p.scale[0]
		var want, wantSquare number
		mulPortable(&p.m, &want, &x, &y)
		mulPortable(&p.m, &wantSquare, &y, &y)
		mul(&p.m, &x, &x, &y)
		if square(&p.m, &y); x != want || y != wantSquare {
			t.Fatalf("modulo %x: got %x and %x, want %x and %x", m, x, y, want, wantSquare)
		}
	}
}

func BenchmarkExp(b *testing.B) {
	m, err := rand.Prime(rand.Reader, 683)
	if err != nil {
		b.Fatal(err)
	}
	p, x := NewPower(m, random(86)), Block(random(len(Block{})))
	for b.Loop() {
		p.Exp(&x)
	}
}
