package account

import (
	"bytes"
	"crypto/rsa"
	"encoding/base64"
	"encoding/json"
	"errors"
	"fmt"
	"slices"
	"strings"

	"github.com/go-jose/go-jose/v4"

	"larchmere.example/blindlot/internal/base/config"
)

var errNoKey = errors.New("the JWKS has no public signing key; an RSA key needs 2048 bits")

// CheckJWKS fails unless data is a key set with a key that can verify JWTs.
func CheckJWKS(data []byte) error {
	_, err := parseJWKS(data)
	return err
}

// parseJWKS returns a set's public signing keys. As RFC 7517 asks, it passes over
// keys that it does not understand.
func parseJWKS(data []byte) ([]jose.JSONWebKey, error) {
	data, err := config.Text(data)
	if err != nil {
		return nil, err
	}
	var set struct {
		Keys []json.RawMessage `json:"keys"`
	}
	if err := json.Unmarshal(data, &set); err != nil {
		return nil, fmt.Errorf("not a JWKS: %w", err)
	}
	if set.Keys == nil {
		return nil, errors.New(`not a JWKS: it has no "keys"; use the "jwks_uri" of the provider's OpenID configuration`)
	}
	var keys []jose.JSONWebKey
	for _, raw := range set.Keys {
		if k, ok := parseKey(raw); ok {
			keys = append(keys, k)
		}
	}
	if len(keys) == 0 {
		return nil, errNoKey
	}
	return keys, nil
}

// A bareKey is the members of a JWK that verifying needs. Certificates and their thumbprints are left out: they add nothing
// to a set that is trusted for where it came from, and go-jose refuses a sound key for a flaw in them, as WSO2's have.
type bareKey struct {
	Type      string `json:"kty"`
	ID        string `json:"kid,omitempty"`
	Algorithm string `json:"alg,omitempty"`
	Curve     string `json:"crv,omitempty"`
	N         number `json:"n,omitempty"`
	E         number `json:"e,omitempty"`
	X         number `json:"x,omitempty"`
	Y         number `json:"y,omitempty"`
}

// coordinateSize is the number of bytes in a coordinate of each curve.
var coordinateSize = map[string]int{"P-256": 32, "P-384": 48, "P-521": 66}

func parseKey(raw json.RawMessage) (k jose.JSONWebKey, ok bool) {
	var listed struct {
		bareKey
		Use        string   `json:"use"`
		Operations []string `json:"key_ops"`
		Private    string   `json:"d"`
	}
	if json.Unmarshal(raw, &listed) != nil || listed.Private != "" || listed.Use != "" && listed.Use != "sig" ||
		listed.Operations != nil && !slices.Contains(listed.Operations, "verify") {
		return k, false
	}
	if listed.Algorithm != "" && !slices.Contains(asymmetric, jose.SignatureAlgorithm(listed.Algorithm)) {
		return k, false // A set of only such keys is then an outage, and signs nobody out.
	}
	if size := coordinateSize[listed.Curve]; size > 0 {
		listed.X, listed.Y = listed.X.padded(size), listed.Y.padded(size)
	}
	bare, err := json.Marshal(listed.bareKey)
	if err != nil || k.UnmarshalJSON(bare) != nil || !k.IsPublic() || !k.Valid() {
		return k, false
	}
	key, isRSA := k.Key.(*rsa.PublicKey)
	return k, !isRSA || key.N.BitLen() >= 2048 // RFC 7518 forbids a shorter one, and go-jose would use it
}

// A number is read from base64 in either alphabet, with or without padding, and written as RFC 7515 asks.
type number []byte

var toURLAlphabet = strings.NewReplacer("+", "-", "/", "_", "=", "")

func (n *number) UnmarshalText(text []byte) (err error) {
	*n, err = base64.RawURLEncoding.DecodeString(toURLAlphabet.Replace(string(text)))
	return err
}

func (n number) MarshalText() ([]byte, error) { return base64.RawURLEncoding.AppendEncode(nil, n), nil }

// padded returns n in size bytes. Providers written in Java may drop leading zeros, or add one for a sign.
func (n number) padded(size int) number {
	digits := bytes.TrimLeft(n, "\x00")
	return append(make(number, max(size-len(digits), 0)), digits...)
}
