// Package layout is what both ends of an envelope share. The phone links it without the node's end, which package envelope adds.
package layout

import (
	"crypto/hpke"
	"encoding/binary"

	"larchmere.example/blindlot/internal/verify/nodeid"
	"larchmere.example/blindlot/internal/wire/chunk"
	"larchmere.example/blindlot/internal/wire/outer"
	"larchmere.example/blindlot/internal/wire/problem"
)

// A Version is the first byte of an envelope, of a Resume and of an answer.
type Version byte

// V2 is the version that phones send. Package envelope also has the first.
const V2 Version = 2

const (
	// MaxQuestion bounds a question's content.
	MaxQuestion = outer.MaxQuestion
	// MaxMessage bounds an envelope's plaintext: a question and its framing.
	MaxMessage = MaxQuestion + 64<<10
	// AnswerHeadSize is the size of the version and the nonce that precede an answer's chunks.
	AnswerHeadSize = 1 + len(Nonce{})

	keySize    = 32
	cipherSize = keySize + chunk.NonceSize
)

// ErrTooLarge refuses a question of more than MaxQuestion bytes.
var ErrTooLarge = problem.New(problem.TooLarge, "a question may have at most %d MiB", MaxQuestion>>20)

// Suite returns the HPKE algorithms of every envelope.
func Suite() (hpke.KEM, hpke.KDF, hpke.AEAD) {
	return hpke.MLKEM768X25519(), hpke.HKDFSHA256(), hpke.ExportOnly()
}

// A Header is the part of an envelope that a gateway can read.
type Header struct {
	Version Version
	Seat    nodeid.Seat
	KeyID   nodeid.KeyID
}

// Append appends the encoding of h.
func (h Header) Append(dst []byte) []byte {
	dst = binary.BigEndian.AppendUint32(append(dst, byte(h.Version)), uint32(h.Seat))
	return append(append(dst, h.KeyID[:]...), 0, 0)
}

// Info returns the HPKE info, which binds an envelope to its header and to the
// token with the given digest.
func (h Header) Info(token [32]byte) []byte {
	info := append(make([]byte, 0, 80), "blindlot envelope v"...)
	info = append(info, '0'+byte(h.Version), '\n')
	return append(h.Append(info), token[:]...)
}

// A RequestID is the same for every copy of an envelope, however it was altered,
// and differs for all others. Only the phone and the node can compute it.
type RequestID [16]byte

// A Nonce is the node's share in an answer's key, and so tells one answer from another.
type Nonce [16]byte

// An Exporter derives keys that only the phone and the node know. It is an HPKE
// context in version 1, and for answers in version 2 it is a Secret.
type Exporter interface {
	Export(label string, length int) ([]byte, error)
}

// RequestCipher returns the cipher of an envelope's chunks, and the envelope's ID.
func RequestCipher(context Exporter) (*chunk.Counter, RequestID, error) {
	keys, err := context.Export("request", cipherSize+len(RequestID{}))
	if err != nil {
		return nil, RequestID{}, err
	}
	c, err := newCipher(keys)
	return c, RequestID(keys[cipherSize:]), err
}

// AnswerCipher returns the cipher of an answer's chunks. The node's nonce sees to it
// that no key is used twice, even if the question runs again.
func AnswerCipher(shared Exporter, nonce Nonce) (*chunk.Counter, error) {
	return exportCipher(shared, "response"+string(nonce[:]))
}

func exportCipher(from Exporter, label string) (*chunk.Counter, error) {
	keys, err := from.Export(label, cipherSize)
	if err != nil {
		return nil, err
	}
	return newCipher(keys)
}

func newCipher(keys []byte) (*chunk.Counter, error) {
	aead, err := chunk.NewGCM(keys[:keySize])
	if err != nil {
		return nil, err
	}
	return chunk.NewCounter(aead, keys[keySize:cipherSize]), nil
}
