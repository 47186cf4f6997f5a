package photo

import (
	"bytes"
	"encoding/binary"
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
	pictureItems   = []string{"hvc1", "av01", "avc1", "vvc1", "grid", "iovl", "iden", "tmap"}
	// pictureProperties say how to decode and show a picture. Others hold captions, times and a camera's calibration.
	pictureProperties = []string{
		"hvcC", "av1C", "avcC", "vvcC", "ispe", "pixi", "colr", "pasp", "clap", "irot", "imir", "rloc",
		"clli", "mdcv", "a1op", "a1lx", "lsel",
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
	needed    map[uint32]bool // the items that draw the main picture, by ID
	pictures  map[uint32]bool // those of them that the file has
	pixels    uint64          // of the largest picture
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
	h := heif{blank: newBlank(data), pictures: map[uint32]bool{}}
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
		case "pitm", "iref", "dinf":
			h.keep(b.start, b.end-b.start)
		case "hdlr":
			h.keepStart(b, 12) // its kind, and not the name of the program that wrote it
		case "idat":
			h.inline = b
			h.keepHeader(b)
		case "iinf":
			countSize := uint64(2)
			if !has(h.from, int(b.body), "\x00") {
				countSize = 4
			}
			for _, item := range h.keepStart(b, 4+countSize) {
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
	if slices.Contains(pictureItems, string(kind)) && h.needed[uint32(id)] {
		h.pictures[uint32(id)] = true
	} else {
		copy(h.data[nameAt-4:], "free")
	}
}

func (h *heif) cleanProperties(properties box) {
	for _, b := range h.keepStart(properties, 0) {
		switch b.name {
		case "ipma":
			h.keep(b.start, b.end-b.start)
		case "ipco":
			for _, property := range h.keepStart(b, 0) {
				body := h.from[property.body:property.end]
				if property.name == "ispe" && len(body) >= 12 {
					h.pixels = max(h.pixels, uint64(binary.BigEndian.Uint32(body[4:]))*uint64(binary.BigEndian.Uint32(body[8:])))
				}
				if property.name == "colr" && !has(body, 0, "nclx") {
					h.keepStart(property, 4) // An ICC profile holds free text. It is blanked, since a decoder may insist on its box.
				} else if slices.Contains(pictureProperties, property.name) || isAlpha(h.from, property) {
					h.keep(property.start, property.end-property.start)
				} else {
					h.free(property)
				}
			}
		default:
			h.free(b)
		}
	}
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
		for range extents {
			var offset, length uint64
			if !s.Skip(indexSize) || !readNumber(&s, offsetSize, &offset) || !readNumber(&s, lengthSize, &length) {
				return false
			}
			if !h.pictures[uint32(id)] {
				continue
			}
			if method > inMeta || length == 0 || !h.keep(base+offset, length) || base+offset+length > end {
				return false
			}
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
