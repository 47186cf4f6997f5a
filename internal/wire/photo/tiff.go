package photo

import (
	"cmp"
	"encoding/binary"
	"math"
	"slices"
)

// A tiff is a TIFF or DNG file, or an EXIF block.
type tiff struct {
	data  []byte
	order binary.ByteOrder
}

// An entry is one field of a directory.
type entry struct {
	tag, kind uint16
	raw       []byte // its 12 bytes
	value     []byte
	offset    uint32 // of a value that does not fit in raw
}

const (
	entrySize      = 12
	maxDirectories = 64

	tagPurpose, tagOldPurpose        = 254, 255
	tagWidth, tagHeight              = 256, 257
	tagCompression                   = 259
	tagStrips, tagStripSizes         = 273, 279
	tagTiles, tagTileSizes           = 324, 325
	tagSubdirectories                = 330
	tagJPEG, tagJPEGSize             = 513, 514
	tagQuantizers, tagDC, tagAC      = 519, 520, 521
	kindShort, kindLong, kindPointer = 3, 4, 13
)

// kindSizes holds the size of one value of each of TIFF's types.
var kindSizes = [...]uint64{0, 1, 1, 2, 4, 8, 1, 1, 2, 4, 8, 4, 8, 4}

// pictureTags are the fields of TIFF 6.0 and DNG 1.7 that say how to draw the picture.
var pictureTags = []uint16{
	254, 255, 256, 257, 258, 259, 262, 266, 273, 274, 277, 278, 279, 280, 281, 282, 283, 284, 292, 293, 296, 317, 320, 322, 323, 324, 325,
	332, 334, 336, 338, 339, 340, 341, 347, 512, 513, 514, 515, 517, 518, 519, 520, 521,
	529, 530, 531, 532, 33421, 33422,
	50706, 50707, 50710, 50711, 50712, 50713, 50714, 50715, 50716, 50717, 50718, 50719, 50720, 50721, 50722, 50727, 50728, 50729,
	50730, 50778, 50779, 50829, 50830, 50964, 50965, 51008, 51009, 51022,
}

// wholeDNGTags are those of them that DNG keeps in its first directory, whichever one has the main picture.
var wholeDNGTags = []uint16{50706, 50707, 50721, 50722, 50727, 50728, 50729, 50730, 50778, 50779, 50964, 50965}

func openTIFF(data []byte) (file tiff, firstDirectory uint32, ok bool) {
	switch {
	case len(data) < 8:
		return file, 0, false
	case has(data, 0, "II"):
		file = tiff{data, binary.LittleEndian}
	case has(data, 0, "MM"):
		file = tiff{data, binary.BigEndian}
	default:
		return file, 0, false
	}
	return file, file.order.Uint32(data[4:]), true
}

// directory returns the sound entries of the directory at an offset, and the offset of the next.
func (t tiff) directory(at uint32) (entries []entry, next uint32) {
	count, ok := section(t.data, uint64(at), 2)
	if !ok {
		return nil, 0
	}
	table, ok := section(t.data, uint64(at)+2, uint64(t.order.Uint16(count))*entrySize+4)
	if !ok {
		return nil, 0
	}
	for raw := range slices.Chunk(table[:len(table)-4], entrySize) {
		e := entry{tag: t.order.Uint16(raw), kind: t.order.Uint16(raw[2:]), raw: raw}
		if int(e.kind) >= len(kindSizes) {
			continue
		}
		size := kindSizes[e.kind] * uint64(t.order.Uint32(raw[4:]))
		e.value, ok = section(raw, 8, size)
		if !ok {
			e.offset = t.order.Uint32(raw[8:])
			e.value, ok = section(t.data, uint64(e.offset), size)
		}
		if ok {
			entries = append(entries, e)
		}
	}
	return entries, t.order.Uint32(table[len(table)-4:])
}

// numbers returns the values of an entry of whole numbers.
func (t tiff) numbers(e entry) []uint32 {
	if e.kind != kindShort && e.kind != kindLong && e.kind != kindPointer {
		return nil
	}
	numbers := make([]uint32, 0, uint64(len(e.value))/kindSizes[e.kind])
	for v := range slices.Chunk(e.value, int(kindSizes[e.kind])) {
		if e.kind == kindShort {
			numbers = append(numbers, uint32(t.order.Uint16(v)))
		} else {
			numbers = append(numbers, t.order.Uint32(v))
		}
	}
	return numbers
}

// A page is one directory of a TIFF file, with the fields that draw its picture.
type page struct {
	at      uint32
	entries []entry
	// inherited are those of the directory that lists this one as a part of itself.
	inherited []entry
}

func (t tiff) field(entries []entry, tag uint16) []uint32 {
	if at := slices.IndexFunc(entries, func(e entry) bool { return e.tag == tag }); at >= 0 {
		return t.numbers(entries[at])
	}
	return nil
}

// pages returns every directory of the file, or nil if one is damaged.
func (t tiff) pages(first uint32) []page {
	pages := []page{{at: first}}
	for i := 0; i < len(pages); i++ {
		entries, next := t.directory(pages[i].at)
		parts := t.field(entries, tagSubdirectories)
		// Under any other compression, these two fields point to a thumbnail.
		oldJPEG := slices.Equal(t.field(entries, tagCompression), []uint32{6})
		entries = slices.DeleteFunc(entries, func(e entry) bool {
			return !slices.Contains(pictureTags, e.tag) || !oldJPEG && (e.tag == tagJPEG || e.tag == tagJPEGSize)
		})
		if len(entries) == 0 || len(entries) > len(pictureTags) || len(pages)+len(parts) > maxDirectories {
			return nil
		}
		pages[i].entries = entries
		// A DNG's first directory is a thumbnail, but holds the orientation and the colours of the picture below it.
		shared := slices.DeleteFunc(slices.Clone(entries), func(e entry) bool { return e.tag != tagOrientation && !slices.Contains(wholeDNGTags, e.tag) })
		for _, at := range parts {
			pages = append(pages, page{at: at, inherited: shared})
		}
		if next != 0 {
			pages = append(pages, page{at: next})
		}
	}
	return pages
}

// isExtra reports whether a directory holds a thumbnail, a preview, a depth map or the like, and not a page or its transparency.
func (t tiff) isExtra(p page) bool {
	const ofMany, transparency, oldReduced = 2, 4, 2
	return t.field(p.entries, tagWidth) == nil || slices.Equal(t.field(p.entries, tagOldPurpose), []uint32{oldReduced}) ||
		slices.ContainsFunc(t.field(p.entries, tagPurpose), func(flags uint32) bool { return flags&^(ofMany|transparency) != 0 })
}

// cleanTIFF copies the pages' fields and pixels into a blank file, each to the offset that it had, and links the pages in one row.
func cleanTIFF(data []byte) (Photo, error) {
	file, first, ok := openTIFF(data)
	all := file.pages(first)
	if !ok || all == nil {
		return Photo{}, errDamaged
	}
	pages := slices.DeleteFunc(slices.Clone(all), file.isExtra)
	if len(pages) == 0 { // the sender has chosen a preview
		pages = all[:1]
	}
	p := Photo{Type: "image/tiff"}
	out := newBlank(data)
	out.keep(0, 4)
	link, pictured := uint32(4), false
	for i, page := range pages {
		entries, at := page.entries, page.at
		if i == 0 && len(page.inherited) > 0 {
			entries = slices.Concat(entries, page.inherited)
			slices.SortStableFunc(entries, func(a, b entry) int { return cmp.Compare(a.tag, b.tag) })
			entries = slices.CompactFunc(entries, func(a, b entry) bool { return a.tag == b.tag })
			at = uint32(len(data) + len(data)%2) // its table has grown, so it goes to the end
			out.data = append(out.data, make([]byte, len(data)%2+2+len(entries)*entrySize+4)...)
		}
		file.order.PutUint32(out.data[link:], at)
		file.order.PutUint16(out.data[at:], uint16(len(entries)))
		link = at + 2
		numbers := map[uint16][]uint32{}
		for _, e := range entries {
			link += uint32(copy(out.data[link:], e.raw))
			if e.offset != 0 && !out.keep(uint64(e.offset), uint64(len(e.value))) {
				return p, errDamaged
			}
			numbers[e.tag] = file.numbers(e)
		}
		pieces := slices.Concat(numbers[tagStrips], numbers[tagTiles], numbers[tagJPEG])
		sizes := slices.Concat(numbers[tagStripSizes], numbers[tagTileSizes], numbers[tagJPEGSize])
		if !keepPixels(out, pieces, sizes) || !keepTables(out, numbers) {
			return p, errDamaged
		}
		pictured = pictured || len(pieces) > 0
		if width, height := numbers[tagWidth], numbers[tagHeight]; len(width) == 1 && len(height) == 1 {
			p.Pixels += min(uint64(width[0])*uint64(height[0]), math.MaxUint64/(2*maxDirectories))
		}
	}
	if !pictured {
		return p, errDamaged
	}
	p.Data = out.data
	return p, nil
}

// keepPixels copies strips, tiles and the head of an old-style JPEG. Any of them may be a JPEG file, with metadata of its own.
func keepPixels(out *blank, offsets, sizes []uint32) bool {
	if len(offsets) != len(sizes) {
		return false
	}
	for i, offset := range offsets {
		if sizes[i] == 0 && offset != 0 || !out.keep(uint64(offset), uint64(sizes[i])) {
			return false
		}
	}
	for i, offset := range offsets {
		blankJPEG(out.data[offset:][:sizes[i]])
	}
	return true
}

// keepTables copies the tables of TIFF 6.0's own JPEG compression, which lie outside the strips.
func keepTables(out *blank, numbers map[uint16][]uint32) bool {
	const quantizerSize, countsSize = 64, 16
	for _, offset := range numbers[tagQuantizers] {
		if !out.keep(uint64(offset), quantizerSize) {
			return false
		}
	}
	for _, offset := range slices.Concat(numbers[tagDC], numbers[tagAC]) {
		counts, _ := section(out.from, uint64(offset), countsSize)
		size := uint64(countsSize)
		for _, codes := range counts {
			size += uint64(codes)
		}
		if !out.keep(uint64(offset), size) {
			return false
		}
	}
	return true
}

// A blank is a file of zeros that is filled with chosen parts of another. It suits formats that hold offsets, since nothing moves.
type blank struct {
	data, from []byte
	// left bounds the copying, which parts that overlap could otherwise repeat without end.
	left uint64
}

func newBlank(from []byte) *blank {
	return &blank{data: make([]byte, len(from)), from: from, left: 2 * uint64(len(from))}
}

// keep copies a part, and reports whether the file holds it.
func (b *blank) keep(offset, size uint64) bool {
	part, ok := section(b.from, offset, size)
	if !ok || size > b.left {
		return false
	}
	b.left -= size
	copy(b.data[offset:], part)
	return true
}
