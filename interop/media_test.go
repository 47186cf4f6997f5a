package interop

import (
	"bytes"
	"encoding/base64"
	endian "encoding/binary"
	"image"
	"image/jpeg"
	"math"
	"os"
	"regexp"
	"strings"
	"testing"

	"larchmere.example/blindlot"
)

// author is in the metadata of each file in testdata.
const author = "Quillfeather"

type object = map[string]any

func inBase64(name string) string {
	return base64.StdEncoding.EncodeToString(must(os.ReadFile("testdata/" + name)))
}

func pdfPart(data string) object {
	return object{"type": "file", "file": object{"filename": author + ".pdf", "file_data": "data:application/pdf;base64," + data}}
}

// arrived returns the files that the echoing model got, which its answer quotes in base64.
func arrived(t *testing.T, got outcome, pattern string) (files [][]byte) {
	t.Helper()
	if !got.Whole {
		t.Fatalf("got the code %q, %s", got.Code, got.Message)
	}
	for _, match := range regexp.MustCompile(pattern+`([A-Za-z0-9+/=]+)`).FindAllStringSubmatch(got.Text, -1) {
		files = append(files, must(base64.StdEncoding.DecodeString(match[1])))
	}
	if strings.Contains(got.Text, author) || bytes.Contains(bytes.Join(files, nil), []byte(author)) {
		t.Error("the model got the author's name")
	}
	return files
}

// A picture of testdata has one colour on its upper half, and is white below, but for any words.
type picture struct {
	size      image.Point
	red, blue bool
	words     bool
}

func wantPictures(t *testing.T, got outcome, want ...picture) {
	t.Helper()
	files := arrived(t, got, "data:image/jpeg;base64,")
	if len(files) != len(want) {
		t.Fatalf("the model got %d pictures, want %d", len(files), len(want))
	}
	for i, file := range files {
		decoded := must(jpeg.Decode(bytes.NewReader(file)))
		seen := picture{size: decoded.Bounds().Size()}
		r, _, b, _ := decoded.At(seen.size.X*3/4, seen.size.Y/4).RGBA()
		seen.red, seen.blue = r > 0x8000, b > 0x8000
		for y := seen.size.Y * 3 / 4; y < seen.size.Y; y++ {
			_, green, _, _ := decoded.At(seen.size.X/12, y).RGBA()
			seen.words = seen.words || green < 0x8000
		}
		if seen != want[i] {
			t.Errorf("picture %d is %+v, want %+v", i, seen, want[i])
		}
	}
}

// wantSpeech checks a WAV of note.m4a, which lasts 2.9 s.
func wantSpeech(t *testing.T, files [][]byte) {
	t.Helper()
	if len(files) != 1 || !bytes.HasPrefix(files[0], []byte("RIFF")) {
		t.Fatalf("the model got %d files, want one WAV", len(files))
	}
	channels, rate := endian.LittleEndian.Uint16(files[0][22:]), endian.LittleEndian.Uint32(files[0][24:])
	samples, energy := make([]int16, (len(files[0])-44)/2), 0.0
	must(endian.Decode(files[0][44:], endian.LittleEndian, samples))
	for _, sample := range samples {
		energy += float64(sample) * float64(sample)
	}
	seconds, loudness := float64(len(samples))/16_000, math.Sqrt(energy/float64(len(samples)))
	if channels != 1 || rate != 16_000 || math.Abs(seconds-2.9) > 0.15 || loudness < 2000 || loudness > 4000 {
		t.Errorf("got %d channels at %d Hz, for %.2f s and with a mean amplitude of %.0f", channels, rate, seconds, loudness)
	}
}

func TestClientsConvertFilesOnTheDevice(t *testing.T) {
	t.Parallel()
	for _, name := range []string{"node", "chromium", "python", "python-async"} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			state, echo := t.TempDir(), echoCluster(t)
			driver := drivers[name].start(t)
			ask := func(c call) outcome {
				c.Config, c.State = echo.Device, state
				return driver(c)
			}
			convertsFiles(t, name != "node", ask)
			if name != "python-async" { // which shares its converter with "python"
				passesFilesFaithfully(t, name != "node", ask)
			}
		})
	}
}

func convertsFiles(t *testing.T, decodesSound bool, ask device) {
	pages := []picture{{size: image.Pt(1500, 2000), red: true, words: true}, {size: image.Pt(2000, 1000), blue: true, words: true}}
	t.Run("a PDF arrives as its pages, the same each time", func(t *testing.T) {
		first := ask(call{Chat: "report", Part: pdfPart(inBase64("report.pdf"))})
		wantPictures(t, first, pages...)
		// Another chat does not share the first one's conversion.
		for _, chat := range []string{"report", "another"} {
			if ask(call{Chat: chat, Part: pdfPart(inBase64("report.pdf"))}).Text != first.Text {
				t.Errorf("the chat %q got other bytes", chat)
			}
		}
	})
	t.Run("a PDF in the Responses API", func(t *testing.T) {
		wantPictures(t, ask(call{Responses: true, Part: object{"type": "input_file", "filename": author, "file_data": inBase64("report.pdf")}}), pages...)
	})
	t.Run("a HEIC arrives as an upright JPEG", func(t *testing.T) {
		url, upright := "data:image/heic;base64,"+inBase64("photo.heic"), picture{size: image.Pt(128, 256), red: true}
		wantPictures(t, ask(call{Image: url}), upright)
		wantPictures(t, ask(call{Responses: true, Part: object{"type": "input_image", "image_url": url}}), upright)
	})
	note := object{"type": "input_audio", "input_audio": object{"data": inBase64("note.m4a"), "format": "m4a"}}
	if decodesSound {
		t.Run("a voice note arrives as WAV", func(t *testing.T) {
			wantSpeech(t, arrived(t, ask(call{Part: note}), "data:"))
		})
		t.Run("a voice note for a transcription gets as far as the node", func(t *testing.T) {
			if got := ask(call{Recording: inBase64("note.m4a")}); got.Code != blindlot.Rejected || !strings.Contains(got.Message, "this model makes no transcriptions") || strings.Contains(got.Message, "rejected: rejected") {
				t.Errorf("got the code %q, %s", got.Code, got.Message)
			}
		})
	} else {
		t.Run("a voice note is refused with the formats that would do", func(t *testing.T) {
			for _, c := range []call{{Part: note}, {Recording: inBase64("note.m4a")}} {
				if got := ask(c); got.Code != blindlot.Rejected || !strings.Contains(got.Message, "send it as WAV or MP3") {
					t.Errorf("got the code %q, %s", got.Code, got.Message)
				}
			}
		})
	}

	playlist := base64.StdEncoding.EncodeToString([]byte("ffconcat version 1.0\nfile note.m4a\n"))
	for name, c := range map[string]struct {
		part  object
		code  blindlot.Code
		words string
	}{
		"an encrypted PDF": {pdfPart(inBase64("encrypted.pdf")), blindlot.Rejected, "encrypted"},
		"too many pages":   {pdfPart(inBase64("long.pdf")), blindlot.TooLarge, "may have 64 pages, and this one has 65"},
		"too many bytes":   {pdfPart("JVBERi0x" + strings.Repeat("A", blindlot.MaxQuestion)), blindlot.TooLarge, "too-large"},
		"a damaged PDF":    {pdfPart(inBase64("report.pdf")[:200]), blindlot.Rejected, "damaged"},
		"a damaged HEIC":   {object{"type": "image_url", "image_url": "data:image/heic;base64," + inBase64("photo.heic")[:200]}, blindlot.Rejected, "damaged"},
		"another document": {pdfPart(inBase64("make_media.py")), blindlot.Rejected, "this file is no PDF or HEIC, and no other's metadata can be removed"},
		"an empty file":    {pdfPart(""), blindlot.Rejected, "is no PDF"},
		"a playlist":       {object{"type": "input_audio", "input_audio": object{"data": playlist, "format": "m4a"}}, blindlot.Rejected, "cannot be converted"},
	} {
		t.Run(name, func(t *testing.T) {
			if got := ask(call{Part: c.part}); got.Code != c.code || !strings.Contains(got.Message, c.words) {
				t.Errorf("got the code %q, %s", got.Code, got.Message)
			}
		})
	}
}
