package photo

import (
	"bytes"
	"errors"
	"image"
	_ "image/gif"
	_ "image/jpeg"
	_ "image/png"
	"os"
	"os/exec"
	"path/filepath"
	"reflect"
	"testing"

	"larchmere.example/blindlot/internal/testkit/phototest"
)

// Each tagged photo is 64 by 48, and is to be turned a quarter. exiftool gave it a position, and a serial number,
// author and comment that start with SECRET, in EXIF, XMP, IPTC and whatever else its format has.
var tagged = map[string]string{
	"jpg": "image/jpeg", "png": "image/png", "gif": "image/gif", "webp": "image/webp", "tif": "image/tiff", "heic": "image/heic", "avif": "image/avif",
}

func load(t testing.TB, extension string) []byte {
	data, err := os.ReadFile("testdata/tagged." + extension)
	if err != nil {
		t.Fatal(err)
	}
	return data
}

func TestOnlyThePictureIsKept(t *testing.T) {
	// Makers append video, depth maps and notes to a finished file.
	const trailer = "\x00\x00\x00\x14mpvdSECRET video" + "\xff\xd8\xff\xe1\x00\x08SECRET"
	for extension, kind := range tagged {
		original := append(load(t, extension), trailer...)
		given := bytes.Clone(original)
		p, err := Clean(given)
		if err != nil || p.Type != kind || bytes.Contains(p.Data, []byte("SECRET")) || !bytes.Equal(given, original) {
			t.Errorf("%s: got %s, %q, %v", extension, p.Type, p.Data, err)
		}
		if before, _, err := image.Decode(bytes.NewReader(original)); err == nil {
			if after, _, err := image.Decode(bytes.NewReader(p.Data)); err != nil || !reflect.DeepEqual(before, after) || p.Pixels != 64*48 {
				t.Errorf("%s: the picture has changed, or has %d pixels: %v", extension, p.Pixels, err)
			}
		}
	}
}

func TestOtherProgramsSeeTheSamePictureAndOnlyItsOrientation(t *testing.T) {
	run := func(t *testing.T, argv ...string) string {
		if _, err := exec.LookPath(argv[0]); err != nil {
			t.Skip(argv[0], "is not installed")
		}
		out, err := exec.Command(argv[0], argv[1:]...).Output()
		if err != nil {
			t.Fatal(argv, err)
		}
		return string(out)
	}
	for extension := range tagged {
		t.Run(extension, func(t *testing.T) {
			p, _ := Clean(load(t, extension))
			original, clean := "testdata/tagged."+extension, filepath.Join(t.TempDir(), "clean."+extension)
			os.WriteFile(clean, p.Data, 0o600)
			// A HEIF file's orientation is in its own boxes, and a GIF has none.
			want := "Orientation: 6\n"
			if extension == "heic" || extension == "avif" || extension == "gif" {
				want = ""
			}
			if got := run(t, "exiftool", "-S", "-n", "-Orientation", "-GPS*", "-SerialNumber", "-Artist", "-XMP:all", "-IPTC:all", "-Comment", clean); got != want {
				t.Errorf("exiftool finds %q", got)
			}
			decode := func(file string) []byte {
				out := filepath.Join(t.TempDir(), "out.y4m")
				switch extension {
				case "heic", "avif":
					run(t, "heif-convert", file, out)
				case "webp":
					run(t, "dwebp", file, "-ppm", "-o", out)
				case "tif":
					run(t, "tiff2rgba", "-c", "none", file, out)
				}
				pixels, _ := os.ReadFile(out)
				return pixels[:min(len(pixels), 64*48*4)]
			}
			if !bytes.Equal(decode(original), decode(clean)) {
				t.Error("the picture has changed")
			}
		})
	}
}

func TestWhatCannotBeCleanedIsRefused(t *testing.T) {
	for name, data := range map[string][]byte{
		"a video":          []byte("\x00\x00\x00\x14ftypqt  \x00\x00\x00\x00qt  "),
		"half a JPEG head": load(t, "jpg")[:100],
		"half a PNG":       load(t, "png")[:500],
		"half a HEIF":      load(t, "heic")[:1000],
	} {
		if _, err := Clean(data); err == nil || errors.Is(err, ErrNotPhoto) {
			t.Errorf("%s: %v", name, err)
		}
	}
}

// The node cleans what the phone has cleaned, and must find nothing wrong with it.
func FuzzClean(f *testing.F) {
	for extension := range tagged {
		f.Add(load(f, extension))
	}
	for _, file := range jpegsOfEachKind(f) {
		f.Add(file)
	}
	f.Add(jpegTIFF("", ""))
	f.Add([]byte(phototest.JPEG("a")))
	f.Add([]byte(bitmap))
	f.Add([]byte(shortBitmap))
	f.Add(oldJPEGScan("SECRET"))
	f.Fuzz(func(t *testing.T, data []byte) {
		once, err := Clean(data)
		if err != nil {
			return
		}
		if len(once.Data) > 3*len(data) {
			t.Fatalf("%d bytes became %d", len(data), len(once.Data))
		}
		// The parts of a TIFF or HEIF file can be made to overlap, and one then changes with the other.
		offsets := once.Type == "image/tiff" || once.Type == "image/heic" || once.Type == "image/avif"
		if twice, err := Clean(once.Data); !offsets && (err != nil || !bytes.Equal(once.Data, twice.Data)) {
			t.Fatalf("%q became %q, %v", once.Data, twice.Data, err)
		}
	})
}
