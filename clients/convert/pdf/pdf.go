// Package pdf rewrites a PDF so that PDFium draws all that a reader shows, or refuses it with the page and the cause.
//
// PDFium reports nothing that it could not draw. It stops at damage, leaves out characters that its own fonts lack, and draws no field
// or mark of several kinds unless the file stores its picture. This package follows each page's drawing to find the first two,
// and supplies the glyphs and pictures. PDFium itself has decrypted the file and mended its structure beforehand, by saving a copy.
package pdf

import (
	"bytes"
	"fmt"
	"maps"
	"regexp"
	"sync"

	"larchmere.example/blindlot/clients/convert/refusal"
)

// MaxPictures is as many photos as a question may hold.
const MaxPictures = 64

const advice = "open it in a reader, print it to a new PDF, and send that"

// A document is a file that is being rewritten.
type document struct {
	form      dict
	fonts     map[*indirect]*font
	visited   map[visit]error
	deleted   func() map[object]bool
	notes     []string
	unpacked  int64
	textBytes int
	page      page // the one at hand
}

type page struct {
	number    int
	box       box
	turn      int // 0, 90, 180 or 270 degrees, with the clock
	resources dict
	hasText   bool
	smallest  float64 // of its type, in points
}

var objectStart = regexp.MustCompile(`\d+\s+\d+\s+obj\b`)

// Prepare returns a PDF that has one page for each picture to send. It takes the user's file, and the copy that PDFium has saved of it.
func Prepare(original, saved []byte) ([]byte, error) {
	// Fields are often filled by appending to a file. If that part is cut, PDFium shows the form as it was before.
	if end := bytes.LastIndex(original, []byte("%%EO")); end < 0 || objectStart.Match(original[end:]) {
		return nil, refusal.Rejected("the PDF is damaged: it is cut short")
	}
	catalog, objects := read(saved)
	if catalog["Collection"] != nil {
		return nil, refusal.Rejected("the PDF is a portfolio, whose page is only a cover: send each of the files in it by itself")
	}
	if as[bool](catalog["NeedsRendering"]) {
		return nil, refusal.Rejected("the PDF is a dynamic XFA form, whose page is only a cover: %s", advice)
	}
	sources, whole := appendPages(nil, catalog["Pages"], map[object]bool{})
	switch {
	case !whole || len(sources) == 0 || lost(catalog["AcroForm"]) || lost(catalog["OCProperties"]):
		return nil, refusal.Rejected("the PDF is damaged: it lacks page %d or another part", len(sources)+1)
	case len(sources) > MaxPictures:
		return nil, refusal.TooLarge("a PDF may have %d pages, and this one has %d", MaxPictures, len(sources))
	}

	d := &document{form: as[dict](catalog["AcroForm"]), fonts: map[*indirect]*font{}, visited: map[visit]error{}}
	d.deleted = sync.OnceValue(func() map[object]bool { return deletedIn(original, objects) })
	var pages []dict
	for i, source := range sources {
		pieces, err := d.preparePage(i+1, source)
		if err != nil {
			return nil, fmt.Errorf("page %d of the PDF %w", i+1, err)
		}
		pages = append(pages, pieces...)
	}
	if pages = append(pages, d.notePages()...); len(pages) > MaxPictures {
		return nil, refusal.TooLarge("a PDF may make %d pictures, and this one's long pages and notes make more", MaxPictures)
	}
	fallbackProgram := &indirect{}
	for _, f := range d.fonts {
		f.complete(fallbackProgram)
	}

	tree, kids := &indirect{}, array{}
	for _, p := range pages {
		p["Type"], p["Parent"] = name("Page"), tree
		kids = append(kids, &indirect{p})
	}
	tree.value = dict{"Type": name("Pages"), "Kids": kids, "Count": float64(len(kids))}
	return write(dict{"Type": name("Catalog"), "Pages": tree, "OCProperties": catalog["OCProperties"]}), nil
}

// appendPages appends the leaves of a page tree, and stops at one that is missing.
func appendPages(pages []dict, o object, branches map[object]bool) (_ []dict, whole bool) {
	node := as[dict](o)
	if node == nil || lost(node["Kids"]) {
		return pages, false
	}
	if node["Kids"] == nil {
		return append(pages, node), true
	}
	if ref, ok := o.(*indirect); !ok || branches[ref] {
		return pages, false
	}
	branches[o] = true
	for _, kid := range as[array](node["Kids"]) {
		if pages, whole = appendPages(pages, kid, branches); !whole {
			return pages, false
		}
	}
	return pages, true
}

func (d *document) preparePage(number int, source dict) (pieces []dict, err error) {
	resources := source.inherited("Resources")
	if lost(resources) || lost(source["Annots"]) {
		return nil, errDamaged
	}
	d.page = page{number: number, box: shownBox(source), turn: int(as[float64](source.inherited("Rotate"))) / 90 & 3 * 90, resources: as[dict](resources)}
	if d.page.resources == nil {
		d.page.resources = dict{}
	}
	var drawing []byte
	for _, part := range listOf(source["Contents"]) {
		if as[*stream](part) == nil && !lost(part) {
			continue
		}
		data, err := d.unpack(part)
		if err != nil {
			return nil, err
		}
		if drawing = append(append(drawing, data...), '\n'); len(drawing) > maxStream {
			return nil, errUnpacked
		}
	}
	if err := (scanner{document: d, resources: d.page.resources}).scan(drawing); err != nil {
		return nil, err
	}
	var marks array
	for _, annotation := range as[array](source["Annots"]) {
		drawn, err := d.annotations(annotation)
		if err != nil {
			return nil, err
		}
		marks = append(marks, drawn...)
	}
	whole := dict{
		"Contents": source["Contents"], "Resources": &indirect{d.page.resources}, "Group": source["Group"], "Annots": &indirect{marks},
		"Rotate": float64(d.page.turn),
	}
	for _, b := range d.page.pieces() {
		piece := maps.Clone(whole)
		piece["MediaBox"] = b.array()
		pieces = append(pieces, piece)
	}
	return pieces, nil
}
