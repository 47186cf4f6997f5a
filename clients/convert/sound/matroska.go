package sound

import (
	"math/bits"
	"slices"
)

// The elements of Matroska and WebM that matter here, by their IDs less the bit that gives an ID's size.
const (
	segment     = 0x08538067
	tracks      = 0x0654ae6b
	trackEntry  = 0x2e
	trackNumber = 0x57
	trackType   = 0x03
	codecID     = 0x06
	cluster     = 0x0f43b675
	blockGroup  = 0x20
	block       = 0x21
	simpleBlock = 0x23
)

// matroskaSeconds walks each element, and counts the packets of Opus. A browser's recorder writes no size for the whole,
// and hands over pieces that end anywhere. So only a file that states its size can be known to be cut.
func matroskaSeconds(file []byte) (seconds float64, err error) {
	const sound, lacing = 2, 0x06
	type track struct {
		number uint64
		opus   bool
	}
	var entries []track
	soundTracks := 0
	for len(file) > 0 {
		id, _, rest, ok := varint(file)
		size, unknown, rest, sizeOK := varint(rest)
		if !ok || !sizeOK {
			return 0, errDamaged
		}
		cut := size > uint64(len(rest))
		switch id {
		case segment:
			if cut && !unknown {
				return 0, errDamaged
			}
			entries, soundTracks, seconds = nil, 0, seconds-opusSlack
			fallthrough
		case tracks, cluster, blockGroup:
			file = rest
			continue
		case trackEntry:
			entries, file = append(entries, track{}), rest
			continue
		}
		if cut {
			// Only a block may be the last, unfinished element. Any other that is so long is made of stray bytes.
			if id != block && id != simpleBlock && size > 8 {
				return 0, errDamaged
			}
			break
		}
		body, last := rest[:size], len(entries)-1
		file = rest[size:]
		switch {
		case last < 0 || size == 0:
		case id == trackNumber:
			entries[last].number = uint64(body[size-1])
		case id == codecID:
			entries[last].opus = string(body) == "A_OPUS"
		case id == trackType && body[size-1] == sound:
			if soundTracks++; soundTracks > 1 {
				return 0, errTracks
			}
		case id == block || id == simpleBlock:
			// After the track's number come two bytes of time, the flags, and the packet.
			if number, _, fields, _ := varint(body); len(fields) > 3 && fields[2]&lacing == 0 && slices.Contains(entries[:min(len(entries), 8)], track{number, true}) {
				seconds += opusSeconds(fields[3:])
			}
		}
	}
	return seconds, nil
}

// varint reads a number of EBML, and says whether it is the one for an unknown size. One that the file's end cuts off is 0.
func varint(data []byte) (value uint64, unknown bool, rest []byte, ok bool) {
	if len(data) == 0 {
		return 0, false, nil, true
	}
	size := bits.LeadingZeros8(data[0]) + 1
	if size > min(8, len(data)) {
		return 0, false, nil, size <= 8
	}
	for _, b := range data[:size] {
		value = value<<8 | uint64(b)
	}
	all := uint64(1)<<(7*size) - 1
	return value & all, value&all == all, data[size:], true
}
