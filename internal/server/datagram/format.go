package datagram

import (
	"crypto/cipher"
	"encoding/binary"
	"errors"
	"time"

	"larchmere.example/blindlot/internal/wire/chunk"
)

// The types of the link's frames that belong to this package.
const (
	// FrameResend goes to the node, and asks for a Range of its stream.
	FrameResend = 6
	// FramePiece goes to the gateway, with a Piece of its stream.
	FramePiece = 7
	// FrameConfirm goes to the node, and says that a probe has arrived. It has no stream or payload.
	FrameConfirm = 8
	// FrameShift goes to the node, and says how much later than so far it should tick the streams that follow. It has no stream.
	FrameShift = 9
	// FramePairs goes to the node, and says whether the streams that follow should send two ticks' pieces in each datagram. It has no stream.
	FramePairs = 11
	// FrameLate goes to the node, and says that a piece which the gateway asked for has come as a datagram after all. It has no stream or payload.
	FrameLate = 13
)

const (
	// MaxSize is the largest datagram. It fits the smallest packet that IPv6 allows.
	MaxSize = 1232
	// PieceOverhead is what Piece.Append adds to the data.
	PieceOverhead = 5
	// MaxPaired is the most data in each of two pieces that share a datagram.
	MaxPaired = maxEntries/2 - entryOverhead
	// Keep is how long a node can send a piece again. A gateway must not use a stream's number again sooner.
	Keep = 4 * time.Second

	headSize      = 12 // the link's ID and the counter, which together are the nonce
	tagSize       = 16
	maxEntries    = MaxSize - headSize - tagSize
	entryOverhead = 6 + PieceOverhead // with the stream's number and the piece's length

	nextUnit       = 2 * time.Millisecond
	kindInvitation = 1
	exporterLabel  = "EXPERIMENTAL blindlot datagrams v1"
)

var (
	be           = binary.BigEndian
	errMalformed = errors.New("datagram: malformed message")
)

// An Invitation is the notice by which a gateway accepts a node's offer of datagrams.
type Invitation struct {
	// Link starts each datagram, and tells the gateway which key opens it.
	Link uint32
	// Port is the gateway's UDP port, at the address from which it dialled.
	Port uint16
}

// Append appends the notice.
func (v Invitation) Append(dst []byte) []byte {
	return be.AppendUint16(be.AppendUint32(append(dst, kindInvitation), v.Link), v.Port)
}

// ParseInvitation decodes a gateway's notice.
func ParseInvitation(p []byte) (Invitation, error) {
	if len(p) != 7 || p[0] != kindInvitation {
		return Invitation{}, errMalformed
	}
	return Invitation{Link: be.Uint32(p[1:]), Port: be.Uint16(p[5:])}, nil
}

// A Piece is a stretch of a stream's response.
type Piece struct {
	// Offset counts all the response's earlier bytes, modulo 2³².
	Offset uint32
	// Next is the time within which the node expects to send more, up to 510 ms. It is zero in the last piece.
	Next time.Duration
	Last bool
	Data []byte
}

// Append appends the payload of a FramePiece.
func (p Piece) Append(dst []byte) []byte {
	next := byte(min(max((p.Next+nextUnit-1)/nextUnit, 1), 255))
	if p.Last {
		next = 0
	}
	return append(append(be.AppendUint32(dst, p.Offset), next), p.Data...)
}

// ParsePiece decodes the payload of a FramePiece. The data stays in p.
func ParsePiece(p []byte) (Piece, error) {
	if len(p) < PieceOverhead {
		return Piece{}, errMalformed
	}
	return Piece{Offset: be.Uint32(p), Next: time.Duration(p[4]) * nextUnit, Last: p[4] == 0, Data: p[PieceOverhead:]}, nil
}

// A Range is a stretch of a response that a gateway lacks.
type Range struct{ Offset, Length uint32 }

// Append appends the payload of a FrameResend.
func (r Range) Append(dst []byte) []byte {
	return be.AppendUint32(be.AppendUint32(dst, r.Offset), r.Length)
}

// ParseRange decodes the payload of a FrameResend.
func ParseRange(p []byte) (Range, error) {
	if len(p) != 8 {
		return Range{}, errMalformed
	}
	return Range{Offset: be.Uint32(p), Length: be.Uint32(p[4:])}, nil
}

// AppendShift appends the payload of a FrameShift, of up to 255 ms.
func AppendShift(dst []byte, later time.Duration) []byte {
	return append(dst, byte(later/time.Millisecond))
}

// ParseShift decodes the payload of a FrameShift.
func ParseShift(p []byte) (later time.Duration, err error) {
	if len(p) != 1 {
		return 0, errMalformed
	}
	return time.Duration(p[0]) * time.Millisecond, nil
}

// AppendPairs appends the payload of a FramePairs.
func AppendPairs(dst []byte, wanted bool) []byte {
	if wanted {
		return append(dst, 1)
	}
	return append(dst, 0)
}

// ParsePairs decodes the payload of a FramePairs.
func ParsePairs(p []byte) (wanted bool, err error) {
	if len(p) != 1 || p[0] > 1 {
		return false, errMalformed
	}
	return p[0] == 1, nil
}

// Entries are the content of a datagram: pieces, each with its stream's number.
type Entries []byte

func appendEntry(dst []byte, stream uint32, p Piece) []byte {
	return p.Append(be.AppendUint16(be.AppendUint32(dst, stream), uint16(PieceOverhead+len(p.Data))))
}

// Next takes the first entry off e, and reports whether there was a whole one.
func (e *Entries) Next() (stream uint32, piece Piece, ok bool) {
	p := *e
	if len(p) < entryOverhead {
		return 0, Piece{}, false
	}
	end := 6 + int(be.Uint16(p[4:]))
	if end > len(p) {
		return 0, Piece{}, false
	}
	piece, err := ParsePiece(p[6:end:end])
	*e = p[end:]
	return be.Uint32(p), piece, err == nil
}

// IsProbe reports whether the datagram only tests the path. The gateway answers it with a FrameConfirm.
func (e Entries) IsProbe() bool { return len(e) == maxEntries && be.Uint16(e[4:]) == 0 }

// An Exporter is the ExportKeyingMaterial method of a link's tls.ConnectionState.
type Exporter func(label string, context []byte, length int) ([]byte, error)

// linkKey derives a key from the link's TLS session, so it needs no handshake and dies with the link.
func linkKey(export Exporter) (cipher.AEAD, error) {
	secret, err := export(exporterLabel, nil, 16)
	if err != nil {
		return nil, err
	}
	return chunk.NewGCM(secret)
}
