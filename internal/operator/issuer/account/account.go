package account

import (
	"context"
	"errors"
	"fmt"
	"net/url"
	"slices"
	"time"

	"github.com/go-jose/go-jose/v4"
	"github.com/go-jose/go-jose/v4/json"
	"github.com/go-jose/go-jose/v4/jwt"

	"larchmere.example/blindlot/internal/base/config"
	"larchmere.example/blindlot/internal/wire/problem"
	"larchmere.example/blindlot/internal/wire/problem/outgoing"
	"larchmere.example/blindlot/internal/wire/token"
)

// Config is the "accounts" section of an issuer's config.
type Config struct {
	// Issuer must match a token's iss.
	Issuer string `json:"issuer"`
	Rules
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
	jose.EdDSA, ed25519Name, jose.ES256, jose.ES384, jose.ES512,
	jose.RS256, jose.RS384, jose.RS512, jose.PS256, jose.PS384, jose.PS512,
}

// Validate checks the section.
func (c Config) Validate() error {
	switch {
	case c.Issuer == "":
		return errors.New(`key "accounts.issuer" is missing`)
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
	return c.Rules.Validate()
}

// An ID is an account's subject.
type ID string

// An Account is whom a JWT vouches for.
type Account struct {
	ID ID
	// DailyQuota is that of the account's class, or zero if it is in none.
	DailyQuota uint32
}

const clockLeeway = time.Minute

// unauthorized is a refusal whose detail is one of a few fixed reasons, fit for a metric's label.
func unauthorized(reason string) error { return problem.New(problem.Unauthorized, "%s", reason) }

// Expired reports whether Verify refused a token for its age.
func Expired(err error) bool {
	return errors.Is(err, problem.Unauthorized) && outgoing.Problem(err).Detail == "expired"
}

// Verify returns the account that a JWT vouches for. Its errors are problem.Unauthorized,
// with the reason as their detail, or problem.Unavailable if the provider's keys are needed and cannot be read.
func (v *Verifier) Verify(ctx context.Context, raw string, now time.Time) (Account, error) {
	if len(raw) > token.MaxAccountToken {
		return Account{}, unauthorized("too-long")
	}
	parsed, err := jose.ParseSignedCompact(raw, v.config.Algorithms)
	if err != nil {
		return Account{}, unauthorized("malformed-or-other-algorithm")
	}
	var payload []byte
	err = v.authenticate(ctx, raw, parsed.Signatures[0].Header, func(k jose.JSONWebKey) bool {
		var err error
		payload, err = parsed.Verify(verifierOf(k))
		return err == nil
	})
	if err != nil {
		return Account{}, err
	}
	// This package of JSON refuses a claim that is there twice, and tells "SUB" from "sub".
	var all claims
	var registered struct {
		jwt.Claims
		// The rules judge "aud", and nothing reads "jti". Neither is held to a type here.
		Audience any `json:"aud"`
		ID       any `json:"jti"`
	}
	if json.Unmarshal(payload, &registered) != nil || json.Unmarshal(payload, &all) != nil {
		return Account{}, unauthorized("malformed-claims")
	}
	switch err := registered.ValidateWithLeeway(jwt.Expected{Issuer: v.config.Issuer, Time: now}, clockLeeway); {
	case errors.Is(err, jwt.ErrInvalidIssuer):
		return Account{}, unauthorized("other-issuer")
	case errors.Is(err, jwt.ErrExpired):
		return Account{}, unauthorized("expired")
	case err != nil:
		return Account{}, unauthorized("not-yet-valid")
	case registered.Expiry == nil:
		return Account{}, unauthorized("no-expiry")
	case registered.Subject == "":
		return Account{}, unauthorized("no-subject")
	}
	quota, err := v.config.apply(all)
	if err != nil {
		return Account{}, err
	}
	return Account{ID(registered.Subject), quota}, nil
}
