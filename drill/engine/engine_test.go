package engine

import (
	"bytes"
	"context"
	"crypto/sha256"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net/http"
	"os"
	"slices"
	"strings"
	"testing"
	"testing/iotest"
	"time"

	"larchmere.example/blindlot/drill/record"
	"larchmere.example/blindlot/drill/workload"
	"larchmere.example/blindlot/internal/base/config"
	"larchmere.example/blindlot/internal/node"
)

// chunks is a node.Answer that keeps each flush.
type chunks struct {
	node.Answer
	all [][]byte
}

func (c *chunks) WriteHeader(int, http.Header) {}

func (c *chunks) Finish(p []byte) error {
	c.all = append(c.all, p)
	return nil
}

func (c *chunks) Pull(next func([]byte) ([]byte, bool)) error {
	for {
		out, last := next(nil)
		if c.all = append(c.all, out); last {
			return nil
		}
		time.Sleep(2 * time.Millisecond)
	}
}

const cpu = 2 * time.Millisecond

func newEngine(t *testing.T) (*Engine, string) {
	dir := t.TempDir()
	fleet := workload.Nodes{Classes: []workload.Class{{Share: 0.5, TimeFactor: 1}, {Share: 0.5, TimeFactor: 2}}}
	e, err := New(Config{Release: "A", Notes: dir, InferenceCPU: config.Duration(cpu), Fleet: fleet, Seats: 8}, 7)
	if err != nil {
		t.Fatal(err)
	}
	return e, dir
}

func answer(t *testing.T, e *Engine, body []byte) [][]byte {
	var c chunks
	q := &node.Question{Method: "POST", Path: "/ask", Header: http.Header{"Who": {"me"}}, Body: body, Token: [32]byte{9}}
	if err := e.Answer(t.Context(), q, &c); err != nil {
		t.Fatal(err)
	}
	return c.all
}

// verify feeds an answer to a verifier in pieces of the given size.
func verify(s Spec, body, answer []byte, piece int) (flushes []Flush, complete bool, err error) {
	v := NewVerifier(s, sha256.Sum256(body))
	for p := range slices.Chunk(answer, piece) {
		if err := v.Check(p, func(f Flush) { flushes = append(flushes, f) }); err != nil {
			return flushes, false, err
		}
	}
	return flushes, v.Complete(), nil
}

func notes(t *testing.T, dir string) (all []record.Record) {
	files, _ := Notes(dir)
	for r, err := range files[0].Records() {
		if err != nil {
			t.Fatal(err)
		}
		all = append(all, r)
	}
	return all
}

func TestAnswersAreRightAndNeverEarly(t *testing.T) {
	e, _ := newEngine(t)
	for _, s := range []Spec{
		{},
		{Streamed: true},
		{AnswerBytes: 70_000, FirstOutput: 3 * time.Millisecond, Generation: 2 * time.Millisecond},
		{AnswerBytes: 501, FirstOutput: 3 * time.Millisecond, Generation: 20 * time.Millisecond, Streamed: true},
	} {
		body, began := s.Body(1000, 1), time.Now()
		whole := bytes.Join(answer(t, e, body), nil)
		for _, piece := range []int{1, 13, 1 << 20} {
			flushes, complete, err := verify(s, body, whole, piece)
			if err != nil || !complete {
				t.Fatalf("%+v in pieces of %d: complete %v, %v", s, piece, complete, err)
			}
			first, service := s.Times(2, cpu)
			if flushes[0].Seat != 7 || flushes[0].At.Sub(began) < first || flushes[len(flushes)-1].At.Sub(began) < service {
				t.Errorf("%+v, asked at %v, was flushed as %+v", s, began, flushes)
			}
		}
	}
}

func TestWrongAnswersAreCaught(t *testing.T) {
	s := Spec{ID: 1, AnswerBytes: 300, Streamed: true}
	body := s.Body(200, 1)
	flushes := func(body []byte) (a, b, c []byte) {
		w := newWriter(0, sha256.Sum256(body))
		return w.flush(nil, 100, time.Now()), w.flush(nil, 200, time.Now()), w.flush(nil, 300, time.Now())
	}
	a, b, c := flushes(body)
	other := bytes.Clone(body)
	other[len(other)-1]++
	x, y, z := flushes(other)
	flipped := bytes.Clone(b)
	flipped[50] ^= 1
	for name, parts := range map[string][][]byte{
		"another's": {x, y, z}, "spliced": {a, b, z}, "reordered": {a, c, b}, "repeated": {a, b, b},
		"altered": {a, flipped, c}, "twice": {a, b, c, a, b, c},
	} {
		if _, _, err := verify(s, body, bytes.Join(parts, nil), 64); !errors.Is(err, ErrWrong) {
			t.Errorf("%s: %v", name, err)
		}
	}
	whole := slices.Concat(a, b, c)
	for n := range len(whole) + 1 {
		if _, complete, err := verify(s, body, whole[:n], 64); err != nil || complete != (n == len(whole)) {
			t.Fatalf("the first %d of %d bytes: complete %v, %v", n, len(whole), complete, err)
		}
	}
}

func TestNotes(t *testing.T) {
	e, dir := newEngine(t)
	answer(t, e, Spec{ID: 5}.Body(100, 1))
	gone, cancel := context.WithCancel(t.Context())
	cancel()
	if err := e.Answer(gone, &node.Question{Body: Spec{ID: 6, FirstOutput: time.Hour}.Body(100, 1)}, nil); err == nil {
		t.Error("a phone that had gone was answered")
	}
	all := notes(t, dir)
	first, last := all[0].(*record.Opened), all[len(all)-1].(*record.Released)
	if first.Question != 5 || first.Token != [32]byte{9} || first.Request != "POST /ask\r\nWho: me\r\n" || first.InferenceCPU < cpu || last.Question != 6 {
		t.Errorf("%+v, and then %+v", first, last)
	}
	files, _ := Notes(dir)
	if data, _ := os.ReadFile(string(files[0])); bytes.Contains(data, marker) {
		t.Error("the notes hold a question")
	}
}

func TestWatchSeesAcrossWrites(t *testing.T) {
	text := slices.Concat(make([]byte, 40), marker, make([]byte, 40))
	for piece := 1; piece <= len(text); piece++ {
		found := 0
		w := &Watch{Found: func() { found++ }}
		for p := range slices.Chunk(text, piece) {
			w.Write(p)
		}
		if found != 1 {
			t.Errorf("in pieces of %d it was found %d times", piece, found)
		}
	}
}

func TestWatchSeesThroughEncodings(t *testing.T) {
	body := Spec{}.Body(100, 1)
	asJSON, _ := json.Marshal(body)
	for _, text := range []string{fmt.Sprintf("%q", body), fmt.Sprintf("%x", body), fmt.Sprintf("%d", body), string(asJSON)} {
		found := 0
		_, _ = io.Copy(&Watch{Found: func() { found++ }, Encoded: true}, iotest.OneByteReader(strings.NewReader(text)))
		if found != 1 {
			t.Errorf("found %d times in %s", found, text)
		}
	}
}
