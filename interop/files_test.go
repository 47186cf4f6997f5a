package interop

import (
	"bytes"
	"image"
	"image/color"
	"image/jpeg"
	"image/png"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"larchmere.example/blindlot"
)

// A fileCase says what each client must make of a file in testdata/files.
type fileCase struct {
	refusal  string // words of the error, if the file is rejected
	pictures int    // how many arrive, if more than one
	poppler  bool   // each page looks as Poppler draws it
	// These are parts of the first picture, in points from the lower left of A4. Some of the first is dark, all of the second, and none of the third.
	inked, black, blank image.Rectangle
	shade               bool // the first picture goes evenly from black at its top to white
}

var (
	// spot is where a case has what must arrive, and the others are parts of it.
	spot       = image.Rect(302, 692, 538, 718)
	firstGlyph = image.Rect(301, 700, 312, 718)
	tailOfMu   = image.Rect(300, 694, 312, 698) // An m has none.
	farEnd     = image.Rect(490, 692, 538, 718)
)

const (
	damagedPage  = "page 1 of the PDF is damaged"
	missingFont  = "page 1 of the PDF has characters in a font that the file does not embed"
	unclearBox   = "page 1 of the PDF has a box that may or may not be ticked"
	damagedSound = "damaged"
)

var fileCases = map[string]fileCase{
	"report-and-form.pdf":         {pictures: 2, poppler: true},
	"locked-against-editing.pdf":  {pictures: 2, poppler: true},
	"linearized.pdf":              {pictures: 2, poppler: true},
	"after-a-byte-order-mark.pdf": {pictures: 2, poppler: true},
	"embedded-font.pdf":           {poppler: true},
	"scan-jpeg.pdf":               {poppler: true},
	"scan-fax.pdf":                {poppler: true},
	"scan-progressive.pdf":        {poppler: true},
	"recognised-words.pdf":        {blank: spot},

	"symbol-mt.pdf":              {inked: tailOfMu},
	"symbol-bold.pdf":            {inked: tailOfMu},
	"wingdings.pdf":              {inked: image.Rect(314, 700, 319, 718), blank: tailOfMu}, // A þ is narrower than the box, and has a tail.
	"greater-equal.pdf":          {inked: firstGlyph},
	"cyrillic.pdf":               {inked: firstGlyph},
	"numbered-mu.pdf":            {inked: tailOfMu},
	"numbered-greater-equal.pdf": {inked: firstGlyph, blank: tailOfMu},
	"shared-font.pdf":            {inked: firstGlyph},
	"outlined-with-minus.pdf":    {refusal: missingFont},
	"webdings.pdf":               {refusal: missingFont},
	"nameless-glyph.pdf":         {refusal: missingFont},
	"glyph-numbers.pdf":          {refusal: missingFont},

	"field-without-form.pdf": {inked: spot, poppler: true},
	"field-with-minus.pdf":   {inked: spot},
	"field-stale.pdf":        {inked: firstGlyph, blank: farEnd},
	"field-ticked.pdf":       {inked: spot},
	"field-overfull.pdf":     {pictures: 2, inked: spot},
	"field-in-chinese.pdf":   {refusal: "page 1 of the PDF has a field, typed mark or note with characters that cannot be drawn"},

	"button-with-old-value.pdf": {black: firstGlyph},
	"button-with-old-state.pdf": {refusal: unclearBox},
	"radio-with-old-value.pdf":  {black: firstGlyph, blank: farEnd},
	"boxes-from-the-right.pdf":  {inked: farEnd},
	"boxes-padded.pdf":          {inked: farEnd},

	"box-with-a-word.pdf":        {refusal: unclearBox},
	"comb-overfull.pdf":          {pictures: 2},
	"field-still-right.pdf":      {inked: farEnd, blank: firstGlyph},
	"field-narrow.pdf":           {inked: image.Rect(335, 685, 345, 695), blank: image.Rect(300, 660, 345, 680)},
	"field-narrow-multiline.pdf": {inked: firstGlyph, blank: image.Rect(300, 660, 345, 700)},
	"field-in-symbol.pdf":        {refusal: "page 1 of the PDF has a field, typed mark or note with characters that cannot be drawn"},

	"shared-descendant.pdf":   {inked: image.Rect(504, 700, 512, 718), blank: tailOfMu}, // A missing glyph is a box with a tail.
	"emboldened.pdf":          {inked: firstGlyph, poppler: true},
	"outlined-and-filled.pdf": {refusal: missingFont},
	"space-without-font.pdf":  {poppler: true},

	"typed-power.pdf":      {inked: image.Rect(365, 692, 385, 718)}, // 109 ends before that, and 10^(9) does not.
	"typed-and-struck.pdf": {refusal: "page 1 of the PDF has a field, typed mark or note whose formatting cannot be drawn"},
	"note-with-emoji.pdf":  {pictures: 2},
	"deleted-mark.pdf":     {poppler: true},
	"hole-for-mark.pdf":    {refusal: damagedPage},

	"typed.pdf":               {inked: spot},
	"struck.pdf":              {inked: farEnd, poppler: true},
	"polyline.pdf":            {inked: spot, poppler: true},
	"covered.pdf":             {black: spot, poppler: true},
	"covered-by-square.pdf":   {black: spot, poppler: true},
	"stamped.pdf":             {inked: spot},
	"sticky-note.pdf":         {pictures: 2},
	"unapplied-redaction.pdf": {refusal: "page 1 of the PDF has a redaction that was marked but not applied"},

	"long-page.pdf":                  {pictures: 5},
	"large-page-with-large-type.pdf": {},
	"large-page-with-small-type.pdf": {pictures: 6},
	"portfolio.pdf":                  {refusal: "is a portfolio"},
	"dynamic-form.pdf":               {refusal: "is a dynamic XFA form"},
	"hole-in-page.pdf":               {refusal: damagedPage},
	"hole-in-plain-page.pdf":         {refusal: damagedPage},
	"cut-scan.pdf":                   {refusal: damagedPage},
	"cut-progressive-scan.pdf":       {refusal: damagedPage},
	"hole-in-fax.pdf":                {refusal: damagedPage},
	"arithmetic-scan.pdf":            {refusal: "page 1 of the PDF is packed in a way that cannot be read"},
	"cut-update.pdf":                 {refusal: "cut short"},
	"unknown-filter.pdf":             {refusal: "page 1 of the PDF is packed in a way that cannot be read"},

	"tiled.heic":        {},
	"two-pages.heic":    {pictures: 2, shade: true},
	"ten-bit-grey.heic": {shade: true},
	"cut.heic":          {refusal: "damaged or cut short"},
	"hole.heic":         {refusal: "damaged or cut short"},

	"note.m4a": {}, "cut.m4a": {refusal: damagedSound}, "hole.m4a": {refusal: damagedSound},
	"note.mp4": {}, "cut.mp4": {refusal: damagedSound}, "hole.mp4": {refusal: damagedSound},
	"note.aac": {}, "cut.aac": {refusal: damagedSound}, "hole.aac": {refusal: damagedSound},
	"note.ogg": {}, "cut.ogg": {refusal: damagedSound}, "hole.ogg": {refusal: damagedSound},
	"note.webm": {}, "cut.webm": {refusal: damagedSound}, "hole.webm": {refusal: damagedSound},
	"note.flac": {}, "cut.flac": {refusal: damagedSound}, "hole.flac": {refusal: damagedSound},

	"tagged.aac":       {},
	"tagged.flac":      {},
	"opposed.m4a":      {},
	"two-rates.aac":    {refusal: "differ in sample rate"},
	"joined.mp4":       {refusal: "several MP4 files"},
	"second-track.m4a": {refusal: "several tracks"},
}

// passesFilesFaithfully sends each file of testdata/files.
func passesFilesFaithfully(t *testing.T, decodesSound bool, ask device) {
	for _, entry := range must(os.ReadDir("testdata/files")) {
		name := entry.Name()
		want, listed := fileCases[name]
		data, isSound := inBase64("files/"+name), !slices.Contains([]string{".pdf", ".heic"}, filepath.Ext(name))
		if isSound && !decodesSound {
			continue
		}
		t.Run(name, func(t *testing.T) {
			part := pdfPart(data)
			if isSound {
				part = object{"type": "input_audio", "input_audio": object{"data": data, "format": "wav"}}
			}
			switch got := ask(call{Part: part}); {
			case !listed:
				t.Error("the file has no case")
			case want.refusal != "":
				if got.Code != blindlot.Rejected || !strings.Contains(got.Message, want.refusal) {
					t.Errorf("got the code %q, %s", got.Code, got.Message)
				}
			case isSound:
				wantSpeech(t, arrived(t, got, "data:"))
			default:
				want.check(t, "testdata/files/"+name, arrived(t, got, "data:image/jpeg;base64,"))
			}
		})
	}
}

func (c fileCase) check(t *testing.T, path string, files [][]byte) {
	if len(files) != max(c.pictures, 1) {
		t.Fatalf("the model got %d pictures", len(files))
	}
	first := must(jpeg.Decode(bytes.NewReader(files[0])))
	inPixels := func(r image.Rectangle) image.Rectangle {
		return image.Rect(r.Min.X*2000/842, 2000-r.Max.Y*2000/842, r.Max.X*2000/842, 2000-r.Min.Y*2000/842)
	}
	if !c.inked.Empty() && ink(first, inPixels(c.inked)) < 15 {
		t.Errorf("nothing is drawn in %v", c.inked)
	}
	if black := inPixels(c.black); ink(first, black) != black.Dx()*black.Dy() {
		t.Errorf("%v is not covered", c.black)
	}
	if ink(first, inPixels(c.blank)) > 0 {
		t.Errorf("something is drawn in %v", c.blank)
	}
	for y := 0; c.shade && y < 256; y += 32 {
		if grey := greyAt(first, 100, y); grey < y-20 || grey > y+20 {
			t.Errorf("row %d has the grey %d", y, grey)
		}
	}
	if !c.poppler {
		return
	}
	need(t, "pdftoppm")
	dir := t.TempDir()
	check(t, exec.Command("pdftoppm", "-png", "-scale-to", "2000", path, filepath.Join(dir, "page")).Run())
	for i, page := range must(filepath.Glob(filepath.Join(dir, "*.png"))) {
		ours, theirs := must(jpeg.Decode(bytes.NewReader(files[i]))), must(png.Decode(bytes.NewReader(must(os.ReadFile(page)))))
		if lacking, added := unmatched(theirs, ours), unmatched(ours, theirs); len(lacking)+len(added) > 0 {
			t.Errorf("beside Poppler's, page %d lacks ink at %v, and has more at %v", i+1, lacking, added)
		}
	}
}

func greyAt(picture image.Image, x, y int) int {
	return int(color.GrayModel.Convert(picture.At(x, y)).(color.Gray).Y)
}

// ink counts the dark pixels in a part of a picture.
func ink(picture image.Image, part image.Rectangle) (dark int) {
	part = part.Intersect(picture.Bounds())
	for y := part.Min.Y; y < part.Max.Y; y++ {
		for x := part.Min.X; x < part.Max.X; x++ {
			if greyAt(picture, x, y) < 160 {
				dark++
			}
		}
	}
	return dark
}

// unmatched lists the squares, of about half a letter, that have ink in one picture and none near them in the other.
// Two renderers take other fonts for those that a file does not embed, so their pixels differ.
func unmatched(one, other image.Image) (squares []image.Point) {
	const side, slack = 10, 8
	for y := 0; y < one.Bounds().Dy(); y += side {
		for x := 0; x < one.Bounds().Dx(); x += side {
			if square := image.Rect(x, y, x+side, y+side); ink(one, square) >= side && ink(other, square.Inset(-slack)) == 0 {
				squares = append(squares, square.Min)
			}
		}
	}
	return squares
}
