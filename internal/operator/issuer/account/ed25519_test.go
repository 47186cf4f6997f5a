package account

import (
	"crypto/ed25519"
	"encoding/base64"
	"fmt"
	"testing"
	"time"

	"github.com/go-jose/go-jose/v4"
)

func TestEd25519VerifiesUnderEitherName(t *testing.T) {
	encode := base64.RawURLEncoding.EncodeToString
	key := ed25519.NewKeyFromSeed(make([]byte, ed25519.SeedSize))
	sign := func(key ed25519.PrivateKey, name jose.SignatureAlgorithm) string {
		claims := fmt.Appendf(nil, `{"iss": %q, "aud": %q, "sub": "ada", "exp": %d}`, DevelopmentIssuer, DevelopmentAudience, now.Unix()+1)
		signed := encode(fmt.Appendf(nil, `{"alg": %q}`, name)) + "." + encode(claims)
		return signed + "." + encode(ed25519.Sign(key, []byte(signed)))
	}
	set := func(name jose.SignatureAlgorithm) string {
		return fmt.Sprintf(`{"keys": [{"kty": "OKP", "crv": "Ed25519", "alg": %q, "x": %q}]}`, name, encode(key[ed25519.SeedSize:]))
	}
	names := []jose.SignatureAlgorithm{"EdDSA", "Ed25519"}
	for i := range 8 {
		inSet, inConfig, inJWT := names[i&1], names[i>>1&1], names[i>>2]
		if id, err := must(fromFile(t, set(inSet), inConfig)).Verify(t.Context(), sign(key, inJWT), now); id.ID != "ada" {
			t.Errorf("the set says %s, the config %s and the JWT %s: %v", inSet, inConfig, inJWT, err)
		}
	}
	v := must(fromFile(t, set("")))
	for name, bad := range map[string]string{"a stranger's key": sign(ed25519.NewKeyFromSeed(key[ed25519.SeedSize:]), "Ed25519"), "another algorithm": sign(key, "ES256")} {
		v.started = time.Time{} // so that it waits for no read
		if _, err := v.Verify(t.Context(), bad, now); err == nil {
			t.Errorf("%s was taken", name)
		}
	}
	if CheckJWKS([]byte(set("Ed9000"))) == nil {
		t.Error("a key for an unknown algorithm counts as usable")
	}
}
