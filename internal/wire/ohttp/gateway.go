package ohttp

import (
	"crypto/ecdh"
	"crypto/rand"
	"encoding/binary"
	"errors"

	"larchmere.example/blindlot/internal/wire/chunk"
	"larchmere.example/blindlot/internal/wire/ohttp/encap"
	"larchmere.example/blindlot/internal/wire/problem"
)

// A RequestOpener is a stream.Codec from an encapsulated request to binary HTTP.
type RequestOpener struct {
	keys     func(id uint8) *PrivateKey
	prefix   []byte
	exchange encap.Exchange
	body     encap.Body
}

// NewRequestOpener returns an opener that finds its key with keys. If that returns
// nil, or the request names other algorithms, the error is problem.UnknownGatewayKey.
func NewRequestOpener(keys func(id uint8) *PrivateKey, mode Mode) *RequestOpener {
	return &RequestOpener{keys: keys, exchange: encap.Exchange{Mode: mode}}
}

// Append implements stream.Codec.
func (o *RequestOpener) Append(dst, src []byte, end bool) ([]byte, error) {
	if o.body.Chunks.Cipher == nil {
		var full bool
		src, full = chunk.Gather(&o.prefix, src, encap.PrefixSize)
		if !full {
			return dst, chunk.Incomplete(end)
		}
		if err := o.start(o.prefix[:encap.HeaderSize], o.prefix[encap.HeaderSize:]); err != nil {
			return dst, err
		}
	}
	return o.body.Open(o.exchange.Mode, dst, src, end)
}

func (o *RequestOpener) start(header, enc []byte) error {
	key := o.keys(header[0])
	suite := encap.FindSuite(binary.BigEndian.Uint16(header[3:]), binary.BigEndian.Uint16(header[5:]))
	if key == nil || suite == nil || binary.BigEndian.Uint16(header[1:]) != encap.KEM.ID() {
		return problem.New(problem.UnknownGatewayKey, "the gateway has no key %d with those algorithms", header[0])
	}
	peer, err := ecdh.X25519().NewPublicKey(enc)
	if err != nil {
		return chunk.ErrForged
	}
	dh, err := key.exchanger.ECDH(peer)
	if err != nil {
		return chunk.ErrForged
	}
	cipher, secret, err := key.schedules[suite].open(o.exchange.Mode, dh, enc)
	if err != nil {
		return err
	}
	o.body.Chunks.Cipher = cipher
	o.exchange.Suite, o.exchange.Enc, o.exchange.Secret = suite, enc, secret[:suite.KeySize]
	return nil
}

// Response returns the sealer of this request's response. It fails until the
// request's first bytes have been accepted. From then on it may be called, and
// its result used, concurrently with Append.
func (o *RequestOpener) Response() (*Sealer, error) {
	if o.exchange.Suite == nil {
		return nil, errors.New("ohttp: no request to respond to")
	}
	nonce := make([]byte, o.exchange.Suite.KeySize)
	rand.Read(nonce)
	return responseSealer(&o.exchange, nonce)
}

func responseSealer(e *encap.Exchange, nonce []byte) (*Sealer, error) {
	prk := mac(append(append(make([]byte, 0, encap.PublicKeySize+encap.MaxKeySize), e.Enc...), nonce...), string(e.Secret))
	cipher, err := newCounter(e.Suite, mac(prk[:], "key\x01"), mac(prk[:], "nonce\x01"))
	if err != nil {
		return nil, err
	}
	return &Sealer{mode: e.Mode, prefix: nonce, cipher: cipher}, nil
}
