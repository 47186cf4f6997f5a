package photo

import (
	"bytes"
	"encoding/binary"
	"math/bits"
	"slices"
)

// A JPEG's scan does not state its length, and makers put their own bytes straight after it. So its end is found
// by counting its blocks, as in ITU-T T.81, annexes F and G. That takes the codes' lengths, and no pixel.

const huffmanCounts, shortBits = 16, 10

// A huffman table gives the symbol of each code.
type huffman struct {
	counts, symbols []byte // of the codes of each length from 1, and in the order of the codes
	// short has length<<8 | symbol for each row of shortBits that starts with a whole code.
	short []uint16
}

// indexed fills in short, and returns h, which may be nil.
func (h *huffman) indexed() *huffman {
	if h == nil || h.short != nil {
		return h
	}
	for length, index := 1, 0; length <= shortBits; length++ {
		for range h.counts[length-1] {
			h.short = append(h.short, slices.Repeat([]uint16{uint16(length)<<8 | uint16(h.symbols[index])}, min(1<<(shortBits-length), 1<<shortBits-len(h.short)))...)
			index++
		}
	}
	h.short = append(h.short, make([]uint16, 1<<shortBits-len(h.short))...)
	return h
}

// A component is one colour of a frame.
type component struct {
	id           byte
	across, down int // its blocks in each unit of a scan of several components
	blocks       int // in a scan of its own
	dc, ac       *huffman
	// seen and final have a bit for each coefficient of which some scan has brought a part, and the last part.
	seen, final uint64
	// nonzero has such a bit for each block, since a scan that refines a coefficient codes it by whether it is zero.
	nonzero []uint64
}

// A scan reads coded data.
type scan struct {
	kind        byte // the frame's marker
	first, last int  // its coefficients
	refines     bool
	data        []byte // with no stuffing
	at          int    // in bits
	skipped     int    // the blocks still to come that have no more coefficients
	failed      bool
}

// peek returns the next 16 bits.
func (s *scan) peek() int {
	var word [4]byte
	if rest := s.data[min(s.at>>3, len(s.data)):]; len(rest) >= len(word) {
		word = [4]byte(rest)
	} else {
		copy(word[:], rest)
	}
	return int(binary.BigEndian.Uint32(word[:]) << (s.at & 7) >> 16)
}

// symbol returns the two halves of the next symbol: a run of zeros, and the size in bits of the value that follows.
func (s *scan) symbol(h *huffman) (run, size int) {
	next := s.peek()
	if entry := int(h.short[next>>(16-shortBits)]); entry != 0 {
		s.at += entry >> 8
		return entry >> 4 & 15, entry & 15
	}
	for length, first, index := 1, 0, 0; length <= 16; length++ {
		count := int(h.counts[length-1])
		if offset := next>>(16-length) - first; offset < count {
			s.at += length
			return int(h.symbols[index+offset] >> 4), int(h.symbols[index+offset] & 15)
		}
		first, index = (first+count)<<1, index+count
	}
	s.failed = true
	return 0, 0
}

// block passes over one block of a component.
func (s *scan) block(c *component, index int) {
	switch {
	case s.first > 0:
		s.coefficients(c.ac, s.first, &c.nonzero[index])
	case s.refines:
		s.at++
	default:
		_, size := s.symbol(c.dc)
		s.at += size
		s.coefficients(c.ac, 1, new(uint64))
	}
	s.failed = s.failed || s.at > 8*len(s.data)
}

// coefficients passes over those of a block from number k on. A scan that refines has one more bit for each that is not zero.
func (s *scan) coefficients(h *huffman, k int, nonzero *uint64) {
	for ; k <= s.last && s.skipped == 0; k++ {
		if s.kind != markerProgressive {
			k = s.usualCoefficients(h, k)
		}
		run, size := s.symbol(h)
		if size == 0 && run < 15 {
			if s.skipped = 1; s.kind == markerProgressive {
				s.skipped, s.at = 1<<run+s.peek()>>(16-run), s.at+run
			}
			break
		}
		s.at += size
		for ; s.refines && k <= s.last && (run > 0 || *nonzero>>k&1 != 0); k++ {
			known := int(*nonzero >> k & 1)
			s.at, run = s.at+known, run-1+known
		}
		if k += run; size > 0 {
			*nonzero, s.failed = *nonzero|1<<k, s.failed || k > s.last
		}
	}
	if s.skipped > 0 && s.refines {
		s.at += bits.OnesCount64(*nonzero & band(k, s.last))
	}
	s.skipped = max(s.skipped-1, 0)
}

// usualCoefficients passes over those with short codes, which are most of a sequential scan, and returns the next number. It leaves the last one.
func (s *scan) usualCoefficients(h *huffman, k int) int {
	for short := (*[1 << shortBits]uint16)(h.short); s.at>>3+8 <= len(s.data); {
		// The word has at least 57 bits of the data, so it has a whole short code after 47.
		word, used := binary.BigEndian.Uint64(s.data[s.at>>3:])<<(s.at&7), 0
		for used <= 57-shortBits {
			entry := int(short[word>>(64-shortBits)])
			next, length := k+entry>>4&15+1, entry>>8+entry&15
			if entry&15 == 0 || next > s.last {
				s.at += used
				return k
			}
			k, word, used = next, word<<(length&63), used+length
		}
		s.at += used
	}
	return k
}

// band has a bit for each coefficient from first to last.
func band(first, last int) uint64 { return uint64(2)<<last - uint64(1)<<first }

// interval reads the units from one restart marker to the next, and returns how many bytes of rest they take, or -1.
func (s *scan) interval(rest []byte, components []*component, from, to int) int {
	s.data = bytes.ReplaceAll(rest[:nextMarker(rest, true)], []byte{0xff, 0}, []byte{0xff})
	s.at, s.skipped = 0, 0
	for unit := from; unit < to && !s.failed; unit++ {
		for _, c := range components {
			for n := 0; n == 0 || len(components) > 1 && n < c.across*c.down; n++ {
				s.block(c, unit)
			}
		}
	}
	if s.failed {
		return -1
	}
	coded := s.data[:(s.at+7)/8]
	size := len(coded) + bytes.Count(coded, []byte{0xff})
	if size > len(rest) || bytes.Count(rest[:size], []byte{0xff, 0}) != size-len(coded) { // It ran into the padding before a marker.
		return -1
	}
	return size
}

// nextMarker returns where the first marker starts, or len(data). It passes over restart markers unless told to stop at them.
func nextMarker(data []byte, restarts bool) int {
	for at := 0; ; at++ {
		n := bytes.IndexByte(data[at:], 0xff)
		at += n
		if n < 0 || at+1 == len(data) {
			return len(data)
		}
		if next := data[at+1]; next != 0 && next != 0xff && (restarts || !isRestart(next)) {
			return at
		}
	}
}

func isRestart(marker byte) bool { return marker&^7 == markerRestart }
