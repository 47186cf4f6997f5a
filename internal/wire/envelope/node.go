package envelope

import (
	"crypto/hpke"
	"crypto/rand"
	"encoding/binary"
	"errors"
	"time"

	"larchmere.example/blindlot/internal/verify/nodeid"
	"larchmere.example/blindlot/internal/wire/bhttp/framed"
	"larchmere.example/blindlot/internal/wire/chunk"
	"larchmere.example/blindlot/internal/wire/envelope/layout"
	"larchmere.example/blindlot/internal/wire/problem"
)

// A PrivateKey is a node's key. It has no encoding: it dies with its process. It
// is safe for concurrent use.
type PrivateKey struct {
	key    hpke.PrivateKey
	public []byte
	id     nodeid.KeyID
}

// GenerateKey returns a new key.
func GenerateKey() (*PrivateKey, error) {
	kem, _, _ := layout.Suite()
	key, err := kem.GenerateKey()
	if err != nil {
		return nil, err
	}
	return newPrivateKey(key), nil
}

func newPrivateKey(key hpke.PrivateKey) *PrivateKey {
	public := key.PublicKey().Bytes()
	return &PrivateKey{key, public, nodeid.KeyIDOf(public)}
}

// Public returns the public key to be quoted, which the caller must not change.
func (k *PrivateKey) Public() []byte { return k.public }

// ID returns the identifier by which envelopes name the key.
func (k *PrivateKey) ID() nodeid.KeyID { return k.id }

// A RequestOpener is a stream.Codec from an envelope of either version, header
// included, to a binary HTTP request.
type RequestOpener struct {
	key   *PrivateKey
	seat  nodeid.Seat
	token [32]byte

	prefix   []byte
	version  Version
	context  *hpke.Recipient
	id       RequestID
	chunks   chunk.Opener
	preamble *Preamble
	read     int
	opened   int
}

// Open returns the opener of an envelope that was sealed to this key at this seat,
// and bound to the token with the given digest. Any other fails to open.
func (k *PrivateKey) Open(seat nodeid.Seat, token [32]byte) *RequestOpener {
	return &RequestOpener{key: k, seat: seat, token: token}
}

// Append implements stream.Codec.
func (o *RequestOpener) Append(dst, src []byte, end bool) ([]byte, error) {
	o.read += len(src)
	if o.read > MaxRequestSize {
		return dst, ErrTooLarge
	}
	if o.context == nil {
		var full bool
		src, full = chunk.Gather(&o.prefix, src, HeaderSize+encSize)
		if !full {
			return dst, chunk.Incomplete(end)
		}
		if err := o.start(); err != nil {
			return dst, err
		}
	}
	out, err := o.chunks.Append(dst, src, end)
	o.opened += len(out) - len(dst)
	if o.opened > MaxMessage {
		return dst, ErrTooLarge
	}
	return out, err
}

func (o *RequestOpener) start() error {
	header, err := ParseHeader(o.prefix)
	if err != nil {
		return err
	}
	if header.Seat != o.seat || header.KeyID != o.key.id {
		return problem.New(problem.StaleKey, "the question is sealed to another seat or key")
	}
	_, kdf, aead := layout.Suite()
	context, err := hpke.NewRecipient(o.prefix[HeaderSize:], o.key.key, kdf, aead, header.Info(o.token))
	if err != nil {
		return chunk.ErrForged
	}
	cipher, id, err := layout.RequestCipher(context)
	if err != nil {
		return err
	}
	o.version, o.context, o.id, o.prefix = header.Version, context, id, nil
	o.chunks = chunk.Opener{Cipher: cipher, Unpad: o.unpad}
	return nil
}

var errPreamble = problem.New(problem.Malformed, "the envelope's first chunk has no preamble")

// unpad also takes the preamble out of a version 2 envelope's first chunk.
func (o *RequestOpener) unpad(plaintext []byte) (int, error) {
	n, err := layout.Unpad(plaintext)
	if err != nil || o.version == V1 || o.preamble != nil {
		return n, err
	}
	if n < PreambleSize {
		return 0, errPreamble
	}
	o.preamble = new(parsePreamble((*[PreambleSize]byte)(plaintext)))
	n = copy(plaintext, plaintext[PreambleSize:n])
	clear(plaintext[n:])
	return n, nil
}

// ID returns what a node remembers in order to refuse replays. It is set by the
// time Append first returns plaintext.
func (o *RequestOpener) ID() RequestID { return o.id }

// Preamble returns nil until the first chunk has opened, and always in version 1.
func (o *RequestOpener) Preamble() *Preamble { return o.preamble }

// Response returns the sealer of the answer to a version 1 envelope. It fails until
// the envelope's encapsulated key has been accepted.
func (o *RequestOpener) Response() (*ResponseSealer, error) {
	if o.version != V1 {
		return nil, errors.New("envelope: no request of version 1 to respond to")
	}
	return NewResponseSealer(V1, o.context)
}

const (
	// MinFlushRoom is the least room of an answer's flush.
	MinFlushRoom = 256
	// MaxStickyRoom is the size up to which an answer's flushes never shrink, so that their sizes do
	// not trace the lengths of its words.
	MaxStickyRoom = 4 << 10
	// maxTailStep bounds the padding that a node writes at an answer's end.
	maxTailStep = 256 << 10
)

// A ResponseSealer is a stream.Codec from a binary HTTP response to its sealed chunks.
// Each call is one flush: all of its input leaves, padded to a bucket, and an empty
// one yields a chunk of padding. The caller sets the pace.
type ResponseSealer struct {
	nonce  Nonce
	head   []byte // until it has left
	cipher *chunk.Counter
	least  int // the smallest room of the next flush
	extra  int // what the next flush counts for, besides its content
	total  int // room so far
}

// NewResponseSealer starts an answer under a fresh nonce.
func NewResponseSealer(v Version, shared Exporter) (*ResponseSealer, error) {
	s := &ResponseSealer{least: MinFlushRoom}
	rand.Read(s.nonce[:])
	s.head = append([]byte{byte(v)}, s.nonce[:]...)
	var err error
	s.cipher, err = layout.AnswerCipher(shared, s.nonce)
	return s, err
}

// Nonce returns the answer's nonce.
func (s *ResponseSealer) Nonce() Nonce { return s.nonce }

// TakeHead returns what precedes the chunks, for a caller that sends it to each reader. The
// sealer's output is then chunks alone.
func (s *ResponseSealer) TakeHead() []byte {
	head := s.head
	s.head = nil
	return head
}

// AppendFailure ends a version 2 answer that its engine could not finish. The last chunk
// then holds the cause's code, and has the size of a chunk of padding.
func (s *ResponseSealer) AppendFailure(dst []byte, cause problem.Code) []byte {
	code := cause[:min(len(cause), MinFlushRoom)]
	plaintext := binary.BigEndian.AppendUint16(nil, layout.FailureFlag|uint16(len(code)))
	plaintext = append(append(plaintext, code...), make([]byte, s.least-len(code))...)
	return chunk.Seal(append(dst, s.TakeHead()...), s.cipher, plaintext, true)
}

// Pad gives the next flush the room of one with n more bytes.
func (s *ResponseSealer) Pad(n int) { s.extra += n }

// Append implements stream.Codec. It never fails.
func (s *ResponseSealer) Append(dst, src []byte, end bool) ([]byte, error) {
	dst = append(dst, s.TakeHead()...)
	room := layout.Bucket(len(src)+s.extra, s.least)
	s.least, s.extra = min(room, MaxStickyRoom), 0
	s.total += room
	if end && s.total > ChunkRoom {
		room += layout.RoundUp(s.total, min(layout.Step(s.total), maxTailStep)) - s.total
	}
	return layout.AppendPadded(dst, s.cipher, room, end, src), nil
}

// SealHistory is layout.SealPart for a node's own copy of a history, which never travels, and so has no limit and no ID.
func SealHistory(content []byte) (key Secret, sealed []byte) {
	key = layout.NewSecret()
	return key, layout.AppendPadded(nil, layout.PartCipher(key), layout.PartRoom(len(content)), true, content)
}

// FieldOf returns the KeptField that says k.
func FieldOf(k Kept) framed.Field {
	return layout.EncodeField(KeptField, binary.BigEndian.AppendUint32(k.Key[:], uint32(k.Life/time.Second)))
}
