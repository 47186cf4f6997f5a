package model

import (
	"bytes"
	"image"
	"image/png"
	"strings"
	"testing"

	"larchmere.example/blindlot/internal/wire/photo"
)

func TestEachOrientationIsTurnedUpright(t *testing.T) {
	// Each is how a camera stores the picture whose rows are "abc" and "def", by the EXIF standard's figure.
	for orientation, rows := range map[photo.Orientation]string{
		2: "cba fed", 3: "fed cba", 4: "def abc", 5: "ad be cf", 6: "cf be ad", 7: "fc eb da", 8: "da eb fc",
	} {
		lines := strings.Fields(rows)
		var file bytes.Buffer
		png.Encode(&file, &image.Gray{Pix: []byte(strings.Join(lines, "")), Stride: len(lines[0]), Rect: image.Rect(0, 0, len(lines[0]), len(lines))})
		p := photo.Photo{Type: "image/png", Data: file.Bytes(), Orientation: orientation}
		if err := turn(&p); err != nil {
			t.Fatal(err)
		}
		turned, _ := png.Decode(bytes.NewReader(p.Data))
		var got []byte
		for i := range 6 {
			red, _, _, _ := turned.At(i%3, i/3).RGBA()
			got = append(got, byte(red))
		}
		if string(got) != "abcdef" {
			t.Errorf("orientation %d gave %q", orientation, got)
		}
	}
}
