package main

import (
	"bytes"

	"larchmere.example/blindlot/clients/convert/bmff"
	"larchmere.example/blindlot/clients/convert/refusal"
)

var errHEIC = refusal.Rejected("the HEIC photo is damaged or cut short")

// checkHEIC fails if a tile is missing or has a hole. libheif would leave that tile dark, and neither of its bindings lets us ask it to be strict.
func checkHEIC(file []byte) error {
	meta := bmff.Open(file, "meta").Rest
	items, coded := bmff.Open(meta, "iinf"), map[uint64]bool{}
	items.TakeWide(2, 1)
	for _, body := range bmff.All(items.Rest, "infe") {
		item := bmff.Open(body)
		id := item.TakeWide(2, 3)
		item.Take(2)
		coded[id] = bytes.HasPrefix(item.Rest, []byte("hvc1"))
	}

	places := bmff.Open(meta, "iloc")
	sizes := places.Take(2)
	offsetSize, lengthSize, baseSize, indexSize := sizes>>12, sizes>>8&15, sizes>>4&15, sizes&15*min(places.Version, 1)
	size, searched := uint64(len(file)), uint64(0)
	for count := places.TakeWide(2, 2); count > 0 && !places.Short; count-- {
		id := places.TakeWide(2, 2)
		inFile := places.Take(2*min(places.Version, 1))&15 == 0
		places.Take(2)
		base := places.Take(baseSize)
		for extents := places.Take(2); extents > 0 && !places.Short && lengthSize > 0; extents-- {
			places.Take(indexSize)
			start, length := base+places.Take(offsetSize), places.Take(lengthSize)
			if !inFile || !coded[id] {
				continue
			}
			// HEVC escapes each run of three zero bytes, so a long run is a hole. Tiles may share bytes, which are not searched without end.
			if searched += length; start > size || length > size-start || searched <= 2*size && bytes.Contains(file[start:start+length], make([]byte, 16)) {
				return errHEIC
			}
		}
	}
	if places.Short {
		return errHEIC
	}
	return nil
}
