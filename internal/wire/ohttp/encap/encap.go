// Package encap is the client's end of Oblivious HTTP, and what both ends share. The phone links it
// without the gateway's end, which package ohttp adds.
package encap

import (
	"crypto/hkdf"
	"crypto/sha256"

	"larchmere.example/blindlot/internal/wire/chunk"
	"larchmere.example/blindlot/internal/wire/outer"
	"larchmere.example/blindlot/internal/wire/problem"
)

// MaxPlain bounds a Plain message, which must be held whole before any of it can
// be trusted. Larger ones have to be Chunked.
const MaxPlain = 1 << 20

// Labels are the HPKE labels of each Mode.
var Labels = [...]struct{ Request, Response string }{
	outer.Plain:   {"message/bhttp request", "message/bhttp response"},
	outer.Chunked: {"message/bhttp chunked request", "message/bhttp chunked response"},
}

// The sizes of what a request starts with.
const (
	HeaderSize  = 7 // key ID, KEM, KDF, AEAD
	PrefixSize  = HeaderSize + PublicKeySize
	maxInfoSize = 64
)

// AppendInfo appends the HPKE info of a request with that header.
func AppendInfo(dst []byte, m outer.Mode, header []byte) []byte {
	return append(append(append(dst, Labels[m].Request...), 0), header...)
}

// An Exchange is what a request leaves behind to key its response.
type Exchange struct {
	Mode   outer.Mode
	Suite  *Suite
	Enc    []byte
	Secret []byte
}

// Response returns the opener of the response.
func (e Exchange) Response() *ResponseOpener { return &ResponseOpener{exchange: e} }

func (e *Exchange) responseCipher(responseNonce []byte) (*chunk.Counter, error) {
	salt := append(append(make([]byte, 0, PublicKeySize+MaxKeySize), e.Enc...), responseNonce...)
	key, err := hkdf.Key(sha256.New, e.Secret, salt, "key", e.Suite.KeySize)
	if err != nil {
		return nil, err
	}
	nonce, err := hkdf.Key(sha256.New, e.Secret, salt, "nonce", chunk.NonceSize)
	if err != nil {
		return nil, err
	}
	aead, err := e.Suite.NewAEAD(key)
	if err != nil {
		return nil, err
	}
	return chunk.NewCounter(aead, nonce), nil
}

var errPlainTooLarge = problem.New(problem.TooLarge, "a message over %d bytes must use chunked OHTTP", MaxPlain)

// Hold collects a Plain message, and returns it at its end.
func Hold(held *[]byte, src []byte, end bool, limit int) ([]byte, error) {
	if len(*held)+len(src) > limit {
		return nil, errPlainTooLarge
	}
	if end && len(*held) == 0 {
		return src, nil
	}
	*held = append(*held, src...)
	return *held, nil
}

// A Body opens what follows a message's prefix.
type Body struct {
	Chunks chunk.Opener
	held   []byte
}

// Open appends the plaintext of src to dst.
func (b *Body) Open(mode outer.Mode, dst, src []byte, end bool) ([]byte, error) {
	if mode == outer.Chunked {
		return b.Chunks.Append(dst, src, end)
	}
	whole, err := Hold(&b.held, src, end, MaxPlain+chunk.TagSize)
	if err != nil || !end {
		return dst, err
	}
	out, err := b.Chunks.Cipher.Open(dst, whole, nil)
	if err != nil {
		return dst, chunk.ErrForged
	}
	return out, nil
}
