package seal

import (
	"slices"

	"larchmere.example/blindlot/internal/verify/attest"
	"larchmere.example/blindlot/internal/wire/envelope/layout"
)

// A History is the start of a question's body, of which a node has kept its own copy. It never changes.
type History struct {
	// Parts hold the same bytes under fresh keys. The envelope names them, and they are sent only if the node has lost its copy.
	Parts []*Part

	seat    attest.Seat
	kept    layout.Secret
	content []byte
}

// NewHistory seals content, which the caller must not change. kept is the key of the node's copy.
func NewHistory(seat attest.Seat, kept layout.Secret, content []byte) *History {
	h := &History{seat: seat, kept: kept, content: content}
	for stretch := range slices.Chunk(content, layout.MaxPart) {
		part, _ := NewPart(seat, stretch) // It fails only over layout.MaxPart.
		h.Parts = append(h.Parts, part)
	}
	return h
}

// HistorySizes returns the size of the content of each of the Parts of a History.
func HistorySizes(size int) (sizes []int) {
	for ; size > 0; size -= layout.MaxPart {
		sizes = append(sizes, min(size, layout.MaxPart))
	}
	return sizes
}
