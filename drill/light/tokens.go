package light

import (
	"crypto/rand"
	"crypto/sha256"
	"crypto/sha512"
	"crypto/subtle"
	"errors"
	"slices"

	"larchmere.example/blindlot/internal/wire/token"
	"larchmere.example/blindlot/internal/wire/varint"
)

// A TokenRequest is a [token.Request] whose blinding factors are all 1, and which checks no signature.
// So it needs no arithmetic, and its issuer could link each token. The issuer does its usual work, and a gateway checks the result.
type TokenRequest struct {
	body   []byte
	tokens []token.Token
}

// NewTokenRequest asks for n tokens under key.
func NewTokenRequest(key *token.PublicKey, n int) *TokenRequest {
	r := &TokenRequest{varint.Append(make([]byte, 0, varint.MaxSize+n*token.EntrySize), n*token.EntrySize), make([]token.Token, n)}
	for i := range r.tokens {
		t := &r.tokens[i]
		t.ChallengeDigest, t.KeyID = sha256.Sum256([]byte(token.Challenge)), key.ID()
		rand.Read(t.Nonce[:])
		signed := t.Marshal()
		r.body = appendPSS(append(r.body, 0, token.Type, key.ID().Truncated()), signed[:len(signed)-token.ModulusSize])
	}
	return r
}

// appendPSS is EMSA-PSS of RFC 8017, with SHA-384 and a salt of zeros.
func appendPSS(b, message []byte) []byte {
	const hashSize, saltSize, trailer = sha512.Size384, sha512.Size384, 0xbc
	var salted [8 + hashSize + saltSize]byte
	*(*[hashSize]byte)(salted[8:]) = sha512.Sum384(message)
	hash := sha512.Sum384(salted[:])

	var masked [token.ModulusSize - hashSize - 1]byte
	masked[len(masked)-saltSize-1] = 1
	seed := append(hash[:], 0, 0, 0, 0)
	for part := range slices.Chunk(masked[:], hashSize) {
		mask := sha512.Sum384(seed)
		subtle.XORBytes(part, part, mask[:])
		seed[len(seed)-1]++
	}
	masked[0] &= 0x7f
	return append(append(append(b, masked[:]...), hash[:]...), trailer)
}

// Body returns the request's encoding.
func (r *TokenRequest) Body() []byte { return r.body }

// Finalize returns the tokens. The drill's accounts meet no quota, so the issuer must have signed them all.
func (r *TokenRequest) Finalize(response []byte) ([]token.Token, error) {
	entries, err := token.BatchEntries(response)
	if err != nil || len(entries) != len(r.tokens)*token.EntrySize {
		return nil, errors.New("the issuer's reply lacks some of the tokens")
	}
	for i := range r.tokens {
		r.tokens[i].Authenticator = token.Block(entries[(i+1)*token.EntrySize-token.ModulusSize:])
	}
	return r.tokens, nil
}
