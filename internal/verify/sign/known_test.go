package sign

import (
	"bytes"
	"crypto/ed25519"
	"crypto/rand"
	"crypto/sha512"
	"encoding/hex"
	"fmt"
	"slices"
	"testing"

	"filippo.io/edwards25519"
	"filippo.io/edwards25519/field"

	"larchmere.example/blindlot/internal/operator/ifma"
)

func randomScalar() *edwards25519.Scalar {
	var raw [64]byte
	rand.Read(raw[:])
	s, _ := new(edwards25519.Scalar).SetUniformBytes(raw[:])
	return s
}

// smallOrder returns the eight points whose order divides 8.
func smallOrder() []*edwards25519.Point {
	raw, _ := hex.DecodeString("c7176a703d4dd84fba3c0b760d10670f2a2053fa2c39ccc64ec7fd7792ac037a")
	generator, _ := new(edwards25519.Point).SetBytes(raw)
	points := []*edwards25519.Point{edwards25519.NewIdentityPoint()}
	for range 7 {
		points = append(points, new(edwards25519.Point).Add(points[len(points)-1], generator))
	}
	return points
}

// eachArithmetic runs a test with tables for each kind of arithmetic that this processor has.
func eachArithmetic(t *testing.T, test func(*testing.T)) {
	defer func() { useIFMA = ifma.Supported() }()
	for _, useIFMA = range slices.Compact([]bool{false, ifma.Supported()}) {
		t.Run(fmt.Sprint("IFMA=", useIFMA), test)
	}
}

func newBase() *table { return newTable(edwards25519.NewGeneratorPoint(), baseWindow) }

func judgeWith(base, negated *table, claims []Claim) []Claim {
	judge(claims, func() *table { return base }, func([32]byte) *table { return negated })
	return claims
}

func TestTablesMultiplyAsTheLibraryDoes(t *testing.T) { eachArithmetic(t, testTables) }

func testTables(t *testing.T) {
	p := new(edwards25519.Point).ScalarBaseMult(randomScalar())
	p.Add(p, smallOrder()[1])
	one, _ := new(edwards25519.Scalar).SetCanonicalBytes(append([]byte{1}, make([]byte, 31)...))
	scalars := []*edwards25519.Scalar{edwards25519.NewScalar(), one, new(edwards25519.Scalar).Negate(one)}
	for b := range 256 { // every digit in every place, and the longest carries
		s, _ := new(edwards25519.Scalar).SetCanonicalBytes(append(bytes.Repeat([]byte{byte(b)}, 31), byte(b)&15))
		scalars = append(scalars, s, randomScalar())
	}
	for _, window := range []int{keyWindow, baseWindow} {
		table, base := newTable(p, window), newBase()
		for i, s := range scalars {
			other := scalars[i/2]
			sum := []projective{new(workspace).combine(table, s, base, other)}
			makeAffine(sum, make([]field.Element, 1))
			if want := new(edwards25519.Point).VarTimeDoubleScalarBaseMult(s, p, other); sum[0].encode() != [32]byte(want.Bytes()) {
				t.Fatalf("window %d, scalars %x and %x", window, s.Bytes(), other.Bytes())
			}
		}
	}
}

// Verifiers are known to differ on keys and nonces with a part of small order,
// and on an S that is not reduced.
func TestOddSignaturesGetTheStandardVerdict(t *testing.T) { eachArithmetic(t, testOddSignatures) }

func testOddSignatures(t *testing.T) {
	base := newBase()
	order, _ := hex.DecodeString("edd3f55c1a631258d69cf7a2def9de1400000000000000000000000000000010")
	verdicts := map[bool]int{}
	for _, a := range []*edwards25519.Scalar{randomScalar(), edwards25519.NewScalar()} {
		for _, keyPart := range smallOrder() {
			key := [32]byte(new(edwards25519.Point).Add(new(edwards25519.Point).ScalarBaseMult(a), keyPart).Bytes())
			var claims []Claim
			for _, noncePart := range smallOrder() {
				r, message := randomScalar(), []byte(rand.Text())
				nonce := new(edwards25519.Point).Add(new(edwards25519.Point).ScalarBaseMult(r), noncePart).Bytes()
				digest := sha512.Sum512(slices.Concat(nonce, key[:], message))
				k, _ := new(edwards25519.Scalar).SetUniformBytes(digest[:])
				sig := Signature(slices.Concat(nonce, k.MultiplyAdd(k, a, r).Bytes()))
				unreduced := sig
				for i, carry := 0, 0; i < 32; i++ {
					carry += int(sig[32+i]) + int(order[i])
					unreduced[32+i], carry = byte(carry), carry>>8
				}
				otherSign := sig
				otherSign[31] ^= 0x80
				for _, sig := range []Signature{sig, unreduced, otherSign} {
					claims = append(claims, Claim{key, message, sig, true})
				}
			}
			for _, c := range judgeWith(base, negatedTable(key, keyWindow), claims) {
				want := ed25519.Verify(key[:], c.Message, c.Signature[:])
				if verdicts[want]++; c.Good != want || useIFMA && c.verifyInLanes(base) != want {
					t.Fatalf("key %x, signature %x: want %v", key, c.Signature, want)
				}
			}
		}
	}
	if verdicts[true] == 0 || verdicts[false] == 0 {
		t.Errorf("verdicts: %v", verdicts)
	}
}

func FuzzVerifyKnown(f *testing.F) {
	private := ed25519.NewKeyFromSeed(make([]byte, 32))
	key := [32]byte(private.Public().(ed25519.PublicKey))
	for range usesBeforeTable {
		VerifyKnown(key, nil, Signature{})
	}
	if tableFor(key) == nil {
		f.Fatal("no table was built")
	}
	useIFMA = false
	base, negated := newBase(), negatedTable(key, keyWindow)
	useIFMA = ifma.Supported()
	f.Add([]byte("message"), []byte{})
	f.Add([]byte{}, []byte{0, 1})
	f.Fuzz(func(t *testing.T, message, damage []byte) {
		good := Signature(ed25519.Sign(private, message))
		sig := good
		for i, d := range damage {
			sig[i%len(sig)] ^= d
		}
		want := ed25519.Verify(key[:], message, sig[:])
		pair := []Claim{{Key: key, Message: message, Signature: sig}, {Key: key, Message: message, Signature: good}}
		portable := judgeWith(base, negated, slices.Clone(pair))
		if Judge(pair); VerifyKnown(key, message, sig) != want || pair[0].Good != want || portable[0].Good != want {
			t.Fatalf("want %v", want)
		}
		if !pair[1].Good || !portable[1].Good {
			t.Fatal("the good signature beside it was refused")
		}
	})
}

// BenchmarkVerify takes nine keys in turn, as a phone does, and many signatures,
// so that the tables' entries are not all in the nearest cache.
func BenchmarkVerify(b *testing.B) {
	var keys [9][32]byte
	var sigs [9 * 512]Signature
	for k := range keys {
		public, private, _ := ed25519.GenerateKey(nil)
		keys[k] = [32]byte(public)
		for i := k; i < len(sigs); i += len(keys) {
			sigs[i] = Signature(ed25519.Sign(private, []byte{byte(i), byte(i >> 8)}))
		}
	}
	run := func(name string, verify func(key int, message []byte, sig Signature) bool) {
		b.Run(name, func(b *testing.B) {
			for i := 0; b.Loop(); i = (i + 1) % len(sigs) {
				if !verify(i%len(keys), []byte{byte(i), byte(i >> 8)}, sigs[i]) {
					b.Fatal("refused")
				}
			}
		})
	}
	run("standard", func(k int, message []byte, sig Signature) bool { return ed25519.Verify(keys[k][:], message, sig[:]) })
	if ifma.Supported() {
		base := newBase()
		run("lanes", func(k int, message []byte, sig Signature) bool {
			return (&Claim{Key: keys[k], Message: message, Signature: sig}).verifyInLanes(base)
		})
	}
	defer func() { useIFMA = ifma.Supported() }()
	for _, useIFMA = range slices.Compact([]bool{false, ifma.Supported()}) {
		for window := 4; window <= 8; window++ {
			base, tables := newBase(), [len(keys)]*table{}
			for k := range keys {
				tables[k] = negatedTable(keys[k], window)
			}
			run(fmt.Sprint("IFMA=", useIFMA, "/window=", window), func(k int, message []byte, sig Signature) bool {
				return judgeWith(base, tables[k], []Claim{{Key: keys[k], Message: message, Signature: sig}})[0].Good
			})
		}
	}
	b.Run("build", func(b *testing.B) {
		for b.Loop() {
			negatedTable(keys[0], keyWindow)
		}
	})
}
