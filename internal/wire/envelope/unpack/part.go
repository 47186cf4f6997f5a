package unpack

import (
	"encoding/binary"

	"larchmere.example/blindlot/internal/verify/nodeid"
	"larchmere.example/blindlot/internal/wire/chunk"
	"larchmere.example/blindlot/internal/wire/envelope"
	"larchmere.example/blindlot/internal/wire/envelope/layout"
	"larchmere.example/blindlot/internal/wire/problem"
)

var errPartPlace = problem.New(problem.Malformed, "the part's place lies outside the question")

// A Part is a key, and the sealed chunks that it opens, in any pieces.
type Part struct {
	envelope.PartKey
	Chunks [][]byte
}

// Insert returns content with the parts in their places. Parts that have one place keep their order.
func Insert(content []byte, parts ...Part) ([]byte, error) {
	size, done := len(content), uint32(0)
	for _, p := range parts {
		if p.At < done || uint64(p.At) > uint64(len(content)) {
			return nil, errPartPlace
		}
		done = p.At
		size += p.Size()
	}
	whole, done := make([]byte, 0, size), 0
	for _, p := range parts {
		var err error
		whole, err = p.open(append(whole, content[done:p.At]...))
		done = p.At
		if err == nil && len(whole)+len(content[done:]) > envelope.MaxQuestion {
			err = envelope.ErrTooLarge
		}
		if err != nil {
			clear(whole[:cap(whole)])
			return nil, err
		}
	}
	return append(whole, content[done:]...), nil
}

// Size returns that of the sealed chunks.
func (p Part) Size() (size int) {
	for _, piece := range p.Chunks {
		size += len(piece)
	}
	return size
}

func (p Part) open(dst []byte) (_ []byte, err error) {
	opener := chunk.Opener{Cipher: layout.PartCipher(p.Key), Unpad: layout.Unpad}
	for _, piece := range p.Chunks {
		if dst, err = opener.Append(dst, piece, false); err != nil {
			return dst, err
		}
	}
	return opener.Append(dst, nil, true)
}

var errPart = problem.New(problem.Malformed, "the message does not start with a part's header")

// ParsePartHeader decodes the first PartHeaderSize bytes of a message.
func ParsePartHeader(message []byte) (envelope.PartHeader, error) {
	if len(message) < envelope.PartHeaderSize || message[0] != byte(envelope.V2) || envelope.Kind(message[1]) != envelope.KindPart {
		return envelope.PartHeader{}, errPart
	}
	size := binary.BigEndian.Uint32(message[envelope.PartHeaderSize-4:])
	if size > uint32(layout.PaddedSize(envelope.MaxPart)) {
		return envelope.PartHeader{}, envelope.ErrPartTooLarge
	}
	return envelope.PartHeader{Seat: nodeid.Seat(binary.BigEndian.Uint32(message[2:])), ID: envelope.PartID(message[6:]), Size: int(size)}, nil
}
