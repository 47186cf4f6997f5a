package photo

import (
	"encoding/binary"
	"slices"

	"golang.org/x/crypto/cryptobyte"
)

// A coded picture is itself a row of units, some of which hold an encoder's notes or a camera's. These functions turn each
// unit that does not draw the picture into padding of the same size, and report whether units make up all of the bytes.

// blankNALUnits takes H.265's units, each of which follows its length of so many bytes.
func blankNALUnits(units *cryptobyte.String, lengthSize int, count uint64) bool {
	const lastSlice, firstParameters, lastParameters, filler = 21, 32, 34, 38
	for ; count > 0 && !units.Empty(); count-- {
		var size uint64
		var unit []byte
		if !readNumber(units, lengthSize, &size) || size < 2 || size > uint64(len(*units)) || !units.ReadBytes(&unit, int(size)) {
			return false
		}
		if kind := unit[0] >> 1; kind > lastSlice && (kind < firstParameters || kind > lastParameters) {
			pad(unit, 0xff)
			unit[0], unit[1] = filler<<1, 1
		}
	}
	return true
}

// blankHEVCConfiguration takes the body of an "hvcC" property, which ends with arrays of units.
func blankHEVCConfiguration(body []byte) bool {
	const arraysAt, lengthsOfFourBytes = 23, 3
	if len(body) < arraysAt || body[arraysAt-2]&3 != lengthsOfFourBytes {
		return false
	}
	s := cryptobyte.String(body[arraysAt:])
	for range body[arraysAt-1] {
		var count uint64
		if !s.Skip(1) || !readNumber(&s, 2, &count) || !blankNALUnits(&s, 2, count) {
			return false
		}
	}
	clear(s)
	return true
}

// blankOBUs takes AV1's units.
func blankOBUs(units []byte) bool {
	const hasSize, hasExtension, padding = 2, 4, 15
	pictureKinds := []byte{1, 2, 3, 4, 6, 7} // headers, delimiters, tiles and frames
	for len(units) > 0 {
		head, rest := &units[0], units[min(1+int(units[0]&hasExtension/hasExtension), len(units)):]
		size, n := uint64(len(rest)), 0
		if *head&hasSize != 0 {
			size, n = binary.Uvarint(rest)
		}
		body, ok := section(rest, uint64(n), size)
		if !ok {
			return false
		}
		if !slices.Contains(pictureKinds, *head>>3) {
			*head = padding<<3 | *head&(hasSize|hasExtension)
			pad(body, 0)
		}
		units = rest[n+len(body):]
	}
	return true
}

// pad fills a unit, and ends it with the stop bit that both codecs ask for.
func pad(unit []byte, with byte) {
	copy(unit, append(slices.Repeat([]byte{with}, max(len(unit)-1, 0)), 0x80))
}
