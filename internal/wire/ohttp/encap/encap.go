// Package encap is the client's end of Oblivious HTTP, and what both ends share. The phone links it
// without the gateway's end, which package ohttp adds.
package encap

import (
	"crypto/hkdf"
	"crypto/hpke"
	"crypto/sha256"

	"larchmere.example/blindlot/internal/wire/chunk"
	"larchmere.example/blindlot/internal/wire/outer"
	"larchmere.example/blindlot/internal/wire/problem"
)

// A Mode says whether a message is sealed whole or in chunks.
type Mode = outer.Mode

// The modes.
const (
	Plain   = outer.Plain
	Chunked = outer.Chunked
)

// MaxPlain bounds a Plain message, which must be held whole before any of it can
// be trusted. Larger ones have to be Chunked.
const MaxPlain = 1 << 20

// Labels are the HPKE labels of each Mode.
var Labels = [...]struct{ Request, Response string }{
	Plain:   {"message/bhttp request", "message/bhttp response"},
	Chunked: {"message/bhttp chunked request", "message/bhttp chunked response"},
}

// The sizes of what a request starts with.
const (
	HeaderSize  = 7 // key ID, KEM, KDF, AEAD
	PrefixSize  = HeaderSize + PublicKeySize
	maxInfoSize = 64
)

// AppendInfo appends the HPKE info of a request with that header.
func AppendInfo(dst []byte, m Mode, header []byte) []byte {
	return append(append(append(dst, Labels[m].Request...), 0), header...)
}

// An Exchange is what a request leaves behind to key its response.
type Exchange struct {
	Mode   Mode
	Suite  *Suite
	Enc    []byte
	Secret []byte
}

// Response returns the opener of the response.
func (e Exchange) Response() *ResponseOpener { return &ResponseOpener{exchange: e} }

// start fills in the exchange from a request's HPKE context.
func (e *Exchange) start(context *hpke.Sender, s *Suite, enc []byte) error {
	secret, err := context.Export(Labels[e.Mode].Response, s.KeySize)
	if err != nil {
		return err
	}
	e.Suite, e.Enc, e.Secret = s, enc, secret
	return nil
}

func (e *Exchange) responseCipher(responseNonce []byte) (*chunk.Counter, error) {
	salt := append(append(make([]byte, 0, PublicKeySize+MaxKeySize), e.Enc...), responseNonce...)
	prk, err := hkdf.Extract(sha256.New, e.Secret, salt)
	if err != nil {
		return nil, err
	}
	key, err := hkdf.Expand(sha256.New, prk, "key", e.Suite.KeySize)
	if err != nil {
		return nil, err
	}
	nonce, err := hkdf.Expand(sha256.New, prk, "nonce", chunk.NonceSize)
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

// hold collects a Plain message, and returns it at its end.
func hold(held *[]byte, src []byte, end bool, limit int) ([]byte, error) {
	if len(*held)+len(src) > limit {
		return nil, errPlainTooLarge
	}
	if end && len(*held) == 0 {
		return src, nil
	}
	*held = append(*held, src...)
	return *held, nil
}

// A Sealer is a stream.Codec from a binary HTTP message to its encapsulation. In
// Chunked mode all that it is given leaves at once, and in Plain mode at the end.
type Sealer struct {
	mode   Mode
	prefix []byte
	cipher chunk.SealingCipher
	held   []byte
}

// NewSealer returns the sealer of a message that starts with prefix.
func NewSealer(mode Mode, prefix []byte, cipher chunk.SealingCipher) *Sealer {
	return &Sealer{mode: mode, prefix: prefix, cipher: cipher}
}

// Append implements stream.Codec.
func (s *Sealer) Append(dst, src []byte, end bool) ([]byte, error) {
	if s.mode == Chunked {
		dst, s.prefix = append(dst, s.prefix...), nil
		return chunk.Seal(dst, s.cipher, src, end), nil
	}
	whole, err := hold(&s.held, src, end, MaxPlain)
	if err != nil || !end {
		return dst, err
	}
	return s.cipher.Seal(append(dst, s.prefix...), whole, nil), nil
}

// Mode returns the message's mode.
func (s *Sealer) Mode() Mode { return s.mode }

// Discard drops what a Plain message holds so far, so that another can take its place.
func (s *Sealer) Discard() { s.held = nil }

// A Body opens what follows a message's prefix.
type Body struct {
	Chunks chunk.Opener
	held   []byte
}

// Open appends the plaintext of src to dst.
func (b *Body) Open(mode Mode, dst, src []byte, end bool) ([]byte, error) {
	if mode == Chunked {
		return b.Chunks.Append(dst, src, end)
	}
	whole, err := hold(&b.held, src, end, MaxPlain+chunk.TagSize)
	if err != nil || !end {
		return dst, err
	}
	out, err := b.Chunks.Cipher.Open(dst, whole, nil)
	if err != nil {
		return dst, chunk.ErrForged
	}
	return out, nil
}
