package monitor

import (
	"bytes"
	_ "embed" // the page, its style and its script
	"encoding/json"
	"fmt"
	"html/template"
	"io"
	"net/http"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"unicode"
	"unicode/utf8"

	"larchmere.example/blindlot/internal/server/respond"
	"larchmere.example/blindlot/internal/verify/attest"
	"larchmere.example/blindlot/internal/verify/checkpoint"
	"larchmere.example/blindlot/internal/verify/manifest"
	"larchmere.example/blindlot/internal/verify/manifest/seatcount"
	"larchmere.example/blindlot/internal/wire/problem"
)

var (
	//go:embed page.html
	pageSource string
	//go:embed page.css
	pageStyle []byte
	//go:embed page.js
	pageScript []byte

	pageTemplate = sync.OnceValue(func() *template.Template {
		return template.Must(template.New("page").Funcs(template.FuncMap{
			"short": short, "number": number, "machines": machines, "stamp": stamp, "seats": seatsIn, "counted": counted, "sentence": sentence,
		}).Parse(pageSource))
	})
)

// Handler serves the public page, /status.json, fork evidence, and
// POST /v1/checkpoint, where clients hand in checkpoints.
func (m *Monitor) Handler() http.Handler {
	var mu sync.Mutex
	var shown *Report
	var html []byte
	render := func() ([]byte, error) {
		mu.Lock()
		defer mu.Unlock()
		if r := m.Report(); r != shown {
			var b bytes.Buffer
			if err := pageTemplate().Execute(&b, page{r}); err != nil {
				return nil, err
			}
			shown, html = r, b.Bytes()
		}
		return html, nil
	}
	mux := http.NewServeMux()
	mux.HandleFunc("GET /{$}", func(w http.ResponseWriter, _ *http.Request) {
		body, err := render()
		reply(w, "text/html; charset=utf-8", body, err)
	})
	mux.HandleFunc("GET /page.css", func(w http.ResponseWriter, _ *http.Request) { reply(w, "text/css", pageStyle, nil) })
	mux.HandleFunc("GET /page.js", func(w http.ResponseWriter, _ *http.Request) { reply(w, "text/javascript", pageScript, nil) })
	mux.HandleFunc("GET /status.json", func(w http.ResponseWriter, _ *http.Request) {
		body, err := json.Marshal(m.Report())
		reply(w, "application/json", body, err)
	})
	mux.HandleFunc("GET /evidence/{name}", func(w http.ResponseWriter, r *http.Request) {
		name := r.PathValue("name")
		if !slices.ContainsFunc(m.Report().Alerts, func(f Finding) bool { return f.Evidence == name }) {
			respond.Problem(w, problem.New(problem.NotFound, "no such evidence"))
			return
		}
		http.ServeFile(w, r, filepath.Join(m.dir, name))
	})
	mux.HandleFunc("POST /v1/checkpoint", func(w http.ResponseWriter, r *http.Request) {
		note, err := io.ReadAll(http.MaxBytesReader(w, r.Body, checkpoint.MaxNoteSize))
		if err != nil {
			respond.Problem(w, problem.New(problem.TooLarge, "a checkpoint has at most %d bytes", checkpoint.MaxNoteSize))
			return
		}
		verdict, err := m.Submit(note)
		reply(w, "application/json", fmt.Appendf(nil, "{\"verdict\":%q}\n", verdict), err)
	})
	return mux
}

func reply(w http.ResponseWriter, contentType string, body []byte, err error) {
	if err != nil {
		respond.Problem(w, err)
		return
	}
	w.Header().Set("Content-Type", contentType)
	w.Header().Set("Content-Security-Policy", "default-src 'none'; style-src 'self'; script-src 'self'; connect-src 'self'; frame-ancestors 'none'")
	w.Header().Set("Cache-Control", "no-store")
	w.Header().Set("X-Content-Type-Options", "nosniff")
	_, _ = w.Write(body)
}

// page adds to a Report what the template draws.
type page struct{ *Report }

// looks is how many pairs of a colour and a shape the style sheet has for releases.
const looks = 5

// Look returns a release's class. It follows the release's place in the log,
// so that it stays the same from one manifest to the next.
func (p page) Look(m attest.Measurement) string {
	newer := slices.IndexFunc(p.Releases, func(r ReleaseReport) bool { return r.Measurement == m })
	return fmt.Sprint("r", (len(p.Releases)-1-newer)%looks)
}

// OnTrial reports whether a release runs under a signed trial.
func (p page) OnTrial(m attest.Measurement) bool {
	return slices.ContainsFunc(p.Releases, func(r ReleaseReport) bool { return r.Trial.Release == m })
}

type cell struct{ Class, Title string }

// Cells returns the map of seats.
func (p page) Cells() []cell {
	var classes, names []string
	for _, release := range p.manifest.Releases {
		classes, names = append(classes, p.Look(release)), append(names, short(release))
	}
	cells := make([]cell, len(p.manifest.Seats))
	for seat, e := range p.manifest.Seats {
		cells[seat] = cell{"out", fmt.Sprintf("seat %d: out", seat)}
		if e.State != manifest.Out {
			cells[seat] = cell{e.State.String() + " " + classes[e.Release], fmt.Sprintf("seat %d: %s on %s", seat, e.State, names[e.Release])}
		}
	}
	return cells
}

func (p page) Out() int { return seatcount.In(p.manifest, manifest.Out) }

// NotLive returns the numbers of the seats that are draining, and of those that are out.
func (p page) NotLive() map[string]manifest.Roster {
	seats := map[manifest.State][]attest.Seat{}
	for seat, e := range p.manifest.Seats {
		seats[e.State] = append(seats[e.State], attest.Seat(seat))
	}
	delete(seats, manifest.Live)
	rosters := map[string]manifest.Roster{}
	for state, list := range seats {
		rosters[state.String()] = manifest.NewRoster(list...)
	}
	return rosters
}

// Signing reports whether a witness has lately cosigned.
func (p page) Signing(w Witness) bool { return fresh(w.Cosigned, p.Time) }

func (p page) Cosigners() int { return count(p.Witnesses, p.Signing) }

// Confirmed reports whether the figures are those of the present.
func (p page) Confirmed() bool { return fresh(p.Cosigned, p.Time) }

// Chart returns an SVG path of the live seats in each recent manifest, and FloorChart one of their floors.
func (p page) Chart() string      { return p.steps(p.live) + "V101" }
func (p page) FloorChart() string { return p.steps(p.floors) }

// steps draws counts of seats in a box of 100 by 100, with the whole fleet at the top.
func (p page) steps(counts []int) string {
	top := slices.Max(slices.Concat(p.live, p.floors, []int{p.Seats, 1}))
	var b strings.Builder
	b.WriteString("M-1 101")
	for i, n := range counts {
		fmt.Fprintf(&b, "V%.1fH%.2f", 100-94*float64(n)/float64(top), 102*float64(i+1)/float64(len(counts))-1)
	}
	return b.String()
}

func (p page) Manifests() int { return len(p.live) }

// Past returns the part of History that is about entries, and so keeps its time.
func (p page) Past() []Finding {
	return slices.DeleteFunc(slices.Clone(p.History), func(f Finding) bool { return slices.Contains(p.conditions, f) })
}

func machines(n int) string { return counted(n, "machine") }

// counted puts a number before a noun, in the singular or the plural.
func counted(n int, noun string) string {
	if n == 1 {
		return "1 " + noun
	}
	return number(n) + " " + noun + "s"
}

// sentence gives a finding's text its capital and its full stop.
func sentence(text string) string {
	first, size := utf8.DecodeRuneInString(text)
	return string(unicode.ToUpper(first)) + text[size:] + "."
}

// number groups the digits of an integer in threes.
func number(n any) string {
	s := fmt.Sprint(n)
	for i := len(s) - 3; i > 0; i -= 3 {
		s = s[:i] + "," + s[i:]
	}
	return s
}
