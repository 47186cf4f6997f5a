package photo

import (
	"slices"

	"golang.org/x/crypto/cryptobyte"
)

// neededItems returns the main picture of a HEIF file, all that it is put together from, and its transparency.
// It takes the boxes in "meta". Thumbnails, depth and gain maps and the rest of a burst are left out.
func neededItems(data []byte, meta []box) map[uint32]bool {
	var queue []uint32
	needs := map[uint32][]uint32{}
	alphas := alphaItems(data, meta)
	for _, b := range meta {
		s := cryptobyte.String(data[b.body:b.end])
		var version uint8
		if !s.ReadUint8(&version) || !s.Skip(3) {
			continue
		}
		var id uint64
		if b.name == "pitm" && readNumber(&s, idSize(version > 0), &id) {
			queue = []uint32{uint32(id)}
		}
		if b.name != "iref" {
			continue
		}
		for _, reference := range boxes(data, b.body+4, b.end) {
			from, targets := readReference(data[reference.body:reference.end], idSize(version > 0))
			for _, to := range targets {
				switch {
				case reference.name == "dimg":
					needs[from] = append(needs[from], to)
				case reference.name == "auxl" && alphas[from]:
					needs[to] = append(needs[to], from)
				}
			}
		}
	}
	needed := map[uint32]bool{}
	for i := 0; i < len(queue); i++ {
		if id := queue[i]; !needed[id] {
			needed[id], queue = true, append(queue, needs[id]...)
		}
	}
	return needed
}

func readReference(s cryptobyte.String, size int) (from uint32, to []uint32) {
	var source, count, target uint64
	if !readNumber(&s, size, &source) || !readNumber(&s, 2, &count) {
		return 0, nil
	}
	for ; count > 0 && readNumber(&s, size, &target); count-- {
		to = append(to, uint32(target))
	}
	return uint32(source), to
}

// isAlpha reports whether a property marks its picture as another's transparency.
func isAlpha(data []byte, property box) bool {
	body := data[property.body:property.end]
	return property.name == "auxC" && slices.ContainsFunc(alphaKinds, func(kind string) bool { return has(body, 4, kind+"\x00") })
}

var alphaKinds = []string{"urn:mpeg:mpegB:cicp:systems:auxiliary:alpha", "urn:mpeg:hevc:2015:auxid:1", "urn:mpeg:avc:2015:auxid:1"}

// alphaItems returns the items that have such a property. "ipco" lists the properties, and "ipma" gives each item's by their places there, from 1.
func alphaItems(data []byte, meta []box) map[uint32]bool {
	alphas := map[uint32]bool{}
	at := slices.IndexFunc(meta, func(b box) bool { return b.name == "iprp" })
	if at < 0 {
		return alphas
	}
	var properties []box
	for _, b := range boxes(data, meta[at].body, meta[at].end) {
		if b.name == "ipco" {
			properties = boxes(data, b.body, b.end)
		}
		s := cryptobyte.String(data[b.body:b.end])
		var head, id, count, place uint64
		if b.name != "ipma" || !readNumber(&s, 4, &head) || !s.Skip(4) {
			continue
		}
		version, placeSize := head>>24, 1+int(head&1)
		for readNumber(&s, idSize(version > 0), &id) && readNumber(&s, 1, &count) {
			for ; count > 0 && readNumber(&s, placeSize, &place); count-- {
				place &^= 1 << (8*placeSize - 1) // the top bit says that a decoder must know the property
				if place > 0 && place <= uint64(len(properties)) && isAlpha(data, properties[place-1]) {
					alphas[uint32(id)] = true
				}
			}
		}
	}
	return alphas
}
