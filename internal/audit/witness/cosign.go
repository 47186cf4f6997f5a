package witness

import (
	"bytes"
	"cmp"
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"io"
	"net/http"
	"slices"
	"strconv"
	"strings"

	"golang.org/x/mod/sumdb/note"
	"golang.org/x/mod/sumdb/tlog"

	"larchmere.example/blindlot/internal/verify/checkpoint"
	"larchmere.example/blindlot/internal/verify/parcel"
)

const (
	maxProofLines  = 63
	maxRequestSize = checkpoint.MaxNoteSize + 4<<10
)

type request struct {
	oldSize uint64
	proof   []tlog.Hash
	note    *checkpoint.Note
	signed  []byte // the note as it was sent
}

func parseRequest(body []byte) (r request, err error) {
	header, signed, _ := bytes.Cut(body, []byte("\n\n"))
	lines := strings.Split(string(header), "\n")
	r.oldSize, err = strconv.ParseUint(strings.TrimPrefix(lines[0], "old "), 10, 64)
	if err != nil || lines[0] != fmt.Sprintf("old %d", r.oldSize) {
		return r, errors.New(`the first line must be "old SIZE"`)
	}
	if len(lines) > 1+maxProofLines {
		return r, errors.New("the consistency proof is too long")
	}
	for _, line := range lines[1:] {
		h, err := tlog.ParseHash(line)
		if err != nil || h.String() != line {
			return r, errors.New("the consistency proof holds a malformed hash")
		}
		r.proof = append(r.proof, h)
	}
	r.signed = signed
	r.note, err = checkpoint.ParseNote(signed)
	return r, err
}

// An answer is the reply to a request of the log's.
type answer struct {
	status int
	text   string
	wants  string // a bundle that the witness lacks, with status 200
}

func (a answer) write(rw http.ResponseWriter) {
	rw.Header().Set(parcel.WantsHeader, cmp.Or(a.wants, parcel.WantsNone))
	rw.Header().Set("Content-Type", "text/plain; charset=utf-8")
	if a.status == http.StatusConflict {
		rw.Header().Set("Content-Type", "text/x.tlog.size")
	}
	rw.WriteHeader(a.status)
	_, _ = io.WriteString(rw, a.text)
}

func (w *witness) serveAddCheckpoint(rw http.ResponseWriter, r *http.Request) {
	a := answer{status: http.StatusBadRequest, text: "the request is too large or was cut short\n"}
	body, err := io.ReadAll(http.MaxBytesReader(rw, r.Body, maxRequestSize))
	if err == nil {
		a.status, a.text = w.addCheckpoint(r.Context(), body)
	}
	if a.status == http.StatusOK {
		cosigned, _ := parseRequest(body) // it has been parsed before
		a.wants = w.wants(cosigned.note.Size, cosigned.note.Tree)
	}
	w.requests.WithLabelValues(strconv.Itoa(a.status)).Inc()
	a.write(rw)
}

// signedHead returns h with only the log's signatures. There must be one, and all must be good.
func (w *witness) signedHead(h head) (head, bool) {
	var keys []note.Verifier
	for _, key := range w.cfg.LogKeys {
		keys = append(keys, key)
	}
	opened, err := note.Open(h.note, note.VerifierList(keys...))
	if err != nil || h.origin != w.cfg.Origin {
		return head{}, false
	}
	kept, err := note.Sign(&note.Note{Text: opened.Text, Sigs: opened.Sigs})
	return head{h.Tree, h.origin, kept}, err == nil
}

// admit makes the checks of a request that need no state.
func (w *witness) admit(body []byte) (r request, next head, a answer) {
	r, err := parseRequest(body)
	if err != nil {
		return r, next, answer{status: http.StatusBadRequest, text: err.Error() + "\n"}
	}
	if r.note.Origin != w.cfg.Origin {
		return r, next, answer{status: http.StatusNotFound, text: "unknown log\n"}
	}
	next, ok := w.signedHead(head{r.note.Tree, r.note.Origin, r.signed})
	if !ok {
		return r, next, answer{status: http.StatusForbidden, text: "the checkpoint has no signature by a known key of the log, or a bad one\n"}
	}
	if r.oldSize > next.Size {
		return r, next, answer{status: http.StatusBadRequest, text: "the old size is larger than the checkpoint\n"}
	}
	return r, next, answer{status: http.StatusOK}
}

func (w *witness) addCheckpoint(ctx context.Context, body []byte) (status int, reply string) {
	r, next, a := w.admit(body)
	if a.status != http.StatusOK {
		return a.status, a.text
	}
	if err := w.cosigning.lock(ctx); err != nil {
		return http.StatusServiceUnavailable, "the request was given up\n"
	}
	defer w.cosigning.unlock()
	if w.followQuorum(r, next) {
		r.oldSize, r.proof = next.Size, nil
	}
	if status, reply := w.advance(r, next); status != http.StatusOK {
		return status, reply
	}
	var err error
	for range 2 { // a run that was overtaken claims again at once
		if err = w.claim(ctx); err != nil {
			break
		}
		// The claim may have brought a head from another machine with this key.
		if status, reply := w.settled(); status != http.StatusOK {
			return status, reply
		}
		// The commit point. If it fails, next stays the head, which is safe wherever it
		// has been stored, and the next request stores it again.
		if err = w.remember(ctx, next); !errors.Is(err, errOvertaken) {
			break
		}
		w.env.Log.Warn("claiming the key back", "error", err)
	}

	w.mu.Lock()
	defer w.mu.Unlock()
	if err != nil {
		if w.stuck == nil {
			w.env.Log.Error("cannot cosign", "error", err)
		}
		w.stuck = err
		return http.StatusServiceUnavailable, "the checkpoint could not be stored here and at enough other witnesses\n"
	}
	line := w.signer.Key().Line(w.signer.Cosign(r.note.Text, w.env.Now()))
	w.cosigned, w.stuck = slices.Concat(next.note, line), nil
	return http.StatusOK, string(line)
}

// check returns status 200 if the request proves next to extend the first head. The caller holds w.mu.
func (w *witness) check(r request, next head) (status int, reply string) {
	if err := w.ready(); err != nil {
		return http.StatusServiceUnavailable, err.Error() + "\n"
	}
	switch old := w.state.Heads[0]; {
	case r.oldSize != old.Size:
		return w.wantProof()
	case next.Size == old.Size && next.Size > 0 && next.Root != old.Root:
		w.env.Log.Error("the log signed a fork", "accepted", string(old.note), "offered", string(next.note))
		return http.StatusUnprocessableEntity, "another root was cosigned at this size\n"
	case next.Size == 0 && next.Root != sha256.Sum256(nil):
		return http.StatusUnprocessableEntity, "that is not the root of an empty tree\n"
	case !next.Extends(old.Tree, r.proof):
		w.env.Log.Warn("a consistency proof failed", "accepted", string(old.note), "offered", string(next.note))
		return http.StatusUnprocessableEntity, "the consistency proof does not verify\n"
	}
	return http.StatusOK, ""
}

// advance takes in the request's proof, and returns status 200 once next extends every head.
func (w *witness) advance(r request, next head) (status int, reply string) {
	w.mu.Lock()
	defer w.mu.Unlock()
	if status, reply := w.check(r, next); status != http.StatusOK {
		return status, reply
	}
	// After a start there may be several heads. The protocol carries one proof, so
	// the log is asked for them one at a time, as if each were the last cosigned.
	if !bytes.Equal(w.state.Heads[0].note, next.note) {
		w.state.Heads = w.state.Heads[1:]
		w.changes++
		w.addHead(next)
	}
	return w.settledLocked()
}

func (w *witness) settled() (status int, reply string) {
	w.mu.Lock()
	defer w.mu.Unlock()
	return w.settledLocked()
}

// settledLocked returns status 200 if the witness is bound by one head only.
func (w *witness) settledLocked() (status int, reply string) {
	if err := w.ready(); err != nil {
		return http.StatusServiceUnavailable, err.Error() + "\n"
	}
	if len(w.state.Heads) > 1 {
		return w.wantProof()
	}
	if w.state.Rejoining {
		w.state.Rejoining = false
		w.changes++
	}
	return http.StatusOK, ""
}

// serveCosigned gives monitors what was last cosigned, without the log in between.
func (w *witness) serveCosigned(rw http.ResponseWriter, r *http.Request) {
	w.mu.Lock()
	cosigned, isNew := w.cosigned, len(w.state.Heads) == 1 && len(w.state.Heads[0].note) == 0
	w.mu.Unlock()
	switch {
	case isNew:
		http.NotFound(rw, r)
	case cosigned == nil:
		http.Error(rw, "this witness has cosigned nothing since it started", http.StatusServiceUnavailable)
	default:
		rw.Header().Set("Content-Type", "text/plain; charset=utf-8")
		rw.Header().Set("Cache-Control", "no-store")
		_, _ = rw.Write(cosigned)
	}
}

func (w *witness) wantProof() (status int, reply string) {
	return http.StatusConflict, fmt.Sprintf("%d\n", w.state.Heads[0].Size)
}
