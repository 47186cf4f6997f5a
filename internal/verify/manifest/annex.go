package manifest

import (
	"crypto/sha256"
	"errors"
	"maps"
	"slices"

	"golang.org/x/crypto/cryptobyte"

	"larchmere.example/blindlot/internal/wire/codec"
)

// ExtensionAnnex holds the approval's Annex.
const ExtensionAnnex ExtensionType = 4

// An AnnexSection names one part of an Annex. The package that uses a section has its format.
type AnnexSection uint8

// The sections.
const (
	AnnexPools AnnexSection = 1 + iota
	AnnexShifts
	AnnexHardware
)

// An Annex holds what the app team signs beside an Approval. Released phones refuse an approval that has any
// further field, and skip an unknown extension, so the annex travels as an extension with signatures of its own.
// Those cover the approval too, so that the operator cannot join an annex to another one.
//
// The operator can leave an annex out. So whatever depends on one must be demanded by the trust root or
// remembered by the phone.
type Annex struct {
	// Sections each restrict the operator, so a phone that meets one that it does not know must be updated.
	Sections map[AnnexSection][]byte `json:"sections"`
	// Signatures are sorted.
	Signatures []ApprovalSignature `json:"signatures"`
}

// Annexing is the third purpose of the offline keys.
type Annexing struct{}

// Purpose implements sign.Kind.
func (Annexing) Purpose() string { return "blindlot approval annex v1\n" }

func (x *Annex) validate() error {
	if _, zero := x.Sections[0]; zero {
		return errors.New("the sections of an approval's annex count from 1")
	}
	return ValidateSignatures(x.Signatures)
}

// Body returns what is signed.
func (x *Annex) Body(a *Approval) []byte {
	digest := sha256.Sum256(a.Body())
	b := cryptobyte.NewBuilder(digest[:])
	x.AddSections(b)
	return b.BytesOrPanic()
}

// AddSections writes the sections, as they are signed and logged.
func (x *Annex) AddSections(b *cryptobyte.Builder) {
	codec.AddList(b, slices.Sorted(maps.Keys(x.Sections)), func(b *cryptobyte.Builder, section AnnexSection) {
		b.AddUint8(uint8(section))
		codec.AddBlob(b, x.Sections[section])
	})
}

func (x *Annex) decode(s cryptobyte.String) bool {
	var previous uint8
	x.Sections = map[AnnexSection][]byte{}
	return codec.ReadList(&s, new([]uint8), func(s *cryptobyte.String, section *uint8) bool {
		var value []byte
		ok := s.ReadUint8(section) && *section > previous && codec.ReadBlob(s, &value)
		x.Sections[AnnexSection(*section)], previous = value, *section
		return ok
	}) && codec.ReadList(&s, &x.Signatures, readSignature) && s.Empty()
}
