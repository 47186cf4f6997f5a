package token

import (
	"crypto/rand"
	"crypto/sha3"
	"errors"
	"fmt"
	"io"
	"math/big"
	"slices"

	"larchmere.example/blindlot/internal/wire/problem"
	"larchmere.example/blindlot/internal/wire/varint"
)

// A Request is a batch of blinded tokens that awaits its signatures.
//
// Post Body to RequestPath with the type BatchRequestType and the account's JWT as
// a bearer token. The reply is 200, or 206 if the quota covered only some, or a
// problem: Unauthorized, QuotaExceeded, StaleKey (the issuer's manifest lacks the
// key), Overloaded or LedgerUnavailable. A Body may be sent again, to any issuer.
type Request struct {
	body    []byte
	entries []entry
}

// An entry is one token of a Request.
type entry struct {
	key     *PublicKey
	token   Token
	message Block // what the token's signature must open to
	inverse Block // of the blinding factor
}

// An Order asks for Count tokens under one key.
type Order struct {
	Key   *PublicKey
	Count int
	// Tag begins each token's nonce, unless it is zero. It names the region that may accept the token.
	Tag [8]byte
}

// NewRequest blinds n new tokens, from 1 to MaxBatch, for key.
func NewRequest(key *PublicKey, n int) (*Request, error) {
	return NewMixedRequest(Order{Key: key, Count: n})
}

// NewMixedRequest blinds new tokens for several keys, up to MaxBatch in all. An issuer
// that signs only some signs the first, so the most urgent order goes first. Each
// token's KeyID says which order it fills.
func NewMixedRequest(orders ...Order) (*Request, error) { return newRequest(rand.Reader, orders) }

// SeededRequest is NewMixedRequest for a request that a later process can make again, from the same seed and orders.
// The seed is as secret as the tokens, and must serve no other orders.
func SeededRequest(seed [32]byte, orders ...Order) (*Request, error) {
	random := sha3.NewSHAKE256()
	_, _ = random.Write(append([]byte("blindlot token request v1\n"), seed[:]...)) // it cannot fail
	return newRequest(random, orders)
}

// newRequest takes a source of randomness that never fails or reads short.
func newRequest(random io.Reader, orders []Order) (*Request, error) {
	if len(orders) == 0 {
		return nil, errors.New("a batch holds at least one token")
	}
	r := &Request{}
	for i, o := range orders {
		if o.Count < 1 || o.Count > MaxBatch-len(r.entries) {
			return nil, fmt.Errorf("a batch holds 1 to %d tokens, and has no room for %d", MaxBatch, o.Count)
		}
		if slices.ContainsFunc(orders[:i], func(other Order) bool { return other.Key.id.Truncated() == o.Key.id.Truncated() }) {
			return nil, problem.New(problem.Malformed, "two token keys of one batch have the same truncated ID")
		}
		if err := r.blind(random, o.Key, o.Count, o.Tag); err != nil {
			return nil, err
		}
	}
	r.body = append(varint.Append(nil, len(r.body)), r.body...)
	return r, nil
}

// blind adds n entries under key, and their blinded messages to the body.
func (r *Request) blind(random io.Reader, key *PublicKey, n int, tag [8]byte) error {
	tokens := make([]Token, n)
	messages, factors := make([]Block, n), make([]Block, n)
	for i := range tokens {
		t := &tokens[i]
		t.ChallengeDigest, t.KeyID = challengeDigest, key.id
		var salt [saltSize]byte
		if _, _ = random.Read(t.Nonce[:]); tag != [8]byte{} {
			copy(t.Nonce[:], tag[:])
		}
		_, _ = random.Read(salt[:])
		messages[i], factors[i] = t.encodePSS(salt[:]), key.random(random)
		blinded := key.n.Mul(messages[i], key.n.Pow65537(factors[i]))
		r.body = append(append(r.body, 0, Type, key.id.Truncated()), blinded[:]...)
	}
	inverses := key.invertAll(factors, messages)
	if inverses == nil {
		return problem.New(problem.Malformed, "the token key's modulus has a small factor")
	}
	r.entries = slices.Grow(r.entries, n)
	for i, t := range tokens {
		r.entries = append(r.entries, entry{key, t, messages[i], inverses[i]})
	}
	return nil
}

// random returns a uniform number below the modulus.
func (k *PublicKey) random(random io.Reader) (x Block) {
	for _, _ = random.Read(x[:]); !k.n.Above(&x); {
		_, _ = random.Read(x[:])
	}
	return x
}

// invertAll inverts every factor with a single inversion, of their product. That is slow
// and not constant-time, so a random number in the product hides them.
//
// It returns nil if a factor or a message is not coprime to the modulus: the issuer could
// see that in the blinded message, and again in the token.
func (k *PublicKey) invertAll(factors, messages []Block) []Block {
	product := k.random(rand.Reader)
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
	signatures, err := parseBatchResponse(response, len(r.entries))
	if err != nil {
		return nil, err
	}
	tokens := make([]Token, 0, len(r.entries))
	for i, blindSignature := range signatures {
		if blindSignature == nil {
			continue
		}
		e := &r.entries[i]
		t := e.token
		t.Authenticator = e.key.n.Mul(*blindSignature, e.inverse)
		// Comparing with our own message also stops an issuer from choosing the salt.
		if e.key.n.Pow65537(t.Authenticator) != e.message {
			return nil, problem.New(problem.TokenInvalid, "the token's signature is wrong")
		}
		tokens = append(tokens, t)
	}
	return tokens, nil
}
