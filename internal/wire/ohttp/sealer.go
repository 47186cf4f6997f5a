package ohttp

import (
	"larchmere.example/blindlot/internal/wire/chunk"
	"larchmere.example/blindlot/internal/wire/ohttp/encap"
)

// A Sealer is a stream.Codec from a binary HTTP message to its encapsulation. In
// Chunked mode all that it is given leaves at once, and in Plain mode at the end.
type Sealer struct {
	mode   Mode
	prefix []byte
	cipher chunk.SealingCipher
	held   []byte
}

// Append implements stream.Codec.
func (s *Sealer) Append(dst, src []byte, end bool) ([]byte, error) {
	if s.mode == Chunked {
		dst, s.prefix = append(dst, s.prefix...), nil
		return chunk.Seal(dst, s.cipher, src, end), nil
	}
	whole, err := encap.Hold(&s.held, src, end, MaxPlain)
	if err != nil || !end {
		return dst, err
	}
	return s.cipher.Seal(append(dst, s.prefix...), whole, nil), nil
}

// Mode returns the message's mode.
func (s *Sealer) Mode() Mode { return s.mode }

// Discard drops what a Plain message holds so far, so that another can take its place.
func (s *Sealer) Discard() { s.held = nil }

// A RequestSealer is a stream.Codec from a binary HTTP request to its encapsulation. All
// its chunks but the last are full, so they show nothing but the request's size.
type RequestSealer struct {
	Sealer   Sealer // which takes the full chunks
	batcher  batcher
	exchange encap.Exchange
}

// NewRequestSealer starts a request to the holder of a key. A phone, which has its request whole, calls encap.Seal.
func NewRequestSealer(config *KeyConfig, mode Mode) (*RequestSealer, error) {
	prefix, cipher, exchange, err := encap.Start(config, mode)
	if err != nil {
		return nil, err
	}
	return &RequestSealer{Sealer: Sealer{mode: mode, prefix: prefix, cipher: cipher}, exchange: exchange}, nil
}

// Append implements stream.Codec.
func (s *RequestSealer) Append(dst, src []byte, end bool) (_ []byte, err error) {
	s.batcher.feed(src, end, func(p []byte, end bool) {
		if err == nil {
			dst, err = s.Sealer.Append(dst, p, end)
		}
	})
	return dst, err
}

// Response returns the opener of this request's response. The two may be used
// concurrently.
func (s *RequestSealer) Response() *ResponseOpener { return s.exchange.Response() }

// A batcher holds input back, so that where chunks begin does not show how it arrived.
type batcher struct{ held []byte }

// feed takes the next piece of a message. It calls emit with whole multiples of chunk.Size, and
// at the end with the rest. A full chunk waits until more follows, since it may be the last.
func (b *batcher) feed(src []byte, end bool, emit func(p []byte, end bool)) {
	if len(b.held) > 0 {
		src, _ = chunk.Gather(&b.held, src, chunk.Size)
		if len(src) == 0 {
			src = b.held
		} else {
			emit(b.held, false)
		}
	}
	if end {
		emit(src, true)
		return
	}
	full := max(len(src)-1, 0) / chunk.Size * chunk.Size
	if full > 0 {
		emit(src[:full], false)
	}
	b.held = append(b.held[:0], src[full:]...)
}
