package manifest_test

import (
	"testing"

	"larchmere.example/blindlot/internal/verify/manifest"
	"larchmere.example/blindlot/internal/verify/manifest/amend"
)

func TestTheNameOfAnEarlierRootCountsForNothing(t *testing.T) {
	var m manifest.Manifest
	second, third := []byte("second"), []byte("third")
	amend.AddRoot(&m, 4, second)
	if m.NamesOtherRoot(second) || !m.NamesOtherRoot(third) {
		t.Error("the second root is not named")
	}
	m.Roots = append(m.Roots, 9) // as a log does that does not know the extension
	if m.NamesOtherRoot(third) {
		t.Error("the third root is refused")
	}
}
