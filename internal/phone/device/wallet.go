package device

import "slices"

const (
	// firstBatch is small because a rare user's tokens expire unused. Issuers sign eight at a time.
	firstBatch = 8
	maxBatch   = 32
	maxTokens  = 8 * maxBatch
)

// A Token is a Privacy Pass token in its wire form, and the epoch of the key that signed it.
type Token struct {
	Epoch uint32
	Bytes []byte
}

// A Wallet holds tokens that have never left the device, oldest first.
type Wallet struct {
	Tokens []Token
	// Used counts tokens taken since some last expired unused. It sizes the next batch.
	Used uint16
}

// Keep drops the tokens that are under none of the epochs given.
func (w *Wallet) Keep(epochs []uint32) {
	before := len(w.Tokens)
	w.Tokens = slices.DeleteFunc(w.Tokens, func(t Token) bool { return !slices.Contains(epochs, t.Epoch) })
	if len(w.Tokens) < before {
		w.Used = 0
	}
}

// Take removes and returns the oldest token.
func (w *Wallet) Take() (Token, bool) {
	if len(w.Tokens) == 0 {
		return Token{}, false
	}
	t := w.Tokens[0]
	w.Tokens = w.Tokens[1:]
	w.Used = min(w.Used+1, 2*maxBatch)
	return t, true
}

// Add stores new tokens.
func (w *Wallet) Add(tokens ...Token) {
	w.Tokens = append(w.Tokens, tokens...)
	w.Tokens = w.Tokens[max(0, len(w.Tokens)-maxTokens):]
}

// Batch is how many tokens to ask for next: more, the more this device has shown that it uses.
func (w *Wallet) Batch() int { return min(firstBatch*(1+int(w.Used)/16), maxBatch) }

// Low reports whether it is time to refill.
func (w *Wallet) Low() bool { return len(w.Tokens) <= w.Batch()/8 }
