// Package ohttp implements Oblivious HTTP (RFC 9458) and its chunked form
// (draft-ietf-ohai-chunked-ohttp), with X25519, HKDF-SHA256, and AES-128-GCM or
// ChaCha20-Poly1305.
//
// Each of the four halves is a stream.Codec. A client calls NewRequestSealer and
// then its Response; a gateway calls NewRequestOpener and then its Response.
package ohttp

import (
	"larchmere.example/blindlot/internal/wire/ohttp/encap"
	"larchmere.example/blindlot/internal/wire/outer"
)

// What both ends share, and the client's end, are in package encap, which the phone links alone.

type (
	// A Mode says whether a message is sealed whole or in chunks.
	Mode = outer.Mode
	// A KeyConfig is a gateway's public key configuration.
	KeyConfig = encap.KeyConfig
	// A ResponseOpener opens a response.
	ResponseOpener = encap.ResponseOpener
)

// The modes, and the bound of a Plain message.
const (
	Plain    = outer.Plain
	Chunked  = outer.Chunked
	MaxPlain = encap.MaxPlain
)

// ParseKeyConfig decodes one key configuration, with no length in front.
func ParseKeyConfig(data []byte) (*KeyConfig, error) { return encap.ParseKeyConfig(data) }
