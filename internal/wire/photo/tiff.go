package photo

import (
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
	254, 256, 257, 258, 259, 262, 266, 273, 274, 277, 278, 279, 280, 281, 282, 283, 284, 292, 293, 296, 317, 320, 322, 323, 324, 325,
	330, 332, 334, 336, 338, 339, 340, 341, 347, 512, 513, 514, 515, 517, 518, 519, 520, 521,
	529, 530, 531, 532, 33421, 33422,
	50706, 50707, 50710, 50711, 50712, 50713, 50714, 50715, 50716, 50717, 50718, 50719, 50720, 50721, 50722, 50727, 50728, 50729,
	50730, 50778, 50779, 50829, 50830, 50964, 50965, 51008, 51009, 51022,
}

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

// cleanTIFF copies the picture's fields and pixels into a blank file, each to the offset that it had.
func cleanTIFF(data []byte) (Photo, error) {
	file, first, ok := openTIFF(data)
	if !ok {
		return Photo{}, errDamaged
	}
	p := Photo{Type: "image/tiff"}
	out := newBlank(data)
	out.keep(0, 8)
	queue, pictured := []uint32{first}, false
	for i := 0; i < len(queue); i++ {
		at := queue[i]
		entries, next := file.directory(at)
		// Under any other compression, these two fields point to a thumbnail.
		oldJPEG := slices.ContainsFunc(entries, func(e entry) bool { return e.tag == tagCompression && slices.Equal(file.numbers(e), []uint32{6}) })
		entries = slices.DeleteFunc(entries, func(e entry) bool {
			return !slices.Contains(pictureTags, e.tag) || !oldJPEG && (e.tag == tagJPEG || e.tag == tagJPEGSize)
		})
		if len(entries) == 0 || len(entries) > len(pictureTags) || len(queue) > maxDirectories {
			return p, errDamaged
		}
		numbers := map[uint16][]uint32{}
		table := out.data[at:]
		file.order.PutUint16(table, uint16(len(entries)))
		for j, e := range entries {
			copy(table[2+j*entrySize:], e.raw)
			if !out.keep(uint64(e.offset), uint64(len(e.value))) {
				return p, errDamaged
			}
			numbers[e.tag] = file.numbers(e)
		}
		file.order.PutUint32(table[2+len(entries)*entrySize:], next)
		pieces := slices.Concat(numbers[tagStrips], numbers[tagTiles], numbers[tagJPEG])
		sizes := slices.Concat(numbers[tagStripSizes], numbers[tagTileSizes], numbers[tagJPEGSize])
		if !keepPixels(out, pieces, sizes) || !keepTables(out, numbers) {
			return p, errDamaged
		}
		pictured = pictured || len(pieces) > 0
		if width, height := numbers[tagWidth], numbers[tagHeight]; len(width) == 1 && len(height) == 1 {
			p.Pixels += min(uint64(width[0])*uint64(height[0]), math.MaxUint64/(2*maxDirectories))
		}
		queue = append(queue, numbers[tagSubdirectories]...)
		if next != 0 {
			queue = append(queue, next)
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
