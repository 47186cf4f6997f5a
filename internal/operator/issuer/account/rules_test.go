package account

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/go-jose/go-jose/v4"
	"github.com/go-jose/go-jose/v4/jwt"

	"larchmere.example/blindlot/internal/base/config"
	"larchmere.example/blindlot/internal/wire/problem"
	"larchmere.example/blindlot/internal/wire/problem/outgoing"
)

// load reads rules as they stand in a config file.
func load(t *testing.T, m *Minter, rules string) (*Verifier, error) {
	dir := t.TempDir()
	must(0, os.WriteFile(filepath.Join(dir, "jwks.json"), must(m.JWKS()), 0o600))
	must(0, os.WriteFile(filepath.Join(dir, "accounts.json"), []byte(`{"issuer": "provider", "jwks_file": "jwks.json", `+rules+`}`), 0o600))
	var c Config
	if err := config.Load(filepath.Join(dir, "accounts.json"), &c); err != nil {
		return nil, err
	}
	return NewVerifier(c, quiet)
}

func TestRules(t *testing.T) {
	const (
		cognito  = `"audiences": ["ios", "android"], "audience_claim": "client_id", "require": {"token_use": ["access"], "scope": ["ask"]}`
		firebase = `"audience": "app", "refuse": {"/firebase/sign_in_provider": ["anonymous"]}`
		verified = `"audience": "app", "audiences": ["web"], "require": {"email_verified": [true]}`
		classes  = `"audience": "app", "classes": [{"claims": {"sub": ["canary"]}, "daily_quota": 20000},
			{"claims": {"https://app.example/plans": ["pro"], "tier": [2, 3]}, "daily_quota": 5000}]`
	)
	m := NewMinter([32]byte{1})
	signer := must(jose.NewSigner(jose.SigningKey{Algorithm: jose.EdDSA, Key: m.key}, nil))
	for _, c := range []struct {
		rules   string
		claims  map[string]any
		refusal string
		quota   uint32
	}{
		{cognito, claims{"client_id": "android", "token_use": "access", "scope": "openid ask"}, "", 0},
		{cognito, claims{"client_id": "other", "aud": "ios", "token_use": "access", "scope": "ask"}, "other-audience", 0},
		{cognito, claims{"client_id": "", "token_use": "access", "scope": "ask"}, "other-audience", 0},
		{cognito, claims{"client_id": "ios", "token_use": "id", "scope": "ask"}, "required-claim", 0},
		{cognito, claims{"client_id": "ios", "token_use": "access", "scope": "asking"}, "required-claim", 0},
		{firebase, claims{"aud": "app", "firebase": claims{"sign_in_provider": "password"}}, "", 0},
		{firebase, claims{"aud": "app", "firebase": claims{"sign_in_provider": "anonymous"}}, "refused-claim", 0},
		{verified, claims{"aud": []string{"x", "web"}, "email_verified": true}, "", 0},
		{verified, claims{"aud": "app", "email_verified": "true"}, "", 0},
		{verified, claims{"aud": "app", "email_verified": "false"}, "required-claim", 0},
		{verified, claims{"aud": "app", "email_verified": 1}, "required-claim", 0},
		{verified, claims{"aud": "app", "email_verified": []any{claims{}, []any{}}}, "required-claim", 0},
		{verified, claims{"aud": "app"}, "required-claim", 0},
		{classes, claims{"aud": "app", "sub": "canary"}, "", 20000},
		{classes, claims{"aud": "app", "https://app.example/plans": []string{"trial", "pro"}, "tier": 3}, "", 5000},
		{classes, claims{"aud": "app", "https://app.example/plans": "pro", "tier": 1}, "", 0},
	} {
		base := jwt.Claims{Issuer: "provider", Subject: "ada", Expiry: jwt.NewNumericDate(now)}
		got, err := must(load(t, m, c.rules)).Verify(t.Context(), must(jwt.Signed(signer).Claims(base).Claims(c.claims).Serialize()), now)
		refusal := ""
		if err != nil {
			refusal = outgoing.Problem(err).Detail
		}
		if refusal != c.refusal || got.DailyQuota != c.quota {
			t.Errorf("%v: got %+v, %v; want %q and a quota of %d", c.claims, got, err, c.refusal, c.quota)
		}
	}
}

func TestNoRuleFailsOpen(t *testing.T) {
	m := NewMinter([32]byte{1})
	signer := must(jose.NewSigner(jose.SigningKey{Algorithm: jose.EdDSA, Key: m.key}, nil))
	for _, c := range []struct {
		name, values, claims string
		// want has a letter for the condition in "require", in "refuse" and in a class: i for let in, c for let in to the class, r for refused.
		want string
	}{
		{"scp", `"guest"`, `"scp": "ask guest"`, "irc"},
		{"scp", `"guest"`, `"scp": ["ask", "guest"]`, "irc"},
		{"/scp", `"guest"`, `"scp": "ask\tguest"`, "irc"},
		{"scp", `"guest"`, `"scp": "ask guests"`, "rii"},
		{"scp", `"guest"`, `"scp": "ask,guest"`, "rrr"},
		{"roles", `"guest"`, `"other": 1`, "rii"},
		{"roles", `"guest"`, `"roles": null`, "rii"},
		{"roles", `"guest"`, `"roles": []`, "rii"},
		{"roles", `"guest"`, `"roles": ["former guest", "a,guest"]`, "rii"},
		{"roles", `"guest"`, `"roles": "staff, guest"`, "rrr"},
		{"roles", `"guest"`, `"roles": "[\"staff\",\"guest\"]"`, "rrr"},
		{"roles", `"guest"`, `"roles": "staff guest"`, "rri"},
		{"roles", `"Guest Users"`, `"roles": "Staff,Guest Users"`, "rrr"},
		{"roles", `"guest"`, `"roles": {"guest": true}`, "rrr"},
		{"roles", `"guest"`, `"roles": [{"name": "guest"}]`, "rrr"},
		{"roles", `"guest"`, `"roles": [["guest"]]`, "rrr"},
		{"roles", `"guest"`, `"roles": 7`, "rrr"},
		{"banned", `true`, `"banned": "True"`, "irc"},
		{"banned", `true`, `"banned": "false"`, "rii"},
		{"banned", `true`, `"banned": "yes"`, "rrr"},
		{"banned", `true`, `"banned": 1`, "rrr"},
		{"banned", `"true"`, `"banned": true`, "irc"},
		{"tier", `0`, `"tier": "0"`, "irc"},
		{"tier", `"0"`, `"tier": 2`, "rii"},
		{"uid", `"canary"`, `"uid": "108234"`, "rii"},
		{"uid", `108234567890123456789`, `"uid": "108234567890123456788"`, "rrr"},
		{"uid", `108234567890123456789`, `"uid": 108234567890123456788`, "rrr"},
		{"groups.0", `"guest"`, `"hasgroups": true`, "rrr"},
		{"a.roles", `"guest"`, `"_claim_names": {"a": "src1"}`, "rrr"},
		{"/https:~1~1app.example~1roles", `"guest"`, `"_claim_names": {"https://app.example/roles": "src1"}`, "rrr"},
		{"a.roles", `"guest"`, `"a": {"roles": ["guest"]}`, "irc"},
		{"a.roles", `"guest"`, `"a.roles": ["guest"]`, "irc"},
		{"a.app.example.roles", `"guest"`, `"a": {"app.example": {"roles": ["guest"]}}`, "irc"},
		{"ids.0.by", `"guest"`, `"ids": [{"by": "guest"}]`, "irc"},
		{"ids.by", `"guest"`, `"ids": [{"by": "guest"}]`, "rrr"},
		{"/ids/by", `"guest"`, `"ids": [{"by": "guest"}]`, "rrr"},
		{"/ids/0/by", `"guest"`, `"ids": "[{\"by\": \"guest\"}]"`, "rrr"},
		{"/ids/1/by", `"guest"`, `"ids": [{"by": "guest"}]`, "rii"},
		{"groups", `"guest"`, `"_claim_names": {"groups": "src1"}`, "rrr"},
		{"/groups", `"guest"`, `"hasgroups": true`, "rrr"},
		{"roles", `"guest"`, `"roles": ["guest"], "roles": []`, "rrr"},
	} {
		payload := fmt.Sprintf(`{"iss": "provider", "aud": "app", "sub": "ada", "exp": %d, %s}`, now.Unix(), c.claims)
		raw, got := must(must(signer.Sign([]byte(payload))).CompactSerialize()), ""
		for _, rule := range []string{`"require": %s`, `"refuse": %s`, `"classes": [{"claims": %s, "daily_quota": 5}]`} {
			v := must(load(t, m, `"audience": "app", `+fmt.Sprintf(rule, fmt.Sprintf(`{%q: [%s]}`, c.name, c.values))))
			switch who, err := v.Verify(t.Context(), raw, now); {
			case errors.Is(err, problem.Unauthorized):
				got += "r"
			case err == nil && who.DailyQuota == 5:
				got += "c"
			case err == nil:
				got += "i"
			}
		}
		if got != c.want {
			t.Errorf("%s: [%s] against %s: got %s, want %s", c.name, c.values, c.claims, got, c.want)
		}
	}
}

func TestBadRulesNameTheirKey(t *testing.T) {
	for rules, key := range map[string]string{
		`"audiences": []`:                                          "accounts.audience",
		`"audiences": [""]`:                                        "accounts.audiences",
		`"audience": "app", "require": {"a": []}`:                  "accounts.require",
		`"audience": "app", "refuse": {"a": [{}]}`:                 "accounts.refuse",
		`"audience": "app", "classes": [{"daily_quota": 5}]`:       "accounts.classes[0]",
		`"audience": "app", "classes": [{"claims": {"a": ["b"]}}]`: "accounts.classes[0]",
	} {
		if _, err := load(t, NewMinter([32]byte{1}), rules); err == nil || !strings.Contains(err.Error(), key) {
			t.Errorf("%s: %v", rules, err)
		}
	}
}
