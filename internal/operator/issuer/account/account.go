// Package account checks the JWTs (RFC 7519) by which an app's identity provider
// vouches for its accounts, against the provider's JWKS.
package account

import (
	"context"
	"errors"
	"fmt"
	"net/url"
	"slices"
	"time"

	"github.com/go-jose/go-jose/v4"
	"github.com/go-jose/go-jose/v4/jwt"

	"larchmere.example/blindlot/internal/base/config"
	"larchmere.example/blindlot/internal/wire/problem"
)

// Config is the "accounts" section of an issuer's config.
type Config struct {
	// Issuer and Audience must match a token's iss and aud.
	Issuer   string `json:"issuer"`
	Audience string `json:"audience"`
	// Exactly one of JWKSFile and JWKSURL names the provider's keys.
	JWKSFile config.Path `json:"jwks_file,omitempty"`
	JWKSURL  string      `json:"jwks_url,omitempty"`
	// Refresh is how often the keys are read again: 5 minutes by default. A token
	// with an unknown key brings that forward.
	Refresh config.Duration `json:"refresh,omitzero"`
	// Algorithms narrows the list of signature algorithms, which by default is
	// every asymmetric one.
	Algorithms []jose.SignatureAlgorithm `json:"algorithms,omitempty"`
}

// asymmetric leaves out "none", and HMAC, under which a public key would be a secret.
var asymmetric = []jose.SignatureAlgorithm{
	jose.EdDSA, jose.ES256, jose.ES384, jose.ES512,
	jose.RS256, jose.RS384, jose.RS512, jose.PS256, jose.PS384, jose.PS512,
}

// Validate checks the section.
func (c Config) Validate() error {
	switch {
	case c.Issuer == "":
		return errors.New(`key "accounts.issuer" is missing`)
	case c.Audience == "":
		return errors.New(`key "accounts.audience" is missing`)
	case (c.JWKSFile == "") == (c.JWKSURL == ""):
		return errors.New(`give one of the keys "accounts.jwks_file" and "accounts.jwks_url"`)
	}
	if u, err := url.Parse(c.JWKSURL); c.JWKSURL != "" && (err != nil || u.Scheme != "https" || u.Host == "") {
		return errors.New(`key "accounts.jwks_url" must be an https URL`)
	}
	for _, algorithm := range c.Algorithms {
		if !slices.Contains(asymmetric, algorithm) {
			return fmt.Errorf(`key "accounts.algorithms": %q is not one of %v`, algorithm, asymmetric)
		}
	}
	return nil
}

// An ID is an account's subject.
type ID string

const (
	maxTokenSize = 8 << 10
	clockLeeway  = time.Minute
)

func unauthorized(why string) error {
	return problem.New(problem.Unauthorized, "the account token %s", why)
}

// Verify returns the account that a JWT vouches for. Its errors are
// problem.Unauthorized, or problem.Unavailable while no keys are known.
func (v *Verifier) Verify(ctx context.Context, raw string, now time.Time) (ID, error) {
	if len(raw) > maxTokenSize {
		return "", unauthorized("is too long")
	}
	parsed, err := jwt.ParseSigned(raw, v.config.Algorithms)
	if err != nil {
		return "", unauthorized("is not a JWT signed with an allowed algorithm")
	}
	header := parsed.Headers[0]
	keys, err := v.find(ctx, header)
	if err != nil {
		return "", err
	}
	var claims jwt.Claims
	if !slices.ContainsFunc(keys, func(k jose.JSONWebKey) bool { return parsed.Claims(k.Key, &claims) == nil }) {
		return "", unauthorized("is not signed by a key of the identity provider")
	}
	expected := jwt.Expected{Issuer: v.config.Issuer, AnyAudience: jwt.Audience{v.config.Audience}, Time: now}
	switch err := claims.ValidateWithLeeway(expected, clockLeeway); {
	case errors.Is(err, jwt.ErrInvalidIssuer):
		return "", unauthorized("is from another provider (iss)")
	case errors.Is(err, jwt.ErrInvalidAudience):
		return "", unauthorized("is meant for another service (aud)")
	case errors.Is(err, jwt.ErrExpired):
		return "", unauthorized("has expired")
	case err != nil:
		return "", unauthorized("is not valid yet")
	case claims.Expiry == nil:
		return "", unauthorized("has no expiry (exp)")
	case claims.Subject == "":
		return "", unauthorized("names no account (sub)")
	}
	return ID(claims.Subject), nil
}
