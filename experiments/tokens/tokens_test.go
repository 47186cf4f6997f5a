package tokens

import (
	"bytes"
	"crypto/ecdh"
	"crypto/rand"
	"crypto/rsa"
	"fmt"
	"testing"

	"github.com/cloudflare/circl/blindsign/blindrsa"
	"github.com/cloudflare/circl/dh/x25519"
	"github.com/cloudflare/circl/oprf"

	"larchmere.example/blindlot/internal/operator/ifma"
	"larchmere.example/blindlot/internal/operator/signer"
	"larchmere.example/blindlot/internal/wire/token"
	"larchmere.example/blindlot/internal/wire/token/issuing"
	"larchmere.example/blindlot/internal/wire/token/redeem"
)

func must[T any](v T, err error) T {
	if err != nil {
		panic(err)
	}
	return v
}

func inputs(n int) (list [][]byte) {
	for range n {
		list = append(list, bytes.Repeat([]byte(rand.Text()), 4)[:98])
	}
	return list
}

func TestVOPRFAgreesWithCircl(t *testing.T) {
	key, theirs := NewKey(), new(oprf.PrivateKey)
	must(0, theirs.UnmarshalBinary(oprf.SuiteRistretto255, key.secret.Encode(nil)))
	r := Blind(inputs(5))
	for i, got := range must(r.Finalize(key.public, must(key.Issue(r.blinded)))) {
		want := must(oprf.NewVerifiableServer(oprf.SuiteRistretto255, theirs).FullEvaluate(r.inputs[i]))
		if !bytes.Equal(got[:], want) || got != key.Authenticator(r.inputs[i]) {
			t.Errorf("token %d: %x, want %x", i, got, want)
		}
	}
	if _, err := r.Finalize(key.public, must(NewKey().Issue(r.blinded))); err == nil {
		t.Error("a batch under another key was taken")
	}
}

// BenchmarkTokens times each step for one token, at two batch sizes.
func BenchmarkTokens(b *testing.B) {
	ours, voprf := must(signer.Derive([32]byte{}, 1)), NewKey()
	private := must(rsa.GenerateKey(rand.Reader, 2048))
	client, circl := must(blindrsa.NewClient(blindrsa.SHA384PSSDeterministic, &private.PublicKey)), blindrsa.NewSigner(private)
	for _, n := range []int{8, 32} {
		step := func(name string, calls int, run func()) {
			b.Run(fmt.Sprintf("batch=%d/%s", n, name), func(b *testing.B) {
				for b.Loop() {
					for range calls {
						run()
					}
				}
				b.ReportMetric(float64(b.Elapsed().Microseconds())/float64(b.N*n), "µs/token")
			})
		}
		request := must(token.NewRequest(ours.Public(), n))
		_, blinded, _ := issuing.ParseRequest(request.Body(), true)
		response := issuing.MarshalBatchResponse(must(ours.Sign(blinded)), n)
		finished := must(request.Finalize(response))[0]
		step("rsa/phone", 1, func() { must(token.NewRequest(ours.Public(), n)); must(request.Finalize(response)) })
		step("rsa/issuer", 1, func() { must(ours.Sign(blinded)) })
		step("rsa/gateway", n, func() { must(0, redeem.Verify(ours.Public(), finished)) })

		list := inputs(n)
		batch := Blind(list)
		evaluated := must(voprf.Issue(batch.blinded))
		step("voprf/phone", 1, func() { Blind(list); must(batch.Finalize(voprf.public, evaluated)) })
		step("voprf/issuer", 1, func() { must(voprf.Issue(batch.blinded)) })
		step("voprf/gateway", n, func() { voprf.Authenticator(list[0]) })

		message, state, _ := client.Blind(rand.Reader, list[0])
		blindSignature := must(circl.BlindSign(message))
		signature := must(client.Finalize(state, blindSignature))
		step("circl/phone", n, func() { client.Blind(rand.Reader, list[0]); must(client.Finalize(state, blindSignature)) })
		step("circl/issuer", n, func() { must(circl.BlindSign(message)) })
		step("circl/gateway", n, func() { must(0, client.Verify(list[0], signature)) })
	}
}

func BenchmarkX25519(b *testing.B) {
	key := must(ecdh.X25519().GenerateKey(rand.Reader))
	scalar, point := [32]byte(key.Bytes()), [32]byte(key.PublicKey().Bytes())
	run := func(name string, f func()) {
		b.Run(name, func(b *testing.B) {
			for b.Loop() {
				f()
			}
		})
	}
	run("stdlib", func() { must(key.ECDH(key.PublicKey())) })
	run("circl", func() { x25519.Shared(new(x25519.Key), (*x25519.Key)(&scalar), (*x25519.Key)(&point)) })
	if ifma.Supported() {
		run("ifma", func() { ifma.X25519(&scalar, &point) })
	}
}
