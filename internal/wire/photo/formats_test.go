package photo

import (
	"bytes"
	"compress/zlib"
	"encoding/binary"
	"errors"
	"fmt"
	"image"
	"image/jpeg"
	"image/png"
	"maps"
	"math/rand/v2"
	"os"
	"slices"
	"strings"
	"testing"

	"larchmere.example/blindlot/internal/testkit/phototest"
)

var bitmap = "BM" + le32(58) + le32(0) + le32(54) + le32(40) + le32(1) + le32(1) + "\x01\x00\x18\x00" + strings.Repeat("\x00", 24) + "\xff\xff\xff\x00"

// tiffOf returns a TIFF with content at offset 8, and so many pages with the same fields.
func tiffOf(content string, fields map[uint16]int, pages int) []byte {
	file := []byte("II*\x00" + le32(8+len(content)) + content)
	for page := range pages {
		file = binary.LittleEndian.AppendUint16(file, uint16(len(fields)))
		for _, tag := range slices.Sorted(maps.Keys(fields)) {
			file = append(binary.LittleEndian.AppendUint16(file, tag), "\x04\x00"+le32(1)+le32(fields[tag])...)
		}
		next := 0
		if page < pages-1 {
			next = len(file) + 4
		}
		file = append(file, le32(next)...)
	}
	return file
}

// oldJPEGScan returns a TIFF in compression 6, with a head, three tables and a strip. The head has a comment of 6 bytes.
func oldJPEGScan(comment string) []byte {
	head, quantizer, codes := "\xff\xd8\xff\xfe\x00\x08"+comment+"\xff\xdb\x00\x04QQ", strings.Repeat("q", 64), "\x02"+strings.Repeat("\x00", 15)+"hh"
	return tiffOf(head+quantizer+codes+codes+"scan", map[uint16]int{
		256: 8, 257: 8, 259: 6, 273: 126, 279: 4, 296: 2, 512: 1, 513: 8, 514: 18, 519: 26, 520: 90, 521: 108,
	}, 1)
}

func TestAScannersOldJPEGIsRefusedAndAThumbnailGoes(t *testing.T) {
	if p, err := Clean(oldJPEGScan("SECRET")); !errors.Is(err, errCoding) {
		t.Errorf("got %q, %v", p.Data, err)
	}
	thumbnail := tiffOf("scanSECRET", map[uint16]int{259: 1, 273: 8, 279: 4, 513: 12, 514: 6}, 1)
	if p, err := Clean(thumbnail); err != nil || bytes.Contains(p.Data, []byte("SECRET")) {
		t.Errorf("a thumbnail gave %q, %v", p.Data, err)
	}
	if _, err := Clean(tiffOf("", map[uint16]int{256: 8, 257: 8}, 1)); err == nil {
		t.Error("a file with no picture passed")
	}
}

func TestEveryFormatsPixelsAreCounted(t *testing.T) {
	for extension := range tagged {
		// HEVC pads a picture to 64 by 64.
		if p, _ := Clean(load(t, extension)); p.Pixels != 64*48 && (extension != "heic" || p.Pixels != 64*64) {
			t.Errorf("%s has %d pixels", extension, p.Pixels)
		}
	}
	for file, want := range map[string]uint64{
		bitmap: 1,
		string(tiffOf("a", map[uint16]int{256: 10, 257: 20, 273: 8, 279: 1}, 3)):                 600,
		"RIFF" + le32(18) + "WEBPVP8L" + le32(5) + "\x2f" + le32(9|19<<14) + "\x00":              200,
		"RIFF" + le32(22) + "WEBPVP8 " + le32(10) + "\x00\x00\x00\x9d\x01\x2a" + le32(10|20<<16): 200,
	} {
		if p, err := Clean([]byte(file)); err != nil || p.Pixels != want {
			t.Errorf("%q has %d pixels, %v", file, p.Pixels, err)
		}
	}
}

// libheif wrote the file with transparency and a thumbnail. Its items are the picture, its transparency, and the same two for the thumbnail.
func TestAHEIFKeepsItsMainPictureAndItsTransparencyAlone(t *testing.T) {
	file, err := os.ReadFile("testdata/thumbnail.heic")
	if err != nil {
		t.Fatal(err)
	}
	p, err := Clean(file)
	if had, kept := bytes.Count(file, []byte("hvc1")), bytes.Count(p.Data, []byte("hvc1")); err != nil || had != 4 || kept != 2 {
		t.Errorf("%d of %d pictures are left, %v", kept, had, err)
	}
	if tail := p.Data[len(p.Data)-20:]; !bytes.Equal(tail, make([]byte, 20)) {
		t.Errorf("the thumbnail's bytes are left: %q", tail)
	}
}

func TestAHEIFLosesItsColourProfile(t *testing.T) {
	file := load(t, "avif")
	copy(file[bytes.Index(file, []byte("colrnclx")):], "colrprofAnn Roe")
	if p, err := Clean(file); err != nil || !bytes.Contains(p.Data, []byte("colrprof\x00\x00\x00\x00\x00\x00\x00")) {
		t.Errorf("got %q, %v", p.Data, err)
	}
}

func TestABitmapLosesWhatFollowsItsPicture(t *testing.T) {
	if p, err := Clean([]byte(bitmap + "SECRET")); err != nil || string(p.Data) != bitmap {
		t.Errorf("a bitmap became %q, %v", p.Data, err)
	}
}

func TestABitmapThatWrapsAPNGIsRefused(t *testing.T) {
	const isPNG = 5
	file := load(t, "png")
	width, height := int(binary.BigEndian.Uint32(file[16:])), int(binary.BigEndian.Uint32(file[20:]))
	_, err := Clean([]byte("BM" + le32(54+len(file)) + le32(0) + le32(54) + le32(40) + le32(width) + le32(height) +
		"\x01\x00\x00\x00" + le32(isPNG) + le32(len(file)) + strings.Repeat("\x00", 16) + string(file)))
	if err == nil {
		t.Error("it passed, with whatever the PNG holds")
	}
}

func TestATIFFLosesItsPreviews(t *testing.T) {
	// directory spells fields of one number each.
	directory := func(next int, fields ...int) string {
		table := le32(len(fields) / 2)[:2]
		for field := range slices.Chunk(fields, 2) {
			table += le32(field[0])[:2] + "\x04\x00" + le32(1) + le32(field[1])
		}
		return table + le32(next)
	}
	const head, pixels, firstAt = "II*\x00\x14\x00\x00\x00", "SECRETpixels", 20
	preview, main := []int{254, 1, 256, 2, 257, 3, 273, 8, 279, 6}, []int{254, 0, 256, 6, 257, 1, 273, 14, 279, 6}
	for name, directories := range map[string]string{
		"after the picture":  directory(firstAt+66, main...) + directory(0, preview...),
		"before the picture": directory(firstAt+66, preview...) + directory(0, main...),
		"below the picture":  directory(0, append(main, 330, firstAt+78)...) + directory(0, preview...),
	} {
		p, err := Clean([]byte(head + pixels + directories))
		again, _ := Clean(p.Data)
		if err != nil || bytes.Contains(p.Data, []byte("SECRET")) || !bytes.Equal(again.Data, p.Data) {
			t.Fatalf("%s: got %q, %v", name, p.Data, err)
		}
		file, first, _ := openTIFF(p.Data)
		entries, next := file.directory(first)
		if at := file.field(entries, tagStrips); next != 0 || !has(p.Data, int(at[0]), "pixels") {
			t.Errorf("%s: a decoder would not find the picture as it was: %q", name, p.Data)
		}
	}
	raw := head + pixels + directory(0, append(preview, 330, firstAt+78)...) + directory(0, main...)
	if p, err := Clean([]byte(raw)); !errors.Is(err, errCoding) {
		t.Errorf("a raw file gave %q, %v", p.Data, err)
	}
}

func TestAnAnimatedAVIFIsRefusedAndAStillOneNamesNoSequence(t *testing.T) {
	const majorAt, otherAt = 8, 24
	branded := func(at int) []byte {
		file := load(t, "avif")
		copy(file[at:], "avis")
		return file
	}
	if _, err := Clean(branded(majorAt)); !errors.Is(err, errSequence) {
		t.Errorf("an animation gave %v", err)
	}
	if p, err := Clean(branded(otherAt)); err != nil || bytes.Contains(p.Data, []byte("avis")) {
		t.Errorf("a still picture gave %.40q, %v", p.Data, err)
	}
}

const shortBitmap = "BM\x1e\x00\x00\x00\x00\x00\x00\x00\x1a\x00\x00\x00\x0c\x00\x00\x00\x01\x00\x01\x00\x01\x00\x18\x00\xff\xff\xff\x00"

func TestFilesThatDecodersReadAreNotRefused(t *testing.T) {
	picture := phototest.JPEG("scan")
	unended := picture[:len(picture)-2]
	for name, c := range map[string][2]string{
		"a bitmap with its reserved bytes":  {bitmap[:6] + "MINE" + bitmap[10:], bitmap},
		"a bitmap with no last padding":     {bitmap[:len(bitmap)-1], bitmap},
		"a JPEG with a lone marker":         {"\xff\xd8\xff\x01" + picture[2:], picture},
		"a JPEG that ends in padding":       {unended + "\xff", picture},
		"a JPEG with no end before another": {unended + "\xff\xd8SECRET", picture},
	} {
		if p, err := Clean([]byte(c[0])); err != nil || string(p.Data) != c[1] {
			t.Errorf("%s: got %q, %v", name, p.Data, err)
		}
	}
	random := rand.New(rand.NewPCG(1, 1))
	sound := string(frames(random, 5))
	for _, lead := range []string{strings.Repeat("\x00", 5000), "the rest of a frame", "\x00" + aTag(random, 0)} {
		if got, _, err := CleanRecording([]byte(lead + sound)); err != nil || string(got) != sound {
			t.Errorf("an MP3 after %.20q: got %d of %d bytes, %v", lead, len(got), len(sound), err)
		}
	}
}

func TestAnOrientationOutsideEXIFIsKept(t *testing.T) {
	const xmp = "http://ns.adobe.com/xap/1.0/\x00" + `<x:xmpmeta xmlns:x="adobe:ns:meta/"><rdf:RDF xmlns:rdf="http://www.w3.org/1999/02/22-rdf-syntax-ns#">` +
		`<rdf:Description xmlns:tiff="http://ns.adobe.com/tiff/1.0/" tiff:Orientation="6"/></rdf:RDF></x:xmpmeta>`
	const exif = exifPrefix + "MM\x00*\x00\x00\x00\x08\x00\x01\x01\x12\x00\x03\x00\x00\x00\x01\x00\x06\x00\x00\x00\x00\x00\x00"
	const app1, afterHeader = 0xe1, len(pngSignature) + 25
	var j, p bytes.Buffer
	picture := image.NewGray(image.Rect(0, 0, 8, 4))
	if err := errors.Join(jpeg.Encode(&j, picture, nil), png.Encode(&p, picture)); err != nil {
		t.Fatal(err)
	}
	withText := func(name string, parts ...string) []byte {
		return slices.Insert(bytes.Clone(p.Bytes()), afterHeader, appendPNGChunk(nil, name, []byte(strings.Join(parts, "")))...)
	}
	packed := func(text string) string {
		var out strings.Builder
		w := zlib.NewWriter(&out)
		w.Write([]byte(text))
		w.Close()
		return out.String()
	}
	withXMP := func(file []byte, packet string) []byte {
		return slices.Insert(bytes.Clone(file), 2, appendSegment(nil, app1, nil, []byte(packet))...)
	}
	profile := fmt.Sprintf("\nexif\n%8d\n%x\n%x\n", len(exif), exif[:20], exif[20:])
	webP := "WEBPVP8X" + le32(10) + "\x04" + strings.Repeat("\x00", 9) + "VP8L" + le32(6) + "\x2f\x00\x00\x00\x00\x00XMP " + le32(len(xmp)) + xmp
	for name, file := range map[string][]byte{
		"XMP":                     withXMP(j.Bytes(), xmp),
		"an element of XMP":       withXMP(j.Bytes(), "http://ns.adobe.com/xap/1.0/\x00<tiff:Orientation>6</tiff:Orientation>"),
		"EXIF, against stale XMP": withXMP(withXMP(j.Bytes(), exif), strings.Replace(xmp, `"6"`, `"3"`, 1)),
		"a raw profile":           withText("tEXt", "Raw profile type exif\x00", profile),
		"a packed one":            withText("zTXt", "Raw profile type APP1\x00\x00", packed(profile)),
		"a PNG's XMP":             withText("iTXt", "XML:com.adobe.xmp\x00\x01\x00en\x00\x00", packed(xmp)),
		"a WebP's":                []byte("RIFF" + le32(len(webP)) + webP),
	} {
		clean, err := Clean(file)
		if again, _ := Clean(clean.Data); err != nil || clean.Orientation != 6 || again.Orientation != 6 || bytes.Contains(clean.Data, []byte("tiff:")) {
			t.Errorf("%s: got orientation %d and then %d, %v", name, clean.Orientation, again.Orientation, err)
		}
	}
	if clean, err := Clean(withXMP(withXMP(j.Bytes(), strings.Replace(exif, "\x06", "\x01", 1)), xmp)); err != nil || clean.Orientation != 0 {
		t.Errorf("EXIF says that the photo is upright, and it got %d, %v", clean.Orientation, err)
	}
	if _, err := Clean(withText("zTXt", "Raw profile type exif\x00\x00", packed(strings.Repeat("0", 33<<20)))); err == nil {
		t.Error("a profile too large to read was passed over")
	}
	if _, err := Clean(withText("zTXt", "Raw profile type exif\x00\x00", packed(strings.Repeat("0", 1<<20)))); err == nil {
		t.Error("a file of 1 KB had 1 MB inflated")
	}
	tiff := tiffOf("a"+xmp, map[uint16]int{256: 1, 273: 8, 279: 1, tagXMP: 9}, 1)
	copy(tiff[len(tiff)-14:], "\x01\x00"+le32(len(xmp)))
	if _, err := Clean(tiff); err == nil || !strings.Contains(err.Error(), "upright") {
		t.Errorf("a TIFF gave %v", err)
	}
}
