package token

import (
	"slices"

	"larchmere.example/blindlot/internal/wire/problem"
)

// Where an issuer gives the public keys of coming epochs, to a GET with no account.
// A phone uses only those that its manifest names. Issuers older than this path answer 404.
const (
	KeyListPath = "/v1/token-keys"
	KeyListType = "application/octet-stream"
	// MaxKeyListSize bounds the reply.
	MaxKeyListSize = 32 * ModulusSize
)

// ParseKeyList decodes keys that are given as their moduli, one after another.
func ParseKeyList(list []byte) ([]*PublicKey, error) {
	if len(list) > MaxKeyListSize || len(list)%ModulusSize != 0 {
		return nil, problem.New(problem.Malformed, "not a list of token keys")
	}
	var keys []*PublicKey
	for n := range slices.Chunk(list, ModulusSize) {
		key, err := NewPublicKey(Block(n))
		if err != nil {
			return nil, err
		}
		keys = append(keys, key)
	}
	return keys, nil
}
