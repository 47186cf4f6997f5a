package wallet

import (
	"testing"

	"larchmere.example/blindlot/internal/phone/device"
)

func TestAFullWalletKeepsTheTokensThatItHas(t *testing.T) {
	var w device.Wallet
	for range device.MaxTokens {
		Put(&w, device.Token{Epoch: 1, Bytes: []byte("old")})
	}
	Put(&w, device.Token{Epoch: 1, Bytes: []byte("new")}, device.Token{Epoch: 2, Bytes: []byte("new")})
	if last := w.Tokens[len(w.Tokens)-1]; len(w.Tokens) != device.MaxTokens || string(last.Bytes) != "old" {
		t.Errorf("it holds %d tokens, and the last is %q", len(w.Tokens), last.Bytes)
	}
}
