// Package phototest makes photos of any size for tests, with no encoder.
package phototest

import (
	"encoding/base64"
	"encoding/binary"
	"strings"
)

// JPEG returns a clean JPEG whose coded data is the given bytes, and then fewer than 64 others for each row of blocks.
// Its tables make every 64 bytes one block, whatever they hold. The notes are segments to put before those tables.
func JPEG(coded string, notes ...string) string {
	const blockSize, mostRows = 64, 8191
	blocks := max((len(coded)+blockSize-1)/blockSize, 1)
	columns := (blocks + mostRows - 1) / mostRows
	rows := (blocks + columns - 1) / columns
	coded += strings.Repeat("U", rows*columns*blockSize-len(coded))
	size := binary.BigEndian.AppendUint32(nil, uint32(8*rows<<16|8*columns))
	twoCodes := "\x02" + strings.Repeat("\x00", 15) + "\x07\x07" // of one bit, which seven more follow
	return "\xff\xd8" + strings.Join(notes, "") +
		"\xff\xdb\x00\x43\x00" + strings.Repeat("\x01", 64) +
		"\xff\xc0\x00\x0b\x08" + string(size) + "\x01\x01\x11\x00" +
		"\xff\xc4\x00\x28\x00" + twoCodes + "\x10" + twoCodes +
		"\xff\xda\x00\x08\x01\x01\x00\x00\x3f\x00" + strings.ReplaceAll(coded, "\xff", "\xff\x00") + "\xff\xd9"
}

// URL returns a JPEG as the data URL that a chat holds.
func URL(jpeg string) string {
	return "data:image/jpeg;base64," + base64.StdEncoding.EncodeToString([]byte(jpeg))
}

// Claiming returns a PNG whose header says that it has so many pixels a side. It holds none.
func Claiming(side uint16) string {
	length := string(binary.BigEndian.AppendUint32(nil, uint32(side)))
	return "\x89PNG\r\n\x1a\n\x00\x00\x00\x0dIHDR" + length + length + "\x08\x00\x00\x00\x00csum\x00\x00\x00\x00IENDcsum"
}
