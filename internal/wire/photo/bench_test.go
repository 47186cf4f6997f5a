package photo

import (
	"bytes"
	"image"
	"image/jpeg"
	"math/rand/v2"
	"testing"
)

// BenchmarkJPEG cleans a grainy photo of about 300 KB.
func BenchmarkJPEG(b *testing.B) {
	picture, random := image.NewRGBA(image.Rect(0, 0, 1280, 960)), rand.New(rand.NewPCG(1, 2))
	for i := range picture.Pix {
		picture.Pix[i] = byte(i/4%1280/8 + random.IntN(34))
	}
	var file bytes.Buffer
	if err := jpeg.Encode(&file, picture, &jpeg.Options{Quality: 85}); err != nil {
		b.Fatal(err)
	}
	b.SetBytes(int64(file.Len()))
	for b.Loop() {
		if _, err := Clean(file.Bytes()); err != nil {
			b.Fatal(err)
		}
	}
}
