package encap

import (
	"crypto/hpke"
	"net"
	"slices"

	"larchmere.example/blindlot/internal/wire/chunk"
	"larchmere.example/blindlot/internal/wire/outer"
)

// Seal encapsulates a binary HTTP request, which is given in pieces, to the holder of a key.
// All its chunks but the last are full, so they show nothing but the request's size.
func Seal(config *KeyConfig, mode outer.Mode, pieces ...[]byte) ([]byte, *ResponseOpener, error) {
	sealed, cipher, exchange, err := Start(config, mode)
	if err != nil {
		return nil, nil, err
	}
	if mode == outer.Plain {
		return cipher.Seal(sealed, slices.Concat(pieces...), nil), exchange.Response(), nil
	}
	left, rest := 0, net.Buffers(slices.Clone(pieces))
	for _, piece := range pieces {
		left += len(piece)
	}
	sealed = slices.Grow(sealed, left+left/256+128)
	for next := make([]byte, min(left, chunk.Size)); ; {
		n, _ := rest.Read(next) // It fills next, unless the pieces end.
		if sealed, left = chunk.Seal(sealed, cipher, next[:n], n == left), left-n; left == 0 {
			return sealed, exchange.Response(), nil
		}
	}
}

// Start returns what a new request begins with, the cipher of the rest, and what keys its response.
func Start(config *KeyConfig, mode outer.Mode) (prefix []byte, _ chunk.SealingCipher, _ Exchange, _ error) {
	header := config.suite.AppendHeader(make([]byte, 0, PrefixSize), config.ID())
	enc, context, err := hpke.NewSender(config.key, KDF, config.suite.AEAD, AppendInfo(make([]byte, 0, maxInfoSize), mode, header))
	if err != nil {
		return nil, nil, Exchange{}, err
	}
	secret, err := context.Export(Labels[mode].Response, config.suite.KeySize)
	return append(header, enc...), sender{context}, Exchange{mode, config.suite, enc, secret}, err
}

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
		src, full = chunk.Gather(&o.nonce, src, o.exchange.Suite.KeySize)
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
