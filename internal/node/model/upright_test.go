package model

import (
	"bytes"
	"context"
	"encoding/binary"
	"errors"
	"image"
	"image/color"
	"image/color/palette"
	"image/draw"
	"image/gif"
	"image/jpeg"
	"image/png"
	"math/rand/v2"
	"os"
	"slices"
	"strings"
	"testing"

	"larchmere.example/blindlot/internal/wire/chat"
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
		if err := newEasels().redraw(t.Context(), &p, maxGrowth); err != nil {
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

func TestWritingOfAnyShadeShowsOnTheGroundThatAClearPictureGets(t *testing.T) {
	for _, inks := range [][2]uint8{{0, 0}, {0xff, 0xff}, {0x80, 0x80}, {0, 0xff}} {
		// The top row has the two inks, and the bottom row is clear.
		picture := image.NewPaletted(image.Rect(0, 0, 2, 2), color.Palette{color.Transparent, color.Gray{inks[0]}, color.Gray{inks[1]}})
		picture.Pix[0], picture.Pix[1] = 1, 2
		var asPNG, asGIF bytes.Buffer
		png.Encode(&asPNG, picture)
		gif.Encode(&asGIF, picture, nil)
		asBMP, _ := binary.Append([]byte("BM"), binary.LittleEndian, []uint32{
			70, 0, 54, 40, 2, 2, 32<<16 | 1, 0, 0, 0, 0, 0, 0, 0, 0, 0xff000000 + 0x010101*uint32(inks[0]), 0xff000000 + 0x010101*uint32(inks[1]),
		})
		for _, file := range [][]byte{asPNG.Bytes(), asGIF.Bytes(), asBMP} {
			p, cleanErr := photo.Clean(file)
			err := errors.Join(cleanErr, newEasels().redraw(t.Context(), &p, maxGrowth))
			flat, decodeErr := png.Decode(bytes.NewReader(p.Data))
			if err != nil || decodeErr != nil {
				t.Fatalf("%q: %v, %v", file[:3], err, decodeErr)
			}
			ground := color.NRGBAModel.Convert(flat.At(0, 1)).(color.NRGBA)
			for x, ink := range inks {
				seen := color.GrayModel.Convert(flat.At(x, 0)).(color.Gray).Y
				if seen != ink || ground.A != 0xff || max(ground.R, ink)-min(ground.R, ink) < 100 {
					t.Errorf("%q: ink %d became %d, on %v", file[:3], ink, seen, ground)
				}
			}
		}
	}
}

func TestNoPhotoHoldsUpTheRedrawingOfOthers(t *testing.T) {
	var file bytes.Buffer
	jpeg.Encode(&file, image.NewGray(image.Rect(0, 0, 8, 8)), nil)
	portrait := func(data []byte, pixels uint64) *photo.Photo {
		return &photo.Photo{Type: "image/jpeg", Data: data, Pixels: pixels, Orientation: 6}
	}
	e, whole := newEasels(), file.Bytes()
	scan := whole[bytes.Index(whole, []byte("\xff\xda")) : len(whole)-2]
	endless := append(bytes.Clone(whole[:len(whole)-2]), bytes.Repeat(scan, 1000)...)
	if err := e.redraw(t.Context(), portrait(endless, 64), maxGrowth); err == nil || !strings.Contains(err.Error(), "scans") {
		t.Errorf("a JPEG of 1,000 scans gave %v", err)
	}
	e.large <- struct{}{}
	if err := e.redraw(t.Context(), portrait(whole, 12_000_000), maxGrowth); err != nil {
		t.Errorf("beside a large photo, a usual one gave %v", err)
	}
	gone, leave := context.WithCancel(t.Context())
	leave()
	for _, pixels := range []uint64{64, maxRedrawn} {
		if e.redraw(gone, portrait(whole, pixels), maxGrowth) == nil {
			t.Errorf("a photo of %d pixels was redrawn for a phone that had gone", pixels)
		}
	}
}

func FuzzRedraw(f *testing.F) {
	bitmap, _ := binary.Append([]byte("BM"), binary.LittleEndian, []uint32{
		74, 0, 70, 56, 1, 1, 32<<16 | 1, 3, 0, 0, 0, 0, 0, 0xff0000, 0xff00, 0xff, 0xff000000, 0x80000000,
	})
	f.Add(bitmap)
	f.Fuzz(func(t *testing.T, file []byte) {
		if p, err := photo.Clean(file); err == nil && p.Pixels < 1<<16 {
			newEasels().redraw(t.Context(), &p, maxGrowth)
		}
	})
}

func TestAChartsLabelsShowWhateverItsOpaquePartsHold(t *testing.T) {
	for _, ink := range grounds {
		// Wide bands of every other ground's shade lie above one thin label.
		chart := image.NewRGBA(image.Rect(0, 0, 200, 200))
		for i, shade := range grounds {
			if shade != ink {
				draw.Draw(chart, image.Rect(10, 10+30*i, 190, 40+30*i), image.NewUniform(color.Gray{uint8(shade)}), image.Point{}, draw.Src)
			}
		}
		draw.Draw(chart, image.Rect(50, 180, 52, 188), image.NewUniform(color.Gray{uint8(ink)}), image.Point{}, draw.Src)
		layOnGround(chart)
		if ground := int(chart.RGBAAt(0, 0).R); max(ground-ink, ink-ground) < 60 {
			t.Errorf("a label of shade %d lies on %d", ink, ground)
		}
	}
}

func TestAJPEGWithNoEndMarkerPassesOnlyIfItIsWhole(t *testing.T) {
	picture := image.NewGray(image.Rect(0, 0, 64, 64))
	rand.NewChaCha8([32]byte{}).Read(picture.Pix)
	var file bytes.Buffer
	jpeg.Encode(&file, picture, nil)
	for _, lost := range []int{2, 100, file.Len() / 2} {
		for _, tail := range [][]byte{nil, []byte("\xff\xd9"), make([]byte, 10*file.Len())} {
			p, err := photo.Clean(slices.Concat(file.Bytes()[:file.Len()-lost], tail))
			if err = errors.Join(err, newEasels().redraw(t.Context(), &p, maxGrowth)); (err == nil) != (lost == 2) {
				t.Errorf("with %.4q for its last %d bytes: %v", tail, lost, err)
			}
		}
	}
}

func TestAProgressiveJPEGWithRestartMarkersPasses(t *testing.T) {
	file, err := os.ReadFile("testdata/progressive-with-restarts.jpg")
	if err != nil {
		t.Fatal(err)
	}
	p, err := photo.Clean(file)
	if err = errors.Join(err, newEasels().redraw(t.Context(), &p, maxGrowth)); err != nil {
		t.Error(err)
	}
}

func TestASidewaysProgressiveJPEGWithRestartMarkersIsRejected(t *testing.T) {
	file, err := os.ReadFile("testdata/progressive-with-restarts.jpg")
	p, cleanErr := photo.Clean(file)
	if err = errors.Join(err, cleanErr); err != nil {
		t.Fatal(err)
	}
	p.Orientation = 6
	err = newEasels().redraw(t.Context(), &p, maxGrowth)
	if err == nil || !strings.Contains(err.Error(), "upright") {
		t.Errorf("the photo got %v", err)
	}
}

func TestRedrawingStopsAtItsLimitOfBytes(t *testing.T) {
	// Each row is the same noise, shifted, which packs well only along the rows.
	random, picture := rand.New(rand.NewPCG(1, 1)), image.NewPaletted(image.Rect(0, 0, 500, 500), palette.Plan9)
	noise := make([]byte, 251)
	rand.NewChaCha8([32]byte{}).Read(noise)
	for row := range slices.Chunk(picture.Pix, picture.Stride) {
		copy(row, bytes.Repeat(noise, 3)[random.IntN(len(noise)):])
	}
	var file bytes.Buffer
	png.Encode(&file, picture)
	p := photo.Photo{Type: "image/png", Data: file.Bytes(), Orientation: 6}
	if err := newEasels().redraw(t.Context(), &p, 10*file.Len()); err == nil || len(p.Data) > 10*file.Len() {
		t.Errorf("%d bytes became %d: %v", file.Len(), len(p.Data), err)
	}
}

func TestAGreyOf16BitsKeepsItsShadesIn8(t *testing.T) {
	picture := image.NewGray16(image.Rect(0, 0, 2, 1))
	picture.SetGray16(0, 0, color.Gray16{0x1000})
	picture.SetGray16(1, 0, color.Gray16{0xd000})
	var file bytes.Buffer
	png.Encode(&file, picture)
	p, err := photo.Clean(file.Bytes())
	if err = errors.Join(err, newEasels().redraw(t.Context(), &p, maxGrowth)); err != nil {
		t.Fatal(err)
	}
	got, _ := png.Decode(bytes.NewReader(p.Data))
	if rgba, ok := got.(*image.RGBA); !ok || rgba.Pix[0] != 0x10 || rgba.Pix[4] != 0xd0 {
		t.Errorf("got %v", got)
	}
}

func TestVLLMGetsNoPhotoOfWhichItWouldMissAPart(t *testing.T) {
	// tiff returns a file with so many pages of one pixel, each with one further field.
	tiff := func(pages int, tag, value uint32) []byte {
		file := []byte("II*\x00\x0c\x00\x00\x00\xff\xff\xff\xff")
		for page := range pages {
			const short = 3 << 16
			fields := []uint32{short | 256, 1, 1, short | 257, 1, 1, short | tag, 1, value, short | 273, 1, 8, short | 279, 1, 2, 0}
			if file = append(file, 5, 0); page < pages-1 {
				fields[len(fields)-1] = uint32(len(file) + 4*len(fields))
			}
			file, _ = binary.Append(file, binary.LittleEndian, fields)
		}
		return file
	}
	webP := func(chunks string) []byte {
		return append(binary.LittleEndian.AppendUint32([]byte("RIFF"), uint32(4+len(chunks))), "WEBP"+chunks...)
	}
	lossless := func(flags string) string { return "VP8L\x06\x00\x00\x00\x2f\x00\x00\x00" + flags + "\x00" }
	frame := "ANMF\x1e\x00\x00\x00" + strings.Repeat("\x00", 16) + lossless("\x00")
	var animation bytes.Buffer
	dot := image.NewPaletted(image.Rect(0, 0, 1, 1), palette.Plan9)
	gif.EncodeAll(&animation, &gif.GIF{Image: []*image.Paletted{dot, dot}, Delay: []int{1, 1}})
	const bits, extraSamples, alpha = 258, 338, 2
	withVLLM(t, new(vLLMStandIn), func(t *testing.T, e *Engine) {
		for name, c := range map[string]struct {
			file []byte
			want string
		}{
			"a TIFF": {tiff(1, bits, 8), ""}, "two pages": {tiff(2, bits, 8), "first frame or page"}, "a deep TIFF": {tiff(1, bits, 16), "as a PNG"},
			"a clear TIFF": {tiff(1, extraSamples, alpha), "as a PNG"}, "two frames of a GIF": {animation.Bytes(), "first frame or page"},
			"a WebP": {webP(lossless("\x00")), ""}, "a clear WebP": {webP(lossless("\x10")), "as a PNG"}, "two frames of a WebP": {webP(frame + frame), "first frame or page"},
		} {
			if _, err := put(t, e, chat.Path, withPhoto(c.file, `"n":1`)); (err == nil) != (c.want == "") || err != nil && !strings.Contains(err.Error(), c.want) {
				t.Errorf("%s gave %v", name, err)
			}
		}
	})
}
