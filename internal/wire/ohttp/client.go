package ohttp

import (
	"encoding/binary"

	"larchmere.example/blindlot/internal/wire/chunk"
	"larchmere.example/blindlot/internal/wire/hpke"
	"larchmere.example/blindlot/internal/wire/stream"
)

// A RequestSealer is a stream.Codec from a binary HTTP request to its encapsulation. All
// its chunks but the last are full, so they show nothing but the request's size.
type RequestSealer struct {
	sealer   Sealer
	batcher  chunk.Batcher
	exchange exchange
}

// NewRequestSealer starts a request to the holder of a key.
func NewRequestSealer(config *KeyConfig, mode Mode) (*RequestSealer, error) {
	header := append(make([]byte, 0, prefixSize), config.ID())
	for _, id := range [...]uint16{hpke.KEMX25519, hpke.KDFSHA256, config.suite.id} {
		header = binary.BigEndian.AppendUint16(header, id)
	}
	enc, context, err := hpke.SendX25519(config.key, config.suite.id, appendInfo(make([]byte, 0, maxInfoSize), mode, header))
	if err != nil {
		return nil, err
	}
	s := &RequestSealer{sealer: Sealer{mode: mode, prefix: append(header, enc[:]...)}, exchange: exchange{mode: mode}}
	if s.sealer.cipher, err = s.exchange.start(context, config.suite, enc); err != nil {
		return nil, err
	}
	return s, nil
}

// Append implements stream.Codec.
func (s *RequestSealer) Append(dst, src []byte, end bool) (_ []byte, err error) {
	s.batcher.Feed(src, end, func(p []byte, end bool) {
		if err == nil {
			dst, err = s.sealer.Append(dst, p, end)
		}
	})
	return dst, err
}

// Response returns the opener of this request's response. The two may be used
// concurrently.
func (s *RequestSealer) Response() *ResponseOpener {
	return &ResponseOpener{exchange: s.exchange}
}

// A ResponseOpener is a stream.Codec from an encapsulated response to binary HTTP.
type ResponseOpener struct {
	exchange exchange
	nonce    []byte
	body     body
}

// Append implements stream.Codec.
func (o *ResponseOpener) Append(dst, src []byte, end bool) (_ []byte, err error) {
	if o.body.chunks.Cipher == nil {
		var full bool
		if src, full = stream.Gather(&o.nonce, src, o.exchange.suite.keySize); !full {
			return dst, chunk.Incomplete(end)
		}
		if o.body.chunks.Cipher, err = o.exchange.responseCipher(o.nonce); err != nil {
			return dst, err
		}
	}
	return o.body.open(o.exchange.mode, dst, src, end)
}
