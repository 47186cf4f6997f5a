package seal

import (
	"bytes"

	"larchmere.example/blindlot/internal/verify/attest/attested"
	"larchmere.example/blindlot/internal/wire/bhttp/framed"
	"larchmere.example/blindlot/internal/wire/chunk"
	"larchmere.example/blindlot/internal/wire/envelope/layout"
	"larchmere.example/blindlot/internal/wire/exchange/asks"
	"larchmere.example/blindlot/internal/wire/problem"
)

// Pieces are a whole binary HTTP request to a gateway. A large one is shared with other requests, so none ever changes.
type Pieces [][]byte

func newRequest(head *framed.Request, small, large []byte) Pieces {
	return Pieces{append(head.AppendHead(nil, len(small)+len(large)), small...), large, noTrailers}
}

// Bytes returns a copy of the request in one piece.
func (p Pieces) Bytes() []byte { return bytes.Join(p, nil) }

// A Message is one request about a question. It never changes, and is safe for concurrent use.
type Message struct {
	Pieces
	// Counter rises with each message of the question.
	Counter uint32
	// Offset is the number of the first chunk that it asks for.
	Offset uint32
	// Paying says that it carries the envelope and the token.
	Paying bool

	secret *layout.Secret
}

// A Chunk is an authenticated piece of an answer, which is a binary HTTP response.
type Chunk struct {
	// Nonce names the answer.
	Nonce layout.Nonce
	Index uint32
	// Content is empty in a chunk of padding, which shows that the node is at work.
	Content []byte
	// Last marks the end of a whole answer.
	Last bool
	// Failure, if set, ends an answer that the node could not finish. The chunk then has
	// no content, and is not Last.
	Failure *problem.Error
}

// Opener returns the opener of the content of a 200 reply to m.
func (m *Message) Opener() *Opener { return &Opener{message: m} }

// An Opener opens the chunks of one reply. It shares nothing that changes with its
// Question, so each reply can be read on a goroutine of its own.
type Opener struct {
	message *Message
	head    []byte
	chunks  chunk.Opener
	next    uint32
	failed  bool  // the latest chunk holds a failure
	sizes   []int // of the contents that the present call has opened
}

// Open takes the reply's next bytes, and returns the chunks that they complete. end marks
// the reply's clean end. Chunks that come beside an error are sound, and the error says
// only that this reply is of no further use.
func (o *Opener) Open(src []byte, end bool) ([]Chunk, error) {
	if o.chunks.Cipher == nil {
		var full bool
		src, full = chunk.Gather(&o.head, src, layout.AnswerHeadSize)
		if !full {
			return nil, chunk.Incomplete(end)
		}
		if err := o.start(); err != nil {
			return nil, err
		}
	}
	o.sizes = o.sizes[:0]
	content, err := o.chunks.Append(nil, src, end)
	chunks := make([]Chunk, len(o.sizes))
	for i, size := range o.sizes {
		chunks[i] = Chunk{Nonce: layout.Nonce(o.head[1:]), Index: o.next, Content: content[:size:size]}
		content = content[size:]
		o.next++
	}
	if end && err == nil {
		last := &chunks[len(chunks)-1]
		if o.failed {
			last.Failure, last.Content = &problem.Error{Code: problem.Code(last.Content)}, nil
		}
		last.Last = !o.failed
	}
	return chunks, err
}

func (o *Opener) start() error {
	// A node answers in the message's version. Any other byte is damage, and nothing
	// vouches for it, so it is no ground for "update the app".
	if o.head[0] != byte(layout.V2) {
		return chunk.ErrForged
	}
	cipher, err := layout.AnswerCipher(o.message.secret, layout.Nonce(o.head[1:]))
	if err != nil {
		return err
	}
	o.next = o.message.Offset
	cipher.Seek(o.next)
	o.chunks = chunk.Opener{Cipher: cipher, Unpad: o.unpad}
	return nil
}

func (o *Opener) unpad(plaintext []byte) (int, error) {
	n, failed, err := layout.UnpadAnswer(plaintext)
	if err != nil {
		return 0, err
	}
	if failed && !o.chunks.Last() {
		return 0, chunk.ErrForged
	}
	o.sizes, o.failed = append(o.sizes, n), failed
	return n, nil
}

// A Part is a stretch of a question's body, sealed under a fresh key for one seat. It may
// be sent before that seat has been verified, since only Question.Seal releases the key.
// It needs no token, and sending it twice does no harm. Its reply is a 200 with no
// content once the node has stored it, for a minute if it has room. A Part never changes.
type Part struct {
	Pieces
	seat    attested.Seat
	key     layout.PartKey
	content []byte
}

// NewPart seals content, of at most layout.MaxPart bytes. It keeps content, so that
// Question.Seal can find it in the body, and the caller must not change it.
func NewPart(seat attested.Seat, content []byte) (*Part, error) {
	key, chunks, err := layout.SealPart(content)
	if err != nil {
		return nil, err
	}
	header := layout.PartHeader{Seat: seat, ID: key.ID, Size: len(chunks)}
	return &Part{newRequest(asks.PartRequest(), header.Append(nil), chunks), seat, key, content}, nil
}
