package photo

import (
	"encoding/binary"
	"errors"
	"math"
	"slices"
)

// A tiff is a TIFF file, or an EXIF block.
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

	tagPurpose, tagOldPurpose                = 254, 255
	tagWidth, tagHeight                      = 256, 257
	tagCompression, tagBits, tagExtraSamples = 259, 258, 338
	tagStrips, tagStripSizes                 = 273, 279
	tagTiles, tagTileSizes                   = 324, 325
	tagSubdirectories, tagDNG                = 330, 50706
	tagJPEGTables, tagXMP                    = 347, 700
	kindShort, kindLong, kindPointer         = 3, 4, 13
)

// kindSizes holds the size of one value of each of TIFF's types.
var kindSizes = [...]uint64{0, 1, 1, 2, 4, 8, 1, 1, 2, 4, 8, 4, 8, 4}

// pictureTags are the fields of TIFF 6.0 that say how to draw the picture.
var pictureTags = []uint16{
	254, 255, 256, 257, 258, 259, 262, 266, 273, 274, 277, 278, 279, 280, 281, 282, 283, 284, 292, 293, 296, 317, 320, 322, 323, 324, 325,
	332, 334, 336, 338, 339, 340, 341, 347, 529, 530, 531, 532,
}

// plainCodings are the compressions whose strips hold nothing but pixels: none, the faxes', LZW, Deflate, PackBits, LZMA and Zstandard.
var plainCodings = []uint32{1, 2, 3, 4, 5, 8, 32773, 32946, 34925, 50000}

// codingJPEG's strips are JPEG files. Those of TIFF 6.0's own JPEG, which point into one another, cannot be rebuilt.
const codingJPEG = 7

func openTIFF(data []byte) (file tiff, firstDirectory uint32, ok bool) {
	if len(data) < 8 || !has(data, 0, "II") && !has(data, 0, "MM") {
		return file, 0, false
	}
	if file = (tiff{data, binary.LittleEndian}); has(data, 0, "MM") {
		file.order = binary.BigEndian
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
}

func (t tiff) field(entries []entry, tag uint16) []uint32 {
	if at := slices.IndexFunc(entries, func(e entry) bool { return e.tag == tag }); at >= 0 {
		return t.numbers(entries[at])
	}
	return nil
}

// pages returns the file's row of directories.
func (t tiff) pages(first uint32) (pages []page, _ error) {
	for at := first; at != 0 || len(pages) == 0; {
		entries, next := t.directory(at)
		var turns orientations
		if i := slices.IndexFunc(entries, func(e entry) bool { return e.tag == tagXMP }); i >= 0 && t.field(entries, tagOrientation) == nil {
			turns.readXMP(entries[i].value)
		}
		// A camera's raw file has a thumbnail here, and the sensor's values in a directory below.
		isRaw := slices.ContainsFunc(entries, func(e entry) bool {
			return e.tag == tagDNG || e.tag == tagSubdirectories && t.isExtra(page{at, entries})
		})
		entries = slices.DeleteFunc(entries, func(e entry) bool { return !slices.Contains(pictureTags, e.tag) })
		switch {
		case isRaw:
			return nil, errCoding
		case turns.xmp > 1:
			return nil, errors.New("the TIFF's orientation is only in its XMP, which must be removed: store the photo upright")
		case len(entries) == 0 || len(entries) > len(pictureTags) || len(pages) == maxDirectories:
			return nil, errDamaged
		}
		pages, at = append(pages, page{at, entries}), next
	}
	return pages, nil
}

// isExtra reports whether a directory holds a thumbnail, a preview, a depth map or the like, and not a page or its transparency.
func (t tiff) isExtra(p page) bool {
	const ofMany, transparency, oldReduced = 2, 4, 2
	return t.field(p.entries, tagWidth) == nil || slices.Equal(t.field(p.entries, tagOldPurpose), []uint32{oldReduced}) ||
		slices.ContainsFunc(t.field(p.entries, tagPurpose), func(flags uint32) bool { return flags&^(ofMany|transparency) != 0 })
}

// cleanTIFF copies the pages' fields and pixels into a blank file, each to the offset that it had, and links the pages in one row.
func cleanTIFF(data []byte) (Photo, error) {
	file, first, _ := openTIFF(data) // A file that is too short has no directory.
	all, err := file.pages(first)
	if err != nil {
		return Photo{}, err
	}
	pages := slices.DeleteFunc(slices.Clone(all), file.isExtra)
	if len(pages) == 0 { // the sender has chosen a preview
		pages = all[:1]
	}
	p := Photo{Type: "image/tiff", Several: len(pages) > 1}
	out := newBlank(data)
	out.keep(0, 4)
	link, pictured := uint32(4), false
	for _, page := range pages {
		entries, at := page.entries, page.at
		file.order.PutUint32(out.data[link:], at)
		file.order.PutUint16(out.data[at:], uint16(len(entries)))
		link = at + 2
		numbers := map[uint16][]uint32{}
		var shared jpegFile
		for _, e := range entries {
			link += uint32(copy(out.data[link:], e.raw))
			if e.offset != 0 && !out.keep(uint64(e.offset), uint64(len(e.value))) {
				return p, errDamaged
			}
			numbers[e.tag] = file.numbers(e)
			if e.tag == tagJPEGTables && e.offset != 0 {
				if shared.read(e.value) != nil {
					return p, errDamaged
				}
				out.replace(e.offset, len(e.value), slices.Concat([]byte{0xff, markerStart}, shared.body, []byte{0xff, markerEnd}))
			}
		}
		pieces := slices.Concat(numbers[tagStrips], numbers[tagTiles])
		sizes := slices.Concat(numbers[tagStripSizes], numbers[tagTileSizes])
		if err := keepPixels(out, pieces, sizes, append(numbers[tagCompression], 1)[0], shared.tables); err != nil {
			return p, err
		}
		pictured = pictured || len(pieces) > 0
		p.Unusual = slices.Max(append(numbers[tagExtraSamples], 0)) > 0 || len(numbers[tagBits]) == 1 && numbers[tagBits][0] > 8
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

// keepPixels copies strips or tiles. Any of them may be a JPEG file, with metadata of its own.
func keepPixels(out *blank, offsets, sizes []uint32, coding uint32, tables [2][4]*huffman) error {
	if len(offsets) != len(sizes) {
		return errDamaged
	}
	for i, offset := range offsets {
		switch {
		case sizes[i] == 0 && offset != 0 || !out.keep(uint64(offset), uint64(sizes[i])):
			return errDamaged
		case sizes[i] == 0 || slices.Contains(plainCodings, coding):
		case coding == codingJPEG:
			strip, err := cleanJPEG(out.from[offset:][:sizes[i]], tables)
			if err != nil {
				return err
			}
			out.replace(offset, int(sizes[i]), strip.Data)
		default:
			return errCoding
		}
	}
	return nil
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

// replace overwrites a part that was kept with a clean form of it, and zeros.
func (b *blank) replace(offset uint32, size int, clean []byte) {
	part := b.data[offset:][:size]
	clear(part[copy(part, clean):])
}
