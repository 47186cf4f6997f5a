package account

import (
	"crypto/ed25519"
	"slices"

	"github.com/go-jose/go-jose/v4"
)

// ed25519Name is what RFC 9864 calls EdDSA on that curve. Providers change the name and keep the key, so the two count as one.
const ed25519Name jose.SignatureAlgorithm = "Ed25519"

func isEd25519(name jose.SignatureAlgorithm) bool { return name == jose.EdDSA || name == ed25519Name }

func sameAlgorithm(a, b string) bool {
	return a == b || isEd25519(jose.SignatureAlgorithm(a)) && isEd25519(jose.SignatureAlgorithm(b))
}

// withSynonyms returns a list that has both names for Ed25519 if it had either.
func withSynonyms(names []jose.SignatureAlgorithm) []jose.SignatureAlgorithm {
	if !slices.ContainsFunc(names, isEd25519) {
		return names
	}
	return append(slices.Clip(names), jose.EdDSA, ed25519Name)
}

// verifierOf returns what go-jose needs to check a signature under k.
func verifierOf(k jose.JSONWebKey) any {
	if key, ok := k.Key.(ed25519.PublicKey); ok {
		return ed25519Verifier(key)
	}
	return k.Key
}

// An ed25519Verifier takes both names, where go-jose's own knows only EdDSA.
type ed25519Verifier ed25519.PublicKey

// VerifyPayload implements jose.OpaqueVerifier.
func (key ed25519Verifier) VerifyPayload(payload, signature []byte, name jose.SignatureAlgorithm) error {
	if !isEd25519(name) || !ed25519.Verify(ed25519.PublicKey(key), payload, signature) {
		return jose.ErrCryptoFailure
	}
	return nil
}
