package pdf

import (
	"bytes"
	"compress/zlib"
	"errors"
	"fmt"
	"regexp"
	"slices"
	"strings"
	"testing"

	"larchmere.example/blindlot/clients/convert/refusal"
)

// saved returns a file as PDFium saves it. Its one page has more keys and a drawing, and further objects are numbered from 5.
func saved(pageKeys, drawing string, objects ...string) []byte {
	objects = append([]string{
		"<</Pages 2 0 R>>", "<</Kids[3 0 R]/MediaBox[0 0 595 842]>>", "<</Parent 2 0 R/Contents 4 0 R" + pageKeys + ">>", streamOf("", drawing),
	}, objects...)
	file := []byte("%PDF-1.7\r\n")
	for i, o := range objects {
		file = fmt.Appendf(file, "%d 0 obj\r\n%s\r\nendobj\r\n", i+1, o)
	}
	return append(file, "trailer\r\n<</Root 1 0 R>>\r\n%%EOF\r\n"...)
}

func streamOf(keys, data string) string {
	return fmt.Sprintf("<<%s/Length %d>>stream\r\n%s\r\nendstream", keys, len(data), data)
}

func pagesOf(file []byte) (pages []dict, whole bool) {
	catalog, _ := read(file)
	return appendPages(nil, catalog["Pages"], map[object]bool{})
}

func packed(text string) string {
	var out bytes.Buffer
	w := zlib.NewWriter(&out)
	w.Write([]byte(text))
	w.Close()
	return out.String()
}

const (
	twoFonts = "/Resources<</Font<</Good<</Subtype/Type1/BaseFont/Helvetica>>/Bad<</Subtype/TrueType/BaseFont/Webdings>>>>/XObject<</X 5 0 R>>>>"
	flateKey = "/Subtype/Form/Filter/FlateDecode"
)

var scanCases = map[string]struct {
	drawing, form string
	want          error
}{
	"a bad font that is not used":        {drawing: "/Bad 9 Tf /Good 9 Tf (a) Tj"},
	"only its spaces":                    {drawing: "/Bad 9 Tf ( ) Tj"},
	"a bad font that Q restores":         {drawing: "/Bad 9 Tf q /Good 9 Tf Q [(a) 3] TJ", want: errFont},
	"a bad font that a form inherits":    {drawing: "/Good 9 Tf /X Do /Bad 9 Tf /X Do", form: streamOf("", "<61> '"), want: errFont},
	"a bad font after an inline picture": {drawing: "BI /W 1 ID (\xff EI \n/Bad 9 Tf (a) Tj", want: errFont},
	"a font that the page lacks":         {drawing: "/None 9 Tf (a) Tj", want: errDamaged},
	"only spaces in that font":           {drawing: "/None 9 Tf ( ) Tj"},
	"a form that the file lacks":         {drawing: "/X Do", want: errDamaged},
	"a form that draws itself":           {drawing: "/X Do", form: streamOf("", "/X Do")},
	"a stream with no checksum":          {drawing: "/X Do", form: streamOf(flateKey, strings.TrimSuffix(packed("q"), "\x00r\x00r"))},
	"a stream with a wrong checksum":     {drawing: "/X Do", form: streamOf(flateKey, strings.ReplaceAll(packed("q"), "\x00r", "\x00s")), want: errDamaged},
	"a cut stream":                       {drawing: "/X Do", form: streamOf(flateKey, packed("0 0 9 9 re f")[:9]), want: errDamaged},
}

func scanCaseFile(drawing, form string) []byte {
	if form == "" {
		return saved(twoFonts, drawing)
	}
	return saved(twoFonts, drawing, form)
}

func TestOnlyWhatAPageDrawsCanRefuseIt(t *testing.T) {
	for name, c := range scanCases {
		file := scanCaseFile(c.drawing, c.form)
		if _, err := Prepare(file, file); !errors.Is(err, c.want) {
			t.Errorf("%s gave %v, want %v", name, err, c.want)
		}
	}
}

func TestADeletedMarkIsNoDamage(t *testing.T) {
	const inUse, freed = "\nxref\n8 2\n0000000090 00000 n \n0000000099 00000 n \ntrailer <</Size 10>>", "\nxref\n9 1\r0000000000 00001 f\r\ntrailer <</Size 10>>"
	file := saved("/Annots[9 0 R]", "")
	for tables, want := range map[string]error{
		inUse: errDamaged, inUse + freed: nil, freed + inUse: errDamaged, freed + "<</Type/XRef>>": errDamaged, "<</Size 9>>": nil, "": errDamaged,
	} {
		if _, err := Prepare([]byte(tables+"%%EOF"), file); !errors.Is(err, want) {
			t.Errorf("%q gave %v", tables, err)
		}
	}
}

func TestALongPageIsCutInTheOrderOfReading(t *testing.T) {
	for turn, fromTop := range map[int]bool{0: true, 90: false, 180: false, 270: true} {
		pieces := page{box: box{0, 0, 595, 14400}, turn: turn, hasText: true}.pieces()
		if fromTop {
			slices.Reverse(pieces)
		}
		reached := 20.0
		for _, piece := range pieces {
			if piece.bottom > reached-20 || piece.height() > 1200 || piece.width() != 595 {
				t.Errorf("turned by %d, %v follows %v", turn, piece, reached)
			}
			reached = piece.top
		}
		if reached < 14399.99 {
			t.Errorf("turned by %d, the pieces end at %v", turn, reached)
		}
	}
	if scan := (page{box: box{0, 0, 3024, 4032}}); len(scan.pieces()) != 1 {
		t.Error("a phone's scan was cut")
	}
}

func TestALargePageIsCutOnlyIfItsTypeIsSmall(t *testing.T) {
	for drawing, want := range map[string]int{
		"/Good 50 Tf (a) Tj": 1, "/Good 1 Tf 50 0 0 50 0 0 Tm (a) Tj": 1, "q .1 0 0 .1 0 0 cm Q /Good 50 Tf (a) Tj": 1,
		"/Good 50 Tf (a) Tj /Good 9 Tf (a) Tj": 6, ".1 0 0 .1 0 0 cm /Good 50 Tf (a) Tj": 6,
	} {
		file := saved(twoFonts+"/MediaBox[0 0 3024 4032]", drawing)
		out, err := Prepare(file, file)
		if pages, _ := pagesOf(out); len(pages) != want {
			t.Errorf("%s gave %d pictures, %v", drawing, len(pages), err)
		}
	}
}

func TestAFieldOrMarkIsDrawnAsTheWordsThatItStandsFor(t *testing.T) {
	drawn := func(keys string) []byte {
		file := saved("/Annots[<</Rect[0 0 35 30]/Subtype"+keys+">>]", "")
		out, err := Prepare(file, file)
		if err != nil {
			t.Errorf("%s gave %v", keys, err)
		}
		return out
	}
	for keys, like := range map[string]string{
		"/FreeText/Contents(O2)/RC(<p>O<span style='vertical-align:-2pt'>2</span></p>)": "/FreeText/Contents(O_(2))",
		"/Widget/FT/Tx/Ff 33554432/V(109)/RV(<p>10<sup>9</sup></p>)":                    "/Widget/FT/Tx/V(10^(9))",
		"/Widget/FT/Tx/V(0.025)/AA<</F<</JS(AFPercent_Format(1, 0);)>>>>":               "/Widget/FT/Tx/V(2.5%)",
		"/FreeText/RC(<p>10<sup>9</sup></p>)":                                           "/FreeText/Contents(10^(9))",
		"/Text/Contents<feffd83edd14>":                                                  "/Text/Contents([U+1F914])",
	} {
		if !bytes.Equal(drawn(keys), drawn(like)) {
			t.Errorf("%s is not drawn as %s", keys, like)
		}
	}
}

func TestWhatIsNotUnderstoodIsNotRedrawn(t *testing.T) {
	for keys, want := range map[string]error{
		"/Widget/FT/Btn/V(No)": errButton,
		"/Widget/FT/Tx/V(5)/AA<</F<</JS(event.value *= 1000)>>>>":    errScripted,
		"/FreeText/Contents(mg)/DA(/Symb 9 Tf)":                      errScript,
		"/FreeText/Contents(10 mg)/DS(text-decoration:line-through)": errRichText,
		"/Text/RC(<td>1</td><td>2</td>)":                             errRichText,
	} {
		file := saved("/Annots[<</Rect[0 0 35 30]/Subtype"+keys+">>]", "")
		if _, err := Prepare(file, file); !errors.Is(err, want) {
			t.Errorf("%s gave %v, want %v", keys, err, want)
		}
	}
}

func TestAFormIsFollowedWithEachPagesFonts(t *testing.T) {
	second := "<</Contents 4 0 R/Resources<</Font<</Good<</BaseFont/Webdings>>>>/XObject<</X 5 0 R>>>>>>"
	file := bytes.Replace(saved(twoFonts, "/X Do", streamOf("", "/Good 9 Tf (a) Tj"), second), []byte("[3 0 R]"), []byte("[3 0 R 6 0 R]"), 1)
	if _, err := Prepare(file, file); !errors.Is(err, errFont) {
		t.Errorf("it gave %v", err)
	}
}

func TestAJPEGWithNoHeightIsRefused(t *testing.T) {
	if err := checkJPEG([]byte("\xff\xd8\xff\xc0\x00\x0b\x08\x00\x00\x00\x08\x01\x01\x11\x00")); !errors.Is(err, errFilter) {
		t.Errorf("it gave %v", err)
	}
}

func TestANumberInANarrowBoxStaysOnOneLine(t *testing.T) {
	for _, wraps := range []bool{false, true} {
		drawing, err := new(document).set(nil, label{text: "0.1255", size: 12, multiline: wraps}, box{0, 0, 35, 30})
		var baselines []string
		for _, glyph := range regexp.MustCompile(`q 0\.\d+ .* (\S+) cm`).FindAllSubmatch(drawing, -1) {
			baselines = append(baselines, string(glyph[1]))
		}
		if len(baselines) != 6 || len(slices.Compact(baselines)) != 1 {
			t.Errorf("its glyphs stand at %q, %v", baselines, err)
		}
	}
}

func TestWrappingLosesNoCharacter(t *testing.T) {
	const text = "Stop warfarin on Monday, and take acetylsalicylic acid ≥ 75 mg"
	for width := 0.1; width < 40; width += 0.7 {
		if lines := fallback().wrap(text, width); strings.Join(lines, "") != text {
			t.Errorf("at %v: %q", width, lines)
		}
	}
}

// A file is refused with a code, or becomes one that has pages.
func FuzzPrepare(f *testing.F) {
	for _, c := range scanCases {
		f.Add(scanCaseFile(c.drawing, c.form))
	}
	for _, mark := range []string{
		"/Widget/FT/Tx/Ff 16777216/MaxLen 5/V(a)/MK<</R 90/BG[1]>>", "/Widget/FT/Ch/Opt[[(a)(b)]]/V(a)", "/Widget/FT/Btn/V/Yes",
		"/FreeText/RC(<p>a</p>)/RD[1 1 1 1]/CL[0 0 9 9]", "/Line/L[0 0 9 9]/LE[/OpenArrow/ROpenArrow]/Contents(a)", "/Stamp", "/Caret",
	} {
		f.Add(saved("/Annots[<</Rect[0 0 90 20]/Subtype"+mark+">>]", ""))
	}
	f.Add(saved("/Resources<</Font<</F<</BaseFont/Times/Encoding<</Differences[1/uni2265]>>>>>>>>", "/F 9 Tf (\\1a) Tj"))
	f.Fuzz(func(t *testing.T, file []byte) {
		out, err := Prepare(file, file)
		if refused := new(*refusal.Error); err != nil && !errors.As(err, refused) {
			t.Errorf("it failed with %v", err)
		}
		if pages, whole := pagesOf(out); err == nil && (!whole || len(pages) == 0) {
			t.Errorf("it became %q", out)
		}
	})
}
