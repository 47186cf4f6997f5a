package account

import (
	"crypto/ed25519"
	"encoding/json"
	"time"

	"github.com/go-jose/go-jose/v4"
	"github.com/go-jose/go-jose/v4/jwt"
)

// What a Minter's tokens claim, and so what a Config that takes them must say.
const (
	DevelopmentIssuer   = "https://accounts.invalid"
	DevelopmentAudience = "blindlot"

	developmentKeyID = "development"
)

// A Minter stands in for an app's identity provider, in development and in drills.
// It is safe for concurrent use.
type Minter struct {
	key jose.JSONWebKey
}

// NewMinter derives a Minter's EdDSA key from a secret seed.
func NewMinter(seed [32]byte) *Minter {
	return &Minter{jose.JSONWebKey{
		Key: ed25519.NewKeyFromSeed(seed[:]), KeyID: developmentKeyID, Algorithm: string(jose.EdDSA), Use: "sig",
	}}
}

// JWKS returns the key set that verifies m's tokens.
func (m *Minter) JWKS() ([]byte, error) {
	return json.Marshal(jose.JSONWebKeySet{Keys: []jose.JSONWebKey{m.key.Public()}})
}

// Mint returns an account's JWT.
func (m *Minter) Mint(subject string, expiry time.Time) (string, error) {
	signer, err := jose.NewSigner(jose.SigningKey{Algorithm: jose.EdDSA, Key: m.key}, nil)
	if err != nil {
		return "", err
	}
	return jwt.Signed(signer).Claims(jwt.Claims{
		Issuer: DevelopmentIssuer, Audience: jwt.Audience{DevelopmentAudience},
		Subject: subject, Expiry: jwt.NewNumericDate(expiry),
	}).Serialize()
}
