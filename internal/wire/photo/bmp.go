package photo

import "encoding/binary"

// cleanBMP keeps a bitmap's header, colours and rows. A colour profile, which may name a file, and whatever else lies between or after them goes.
func cleanBMP(data []byte) (Photo, error) {
	const (
		fileHead, infoSize, profileAt = 14, 40, 108
		rle8, rle4, masked            = 1, 2, 3
	)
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
	size := (width*depth + 31) / 32 * 4 * rows
	if compression == rle8 || compression == rle4 {
		size = number(34)
	}
	coloursEnd := fileHead + headSize
	if depth <= 8 {
		coloursEnd += 4 << depth
	} else if compression == masked && headSize == infoSize {
		coloursEnd += 12
	}
	out := newBlank(data)
	if size == 0 || rowsAt < fileHead+headSize || !out.keep(0, min(coloursEnd, rowsAt)) || !out.keep(rowsAt, size) {
		return Photo{}, errDamaged
	}
	clear(out.data[fileHead+min(profileAt, headSize) : fileHead+headSize])
	binary.LittleEndian.PutUint32(out.data[2:], uint32(rowsAt+size))
	return Photo{Type: "image/bmp", Data: out.data[:rowsAt+size], Pixels: width * rows}, nil
}
