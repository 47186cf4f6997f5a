// Package redeem is the gateway's end of package token's Authorization header.
package redeem

import (
	"encoding/base64"
	"strings"

	"larchmere.example/blindlot/internal/wire/problem"
	"larchmere.example/blindlot/internal/wire/token"
)

// ParseAuthorization decodes the token in an Authorization header. It does not
// verify it.
func ParseAuthorization(header string) (token.Token, error) {
	if len(header) < len(token.Scheme) || !strings.EqualFold(header[:len(token.Scheme)], token.Scheme) {
		return token.Token{}, problem.New(problem.TokenInvalid, "the request has no PrivateToken authorization")
	}
	const encodedSize = token.Size / 3 * 4
	for param := range strings.SplitSeq(header[len(token.Scheme):], ",") {
		name, value, _ := strings.Cut(param, "=")
		if !strings.EqualFold(strings.TrimSpace(name), "token") {
			continue
		}
		value = strings.TrimSpace(value)
		if len(value) == encodedSize+2 && value[0] == '"' && value[encodedSize+1] == '"' {
			value = value[1 : encodedSize+1]
		}
		if len(value) != encodedSize {
			break
		}
		var data [token.Size]byte
		if n, err := base64.URLEncoding.Decode(data[:], []byte(value)); err == nil {
			return token.Parse(data[:n])
		}
		break
	}
	return token.Token{}, problem.New(problem.TokenInvalid, "the authorization holds no token of type 2 in base64url")
}
