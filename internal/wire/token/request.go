package token

import (
	"crypto/rand"
	"fmt"
	"math/big"

	"larchmere.example/blindlot/internal/wire/problem"
)

// A Request is a batch of blinded tokens that awaits its signatures.
//
// Post Body to RequestPath with the type BatchRequestType and the account's JWT as
// a bearer token. The reply is 200, or 206 if the quota covered only some, or a
// problem: Unauthorized, QuotaExceeded, StaleKey (the issuer's manifest lacks the
// key), Overloaded or LedgerUnavailable. A Body may be sent again, to any issuer.
type Request struct {
	key      *PublicKey
	body     []byte
	tokens   []Token
	messages []Block // what each token's signature must open to
	inverses []Block // of the blinding factors
}

// NewRequest blinds n new tokens, from 1 to MaxBatch, for key.
func NewRequest(key *PublicKey, n int) (*Request, error) {
	if n < 1 || n > MaxBatch {
		return nil, fmt.Errorf("a batch holds 1 to %d tokens, not %d", MaxBatch, n)
	}
	r := &Request{key: key, tokens: make([]Token, n), messages: make([]Block, n)}
	factors, blinded := make([]Block, n), make([]Block, n)
	for i := range r.tokens {
		t := &r.tokens[i]
		t.ChallengeDigest, t.KeyID = challengeDigest, key.id
		var salt [saltSize]byte
		rand.Read(t.Nonce[:])
		rand.Read(salt[:])
		r.messages[i], factors[i] = t.encodePSS(salt[:]), key.random()
		blinded[i] = key.n.Mul(r.messages[i], key.n.Pow65537(factors[i]))
	}
	if r.inverses = key.invertAll(factors, r.messages); r.inverses == nil {
		return nil, problem.New(problem.Malformed, "the token key's modulus has a small factor")
	}
	r.body = marshalRequest(key.id.Truncated(), blinded)
	return r, nil
}

// random returns a uniform number below the modulus.
func (k *PublicKey) random() (x Block) {
	for rand.Read(x[:]); !k.n.Above(&x); {
		rand.Read(x[:])
	}
	return x
}

// invertAll inverts every factor with a single inversion, of their product. That is slow
// and not constant-time, so a random number in the product hides them.
//
// It returns nil if a factor or a message is not coprime to the modulus: the issuer could
// see that in the blinded message, and again in the token.
func (k *PublicKey) invertAll(factors, messages []Block) []Block {
	product := k.random()
	for _, m := range messages {
		product = k.n.Mul(product, m)
	}
	inverses := make([]Block, len(factors))
	for i, f := range factors {
		inverses[i], product = product, k.n.Mul(product, f)
	}
	n := k.n.Block()
	inverse := new(big.Int).ModInverse(new(big.Int).SetBytes(product[:]), new(big.Int).SetBytes(n[:]))
	if inverse == nil {
		return nil
	}
	inverse.FillBytes(product[:])
	for i := len(factors) - 1; i >= 0; i-- {
		inverses[i], product = k.n.Mul(inverses[i], product), k.n.Mul(product, factors[i])
	}
	return inverses
}

// Body returns the request's encoding, which the caller must not change.
func (r *Request) Body() []byte { return r.body }

// Finalize unblinds and verifies the tokens in an issuer's reply, which may be
// fewer than were asked for. One bad signature rejects them all, since a bad
// token would mark its holder.
func (r *Request) Finalize(response []byte) ([]Token, error) {
	signatures, err := parseBatchResponse(response, len(r.tokens))
	if err != nil {
		return nil, err
	}
	tokens := make([]Token, 0, len(r.tokens))
	for i, blindSignature := range signatures {
		if blindSignature == nil {
			continue
		}
		t := r.tokens[i]
		t.Authenticator = r.key.n.Mul(*blindSignature, r.inverses[i])
		// Comparing with our own message also stops an issuer from choosing the salt.
		if r.key.n.Pow65537(t.Authenticator) != r.messages[i] {
			return nil, errSignature
		}
		tokens = append(tokens, t)
	}
	return tokens, nil
}
