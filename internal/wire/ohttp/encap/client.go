package encap

import (
	"crypto/hpke"

	"larchmere.example/blindlot/internal/wire/chunk"
	"larchmere.example/blindlot/internal/wire/stream"
)

// A RequestSealer is a stream.Codec from a binary HTTP request to its encapsulation. All
// its chunks but the last are full, so they show nothing but the request's size.
type RequestSealer struct {
	Sealer   Sealer // which takes the full chunks
	batcher  chunk.Batcher
	exchange Exchange
}

// NewRequestSealer starts a request to the holder of a key.
func NewRequestSealer(config *KeyConfig, mode Mode) (*RequestSealer, error) {
	header := config.suite.AppendHeader(make([]byte, 0, PrefixSize), config.ID())
	enc, context, err := hpke.NewSender(config.key, KDF, config.suite.AEAD, AppendInfo(make([]byte, 0, maxInfoSize), mode, header))
	if err != nil {
		return nil, err
	}
	s := &RequestSealer{Sealer: Sealer{mode: mode, prefix: append(header, enc...), cipher: sender{context}}, exchange: Exchange{Mode: mode}}
	if err := s.exchange.start(context, config.suite, enc); err != nil {
		return nil, err
	}
	return s, nil
}

// Append implements stream.Codec.
func (s *RequestSealer) Append(dst, src []byte, end bool) (_ []byte, err error) {
	s.batcher.Feed(src, end, func(p []byte, end bool) {
		if err == nil {
			dst, err = s.Sealer.Append(dst, p, end)
		}
	})
	return dst, err
}

// Response returns the opener of this request's response. The two may be used
// concurrently.
func (s *RequestSealer) Response() *ResponseOpener { return s.exchange.Response() }

// A sender is the chunk.SealingCipher of a request.
type sender struct{ context *hpke.Sender }

func (s sender) Seal(dst, plaintext, aad []byte) []byte {
	sealed, _ := s.context.Seal(aad, plaintext) // It fails only in a suite that cannot seal.
	return append(dst, sealed...)
}

// A ResponseOpener is a stream.Codec from an encapsulated response to binary HTTP.
type ResponseOpener struct {
	exchange Exchange
	nonce    []byte
	body     Body
}

// Append implements stream.Codec.
func (o *ResponseOpener) Append(dst, src []byte, end bool) ([]byte, error) {
	if o.body.Chunks.Cipher == nil {
		var full bool
		src, full = stream.Gather(&o.nonce, src, o.exchange.Suite.KeySize)
		if !full {
			return dst, chunk.Incomplete(end)
		}
		cipher, err := o.exchange.responseCipher(o.nonce)
		if err != nil {
			return dst, err
		}
		o.body.Chunks.Cipher = cipher
	}
	return o.body.Open(o.exchange.Mode, dst, src, end)
}
