package account

import (
	"cmp"
	"errors"
	"fmt"
	"maps"
	"slices"
	"strconv"
	"strings"
)

// Rules say which of a provider's accounts get tokens, and how many.
type Rules struct {
	// A JWT must be meant for Audience, or for one of Audiences.
	Audience  string   `json:"audience,omitempty"`
	Audiences []string `json:"audiences,omitempty"`
	// AudienceClaim is the claim that says whom a JWT is meant for: "aud" by default.
	// The access tokens of Amazon Cognito have "client_id".
	AudienceClaim string `json:"audience_claim,omitempty"`
	// A JWT must meet every condition in Require, and none in Refuse.
	Require Conditions `json:"require,omitempty"`
	Refuse  Conditions `json:"refuse,omitempty"`
	// Classes give some accounts a quota of their own. The first that matches counts.
	Classes []Class `json:"classes,omitempty"`
}

// A Class is the accounts whose JWTs meet every one of some conditions.
type Class struct {
	Claims     Conditions `json:"claims"`
	DailyQuota uint32     `json:"daily_quota"`
}

// Conditions list, for each claim, the strings, numbers or booleans that meet its condition.
// A claim that is a list, or an OAuth "scope", meets it if any of its members does. A nested
// claim is named by a JSON Pointer (RFC 6901), such as "/firebase/sign_in_provider".
type Conditions map[string][]any

// Validate checks the rules, as keys of the "accounts" section.
func (r Rules) Validate() error {
	if r.Audience == "" && len(r.Audiences) == 0 {
		return errors.New(`key "accounts.audience" is missing`)
	}
	if slices.Contains(r.Audiences, "") {
		return errors.New(`key "accounts.audiences" holds an empty name`)
	}
	err := errors.Join(r.Require.validate("accounts.require"), r.Refuse.validate("accounts.refuse"))
	for i, class := range r.Classes {
		key := fmt.Sprintf("accounts.classes[%d]", i)
		if len(class.Claims) == 0 || class.DailyQuota == 0 {
			err = errors.Join(err, fmt.Errorf(`key %q needs "claims" and a "daily_quota" above zero`, key))
		}
		err = errors.Join(err, class.Claims.validate(key+".claims"))
	}
	return err
}

func (c Conditions) validate(key string) error {
	for _, claim := range slices.Sorted(maps.Keys(c)) {
		if len(c[claim]) == 0 || slices.ContainsFunc(c[claim], func(v any) bool { return !isScalar(v) }) {
			return fmt.Errorf(`key %q: the claim %q needs a list of strings, numbers or booleans`, key, claim)
		}
	}
	return nil
}

func isScalar(v any) bool {
	switch v.(type) {
	case string, float64, bool:
		return true
	}
	return false
}

// apply returns the quota of the account's class, or zero if it is in none.
func (r Rules) apply(c claims) (dailyQuota uint32, err error) {
	var audiences []any
	for _, audience := range append([]string{r.Audience}, r.Audiences...) {
		if audience != "" {
			audiences = append(audiences, audience)
		}
	}
	switch {
	case !c.meet(cmp.Or(r.AudienceClaim, "aud"), audiences):
		return 0, unauthorized("other-audience")
	case c.countMet(r.Require) < len(r.Require):
		return 0, unauthorized("required-claim")
	case c.countMet(r.Refuse) > 0:
		return 0, unauthorized("refused-claim")
	}
	for _, class := range r.Classes {
		if c.countMet(class.Claims) == len(class.Claims) {
			return class.DailyQuota, nil
		}
	}
	return 0, nil
}

// claims is the payload of a verified JWT.
type claims map[string]any

func (c claims) countMet(conditions Conditions) (met int) {
	for name, values := range conditions {
		if c.meet(name, values) {
			met++
		}
	}
	return met
}

func (c claims) meet(name string, values []any) bool {
	return slices.ContainsFunc(c.members(name), func(member any) bool { return isScalar(member) && slices.Contains(values, member) })
}

var unescapePointer = strings.NewReplacer("~1", "/", "~0", "~")

// stepInto takes one step of a JSON Pointer (RFC 6901), and returns nil if there is no such member.
func stepInto(value any, step string) any {
	if list, ok := value.([]any); ok {
		if i, err := strconv.Atoi(step); err == nil && i >= 0 && i < len(list) {
			return list[i]
		}
	}
	object, _ := value.(map[string]any)
	return object[unescapePointer.Replace(step)]
}

// members returns a claim's value, or the members of one that has several.
func (c claims) members(name string) (members []any) {
	value := c[name]
	if pointer, nested := strings.CutPrefix(name, "/"); nested {
		value = map[string]any(c)
		for step := range strings.SplitSeq(pointer, "/") {
			value = stepInto(value, step)
		}
	}
	if list, ok := value.([]any); ok {
		return list
	}
	if scopes, ok := value.(string); ok && name == "scope" {
		for scope := range strings.FieldsSeq(scopes) {
			members = append(members, scope)
		}
		return members
	}
	return []any{value}
}
