package mont

import (
	"bytes"
	"crypto/rand"
	"math/big"
	mathrand "math/rand/v2"
	"slices"
	"testing"
)

func check(t *testing.T, m *big.Int, exponent []byte, bases ...Block) {
	t.Helper()
	var want []*big.Int
	for _, x := range bases {
		want = append(want, new(big.Int).Exp(new(big.Int).SetBytes(x[:]), new(big.Int).SetBytes(exponent), m))
	}
	for _, k := range Kernels() {
		powers := NewPower(k, m, exponent).Exp(bases)
		for i, x := range bases {
			got := new(big.Int).SetBytes(powers[i][:])
			if got.BitLen() > PowerBits || got.Mod(got, m).Cmp(want[i]) != 0 {
				t.Fatalf("%s: %x ^ %x mod %x: got %x, want %x", k.Name, x, exponent, m, powers[i], want[i])
			}
		}
	}
}

func blockOf(b []byte) (x Block) {
	copy(x[len(x)-len(b):], b)
	return x
}

func FuzzExp(f *testing.F) {
	ones := bytes.Repeat([]byte{0xff}, 3*len(Block{}))
	f.Add(ones, ones[:86], ones)
	f.Add(append([]byte{0x80}, make([]byte, MaxBits/8-1)...), ones[:86], ones)
	f.Add(ones, []byte{0, 0}, []byte{0})
	f.Add([]byte{3}, []byte{1}, []byte{0})
	f.Add(ones[:85], []byte{2}, ones[:85])
	f.Fuzz(func(t *testing.T, modulus, exponent, bases []byte) {
		m := new(big.Int).SetBytes(modulus[:min(len(modulus), MaxBits/8)])
		m.SetBit(m, 0, 1)
		if m.BitLen() < 2 || len(exponent) == 0 {
			return
		}
		blocks := []Block{blockOf(m.Bytes())}
		for x := range slices.Chunk(bases[:min(len(bases), 9*len(Block{}))], len(Block{})) {
			blocks = append(blocks, blockOf(x))
		}
		check(t, m, exponent[:min(len(exponent), 100)], blocks...)
	})
}

// awkward returns bytes that are random, or long runs of ones and zeros, which make carries travel.
func awkward(n int) []byte {
	b := make([]byte, n)
	rand.Read(b)
	if mathrand.N(2) == 0 {
		return b
	}
	fill := byte(0)
	for i := range b {
		if mathrand.N(n) < 3 {
			fill = ^fill
		}
		b[i] = fill
	}
	return b
}

func TestNumbersOfEverySizeInEveryLane(t *testing.T) {
	for size := 2; size <= MaxBits; size++ {
		m := new(big.Int).SetBytes(awkward(MaxBits / 8))
		m.Rsh(m, uint(MaxBits-size)).SetBit(m, size-1, 1).SetBit(m, 0, 1)
		bases := make([]Block, 1+size%9)
		for i := range bases {
			bases[i] = Block(awkward(len(Block{})))
		}
		check(t, m, awkward(1+size%7), bases...)
	}
}

// Every limb is as large as it can be, so each column's sum is too.
func TestNoColumnOverflows(t *testing.T) {
	for _, k := range Kernels() {
		bits := k.limbs * k.limbBits
		m, x := new(big.Int).Sub(twoTo(bits-8), big.NewInt(1)), new(big.Int).Sub(twoTo(bits-5), big.NewInt(1))
		mod := new(k.prepare(m))
		mod.scratch = k.allocate(3)
		product, squared := k.inEveryLane(x), k.inEveryLane(x)
		k.mul(mod, product, product, product)
		k.square(mod, squared)
		block := k.load(product, k.lanes-1)
		got := new(big.Int).SetBytes(block[:])
		reduced := got.Cmp(new(big.Int).Lsh(m, 1)) < 0
		got.Lsh(got, uint(bits)).Mod(got, m)
		if !reduced || !slices.Equal(squared, product) || got.Cmp(x.Exp(x, big.NewInt(2), m)) != 0 {
			t.Errorf("%s: the product is %x, and the square %x", k.Name, product, squared)
		}
	}
}

// The multiple of the modulus that AVX2 reduces by has the largest limbs too, or the largest differences between them.
func TestNoColumnOverflowsWithAnyMultipleOfTheModulus(t *testing.T) {
	for _, pattern := range []byte{0xff, 0x00, 0xf0} {
		for _, low := range []int64{1, 3, 1<<29 + 1, 1<<29 - 3} {
			m := new(big.Int).SetBytes(bytes.Repeat([]byte{0xff, 0xff, 0xff, 0xff, pattern, pattern, pattern}, 13)[:MaxBits/8])
			m.Rsh(m, 58).Lsh(m, 58).Add(m, big.NewInt(low))
			less := new(big.Int).Sub(m, big.NewInt(1))
			check(t, m, awkward(MaxBits/8), blockOf(less.Bytes()), Block(bytes.Repeat([]byte{0xff}, len(Block{}))), Block(awkward(len(Block{}))))
		}
	}
}

func BenchmarkExp(b *testing.B) {
	m, err := rand.Prime(rand.Reader, 683)
	if err != nil {
		b.Fatal(err)
	}
	for _, k := range Kernels() {
		p, bases := NewPower(k, m, awkward(86)), make([]Block, 8)
		b.Run(k.Name, func(b *testing.B) {
			for b.Loop() {
				p.Exp(bases)
			}
			b.ReportMetric(float64(b.Elapsed().Microseconds())/float64(b.N*len(bases)), "µs/number")
		})
	}
}
