package envelope

import (
	"crypto/hpke"
	"time"

	"larchmere.example/blindlot/internal/verify/attest"
	"larchmere.example/blindlot/internal/verify/view"
	"larchmere.example/blindlot/internal/wire/chunk"
	"larchmere.example/blindlot/internal/wire/problem"
	"larchmere.example/blindlot/internal/wire/stream"
)

// A RequestSealer is a stream.Codec from a binary HTTP request to its envelope.
//
// The output's size and chunks depend only on the request's bucket, but how much
// each call returns does not: send it as content of a known length (RequestSize),
// not in pieces that follow the calls.
type RequestSealer struct {
	context Exporter
	cipher  *chunk.Counter
	prefix  []byte
	batcher chunk.Batcher
	total   int // plaintext so far
	sealed  int // plaintext in the chunks that have left
}

// Seal starts a request to a verified node, paid for by the token with the given
// digest. It checks the recipient again at the time now, and there is no other way
// to seal a request.
func Seal(to *view.Recipient, token [32]byte, now time.Time) (*RequestSealer, error) {
	key, err := to.Key(now)
	if err != nil {
		return nil, err
	}
	return seal(to.Seat(), key, token)
}

func seal(seat attest.Seat, publicKey []byte, token [32]byte) (*RequestSealer, error) {
	header := Header{V1, seat, attest.KeyIDOf(publicKey)}
	kem, kdf, aead := Suite()
	key, err := kem.NewPublicKey(publicKey)
	if err != nil {
		return nil, problem.New(problem.Malformed, "seat %d's key is unusable: %v", seat, err)
	}
	enc, context, err := hpke.NewSender(key, kdf, aead, header.Info(token))
	if err != nil {
		return nil, problem.New(problem.Malformed, "seat %d's key is unusable: %v", seat, err)
	}
	cipher, _, err := RequestCipher(context)
	if err != nil {
		return nil, err
	}
	return &RequestSealer{context: context, cipher: cipher, prefix: append(header.Append(nil), enc...)}, nil
}

// Append implements stream.Codec.
func (s *RequestSealer) Append(dst, src []byte, end bool) ([]byte, error) {
	if s.total += len(src); s.total > MaxMessage {
		return dst, ErrTooLarge
	}
	dst, s.prefix = append(dst, s.prefix...), nil
	s.batcher.Feed(src, end, func(content []byte, end bool) {
		room := len(content)
		if end {
			room = requestRoom(s.total) - s.sealed
		}
		dst = appendPadded(dst, s.cipher, room, end, content)
		s.sealed += room
	})
	return dst, nil
}

// Response returns the opener of this request's response. The two may be used
// concurrently.
func (s *RequestSealer) Response() *ResponseOpener {
	return &ResponseOpener{context: s.context}
}

// A ResponseOpener is a stream.Codec from a node's sealed response to binary HTTP.
type ResponseOpener struct {
	context Exporter
	head    []byte
	chunks  chunk.Opener
}

// Append implements stream.Codec.
func (o *ResponseOpener) Append(dst, src []byte, end bool) ([]byte, error) {
	if o.chunks.Cipher == nil {
		var full bool
		src, full = stream.Gather(&o.head, src, AnswerHeadSize)
		// A node answers in the request's version. Any other byte is damage, and
		// nothing vouches for it, so it is no ground for "update the app".
		if len(o.head) > 0 && o.head[0] != byte(V1) {
			return dst, chunk.ErrForged
		}
		if !full {
			return dst, chunk.Incomplete(end)
		}
		cipher, err := AnswerCipher(o.context, Nonce(o.head[1:]))
		if err != nil {
			return dst, err
		}
		o.chunks = chunk.Opener{Cipher: cipher, Unpad: Unpad}
	}
	return o.chunks.Append(dst, src, end)
}
