package photo

import (
	"bytes"
	"encoding/binary"
	"errors"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"larchmere.example/blindlot/internal/testkit/phototest"
)

// jpegsOfEachKind returns files from cjpeg. None has metadata.
func jpegsOfEachKind(t testing.TB) map[string][]byte {
	names, _ := filepath.Glob("testdata/scans-*.jpg")
	files := map[string][]byte{}
	for _, name := range names {
		files[name], _ = os.ReadFile(name)
	}
	if len(files) != 4 {
		t.Fatalf("found %v", names)
	}
	return files
}

func TestAJPEGKeepsEveryByteOfItsScansAndNoOther(t *testing.T) {
	for name, file := range jpegsOfEachKind(t) {
		unended := file[:len(file)-2]
		variants := [][]byte{file, unended, slices.Concat(unended, []byte("\xff\xd3SECRET\xff\xd9"))}
		for seed := range uint64(50) { // a panorama's trailer, with a video
			variants = append(variants, slices.Concat(unended, []byte("\x00\x00\x01\x0aSECRET"), noise(rand.New(rand.NewPCG(seed, 0)), 5000)))
		}
		// A padded comment before each scan, and so also between two.
		variants = append(variants, bytes.ReplaceAll(file, []byte("\xff\xda"), []byte("\xff\xff\xfe\x00\x08SECRET\xff\xda")))
		// Stray bytes and padding before each marker that ends coded data.
		var strays []byte
		rest := file[bytes.Index(file, []byte("\xff\xda"))+2:]
		for strays = bytes.Clone(file[:len(file)-len(rest)]); len(rest) > 0; {
			at := nextMarker(rest, true)
			strays, rest = slices.Concat(strays, rest[:at], []byte("SECRET\xff"), rest[at:at+2]), rest[at+2:]
		}
		for i, variant := range append(variants, strays) {
			if p, err := Clean(variant); err != nil || !bytes.Equal(p.Data, file) {
				t.Errorf("%s, variant %d: %d bytes became %d, %v", name, i, len(file), len(p.Data), err)
			}
		}
	}
}

func TestAJPEGWhoseEndCannotBeShownIsRefused(t *testing.T) {
	for name, file := range jpegsOfEachKind(t) {
		for size := 3; size < len(file)-2; size++ {
			if _, err := Clean(file[:size]); err == nil {
				t.Errorf("%s passed with %d of its %d bytes", name, size, len(file))
			}
		}
	}
	picture := phototest.JPEG("a")
	if _, err := Clean([]byte(strings.Replace(picture, "\xff\xc0", "\xff\xc9", 1))); !errors.Is(err, errCoding) {
		t.Errorf("arithmetic coding gave %v", err)
	}
	if _, err := Clean([]byte(strings.Replace(picture, "\xff\xc4", "\xff\xfe", 1))); !errors.Is(err, errCoding) {
		t.Errorf("a file with no tables gave %v", err)
	}
	for name, file := range map[string]string{
		"no frame":                  "\xff\xd8\xff\xda\x00\x02SECRET\xff\xd9",
		"words after a quantizer":   phototest.JPEG("a", "\xff\xdb\x00\x49\x01"+strings.Repeat("\x01", 64)+"SECRET"),
		"words after a scan's head": strings.Replace(picture, "\x00\x08\x01\x01\x00\x00\x3f\x00", "\x00\x0e\x01\x01\x00\x00\x3f\x00SECRET", 1),
	} {
		if _, err := Clean([]byte(file)); !errors.Is(err, errDamaged) {
			t.Errorf("%s: %v", name, err)
		}
	}
}

// blankPage returns a progressive JPEG whose blocks take one bit each in its first scan, and next to none in so many further scans.
func blankPage(side, scans int) []byte {
	const longestRun = 1 << 14 // of blocks with no more coefficients, which takes 15 bits
	size, blocks := binary.BigEndian.AppendUint16(nil, uint16(side)), side*side/64
	oneCode := "\x01" + strings.Repeat("\x00", huffmanCounts-1)
	file := appendSegment([]byte{0xff, markerStart}, markerProgressive, slices.Concat([]byte{8}, size, size), []byte{1, 0, 0x11, 0})
	file = appendSegment(file, markerHuffman, []byte("\x00"+oneCode+"\x00"), []byte("\x10"+oneCode+"\xe0"))
	file = append(appendSegment(file, markerScan, []byte{1, 0, 0, 0, 0, 0}, nil), make([]byte, blocks/8)...)
	for range scans {
		file = append(appendSegment(file, markerScan, []byte{1, 0, 0, 1, 63, 0x21}, nil), make([]byte, (blocks/longestRun*15+7)/8)...)
	}
	return append(file, 0xff, markerEnd)
}

func TestAJPEGCannotAskForWorkOutOfProportionToItsSize(t *testing.T) {
	if p, err := Clean(blankPage(2048, 6)); err != nil || !bytes.Equal(p.Data, blankPage(2048, 6)) {
		t.Errorf("a blank page gave %v", err)
	}
	if _, err := Clean(blankPage(2048, maxScans-1)); err == nil {
		t.Error("a file of 10 KB had 6 million blocks counted")
	}
}

func TestLargeProgressiveJPEGsAreCountedOneAtATimeAndHoldUpNoOthers(t *testing.T) {
	countingLarge.Lock()
	done := make(chan error, 1)
	go func() {
		_, err := Clean(blankPage(5120, 1))
		done <- err
	}()
	for range 10 { // These are several times as much work.
		if _, err := Clean(blankPage(4096, 1)); err != nil {
			t.Error(err)
		}
	}
	if len(done) > 0 {
		t.Error("two large pictures were counted at once")
	}
	countingLarge.Unlock()
	if err := <-done; err != nil {
		t.Error(err)
	}
}

// jpegTIFF returns a TIFF in compression 7, with notes among its shared tables and after its strip's coded data.
func jpegTIFF(inTables, afterScan string) []byte {
	file := phototest.JPEG("a")
	frameAt, codesAt, scanAt := strings.Index(file, "\xff\xc0"), strings.Index(file, "\xff\xc4"), strings.Index(file, "\xff\xda")
	tables := file[:frameAt] + inTables + file[codesAt:scanAt] + "\xff\xd9"
	strip := "\xff\xd8" + file[frameAt:codesAt] + file[scanAt:len(file)-2] + afterScan + "\xff\xd9"
	tiff := tiffOf(tables+strip, map[uint16]int{256: 8, 257: 8, 259: codingJPEG, 273: 8 + len(tables), 279: len(strip), tagJPEGTables: 8}, 1)
	copy(tiff[len(tiff)-14:], "\x07\x00"+le32(len(tables)))
	return tiff
}

// withUnit returns a HEIF whose last box ends with more bytes of its picture.
func withUnit(t *testing.T, file []byte, unit string) []byte {
	clean, err := Clean(file)
	if err != nil {
		t.Fatal(err)
	}
	// Cleaning has blanked the other items, so the picture is all that is left of "mdat". It moves to the end.
	data := bytes.Clone(clean.Data)
	mdat := bytes.Index(data, []byte("mdat")) + 4
	for at := bytes.Index(data, []byte("iloc")); at < mdat; at++ {
		size := int(binary.BigEndian.Uint32(data[at:]))
		if picture := bytes.Trim(data[mdat:], "\x00"); size >= len(picture) && size <= len(picture)+4 {
			end := len(bytes.TrimRight(data, "\x00"))
			binary.BigEndian.PutUint32(data[at:], uint32(size+len(unit)))
			copy(data[end:], unit)
			return data
		}
	}
	t.Fatal("the picture's length was not found")
	return nil
}

func TestNotesInsideKeptPartsGo(t *testing.T) {
	frame := strings.Repeat("\x00", 16) + "VP8L" + le32(6) + "\x2f\x00\x00\x00\x00\x00XMP " + le32(6) + "SECRET"
	webP := "WEBPANIM" + le32(12) + "colourSECRETANMF" + le32(len(frame)) + frame
	inParameters := load(t, "heic") // Its last unit of parameters becomes an SEI message.
	at := bytes.Index(inParameters, []byte("\x44\x01"))
	copy(inParameters[at:], "\x4e\x01SECR")
	for name, file := range map[string][]byte{
		"a TIFF's tables":     jpegTIFF("\xff\xfe\x00\x08SECRET", ""),
		"a TIFF's strip":      jpegTIFF("", "SECRET"),
		"a WebP's frame":      []byte("RIFF" + le32(len(webP)) + webP),
		"a HEIC's picture":    withUnit(t, load(t, "heic"), "\x00\x00\x00\x0b\x50\x01\x05\x06SECRET\x80"),
		"a HEIC's parameters": inParameters,
		"an AVIF's picture":   withUnit(t, load(t, "avif"), "\x2a\x08\x04SECRET\x80"),
	} {
		p, err := Clean(file)
		again, _ := Clean(p.Data)
		if err != nil || !bytes.Contains(file, []byte("SECR")) || bytes.Contains(p.Data, []byte("SECR")) || !bytes.Equal(again.Data, p.Data) {
			t.Errorf("%s: got %.300q, %v", name, p.Data, err)
		}
	}
}

func TestAKeptPartThatIsNotUnderstoodIsRefused(t *testing.T) {
	const afterHeader, jpegXL = len(pngSignature) + 25, 52546
	gif := load(t, "gif")
	for name, file := range map[string][]byte{
		"a PNG's gamma":      slices.Insert(load(t, "png"), afterHeader, appendPNGChunk(nil, "gAMA", []byte("1234SECRET"))...),
		"a GIF's control":    slices.Insert(gif, 13+paletteSize(gif[10]), []byte("\x21\xf9\x041234\x06SECRET\x00")...),
		"a HEIC's last unit": withUnit(t, load(t, "heic"), "SECRET"),
		"a TIFF of JPEG XL":  tiffOf("SECRET", map[uint16]int{256: 1, 259: jpegXL, 273: 8, 279: 6}, 1),
		"a DNG":              tiffOf("a", map[uint16]int{256: 1, 273: 8, 279: 1, tagDNG: 1}, 1),
		"OS/2's bitmap":      []byte(shortBitmap),
		"a HEIF of H.266":    bytes.ReplaceAll(load(t, "heic"), []byte("hvc1"), []byte("vvc1")),
	} {
		if _, err := Clean(file); err == nil {
			t.Errorf("%s passed", name)
		}
	}
}
