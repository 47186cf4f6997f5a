package journal

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"

	"golang.org/x/crypto/cryptobyte"

	"larchmere.example/blindlot/internal/operator/ledger/core"
)

// A frame is one commit, written by one call:
//
//	^length(4) length(4) payload(length) checksum(4)
//
// The checksum also covers the frame's place, so a misplaced write fails it.
const (
	frameHead     = 8
	frameOverhead = frameHead + 4
	// sector is the unit that a power loss keeps or drops whole.
	sector = 512

	magic = "blindlot ledger\n"
)

var (
	order      = binary.BigEndian
	castagnoli = crc32.MakeTable(crc32.Castagnoli)
	errBroken  = errors.New("broken frame")
)

// A header comes before the commit in a segment's first frame.
type header struct {
	// shape gives the format's version: 1 for a shard of three, and 2 for one of five.
	shape  core.Shape
	shard  uint16
	index  uint8
	writer uint64
	// first is the oldest segment that is still needed.
	first uint64
	// previous is the end of the segment before.
	previous core.Position
}

func checksum(segment uint64, offset int, frame []byte) uint32 {
	return crc32.Update(uint32(segment)*0x9e3779b1^uint32(offset), castagnoli, frame)
}

// encodeFrame reuses buf. h counts only at offset zero.
func encodeFrame(buf []byte, segment uint64, offset int, h header, c core.Commit) []byte {
	b := order.AppendUint64(buf[:0], 0)
	if offset == 0 {
		b = append(order.AppendUint16(append(append(b, magic...), 1+byte(h.shape)), h.shard), h.index)
		b = order.AppendUint64(order.AppendUint64(b, h.writer), h.first)
		b = order.AppendUint32(order.AppendUint64(b, h.previous.Writer), h.previous.Offset)
	}
	b = c.Append(b)
	length := uint32(len(b) - frameHead)
	order.PutUint32(b, ^length)
	order.PutUint32(b[4:], length)
	return order.AppendUint32(b, checksum(segment, offset, b))
}

// frameSize returns the size claimed by the frame that starts data, or zero.
func frameSize(data []byte) int {
	if len(data) < frameHead || order.Uint32(data) != ^order.Uint32(data[4:]) {
		return 0
	}
	return int(order.Uint32(data[4:])) + frameOverhead
}

func intact(data []byte, segment uint64, offset int) bool {
	size := frameSize(data)
	return size > 0 && size <= len(data) && order.Uint32(data[size-4:]) == checksum(segment, offset, data[:size-4])
}

// decodeFrame decodes the frame that starts data into c. An intact frame that makes no
// sense is not errBroken: it is another program's, and must not be wiped.
func decodeFrame(data []byte, segment uint64, offset int, c *core.Commit) (h header, size int, err error) {
	if !intact(data, segment, offset) {
		return h, 0, errBroken
	}
	size = frameSize(data)
	s := cryptobyte.String(data[frameHead : size-4])
	if offset == 0 {
		switch {
		case bytes.HasPrefix(s, []byte(magic+"\x01")):
			h.shape = core.Three
		case bytes.HasPrefix(s, []byte(magic+"\x02")):
			h.shape = core.Five
		default:
			return h, 0, fmt.Errorf("segment %d has a format that this version cannot read", segment)
		}
		h.previous.Segment = segment - 1
		if !s.Skip(len(magic)+1) || !s.ReadUint16(&h.shard) || !s.ReadUint8(&h.index) ||
			!s.ReadUint64(&h.writer) || !s.ReadUint64(&h.first) || h.first > segment ||
			!s.ReadUint64(&h.previous.Writer) || !s.ReadUint32(&h.previous.Offset) {
			return h, 0, fmt.Errorf("segment %d has a malformed header", segment)
		}
	}
	if c.Parse(s) != nil || offset == 0 && c.State == nil {
		return h, 0, fmt.Errorf("segment %d has a malformed commit at byte %d", segment, offset)
	}
	return h, size, nil
}

// unfinished reports whether what follows a segment's last intact frame, at
// offset, is no more than a crash leaves of a write that was never synced: one
// frame with parts still zero. Anything else is corruption of a synced frame.
func unfinished(data []byte, segment uint64, offset int) bool {
	tail := data[offset:]
	written := len(bytes.TrimRight(tail, "\x00"))
	for i := 1; i < written; i++ {
		if intact(tail[i:], segment, offset+i) {
			return false
		}
	}
	size := frameSize(tail)
	if size == 0 {
		size = frameHead
	} else if written > size {
		return false
	}
	if written <= max(size-4, frameHead) {
		return true
	}
	for start := 0; start < min(size, len(tail)); {
		end := min(start+sector-(offset+start)%sector, size, len(tail))
		if len(bytes.TrimLeft(tail[start:end], "\x00")) == 0 {
			return true
		}
		start = end
	}
	return size > len(tail)
}
