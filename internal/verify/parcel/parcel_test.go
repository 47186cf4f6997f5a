package parcel

import (
	"bytes"
	"os"
	"testing"
)

// The file is never made again: every release must read it.
func TestAVersion1ParcelStillOpens(t *testing.T) {
	data, _ := os.ReadFile("testdata/v1")
	p, err := Parse(data)
	if err != nil {
		t.Fatal(err)
	}
	if entries, err := p.Entries(); err != nil || p.Index != 1 || len(entries) != 3 {
		t.Errorf("bundle %d has %d entries: %v", p.Index, len(entries), err)
	}
}

func FuzzParse(f *testing.F) {
	data, _ := os.ReadFile("testdata/v1")
	sound, _ := Parse(data)
	f.Add(data)
	f.Fuzz(func(t *testing.T, data []byte) {
		p, err := Parse(data)
		if err != nil {
			return
		}
		if !bytes.Equal(p.Marshal(), data) {
			t.Error("a parcel has two encodings")
		}
		if _, err := p.Entries(); err == nil && p.Checkpoint.Tree == sound.Checkpoint.Tree && !bytes.Equal(p.Bundle, sound.Bundle) {
			t.Error("other entries pass for the checkpoint's")
		}
	})
}
