package token_test

import (
	"bytes"
	"crypto/rsa"
	"crypto/x509"
	"encoding/pem"
	"errors"
	"slices"
	"strings"
	"testing"

	"larchmere.example/blindlot/internal/operator/signer"
	"larchmere.example/blindlot/internal/testkit/vectors"
	"larchmere.example/blindlot/internal/wire/problem"
	"larchmere.example/blindlot/internal/wire/token"
	"larchmere.example/blindlot/internal/wire/token/issuing"
	"larchmere.example/blindlot/internal/wire/token/redeem"
	"larchmere.example/blindlot/internal/wire/varint"
)

func must[T any](v T, err error) T {
	if err != nil {
		panic(err)
	}
	return v
}

var testKey = must(signer.Derive([32]byte{1}, 1))

type issuance struct {
	Type     string
	SkS, PkS vectors.Hex
	Request  vectors.Hex `json:"token_request"`
	Response vectors.Hex `json:"token_response"`
	Token    vectors.Hex
}

func (v issuance) key() *signer.Key {
	block, _ := pem.Decode(v.SkS)
	return must(signer.New(must(x509.ParsePKCS8PrivateKey(block.Bytes)).(*rsa.PrivateKey).Primes))
}

func TestVectors(t *testing.T) {
	var cases []issuance
	vectors.Load(t, "rfc9578-type2-blind-rsa.json", &cases)
	for i, v := range cases {
		key, public := v.key(), must(token.ParsePublicKey(v.PkS))
		id, blinded, err := issuing.ParseRequest(v.Request, false)
		if err != nil || id != public.ID().Truncated() || !bytes.Equal(key.Public().Bytes(), v.PkS) {
			t.Fatalf("case %d: key %#x, %v", i, id, err)
		}
		if got := must(key.Sign(blinded))[0]; !bytes.Equal(got[:], v.Response) {
			t.Errorf("case %d: signed %x", i, got)
		}
		tok := must(token.Parse(v.Token))
		if err := redeem.VerifySignature(public, &tok); err != nil || !bytes.Equal(tok.Marshal(), v.Token) {
			t.Errorf("case %d: %v", i, err)
		}
		if redeem.Verify(public, tok) == nil {
			t.Errorf("case %d: a token for another challenge verified", i)
		}
	}
}

func TestBatchVectors(t *testing.T) {
	var cases []struct {
		issuance
		Issuance []issuance
	}
	vectors.Load(t, "batched-tokens-generic-draft06.json", &cases)
	signed := 0
	for i, v := range cases {
		_, blinded, err := issuing.ParseRequest(v.Request, true)
		if slices.ContainsFunc(v.Issuance, func(e issuance) bool { return e.Type != "0002" || !bytes.Equal(e.PkS, v.Issuance[0].PkS) }) {
			if err == nil {
				t.Errorf("case %d: took other types or mixed keys", i)
			}
			continue
		}
		if got := issuing.MarshalBatchResponse(must(v.Issuance[0].key().Sign(must(blinded, err))), len(blinded)); !bytes.Equal(got, v.Response) {
			t.Errorf("case %d: response %x", i, got)
		}
		signed++
	}
	if signed == 0 {
		t.Error("no case of type 2")
	}
}

func answer(r *token.Request, key *signer.Key, granted int) []byte {
	_, blinded, err := issuing.ParseRequest(r.Body(), true)
	return issuing.MarshalBatchResponse(must(key.Sign(must(blinded, err)[:granted])), len(blinded))
}

func TestIssuance(t *testing.T) {
	for _, c := range [][2]int{{1, 1}, {9, 9}, {9, 4}, {3, 0}, {token.MaxBatch, 33}} {
		r := must(token.NewRequest(testKey.Public(), c[0]))
		tokens := must(r.Finalize(answer(r, testKey, c[1])))
		digests := map[[32]byte]bool{}
		for _, tok := range tokens {
			if err := redeem.Verify(testKey.Public(), must(redeem.ParseAuthorization(tok.Authorization()))); err != nil {
				t.Error(err)
			}
			digests[tok.Digest()] = true
		}
		if len(digests) != c[1] {
			t.Errorf("%d of %d granted gave %d tokens", c[1], c[0], len(digests))
		}
	}
}

func TestOneBatchServesSeveralKeys(t *testing.T) {
	other := must(signer.Derive([32]byte{1}, 2))
	listed := must(token.ParseKeyList(issuing.MarshalKeyList([]*token.PublicKey{testKey.Public(), other.Public()})))
	r := must(token.NewMixedRequest(token.Order{Key: listed[0], Count: 3}, token.Order{Key: listed[1], Count: 2}))
	runs := must(issuing.ParseRuns(r.Body(), true))
	signatures := slices.Concat(must(testKey.Sign(runs[0].Blinded)), must(other.Sign(runs[1].Blinded[:1])))
	tokens := must(r.Finalize(issuing.MarshalBatchResponse(signatures, 5)))
	if len(tokens) != 4 || redeem.Verify(testKey.Public(), tokens[2]) != nil || redeem.Verify(other.Public(), tokens[3]) != nil {
		t.Errorf("got %d tokens, or some under the wrong key", len(tokens))
	}
	if _, err := issuing.ParseRuns(marshalRequest(runs[0], runs[1], runs[0]), true); err == nil {
		t.Error("a request that goes back to a key was accepted")
	}
	if _, err := token.NewMixedRequest(token.Order{Key: listed[0], Count: token.MaxBatch}, token.Order{Key: listed[1], Count: 1}); err == nil {
		t.Error("a batch over the limit was made")
	}
}

func FuzzParseKeyList(f *testing.F) {
	f.Add(issuing.MarshalKeyList([]*token.PublicKey{testKey.Public()}))
	f.Fuzz(func(t *testing.T, data []byte) {
		if keys, err := token.ParseKeyList(data); err == nil && !bytes.Equal(issuing.MarshalKeyList(keys), data) {
			t.Fatal("the list encodes differently")
		}
	})
}

// An issuer must not be able to hand one phone a token that will stand out.
func TestOneBadSignatureSpoilsTheBatch(t *testing.T) {
	r := must(token.NewRequest(testKey.Public(), 3))
	good := answer(r, testKey, 3)
	for i := 0; i < len(good); i += 37 {
		bad := bytes.Clone(good)
		bad[i] ^= 2
		for _, response := range [][]byte{bad, good[:i]} {
			if tokens, err := r.Finalize(response); err == nil || len(tokens) > 0 {
				t.Fatalf("damage at %d gave %d tokens", i, len(tokens))
			}
		}
	}
}

func TestEveryBitOfATokenCounts(t *testing.T) {
	good := must(testKey.Mint(1))[0].Marshal()
	for i := range 8 * len(good) {
		bad := bytes.Clone(good)
		bad[i/8] ^= 1 << (i % 8)
		tok, err := token.Parse(bad)
		if err == nil {
			err = redeem.Verify(testKey.Public(), tok)
		}
		if !errors.Is(err, problem.TokenInvalid) {
			t.Fatalf("bit %d: %v", i, err)
		}
	}
}

func TestAuthorizationForms(t *testing.T) {
	tok := must(testKey.Mint(1))[0]
	value := strings.Split(tok.Authorization(), `"`)[1]
	for header, ok := range map[string]bool{
		"PrivateToken token=" + value:                 true,
		`privatetoken a="b", Token = "` + value + `"`: true,
		"Bearer token=" + value:                       false,
		"PrivateToken token=" + value[4:]:             false,
		"PrivateToken":                                false,
	} {
		if got, err := redeem.ParseAuthorization(header); ok != (err == nil && got == tok) {
			t.Errorf("%.30s: %v", header, err)
		}
	}
}

func FuzzParseAuthorization(f *testing.F) {
	f.Add(must(testKey.Mint(1))[0].Authorization())
	f.Fuzz(func(t *testing.T, header string) {
		if tok, err := redeem.ParseAuthorization(header); err == nil && !strings.Contains(header, strings.Split(tok.Authorization(), `"`)[1]) {
			t.Fatalf("parsed as %s", tok.Authorization())
		}
	})
}

func FuzzParsePublicKey(f *testing.F) {
	f.Add(testKey.Public().Bytes())
	f.Fuzz(func(t *testing.T, data []byte) {
		if k, err := token.ParsePublicKey(data); err == nil && !bytes.Equal(k.Bytes(), data) {
			t.Fatalf("parsed as %x", k.Bytes())
		}
	})
}

func FuzzParseRequest(f *testing.F) {
	body := must(token.NewRequest(testKey.Public(), 1)).Body()
	f.Add(body, true)
	f.Add(body[2:], false)
	f.Fuzz(func(t *testing.T, data []byte, batch bool) {
		runs, err := issuing.ParseRuns(data, batch)
		if err != nil {
			return
		}
		again := marshalRequest(runs...)
		if !batch {
			again = again[2:]
		}
		if !bytes.Equal(again, data) {
			t.Fatalf("encodes again as %x", again)
		}
	})
}

func FuzzFinalize(f *testing.F) {
	r := must(token.NewRequest(testKey.Public(), 2))
	f.Add(answer(r, testKey, 1))
	f.Add(answer(r, testKey, 2))
	f.Fuzz(func(t *testing.T, data []byte) {
		tokens, _ := r.Finalize(data)
		for _, tok := range tokens {
			if err := redeem.Verify(testKey.Public(), tok); err != nil {
				t.Fatal(err)
			}
		}
	})
}

// BenchmarkToken gives the cost of each step for one token, in batches of 16.
func BenchmarkToken(b *testing.B) {
	const batch = 16
	r := must(token.NewRequest(testKey.Public(), batch))
	_, blinded, _ := issuing.ParseRequest(r.Body(), true)
	response := answer(r, testKey, batch)
	tokens := must(r.Finalize(response))
	step := func(name string, run func()) {
		b.Run(name, func(b *testing.B) {
			for b.Loop() {
				run()
			}
			b.ReportMetric(float64(b.Elapsed().Microseconds())/float64(b.N*batch), "µs/token")
		})
	}
	step("blind", func() { must(token.NewRequest(testKey.Public(), batch)) })
	step("sign", func() { must(testKey.Sign(blinded)) })
	step("finalize", func() { must(r.Finalize(response)) })
	step("verify", func() {
		for _, tok := range tokens {
			must(0, redeem.Verify(testKey.Public(), tok))
		}
	})
}

func marshalRequest(runs ...issuing.Run) []byte {
	size := 0
	for _, run := range runs {
		size += len(run.Blinded) * token.EntrySize
	}
	body := varint.Append(make([]byte, 0, varint.MaxSize+size), size)
	for _, run := range runs {
		for i := range run.Blinded {
			body = append(append(body, 0, token.Type, run.Key), run.Blinded[i][:]...)
		}
	}
	return body
}
