// Package v1phone seals envelopes as the first release's phones do, for tests of the servers
// that must go on answering them. Unlike package seal it takes any plaintext and any key.
package v1phone

import (
	"crypto/hpke"
	"time"

	"larchmere.example/blindlot/internal/verify/nodeid"
	"larchmere.example/blindlot/internal/verify/view"
	"larchmere.example/blindlot/internal/wire/chunk"
	"larchmere.example/blindlot/internal/wire/envelope"
	"larchmere.example/blindlot/internal/wire/envelope/layout"
)

// A RequestSealer is a stream.Codec from a binary HTTP request to its envelope, which
// leaves whole at the end.
type RequestSealer struct {
	// Prefix is the header and the encapsulated key, and Cipher seals the chunks that follow.
	Prefix  []byte
	Cipher  *chunk.Counter
	context *hpke.Sender
	held    []byte
}

// Seal starts a request to a verified node, paid for by the token with the given digest.
func Seal(to *view.Recipient, token [32]byte, now time.Time) (*RequestSealer, error) {
	key, err := to.Key(now)
	if err != nil {
		return nil, err
	}
	return SealToKey(to.Seat(), key, token)
}

// SealToKey is Seal for a bare public key.
func SealToKey(seat nodeid.Seat, publicKey []byte, token [32]byte) (*RequestSealer, error) {
	header := envelope.Header{Version: envelope.V1, Seat: seat, KeyID: nodeid.KeyIDOf(publicKey)}
	kem, kdf, aead := layout.Suite()
	key, err := kem.NewPublicKey(publicKey)
	if err != nil {
		return nil, err
	}
	enc, context, err := hpke.NewSender(key, kdf, aead, header.Info(token))
	if err != nil {
		return nil, err
	}
	cipher, _, err := layout.RequestCipher(context)
	return &RequestSealer{Prefix: append(header.Append(nil), enc...), Cipher: cipher, context: context}, err
}

// Append implements stream.Codec.
func (s *RequestSealer) Append(dst, src []byte, end bool) ([]byte, error) {
	if !end {
		s.held = append(s.held, src...)
		return dst, nil
	}
	return layout.AppendRequestChunks(append(dst, s.Prefix...), s.Cipher, s.held, src)
}

// Response returns the opener of this request's response.
func (s *RequestSealer) Response() *ResponseOpener { return &ResponseOpener{Context: s.context} }

// A ResponseOpener is a stream.Codec from a node's sealed response to binary HTTP.
type ResponseOpener struct {
	Context envelope.Exporter
	head    []byte
	chunks  chunk.Opener
}

// Append implements stream.Codec.
func (o *ResponseOpener) Append(dst, src []byte, end bool) ([]byte, error) {
	src, full := chunk.Gather(&o.head, src, envelope.AnswerHeadSize)
	switch {
	case len(o.head) > 0 && o.head[0] != byte(envelope.V1):
		return dst, chunk.ErrForged
	case !full:
		return dst, chunk.Incomplete(end)
	case o.chunks.Cipher == nil:
		cipher, err := layout.AnswerCipher(o.Context, envelope.Nonce(o.head[1:]))
		if err != nil {
			return dst, err
		}
		o.chunks = chunk.Opener{Cipher: cipher, Unpad: layout.Unpad}
	}
	return o.chunks.Append(dst, src, end)
}
