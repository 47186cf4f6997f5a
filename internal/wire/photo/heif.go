package photo

import (
	"bytes"
	"encoding/binary"
	"math"
	"slices"

	"golang.org/x/crypto/cryptobyte"
)

// A HEIF or AVIF file (ISO/IEC 23008-12) is a tree of boxes. Its "meta" box lists items, and where their bytes lie.
// Pictures are items, and so are EXIF and XMP. The orientation is a property of a picture, not a part of its EXIF.

// A box is a range of the file, with its header.
type box struct {
	name             string
	start, body, end uint64
}

const maxBoxes = 1 << 16

var (
	sequenceBrands = []string{"avis", "msf1", "hevc", "hevx"}
	pictureItems   = []string{"hvc1", "av01", "grid", "iovl", "iden", "tmap"}
	// pictureProperties say how to decode and show a picture, in at most so many bytes. Others hold captions, times and a camera's calibration.
	pictureProperties = map[string]uint64{
		"hvcC": math.MaxUint32, "av1C": math.MaxUint32, "ispe": 12, "pixi": 13, "colr": 11, "pasp": 8, "clap": 32, "irot": 1, "imir": 1,
		"rloc": 12, "clli": 4, "mdcv": 24, "a1op": 1, "a1lx": 13, "lsel": 2,
	}
)

// boxes lists the boxes in a range of data. It stops at bytes that are no box, such as a maker's trailer.
func boxes(data []byte, start, end uint64) []box {
	var list []box
	for start+8 <= end && len(list) < maxBoxes {
		b := box{name: string(data[start+4 : start+8]), start: start, body: start + 8}
		size := uint64(binary.BigEndian.Uint32(data[start:]))
		switch {
		case size == 0:
			size = end - start
		case size == 1 && start+16 <= end:
			size, b.body = binary.BigEndian.Uint64(data[start+8:]), start+16
		}
		if size < b.body-start || size > end-start {
			break
		}
		b.end = start + size
		list, start = append(list, b), b.end
	}
	return list
}

// A heif is a file being cleaned.
type heif struct {
	*blank
	needed    map[uint32]bool   // the items that draw the main picture, by ID
	pictures  map[uint32]string // the types of those that the file has
	err       error             // why a picture or its configuration cannot be cleaned
	pixels    uint64            // of the largest picture
	locations box
	inline    box // the bytes of items that lie inside "meta"
}

// cleanHEIF copies the structure and the main picture into a blank file. Every other box becomes free space.
func cleanHEIF(data []byte) (Photo, error) {
	top := boxes(data, 0, uint64(len(data)))
	if len(top) == 0 {
		return Photo{}, errDamaged
	}
	p := Photo{Type: "image/heic"}
	switch brands := data[top[0].body:top[0].end]; {
	case slices.ContainsFunc(sequenceBrands, func(brand string) bool { return has(brands, 0, brand) }):
		return p, errSequence
	case bytes.Contains(brands, []byte("avif")):
		p.Type = "image/avif"
	case !bytes.Contains(brands, []byte("mif1")) && !bytes.Contains(brands, []byte("heic")):
		return p, errVideo
	}
	h := heif{blank: newBlank(data), pictures: map[uint32]string{}}
	for _, b := range top {
		switch b.name {
		case "ftyp":
			h.keep(b.start, b.end-b.start)
			// A still picture may come with a sequence, which goes. A decoder must not be told to look for it.
			for brand := range slices.Chunk(h.data[b.body:b.end], 4) {
				if slices.Contains(sequenceBrands, string(brand)) {
					copy(brand, "mif1")
				}
			}
		case "mdat":
			h.keepHeader(b)
		case "meta":
			h.cleanMeta(b)
		default:
			h.free(b)
		}
	}
	if h.err != nil {
		return p, h.err
	}
	if len(h.pictures) == 0 || len(h.pictures) != len(h.needed) || !h.keepPictures(top[len(top)-1].end) {
		return p, errDamaged
	}
	p.Data, p.Pixels = h.data[:top[len(top)-1].end], h.pixels
	return p, nil
}

func (h *heif) keepHeader(b box) { h.keep(b.start, b.body-b.start) }

func (h *heif) free(b box) {
	h.keepHeader(b)
	copy(h.data[b.start+4:], "free")
}

// keepStart copies a box's header and the first n bytes of its body, and returns the boxes that follow them.
func (h *heif) keepStart(b box, n uint64) []box {
	rest := min(b.body+n, b.end)
	h.keep(b.start, rest-b.start)
	return boxes(h.from, rest, b.end)
}

func (h *heif) cleanMeta(meta box) {
	children := h.keepStart(meta, 4)
	h.needed = neededItems(h.from, children)
	for _, b := range children {
		switch b.name {
		case "iloc":
			h.locations = b
			h.keep(b.start, b.end-b.start)
		case "pitm", "iref":
			h.keep(b.start, b.end-b.start)
		case "hdlr":
			h.keepStart(b, 12) // its kind, and not the name of the program that wrote it
		case "idat":
			h.inline = b
			h.keepHeader(b)
		case "iinf":
			countSize := idSize(!has(h.from, int(b.body), "\x00")) // by the box's version
			for _, item := range h.keepStart(b, uint64(4+countSize)) {
				h.cleanItem(item)
			}
		case "iprp":
			h.cleanProperties(b)
		default:
			h.free(b)
		}
	}
}

// cleanItem keeps an item's number, and a needed picture's type. Any other item gets a type that decoders pass over.
func (h *heif) cleanItem(b box) {
	s := cryptobyte.String(h.from[b.body:b.end])
	var version uint8
	var id uint64
	var kind []byte
	if b.name != "infe" || !s.ReadUint8(&version) || version < 2 || !s.Skip(3) ||
		!readNumber(&s, idSize(version > 2), &id) || !s.Skip(2) || !s.ReadBytes(&kind, 4) {
		h.free(b)
		return
	}
	nameAt := b.end - uint64(len(s))
	h.keep(b.start, nameAt-b.start)
	switch {
	case !h.needed[uint32(id)]:
		copy(h.data[nameAt-4:], "free")
	case slices.Contains(pictureItems, string(kind)):
		h.pictures[uint32(id)] = string(kind)
	default:
		h.err = errCoding
	}
}

func (h *heif) cleanProperties(properties box) {
	for _, b := range h.keepStart(properties, 0) {
		switch b.name {
		case "ipma":
			h.keep(b.start, b.end-b.start)
		case "ipco":
			for _, property := range h.keepStart(b, 0) {
				h.cleanProperty(property)
			}
		default:
			h.free(b)
		}
	}
}

func (h *heif) cleanProperty(b box) {
	const versionSize = 4
	body := h.from[b.body:b.end]
	size, known := pictureProperties[b.name]
	switch {
	case b.name == "ispe" && len(body) >= 12:
		h.pixels = max(h.pixels, uint64(binary.BigEndian.Uint32(body[4:]))*uint64(binary.BigEndian.Uint32(body[8:])))
	case b.name == "colr" && !has(body, 0, "nclx"):
		size = 4 // An ICC profile holds free text. It is blanked, since a decoder may insist on its box.
	case isAlpha(h.from, b):
		size = versionSize + uint64(bytes.IndexByte(body[versionSize:], 0))
	case !known:
		h.free(b)
		return
	}
	h.keepStart(b, size)
	kept := h.data[b.body:b.end]
	if b.name == "hvcC" && !blankHEVCConfiguration(kept) || b.name == "av1C" && !blankOBUs(kept[min(versionSize, len(kept)):]) {
		h.err = errDamaged
	}
}

// blankUnits takes a picture of some type, whose bytes lie in those pieces of the clean file.
func blankUnits(kind string, pieces [][]byte) bool {
	units := cryptobyte.String(slices.Concat(pieces...))
	whole := []byte(units)
	if kind == "hvc1" && !blankNALUnits(&units, 4, math.MaxUint64) || kind == "av01" && !blankOBUs(whole) {
		return false
	}
	for _, piece := range pieces {
		whole = whole[copy(piece, whole):]
	}
	return true
}

// keepPictures reads the "iloc" box, and copies the bytes of each picture. They must lie before end.
func (h *heif) keepPictures(end uint64) bool {
	s := cryptobyte.String(h.from[h.locations.body:h.locations.end])
	var version uint8
	var sizes uint16
	var count uint64
	if !s.ReadUint8(&version) || !s.Skip(3) || !s.ReadUint16(&sizes) || !readNumber(&s, idSize(version > 1), &count) {
		return false
	}
	offsetSize, lengthSize, baseSize := int(sizes>>12), int(sizes>>8&15), int(sizes>>4&15)
	methodSize, indexSize := 0, 0
	if version > 0 {
		methodSize, indexSize = 2, int(sizes&15)
	}
	for range count {
		var id, method, base, extents uint64
		if lengthSize == 0 || !readNumber(&s, idSize(version > 1), &id) || !readNumber(&s, methodSize, &method) ||
			!s.Skip(2) || !readNumber(&s, baseSize, &base) || !readNumber(&s, 2, &extents) {
			return false
		}
		const inMeta = 1 // method 0 counts from the start of the file
		if method == inMeta {
			base += h.inline.body
		}
		var pieces [][]byte
		for range extents {
			var offset, length uint64
			if !s.Skip(indexSize) || !readNumber(&s, offsetSize, &offset) || !readNumber(&s, lengthSize, &length) {
				return false
			}
			if h.pictures[uint32(id)] == "" {
				continue
			}
			if method > inMeta || length == 0 || !h.keep(base+offset, length) || base+offset+length > end {
				return false
			}
			pieces = append(pieces, h.data[base+offset:][:length])
		}
		if !blankUnits(h.pictures[uint32(id)], pieces) {
			return false
		}
	}
	return true
}

func idSize(wide bool) int {
	if wide {
		return 4
	}
	return 2
}

// readNumber reads a big-endian number of size bytes, which may be none.
func readNumber(s *cryptobyte.String, size int, n *uint64) bool {
	var digits []byte
	if size > 0 && !s.ReadBytes(&digits, size) {
		return false
	}
	*n = 0
	for _, d := range digits {
		*n = *n<<8 | uint64(d)
	}
	return true
}
