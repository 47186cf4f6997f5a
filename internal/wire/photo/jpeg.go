package photo

import (
	"bytes"
	"encoding/binary"
)

// JPEG's markers, from ITU-T T.81, table B.1.
const (
	markerPrivate    = 0x01
	markerFirstFrame = 0xc0
	markerHuffman    = 0xc4
	markerReserved   = 0xc8
	markerArithmetic = 0xcc
	markerLastFrame  = 0xcf
	markerRestart0   = 0xd0
	markerRestart7   = 0xd7
	markerStart      = 0xd8
	markerEnd        = 0xd9
	markerScan       = 0xda
	markerJFIF       = 0xe0
	markerEXIF       = 0xe1
	markerAdobe      = 0xee
)

// cleanJPEG keeps the first picture's tables, frames and scans. Gain maps, depth maps and video follow its end, and go.
func cleanJPEG(data []byte) (Photo, error) {
	p := Photo{Type: "image/jpeg", Data: append(make([]byte, 0, len(data)), 0xff, markerStart)}
	scanned := false
	for rest := data[2:]; ; {
		// Decoders skip stray bytes between segments, and so does this.
		rest = rest[nextMarker(rest):]
		switch {
		case scanned && (len(rest) == 0 || rest[1] == markerStart):
			return p, nil // some cameras leave out the end marker, also before a second picture
		case len(rest) == 0, !scanned && rest[1] == markerEnd, rest[1] == markerStart:
			return p, errDamaged
		case rest[1] == markerEnd:
			p.Data = append(p.Data, 0xff, markerEnd)
			return p, nil
		case rest[1] == markerPrivate: // it has no segment
			rest = rest[2:]
			continue
		case len(rest) < 4:
			return p, errDamaged
		}
		marker := rest[1]
		segment, ok := section(rest, 0, 2+uint64(binary.BigEndian.Uint16(rest[2:])))
		if !ok || len(segment) < 4 {
			return p, errDamaged
		}
		body := segment[4:]
		rest = rest[len(segment):]
		switch {
		case marker == markerScan:
			coded := rest[:nextMarker(rest)]
			for len(coded) > 0 && coded[len(coded)-1] == 0xff { // padding before the marker
				coded = coded[:len(coded)-1]
			}
			p.Data = append(append(p.Data, segment...), coded...)
			rest, scanned = rest[len(coded):], true
		case marker == markerJFIF && has(body, 0, "JFIF\x00") && len(body) >= 14:
			p.Data = appendSegment(p.Data, marker, body[:12], []byte{0, 0}) // with no thumbnail
		case marker == markerAdobe && has(body, 0, "Adobe") && len(body) >= 12:
			p.Data = appendSegment(p.Data, marker, body[:12], nil) // it says how to read the colours
		case marker == markerEXIF && has(body, 0, exifPrefix):
			if block := p.orient(body); block != nil {
				p.Data = appendSegment(p.Data, marker, []byte(exifPrefix), block)
			}
		case marker >= markerFirstFrame && marker < markerJFIF && marker != markerReserved:
			p.Data = append(p.Data, segment...)
			if marker <= markerLastFrame && marker != markerHuffman && marker != markerArithmetic && len(body) >= 5 {
				p.Pixels += uint64(binary.BigEndian.Uint16(body[1:])) * uint64(binary.BigEndian.Uint16(body[3:]))
			}
		}
	}
}

// blankJPEG overwrites the metadata in a JPEG file, or the head of one, and moves nothing: other fields of a TIFF may point into it.
// Raw pixels can start like a JPEG file by chance, but do not go on to a scan like one, and are left alone.
func blankJPEG(data []byte) {
	if !has(data, 0, "\xff\xd8\xff") {
		return
	}
	const jfifSize, adobeSize = 12, 12
	var notes [][]byte
	rest := data[2:]
	for len(rest) >= 4 && rest[0] == 0xff && rest[1] != markerScan {
		if rest[1] == 0xff { // padding
			rest = rest[1:]
			continue
		}
		segment, ok := section(rest, 0, 2+uint64(binary.BigEndian.Uint16(rest[2:])))
		if !ok || len(segment) < 4 {
			return
		}
		switch marker, body := rest[1], segment[4:]; {
		case marker == markerJFIF && has(body, 0, "JFIF\x00"):
			notes = append(notes, body[min(jfifSize, len(body)):])
		case marker == markerAdobe && has(body, 0, "Adobe"):
			notes = append(notes, body[min(adobeSize, len(body)):])
		case marker >= markerJFIF:
			notes = append(notes, body)
		}
		rest = rest[len(segment):]
	}
	if len(rest) >= 4 && rest[0] != 0xff {
		return
	}
	for _, note := range notes {
		clear(note)
	}
	// Whatever follows the picture's end goes too. Coded data never holds that marker.
	if end := bytes.Index(rest, []byte{0xff, markerEnd}); end >= 0 && has(rest, 0, "\xff\xda") && nextMarker(rest[2:])+2 == end {
		clear(rest[end+2:])
	}
}

// nextMarker returns where the first marker that ends coded data starts, or len(data) if there is none.
func nextMarker(data []byte) int {
	for at := 0; ; at++ {
		n := bytes.IndexByte(data[at:], 0xff)
		at += n
		if n < 0 || at+1 == len(data) {
			return len(data)
		}
		if next := data[at+1]; next != 0 && next != 0xff && (next < markerRestart0 || next > markerRestart7) {
			return at
		}
	}
}

func appendSegment(dst []byte, marker byte, head, tail []byte) []byte {
	dst = binary.BigEndian.AppendUint16(append(dst, 0xff, marker), uint16(2+len(head)+len(tail)))
	return append(append(dst, head...), tail...)
}
