package replacements

import (
	"bytes"
	"slices"
	"testing"

	"larchmere.example/blindlot/internal/operator/ledger/core"
	"larchmere.example/blindlot/internal/verify/manifest"
)

const firstFormat = "\x00\x07\x01a\x00\x02\x00\x00\x01\x00" + "\x00\x00\x02bc\x00\x01\x00\x00\x00\x00"

var sample = List{{7, "a", core.Machine{Generation: 2, Replacement: 256}}, {0, "bc", core.Machine{Generation: 1}}}

func TestTheFirstFormatOfReplacementsIsStillRead(t *testing.T) {
	m := &manifest.Manifest{Extensions: manifest.Extensions{40: []byte(firstFormat)}}
	if got := In(m); !slices.Equal(got, sample) {
		t.Errorf("got %v", got)
	}
	if Set(m, nil); len(m.Extensions) != 0 {
		t.Errorf("an empty list leaves %v", m.Extensions)
	}
}

func TestOnlyALaterMachineTakesAListedPlace(t *testing.T) {
	for machine, takes := range map[core.Machine]bool{
		{Generation: 3, Replacement: 1}: true, {Generation: 2, Replacement: 257}: false, {Generation: 2}: false, {Generation: 1, Replacement: 9}: false,
	} {
		got := sample.With(Entry{7, "a", machine})
		if len(got) != 2 || takes != (got.Machine(7, "a") == machine) || !takes && !slices.Equal(got, sample) {
			t.Errorf("%v leaves %v", machine, got)
		}
	}
}

func FuzzList(f *testing.F) {
	f.Add([]byte(firstFormat))
	f.Fuzz(func(t *testing.T, data []byte) {
		m := &manifest.Manifest{Extensions: manifest.Extensions{extension: data}}
		if Set(m, In(m)); !bytes.HasPrefix(data, m.Extension(extension)) {
			t.Errorf("%x is written back as %x", data, m.Extension(extension))
		}
	})
}
