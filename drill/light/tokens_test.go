package light

import (
	"testing"

	"larchmere.example/blindlot/internal/testkit/fabrictest"
	"larchmere.example/blindlot/internal/wire/token/issuing"
	"larchmere.example/blindlot/internal/wire/token/redeem"
)

func TestUnblindedTokensAreValidAndDistinct(t *testing.T) {
	const n = 16
	key := fabrictest.TokenKey()
	request := NewTokenRequest(key.Public(), n)
	_, messages, err := issuing.ParseRequest(request.Body(), true)
	signatures := must(key.Sign(must(messages, err)))
	if _, err := request.Finalize(issuing.MarshalBatchResponse(signatures[:n-1], n)); err == nil {
		t.Error("a reply that lacks a token was taken")
	}
	seen := map[[32]byte]bool{}
	for _, issued := range must(request.Finalize(issuing.MarshalBatchResponse(signatures, n))) {
		if seen[issued.Digest()] = true; redeem.Verify(key.Public(), issued) != nil {
			t.Error("a token is not valid")
		}
	}
	if len(seen) != n {
		t.Errorf("there are %d distinct tokens", len(seen))
	}
}
