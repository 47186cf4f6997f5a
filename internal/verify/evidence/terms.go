package evidence

import (
	"encoding/hex"
	"errors"
	"slices"

	"golang.org/x/crypto/cryptobyte"

	"larchmere.example/blindlot/internal/wire/codec"
)

// Terms say which guests the app team accepts. They are a section of its approval. The zero Terms accept none.
type Terms struct {
	Images []ApprovedImage `json:"images"`
	// Floors has at most one for each product. A product that has none is refused.
	Floors []Floor `json:"floors"`
}

// An ApprovedImage is a platform's image, as one kind of chip measures it.
type ApprovedImage struct {
	Kind  Kind  `json:"kind"`
	Image Image `json:"image"`
}

// A Floor is the least patch level of one product.
type Floor struct {
	Kind    Kind   `json:"kind"`
	Product string `json:"product"`
	Patch   Patch  `json:"patch"`
}

// FloorOf returns the place in Floors of a product's floor, or -1.
func (t Terms) FloorOf(kind Kind, product string) int {
	return slices.IndexFunc(t.Floors, func(f Floor) bool { return f.Kind == kind && f.Product == product })
}

// ParseTerms decodes an approval's section for hardware. It keeps the terms of a kind that it does not know, which no report meets.
func ParseTerms(data []byte) (Terms, error) {
	var t Terms
	s := cryptobyte.String(data)
	ok := codec.ReadList(&s, &t.Images, func(s *cryptobyte.String, i *ApprovedImage) bool {
		var image []byte
		return s.ReadUint8((*uint8)(&i.Kind)) && codec.ReadBytes(s, &image) && len(image) == len(i.Image) && copy(i.Image[:], image) > 0
	}) && codec.ReadList(&s, &t.Floors, func(s *cryptobyte.String, f *Floor) bool {
		return s.ReadUint8((*uint8)(&f.Kind)) && codec.ReadText(s, &f.Product) &&
			codec.ReadList(s, (*[]uint16)(&f.Patch), (*cryptobyte.String).ReadUint16)
	})
	for i, f := range t.Floors {
		ok = ok && t.FloorOf(f.Kind, f.Product) == i
	}
	if !ok || !s.Empty() {
		return Terms{}, errors.New("the approval's terms for hardware are malformed")
	}
	return t, nil
}

// MarshalText implements encoding.TextMarshaler.
func (i Image) MarshalText() ([]byte, error) { return hex.AppendEncode(nil, i[:]), nil }

// UnmarshalText implements encoding.TextUnmarshaler.
func (i *Image) UnmarshalText(text []byte) error {
	return codec.ParseHex(i[:], text, "an image is 96 hex digits")
}
