package ifma

import (
	"bytes"
	"crypto/ecdh"
	"crypto/rand"
	"encoding/hex"
	"math/big"
	mathrand "math/rand/v2"
	"testing"

	"filippo.io/bigmod"
)

func needIFMA(t testing.TB) {
	if !Supported() {
		t.Skip("this processor has no AVX-512 IFMA")
	}
}

// awkward returns bytes that are random, or long runs of ones and zeros, which make
// carries travel.
func awkward(n int) []byte {
	b := make([]byte, n)
	if rand.Read(b); mathrand.N(3) == 0 {
		return b
	}
	run, fill := 1+mathrand.N(2*n), byte(-mathrand.N(2))
	for i := range b {
		if mathrand.N(run) == 0 {
			fill = ^fill
		} else {
			b[i] = fill
		}
	}
	return b
}

func fit(b []byte, n int) []byte { return append(make([]byte, n), b...)[len(b):] }

func number(b []byte) *big.Int { return new(big.Int).SetBytes(b) }

// modulus makes b odd and of full length. The arithmetic does not need a prime.
func modulus(b []byte, size int) (*bigmod.Modulus, *big.Int) {
	b = fit(b, size)
	b[0] |= 0x80
	b[size-1] |= 1
	m, _ := bigmod.NewModulus(b)
	return m, number(b)
}

func checkModulus(t *testing.T, nBytes, xBytes, yBytes []byte) {
	prepared, n := modulus(nBytes, 256)
	m, y := NewModulus(prepared), block(fit(yBytes, 256))
	for _, x := range []block{block(fit(xBytes, 256)), block(n.Bytes()), block(fit(new(big.Int).Sub(n, big.NewInt(1)).Bytes(), 256))} {
		want := new(big.Int).Mul(number(x[:]), number(y[:]))
		if got := m.Mul(&x, &y); number(got[:]).Cmp(want.Mod(want, n)) != 0 {
			t.Fatalf("%x * %x mod %x = %x", x, y, n, got)
		}
		if got := m.Pow65537(&x); number(got[:]).Cmp(want.Exp(number(x[:]), big.NewInt(65537), n)) != 0 {
			t.Fatalf("%x ^ 65537 mod %x = %x", x, n, got)
		}
	}
}

func checkX25519(t *testing.T, scalarBytes, pointBytes []byte) {
	scalar, point := [32]byte(fit(scalarBytes, 32)), [32]byte(fit(pointBytes, 32))
	private, _ := ecdh.X25519().NewPrivateKey(scalar[:])
	public, _ := ecdh.X25519().NewPublicKey(point[:])
	want, _ := private.ECDH(public) // nil for zero
	if got, err := (&exchanger{private, scalar, false}).ECDH(public); !bytes.Equal(got, want) || (err == nil) != (want != nil) {
		t.Fatalf("without IFMA, the exchange of %x and %x gives %x, %v", scalar, point, got, err)
	}
	if !Supported() {
		return
	}
	if got := X25519(&scalar, &point); !bytes.Equal(got[:], fit(want, 32)) {
		t.Fatalf("X25519(%x, %x) = %x, want %x", scalar, point, got, want)
	}
	if got, err := KeyExchanger(private).ECDH(public); !bytes.Equal(got, want) || (err == nil) != (want != nil) {
		t.Fatalf("the exchange of %x and %x gives %x, %v", scalar, point, got, err)
	}
}

func TestAgainstTheStandardLibrary(t *testing.T) {
	needIFMA(t)
	for range 200 {
		checkModulus(t, awkward(256), awkward(256), awkward(256))
	}
}

func TestX25519AgainstTheStandardLibrary(t *testing.T) {
	for range 4000 {
		checkX25519(t, awkward(32), awkward(32))
	}
}

// These are the points of low order, and the encodings from p-1 up.
func TestX25519Edges(t *testing.T) {
	for _, point := range []string{
		"e0eb7a7c3b41b8ae1656e3faf19fc46ada098deb9c32b1fd866205165f49b800",
		"5f9c95bca3508c24b1d0b1559c83ef5b04445cc4581c8e86d8224eddd09f1157",
	} {
		b, _ := hex.DecodeString(point)
		checkX25519(t, awkward(32), b)
	}
	for low := range 256 {
		checkX25519(t, awkward(32), append([]byte{byte(low)}, make([]byte, 31)...))
		checkX25519(t, awkward(32), append([]byte{byte(low)}, bytes.Repeat([]byte{0xff}, 31)...))
	}
}

// This is the iterated test of RFC 7748, section 5.2.
func TestX25519Iterated(t *testing.T) {
	needIFMA(t)
	k, u := [32]byte{9}, [32]byte{9}
	for range 1000 {
		k, u = X25519(&k, &u), k
	}
	if got := hex.EncodeToString(k[:]); got != "684cf59ba83309552800ef566f2f4d3c1c3887c49360e3875f2eb94d99532c51" {
		t.Fatal(got)
	}
}

var ones = bytes.Repeat([]byte{0xff}, 3*256)

func FuzzModulus(f *testing.F) {
	needIFMA(f)
	f.Add(ones, ones, ones)
	f.Add([]byte{}, ones, []byte{})
	f.Fuzz(checkModulus)
}

func FuzzX25519(f *testing.F) {
	needIFMA(f)
	f.Add(ones[:32], ones[:32])
	f.Fuzz(checkX25519)
}

func BenchmarkKernels(b *testing.B) {
	needIFMA(b)
	n, _ := modulus(awkward(256), 256)
	m := NewModulus(n)
	in, point := make([]block, 2), [32]byte{9}
	for name, run := range map[string]func(){
		"Mul":      func() { m.Mul(&in[0], &in[1]) },
		"Pow65537": func() { m.Pow65537(&in[0]) },
		"X25519":   func() { X25519(&point, &point) },
	} {
		b.Run(name, func(b *testing.B) {
			for b.Loop() {
				run()
			}
		})
	}
}
