// Package envelope is the inner layer, which only the phone and the node that it
// drew can open: HPKE with MLKEM768-X25519, bound to the seat, the node's key and
// the token. Both directions are padded chunks that end with an authenticated
// last one.
//
// Each of the four halves is a stream.Codec. A phone calls Seal and then its
// Response; a node calls Open and then its Response. A gateway calls ParseHeader.
package envelope

import (
	"encoding/binary"

	"larchmere.example/blindlot/internal/verify/attest"
	"larchmere.example/blindlot/internal/wire/chunk"
	"larchmere.example/blindlot/internal/wire/hpke"
	"larchmere.example/blindlot/internal/wire/outer"
	"larchmere.example/blindlot/internal/wire/problem"
)

const (
	// MaxQuestion bounds a question's content.
	MaxQuestion = outer.MaxQuestion
	// MaxMessage bounds a request's plaintext: a question and its HTTP framing.
	MaxMessage = MaxQuestion + 64<<10
	// HeaderSize is how much of a request ParseHeader needs.
	HeaderSize = 1 + 4 + len(attest.KeyID{}) + 2

	version           = 1
	encSize           = hpke.HybridEncSize
	keySize           = 32
	secretSize        = keySize + chunk.NonceSize
	responseNonceSize = 16
	responseHeadSize  = 1 + responseNonceSize
)

// MaxRequestSize bounds a sealed request.
var MaxRequestSize = RequestSize(MaxMessage)

var errTooLarge = problem.New(problem.TooLarge, "a question may have at most %d MiB", MaxQuestion>>20)

// A Header is the part of a request that a gateway can read.
type Header struct {
	Seat  attest.Seat
	KeyID attest.KeyID
}

// ParseHeader decodes the first HeaderSize bytes of a request.
func ParseHeader(request []byte) (Header, error) {
	if len(request) > 0 && request[0] != version {
		return Header{}, errVersion(request[0])
	}
	if len(request) < HeaderSize {
		return Header{}, chunk.ErrTruncated
	}
	// The flags are room to grow. None is defined, and any would mark a device.
	if flags := binary.BigEndian.Uint16(request[HeaderSize-2:]); flags != 0 {
		return Header{}, problem.New(problem.UpdateApp, "the envelope has unknown flags %#04x", flags)
	}
	return Header{attest.Seat(binary.BigEndian.Uint32(request[1:])), attest.KeyID(request[5:])}, nil
}

func errVersion(v byte) error {
	return problem.New(problem.UpdateApp, "the envelope has version %d, and only %d is known here", v, version)
}

func (h Header) append(dst []byte) []byte {
	dst = binary.BigEndian.AppendUint32(append(dst, version), uint32(h.Seat))
	return append(append(dst, h.KeyID[:]...), 0, 0)
}

const (
	purpose  = "blindlot envelope v1\n"
	infoSize = len(purpose) + HeaderSize + 32
)

func (h Header) info(token [32]byte) (info [infoSize]byte) {
	copy(info[len(h.append(append(info[:0], purpose...))):], token[:])
	return info
}

// A RequestID is the same for every copy of a sealed request, however it was
// altered, and differs for all others. Only the phone and the node can compute it.
type RequestID [16]byte

func requestCipher(context *hpke.Context) (*chunk.Counter, RequestID, error) {
	secret := make([]byte, secretSize+len(RequestID{}))
	context.Export(secret, []byte("request"))
	c, err := newCipher(secret)
	return c, RequestID(secret[secretSize:]), err
}

// responseCipher takes a nonce of the node's so that no key is used twice, even
// for the refusal of a replayed request.
func responseCipher(context *hpke.Context, nonce []byte) (*chunk.Counter, error) {
	secret := make([]byte, secretSize)
	context.Export(secret, []byte("response"+string(nonce)))
	return newCipher(secret)
}

func newCipher(secret []byte) (*chunk.Counter, error) {
	aead, err := chunk.NewGCM(secret[:keySize])
	if err != nil {
		return nil, err
	}
	return chunk.NewCounter(aead, secret[keySize:secretSize]), nil
}
