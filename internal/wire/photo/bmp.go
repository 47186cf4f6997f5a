package photo

import (
	"encoding/binary"
	"slices"
)

const fileHead, coreSize, infoSize = 14, 12, 40

// isBMP tells a bitmap by its reserved bytes or, since some programs write there, by the size of its header.
func isBMP(data []byte) bool {
	return has(data, 0, "BM") && (has(data, 6, "\x00\x00\x00\x00") ||
		has(data, fileHead+1, "\x00\x00\x00") && slices.Contains([]byte{coreSize, infoSize, 52, 56, 64, 108, 124}, data[fileHead]))
}

// cleanBMP keeps a bitmap's header, colours and rows. A colour profile, which may name a file, and whatever else lies between or after them goes.
func cleanBMP(data []byte) (Photo, error) {
	const (
		profileAt          = 108
		rle8, rle4, masked = 1, 2, 3
	)
	if has(data, fileHead, "\x0c\x00\x00\x00") { // OS/2's short header
		return Photo{}, errCoding
	}
	if len(data) < fileHead+infoSize {
		return Photo{}, errDamaged
	}
	number := func(at int) uint64 { return uint64(binary.LittleEndian.Uint32(data[at:])) }
	rowsAt, headSize, width, compression := number(10), number(14), number(18), number(30)
	height := int64(int32(number(22))) // negative if the top row comes first
	rows, depth := uint64(max(height, -height)), uint64(binary.LittleEndian.Uint16(data[28:]))
	if headSize < infoSize || headSize > profileAt+16 || compression > masked || depth > 32 || width > 1<<24 {
		return Photo{}, errDamaged
	}
	stride := (width*depth + 31) / 32 * 4
	size, padding := stride*rows, stride-(width*depth+7)/8
	if compression == rle8 || compression == rle4 {
		size, padding = number(34), 0
	}
	coloursEnd := fileHead + headSize
	if depth <= 8 {
		coloursEnd += 4 << depth
	} else if compression == masked && headSize == infoSize {
		coloursEnd += 12
	}
	out := newBlank(data)
	if size == 0 || rowsAt < fileHead+headSize || !out.keep(0, min(coloursEnd, rowsAt)) || !out.keep(rowsAt, size-padding) {
		return Photo{}, errDamaged
	}
	clear(out.data[6:10]) // the reserved bytes
	clear(out.data[fileHead+min(profileAt, headSize) : fileHead+headSize])
	binary.LittleEndian.PutUint32(out.data[2:], uint32(rowsAt+size))
	// Some programs leave out the last row's padding.
	return Photo{Type: "image/bmp", Data: append(out.data[:rowsAt+size-padding], make([]byte, padding)...), Pixels: width * rows}, nil
}
