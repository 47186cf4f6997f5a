package log

import (
	"bytes"
	"encoding/binary"
	"hash/crc32"

	"golang.org/x/crypto/cryptobyte"

	"larchmere.example/blindlot/internal/wire/codec"
)

// A patch turns one state of the App into the next, so that a command's size follows what has changed.
// It is the CRC-32C of the next state, and then edits: how many bytes to keep, how many to drop, and a blob to insert.
// What the edits do not reach is kept.

// leastPatched is the size of the smallest state that is worth a patch.
const leastPatched = 8 << 10

var castagnoli = crc32.MakeTable(crc32.Castagnoli)

// diff returns a patch. It is right for any two states, and short for two in JSON whose objects stay in their places.
func diff(old, next []byte) []byte {
	b := cryptobyte.NewBuilder(binary.BigEndian.AppendUint32(nil, crc32.Checksum(next, castagnoli)))
	for len(old) > 0 || len(next) > 0 {
		keep, drop, insert := 0, 0, 0
		for keep < len(old) && bytes.Equal(piece(old[keep:]), piece(next[keep:])) {
			keep += len(piece(old[keep:]))
		}
		old, next = old[keep:], next[keep:]
		for a, z := piece(old), piece(next); !bytes.Equal(a, z); a, z = piece(old[drop:]), piece(next[insert:]) {
			drop, insert = drop+len(a), insert+len(z)
		}
		if drop+insert > 0 {
			b.AddUint32(uint32(keep))
			b.AddUint32(uint32(drop))
			codec.AddBlob(b, next[:insert])
		}
		old, next = old[drop:], next[insert:]
	}
	return b.BytesOrPanic()
}

// piece returns data up to the end of the next JSON object, or all of it.
func piece(data []byte) []byte {
	if i := bytes.IndexByte(data, '}'); i >= 0 {
		return data[:i+1]
	}
	return data
}

// applyPatch fails unless it gets the very state that the patch was made for.
func applyPatch(old []byte, patch cryptobyte.String) ([]byte, error) {
	var sum uint32
	if !patch.ReadUint32(&sum) {
		return nil, errFormat
	}
	next := make([]byte, 0, len(old)+len(patch))
	for !patch.Empty() {
		var keep, drop uint32
		var insert []byte
		if !patch.ReadUint32(&keep) || !patch.ReadUint32(&drop) || !codec.ReadBlob(&patch, &insert) || uint64(keep)+uint64(drop) > uint64(len(old)) {
			return nil, errFormat
		}
		next, old = append(append(next, old[:keep]...), insert...), old[keep+drop:]
	}
	if next = append(next, old...); crc32.Checksum(next, castagnoli) != sum {
		return nil, errOtherState
	}
	return next, nil
}
