// Package token implements Privacy Pass tokens of type 2, blind RSA (RFC 9578),
// their Authorization header (RFC 9577) and generic batch issuance
// (draft-ietf-privacypass-batched-tokens). It holds no private key: see signer.
//
// A phone calls NewRequest, posts its Body to an issuer and calls Finalize. A
// gateway calls redeem.ParseAuthorization and redeem.Verify.
package token

import (
	"crypto/sha256"
	"encoding/base64"
	"encoding/binary"

	"larchmere.example/blindlot/internal/wire/problem"
)

const (
	// Type is the token type: blind RSA with a 2048-bit key.
	Type = 0x0002
	// ModulusSize is the size of a signature, and of a blinded message.
	ModulusSize = 256
	// Size is the size of an encoded token.
	Size = inputSize + ModulusSize

	inputSize = 2 + 32 + 32 + 32
)

// Challenge is the one TokenChallenge that every token answers. It has no
// redemption context, so it cannot mark a device.
const Challenge = "\x00\x02" + "\x00\x0eissuer.invalid" + "\x00" + "\x00\x0fgateway.invalid"

var challengeDigest = sha256.Sum256([]byte(Challenge))

// A Token pays for one question.
type Token struct {
	Nonce           [32]byte
	ChallengeDigest [32]byte
	KeyID           KeyID
	Authenticator   [ModulusSize]byte
}

// Parse decodes a token. It does not verify it.
func Parse(data []byte) (Token, error) {
	if len(data) != Size || binary.BigEndian.Uint16(data) != Type {
		return Token{}, problem.New(problem.TokenInvalid, "not a Privacy Pass token of type 2")
	}
	return Token{[32]byte(data[2:]), [32]byte(data[34:]), KeyID(data[66:]), [ModulusSize]byte(data[inputSize:])}, nil
}

// input returns what is signed.
func (t Token) input() (b [inputSize]byte) {
	binary.BigEndian.PutUint16(b[:], Type)
	copy(b[2:], t.Nonce[:])
	copy(b[34:], t.ChallengeDigest[:])
	copy(b[66:], t.KeyID[:])
	return b
}

// Marshal returns the token's encoding.
func (t Token) Marshal() []byte {
	input := t.input()
	return append(append(make([]byte, 0, Size), input[:]...), t.Authenticator[:]...)
}

// Digest returns the SHA-256 of what was signed. It is the token's identity: a
// second signature over the same input is the same token.
func (t Token) Digest() [32]byte {
	input := t.input()
	return sha256.Sum256(input[:])
}

// Scheme begins the headers of RFC 9577.
const Scheme = "PrivateToken "

// Authorization returns the value of the Authorization header that spends t.
func (t Token) Authorization() string {
	return Scheme + `token="` + base64.URLEncoding.EncodeToString(t.Marshal()) + `"`
}
