package photo

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"slices"
	"sync"
)

// JPEG's markers, from ITU-T T.81, table B.1.
const (
	markerPrivate     = 0x01
	markerBaseline    = 0xc0
	markerProgressive = 0xc2
	markerHuffman     = 0xc4
	markerLastFrame   = 0xcf
	markerRestart     = 0xd0
	markerStart       = 0xd8
	markerEnd         = 0xd9
	markerScan        = 0xda
	markerQuantizers  = 0xdb
	markerInterval    = 0xdd
	markerJFIF        = 0xe0
	markerEXIF        = 0xe1
	markerAdobe       = 0xee
)

const (
	// A progressive scan can pass over every block in a few bytes, so such scans may visit only visitsPerByte blocks for each byte kept so far.
	// A blank page in five such scans takes 40.
	maxScans, visitsPerByte = 100, 64
	// Counting a progressive picture takes up to half a byte for each pixel. These two are in pixels.
	largeProgressive, maxProgressive = 16 << 20, 256 << 20
	jfifSize, adobeSize              = 12, 12
)

// countingLarge is held while a large progressive picture is counted, so that many at once cannot fill the memory.
var countingLarge sync.Mutex

// A jpegFile is a JPEG being cleaned.
type jpegFile struct {
	orientations
	head, body []byte // the segments that say how to read the colours, and all others
	tables     [2][4]*huffman
	interval   int // the units between restart markers, or 0

	kind       byte // the frame's marker
	pixels     uint64
	components []*component
	units      int // in a scan of several components
	scans      int
	visits     int64 // to blocks, by the scans that may pass over them for nothing
	scansEnd   int   // in body
}

// cleanJPEG keeps the first picture's tables, frame and scans. Gain maps, depth maps and video follow its end, and go.
// shared has the tables that a TIFF keeps apart from its strips.
func cleanJPEG(data []byte, shared [2][4]*huffman) (Photo, error) {
	j := jpegFile{body: make([]byte, 0, len(data)), tables: shared}
	if err := j.read(data); err != nil {
		return Photo{}, err
	}
	// A progressive picture may leave out some of its detail.
	if j.scans == 0 || slices.ContainsFunc(j.components, func(c *component) bool { return c.seen&1 == 0 }) {
		return Photo{}, errDamaged
	}
	p := Photo{Type: "image/jpeg", Pixels: j.pixels}
	if block := j.apply(&p); block != nil {
		j.head = appendSegment(j.head, markerEXIF, []byte(exifPrefix), block)
	}
	p.Data = slices.Concat([]byte{0xff, markerStart}, j.head, j.body[:j.scansEnd], []byte{0xff, markerEnd})
	return p, nil
}

// read takes segments until the end marker, or until the picture is whole, since some cameras leave that marker out.
func (j *jpegFile) read(data []byte) error {
	for rest := data[min(2, len(data)):]; j.scans == 0 || slices.ContainsFunc(j.components, func(c *component) bool { return ^c.final != 0 }); {
		// Decoders skip stray bytes between segments, and so does this.
		rest = rest[nextMarker(rest, false):]
		switch {
		case has(rest, 0, "\xff\xd9"):
			return nil
		case len(rest) < 4 || rest[1] == markerStart:
			return errDamaged
		case rest[1] == markerPrivate: // it has no segment
			rest = rest[2:]
			continue
		}
		segment, ok := section(rest, 0, 2+uint64(binary.BigEndian.Uint16(rest[2:])))
		if !ok || len(segment) < 4 {
			return errDamaged
		}
		rest = rest[len(segment):]
		switch marker, body := segment[1], segment[4:]; {
		case marker == markerScan && j.kind != 0 && j.tables == [2][4]*huffman{}: // a webcam's frame, which leaves its tables to the decoder
			return errCoding
		case marker == markerScan:
			j.body = append(j.body, segment...)
			rest, ok = j.readScan(body, rest)
		case marker == markerHuffman, marker == markerQuantizers:
			ok = j.readTables(marker, body)
		case marker == markerInterval && len(body) >= 2:
			j.interval, j.body = int(binary.BigEndian.Uint16(body)), appendSegment(j.body, marker, body[:2], nil)
		case marker >= markerBaseline && marker <= markerProgressive:
			j.body, ok = append(j.body, segment...), j.readFrame(marker, body)
			if ok && marker == markerProgressive && j.pixels > largeProgressive {
				countingLarge.Lock()
				defer countingLarge.Unlock() // A file has only one sound frame.
			}
		case marker > markerProgressive && marker <= markerLastFrame: // lossless, arithmetic or hierarchical
			return errCoding
		case marker == markerJFIF && has(body, 0, "JFIF\x00") && len(body) >= jfifSize+2:
			j.head = appendSegment(j.head, marker, body[:jfifSize], []byte{0, 0}) // with no thumbnail
		case marker == markerAdobe && has(body, 0, "Adobe") && len(body) >= adobeSize:
			j.head = appendSegment(j.head, marker, body[:adobeSize], nil)
		case marker == markerEXIF && has(body, 0, exifPrefix):
			j.readEXIF(body)
		case marker == markerEXIF:
			j.readXMP(body)
		}
		if !ok {
			return errDamaged
		}
	}
	return nil
}

// readTables keeps a segment that holds whole tables and nothing else.
func (j *jpegFile) readTables(marker byte, body []byte) bool {
	for rest := body; len(rest) > 0; {
		class, place := rest[0]>>4, rest[0]&15
		size := 1 + 64<<(class&1)
		if marker == markerHuffman {
			size = 1 + huffmanCounts
			for _, count := range rest[1:min(size, len(rest))] {
				size += int(count)
			}
		}
		if class > 1 || place > 3 || size > len(rest) {
			return false
		}
		if marker == markerHuffman {
			j.tables[class][place] = &huffman{counts: rest[1 : 1+huffmanCounts], symbols: rest[1+huffmanCounts : size]}
		}
		rest = rest[size:]
	}
	j.body = appendSegment(j.body, marker, body, nil)
	return true
}

func (j *jpegFile) readFrame(marker byte, body []byte) bool {
	if j.kind != 0 || len(body) < 6 || body[5] > 4 || len(body) != 6+3*int(body[5]) {
		return false
	}
	height, width := int(binary.BigEndian.Uint16(body[1:])), int(binary.BigEndian.Uint16(body[3:]))
	j.kind, j.pixels = marker, uint64(width)*uint64(height)
	mostAcross, mostDown := 1, 1
	for c := range slices.Chunk(body[6:], 3) {
		j.components = append(j.components, &component{id: c[0], across: int(c[1] >> 4), down: int(c[1] & 15)})
		mostAcross, mostDown = max(mostAcross, int(c[1]>>4)), max(mostDown, int(c[1]&15))
	}
	count := func(across, down int) int {
		return ((width*across-1)/(8*mostAcross) + 1) * ((height*down-1)/(8*mostDown) + 1)
	}
	for _, c := range j.components {
		c.blocks = count(c.across, c.down)
	}
	j.units = count(1, 1)
	return j.pixels > 0 && (marker != markerProgressive || j.pixels <= maxProgressive) &&
		!slices.ContainsFunc(j.components, func(c *component) bool { return c.across*c.down == 0 })
}

// readScanHeader returns a scan and its components, or none if the header does not fit the frame and the tables.
func (j *jpegFile) readScanHeader(header []byte) (s scan, components []*component) {
	if j.scans++; j.scans > maxScans || len(header) < 6 || len(header) != 4+2*int(header[0]) {
		return s, nil
	}
	tail := header[len(header)-3:]
	s, covered, isFinal := scan{kind: j.kind, last: 63}, band(0, 63), true
	if j.kind == markerProgressive {
		s.first, s.last, s.refines, isFinal = int(tail[0]), int(tail[1]), tail[2]>>4 != 0, tail[2]&15 == 0
		covered = band(s.first, s.last)
		if s.first > s.last || s.last > 63 || s.first == 0 && s.last > 0 || s.first > 0 && header[0] > 1 {
			return s, nil
		}
	}
	for named := range slices.Chunk(header[1:len(header)-3], 2) {
		at := slices.IndexFunc(j.components, func(c *component) bool { return c.id == named[0] && !slices.Contains(components, c) })
		if at < 0 {
			return s, nil
		}
		c := j.components[at]
		c.dc, c.ac = j.tables[0][named[1]>>4&3].indexed(), j.tables[1][named[1]&3].indexed()
		// The first coefficient's scan takes a bit for each block, so a small file cannot ask for much memory here.
		if c.dc == nil && s.first == 0 && !s.refines || c.ac == nil && s.last > 0 || s.first > 0 && c.seen&1 == 0 {
			return s, nil
		}
		if s.first > 0 && c.nonzero == nil {
			c.nonzero = make([]uint64, c.blocks)
		}
		if c.seen |= covered; isFinal {
			c.final |= covered
		}
		components = append(components, c)
	}
	return s, components
}

// readScan keeps the bytes that a scan's blocks take, and returns what follows them.
func (j *jpegFile) readScan(header, rest []byte) (_ []byte, ok bool) {
	s, components := j.readScanHeader(header)
	units := j.units
	if len(components) == 1 {
		units = components[0].blocks
	}
	if j.visits += int64(units * min(s.first, 1)); j.visits > visitsPerByte*int64(len(j.body)) {
		return nil, false
	}
	for from, step := 0, cmp.Or(j.interval, units); from < units && components != nil; from += step {
		if from > 0 {
			if rest = rest[nextMarker(rest, true):]; len(rest) == 0 || !isRestart(rest[1]) {
				return nil, false
			}
			j.body, rest = append(j.body, rest[:2]...), rest[2:]
		}
		size := s.interval(rest, components, from, min(from+step, units))
		if size < 0 {
			return nil, false
		}
		j.body, rest = append(j.body, rest[:size]...), rest[size:]
	}
	j.scansEnd = len(j.body)
	// A broken copy can end in zeros, which would pass for more of the picture. A whole scan may end in one or two.
	return rest, components != nil && (has(rest, 0, "\xff") || !bytes.HasSuffix(j.body, []byte{0, 0, 0}))
}

func appendSegment(dst []byte, marker byte, head, tail []byte) []byte {
	dst = binary.BigEndian.AppendUint16(append(dst, 0xff, marker), uint16(2+len(head)+len(tail)))
	return append(append(dst, head...), tail...)
}
