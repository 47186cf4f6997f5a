package witness

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"sync"
	"time"

	"larchmere.example/blindlot/internal/base/durable"
	"larchmere.example/blindlot/internal/verify/checkpoint"
	"larchmere.example/blindlot/internal/verify/parcel"
	"larchmere.example/blindlot/internal/verify/tiles"
)

const (
	// At most maxUploads parcels are in memory at once, each for uploadTime and the travel time of what has come.
	maxUploads = 4
	uploadTime = 10 * time.Second
)

// A shelf holds the log's newest entries, which the log fetches back if its own disks lose them.
// It has a file for each bundle: the last parcel that came for it.
type shelf struct {
	dir     string
	uploads chan struct{}
	storing turn

	mu sync.Mutex
	// under holds the checkpoint of each file that this run has read or written. It is zero if the file is missing or damaged.
	under map[uint64]checkpoint.Tree
	// failure is that of the last write, or nil.
	failure error
}

func newShelf(cfg Config) *shelf {
	return &shelf{
		dir: filepath.Join(string(cfg.DataDir), "parcels"), uploads: make(chan struct{}, maxUploads),
		storing: newTurn(), under: map[uint64]checkpoint.Tree{},
	}
}

func (s *shelf) path(index uint64) string { return filepath.Join(s.dir, strconv.FormatUint(index, 10)) }

// read returns a bundle's parcel unchecked, or the zero Parcel.
func (s *shelf) read(index uint64) parcel.Parcel {
	data, _ := os.ReadFile(s.path(index)) // the log sends again what cannot be read
	p, _ := parcel.Parse(data)
	return p
}

// stored returns a bundle's parcel, if it is sound and signed by a present key of the log.
func (w *witness) stored(index uint64) (parcel.Parcel, bool) {
	p := w.shelf.read(index)
	if p.Checkpoint == nil || p.Index != index {
		return p, false
	}
	_, err := p.Entries()
	_, signed := w.signedHead(head{p.Checkpoint.Tree, p.Checkpoint.Origin, p.Note})
	return p, err == nil && signed
}

// holds reports whether the shelf has a bundle as it stands in next, which extends the head of that size.
func (w *witness) holds(index, headSize uint64, next checkpoint.Tree) bool {
	w.shelf.mu.Lock()
	defer w.shelf.mu.Unlock()
	under, known := w.shelf.under[index]
	if !known {
		if p, ok := w.stored(index); ok {
			under = p.Checkpoint.Tree
		}
		w.shelf.under[index] = under
	}
	// A parcel from beyond the head may be of a branch that was never cosigned.
	return under == next || (index+1)*tiles.Width <= under.Size && under.Size <= headSize
}

// wants returns the value of parcel.WantsHeader. It names the newest bundle first, so that the
// bundles up to the first partial one always end at a checkpoint, wherever the log stops sending.
func (w *witness) wants(headSize uint64, next checkpoint.Tree) string {
	count := parcel.Count(next.Size)
	for back := range min(count, parcel.Wanted) {
		if index := count - 1 - back; !w.holds(index, headSize, next) {
			return strconv.FormatUint(index, 10)
		}
	}
	return parcel.WantsNone
}

// serveAddParcel takes a request to cosign that has a parcel in place of the note. It cosigns nothing.
func (w *witness) serveAddParcel(rw http.ResponseWriter, req *http.Request) {
	began := time.Now()
	allow := func(more time.Duration) {
		_ = http.NewResponseController(rw).SetReadDeadline(began.Add(uploadTime + more)) // every real connection has deadlines
	}
	allow(0)
	body := parcel.Paced(http.MaxBytesReader(rw, req.Body, maxRequestSize+parcel.MaxSize), allow)
	answer := w.addParcel(req, body)
	if answer.status != http.StatusOK { // the log then asks for no cosignature
		w.requests.WithLabelValues(strconv.Itoa(answer.status)).Inc()
	}
	_, _ = io.Copy(io.Discard, body) // so that the connection can be used again
	answer.write(rw)
}

func (w *witness) addParcel(req *http.Request, body io.Reader) answer {
	start, _ := io.ReadAll(io.LimitReader(body, maxRequestSize+parcel.MaxLabelSize)) // what is cut short fails below
	proof, start, _ := bytes.Cut(start, []byte("\n\n"))
	p, err := parcel.Parse(start)
	if err != nil {
		return answer{status: http.StatusBadRequest, text: err.Error() + "\n"}
	}
	r, next, refusal := w.admit(slices.Concat(proof, []byte("\n\n"), p.Note))
	if refusal.status == http.StatusOK {
		w.mu.Lock()
		refusal.status, refusal.text = w.check(r, next)
		w.mu.Unlock()
	}
	if refusal.status != http.StatusOK {
		return refusal
	}
	// Anyone can repeat a published checkpoint. Nothing more is read unless it brings something that is wanted.
	if p.Index+parcel.Wanted >= parcel.Count(next.Size) && !w.holds(p.Index, r.oldSize, next.Tree) {
		if err := w.shelve(req, p, body); err != nil && !errors.Is(err, errNoBeginning) {
			w.env.Log.Warn("cannot keep the log's entries", "bundle", p.Index, "error", err)
			return answer{status: http.StatusServiceUnavailable, text: "the parcel is unsound, or could not be stored\n"}
		}
	}
	return answer{status: http.StatusOK, wants: w.wants(r.oldSize, next.Tree)}
}

var errNoBeginning = errors.New("the bundle's first entries were left out, and are not on the shelf")

// complete puts before a parcel's entries those that were left out, as the shelf has them, and checks them all.
func (s *shelf) complete(p *parcel.Parcel) error {
	sent, err := tiles.SplitBundle(p.Bundle)
	omitted := parcel.Tile(p.Index, p.Checkpoint.Size).W - len(sent)
	if err != nil || omitted <= 0 {
		_, err = p.Entries()
		return err
	}
	held, _ := tiles.SplitBundle(s.read(p.Index).Bundle) // whatever is amiss fails below
	p.Bundle = slices.Concat(tiles.Bundle(held[:min(omitted, len(held))]), p.Bundle)
	if _, err := p.Entries(); err != nil {
		return errNoBeginning
	}
	return nil
}

// shelve reads the rest of p's bundle, and returns nil once the disk holds its entries.
func (w *witness) shelve(req *http.Request, p parcel.Parcel, rest io.Reader) error {
	s := w.shelf
	select {
	case s.uploads <- struct{}{}:
		defer func() { <-s.uploads }()
	default:
		return errors.New("too many parcels are under way")
	}
	more, err := io.ReadAll(rest)
	if err != nil {
		return err
	}
	p.Bundle = slices.Concat(p.Bundle, more)
	if err := s.complete(&p); err != nil {
		return err
	}
	if err := s.storing.lock(req.Context()); err != nil {
		return err
	}
	defer s.storing.unlock()
	// A late request, or a stranger's repeat, must not take away the entries that came after it.
	old, ok := w.stored(p.Index)
	if ok && old.Checkpoint.Size > p.Checkpoint.Size && bytes.HasPrefix(old.Bundle, p.Bundle) {
		s.note(p.Index, p.Checkpoint.Tree)
		return nil
	}
	err = s.write(p)
	s.mu.Lock()
	defer s.mu.Unlock()
	s.failure = err
	return err
}

func (s *shelf) write(p parcel.Parcel) error {
	if err := durable.MkdirAll(s.dir); err != nil {
		return err
	}
	if err := durable.WriteFile(s.path(p.Index), p.Marshal(), 0o600); err != nil {
		return err
	}
	s.note(p.Index, p.Checkpoint.Tree)
	return s.prune(p.Index)
}

func (s *shelf) readiness() error {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.failure != nil {
		return fmt.Errorf("cannot keep the log's entries: %w", s.failure)
	}
	return nil
}

func (s *shelf) note(index uint64, under checkpoint.Tree) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.under[index] = under
	for other := range s.under {
		if other+parcel.Kept <= index {
			delete(s.under, other)
		}
	}
}

// doubt has the log send its newest bundles again, since those on the shelf may be of another branch.
func (s *shelf) doubt(size uint64) {
	s.mu.Lock()
	defer s.mu.Unlock()
	count := parcel.Count(size)
	for back := range min(count, parcel.Wanted) {
		s.under[count-1-back] = checkpoint.Tree{}
	}
}

// prune removes the bundles that newest has pushed out, and what crashes left. The caller has the turn to store.
func (s *shelf) prune(newest uint64) error {
	files, err := os.ReadDir(s.dir)
	for _, f := range files {
		if index, bad := strconv.ParseUint(f.Name(), 10, 64); bad == nil && index+parcel.Kept <= newest {
			err = errors.Join(err, os.Remove(s.path(index)))
		}
	}
	return errors.Join(err, durable.Sweep(s.dir, "*"))
}

// serveParcel gives a stored parcel to anyone, unchecked. Its entries are public.
func (w *witness) serveParcel(rw http.ResponseWriter, req *http.Request) {
	index, err := strconv.ParseUint(req.PathValue("index"), 10, 64)
	if err != nil {
		http.NotFound(rw, req)
		return
	}
	rw.Header().Set("Content-Type", "application/octet-stream")
	rw.Header().Set("Cache-Control", "no-store")
	http.ServeFile(rw, req, w.shelf.path(index))
}
