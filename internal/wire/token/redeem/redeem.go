// Package redeem holds what only issuers and gateways need of package token: their end of the Authorization header, and RFC 9578's other names.
package redeem

import (
	"crypto/sha256"
	"encoding/base64"
	"strings"

	"larchmere.example/blindlot/internal/wire/problem"
	"larchmere.example/blindlot/internal/wire/token"
)

// An issuer's directory, a request for one token and its response, and the list at token.KeyListPath.
const (
	DirectoryPath = "/.well-known/private-token-issuer-directory"
	DirectoryType = "application/private-token-issuer-directory"
	RequestType   = "application/private-token-request"
	ResponseType  = "application/private-token-response"
	KeyListType   = "application/octet-stream"
)

// Authenticate is the value of the WWW-Authenticate header of a refusal. It names no
// key, since a phone takes that from the manifest alone.
var Authenticate = token.Scheme + `challenge="` + base64.URLEncoding.EncodeToString([]byte(token.Challenge)) + `"`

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

var (
	challengeDigest = sha256.Sum256([]byte(token.Challenge))
	errSignature    = problem.New(problem.TokenInvalid, "the token's signature is wrong")
)

// Verify checks that t answers token.Challenge and is signed by key. Its errors are problem.TokenInvalid.
func Verify(key *token.PublicKey, t token.Token) error {
	if t.ChallengeDigest != challengeDigest {
		return problem.New(problem.TokenInvalid, "the token answers another challenge")
	}
	return VerifySignature(key, &t)
}

// VerifySignature is Verify for a token that may answer any challenge.
func VerifySignature(key *token.PublicKey, t *token.Token) error {
	if n := key.Modulus(); t.KeyID != key.ID() || !n.Above(&t.Authenticator) || !t.EncodedIn(n.Pow65537(t.Authenticator)) {
		return errSignature
	}
	return nil
}
