package envelope

import (
	"crypto/rand"
	"errors"

	"larchmere.example/blindlot/internal/verify/attest"
	"larchmere.example/blindlot/internal/wire/chunk"
	"larchmere.example/blindlot/internal/wire/hpke"
	"larchmere.example/blindlot/internal/wire/problem"
	"larchmere.example/blindlot/internal/wire/stream"
)

// A PrivateKey is a node's key. It has no encoding: it dies with its process. It
// is safe for concurrent use.
type PrivateKey struct {
	key *hpke.HybridKey
	id  attest.KeyID
}

// GenerateKey returns a new key.
func GenerateKey() (*PrivateKey, error) {
	key, err := hpke.GenerateHybridKey()
	if err != nil {
		return nil, err
	}
	return &PrivateKey{key, attest.KeyIDOf(key.Public())}, nil
}

// Public returns the public key to be quoted, which the caller must not change.
func (k *PrivateKey) Public() []byte { return k.key.Public() }

// ID returns the identifier by which requests name the key.
func (k *PrivateKey) ID() attest.KeyID { return k.id }

// A RequestOpener is a stream.Codec from an envelope, header included, to a binary
// HTTP request.
type RequestOpener struct {
	key     *PrivateKey
	header  Header
	token   [32]byte
	prefix  []byte
	context *hpke.Context
	id      RequestID
	chunks  chunk.Opener
	read    int
	opened  int
}

// Open returns the opener of a request that was sealed to this key at this seat,
// and bound to the token with the given digest. Any other fails to open.
func (k *PrivateKey) Open(seat attest.Seat, token [32]byte) *RequestOpener {
	return &RequestOpener{key: k, header: Header{seat, k.id}, token: token}
}

// Append implements stream.Codec.
func (o *RequestOpener) Append(dst, src []byte, end bool) ([]byte, error) {
	if o.read += len(src); o.read > MaxRequestSize {
		return dst, errTooLarge
	}
	if o.context == nil {
		var full bool
		if src, full = stream.Gather(&o.prefix, src, HeaderSize+encSize); !full {
			return dst, chunk.Incomplete(end)
		}
		if err := o.start(); err != nil {
			return dst, err
		}
	}
	out, err := o.chunks.Append(dst, src, end)
	if o.opened += len(out) - len(dst); o.opened > MaxMessage {
		return dst, errTooLarge
	}
	return out, err
}

func (o *RequestOpener) start() error {
	header, err := ParseHeader(o.prefix)
	if err != nil {
		return err
	}
	if header != o.header {
		return problem.New(problem.StaleKey, "the question is sealed to another seat or key")
	}
	info := header.info(o.token)
	context, err := o.key.key.Receive((*[encSize]byte)(o.prefix[HeaderSize:]), hpke.ExportOnly, info[:])
	if err != nil {
		return chunk.ErrForged
	}
	cipher, id, err := requestCipher(&context)
	if err != nil {
		return err
	}
	o.context, o.id, o.prefix = &context, id, nil
	o.chunks = chunk.Opener{Cipher: cipher, Unpad: unpad}
	return nil
}

// ID returns what a node remembers in order to refuse replays. It is set by the
// time Append first returns plaintext.
func (o *RequestOpener) ID() RequestID { return o.id }

// Response returns the sealer of this request's response. It fails until the
// request's encapsulated key has been accepted.
func (o *RequestOpener) Response() (*ResponseSealer, error) {
	if o.context == nil {
		return nil, errors.New("envelope: no request to respond to")
	}
	head := make([]byte, responseHeadSize)
	head[0] = version
	rand.Read(head[1:])
	cipher, err := responseCipher(o.context, head[1:])
	if err != nil {
		return nil, err
	}
	return &ResponseSealer{head: head, cipher: cipher, least: minFlushRoom}, nil
}

// A ResponseSealer is a stream.Codec from a binary HTTP response to its envelope.
// Each call is one flush: all of its input leaves, padded to a bucket, and an empty
// one yields a chunk of padding. The caller sets the pace.
type ResponseSealer struct {
	head   []byte
	cipher *chunk.Counter
	least  int // the smallest room of the next flush
	total  int // room so far
}

// Append implements stream.Codec. It never fails.
func (s *ResponseSealer) Append(dst, src []byte, end bool) ([]byte, error) {
	dst, s.head = append(dst, s.head...), nil
	room := bucket(len(src), s.least)
	s.least = min(room, maxStickyRoom)
	s.total += room
	if end && s.total > ChunkRoom {
		room += roundUp(s.total, min(step(s.total), maxTailStep)) - s.total
	}
	return appendPadded(dst, s.cipher, src, room, end), nil
}
