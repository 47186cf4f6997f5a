package viewtest

import (
	"fmt"
	"net/http"
	"slices"
	"strconv"
	"sync"
	"time"

	"golang.org/x/mod/sumdb/tlog"

	"larchmere.example/blindlot/internal/verify/checkpoint"
	"larchmere.example/blindlot/internal/verify/checkpoint/notesign"
	"larchmere.example/blindlot/internal/verify/manifest"
	"larchmere.example/blindlot/internal/verify/manifest/amend"
	"larchmere.example/blindlot/internal/verify/manifest/logentry"
	"larchmere.example/blindlot/internal/verify/tiles"
	"larchmere.example/blindlot/internal/verify/view"
	"larchmere.example/blindlot/internal/verify/view/prover"
)

// A Log is a log in memory. Its methods are safe for concurrent use. To play a
// thief, fill one with a real log's entries and give it the stolen keys.
type Log struct {
	Origin string
	// Signers and Witnesses all sign every checkpoint.
	Signers   []notesign.LogSigner
	Witnesses []notesign.WitnessSigner

	mu      sync.Mutex
	entries [][]byte
	hashes  tiles.Hashes
}

// Append adds entries in one step. The last should be a manifest.
func (l *Log) Append(entries ...logentry.Entry) {
	var raw [][]byte
	for _, e := range entries {
		raw = append(raw, must(logentry.Marshal(e)))
	}
	l.AppendRaw(raw...)
}

// AppendRaw adds encoded entries in one step.
func (l *Log) AppendRaw(entries ...[]byte) {
	l.mu.Lock()
	defer l.mu.Unlock()
	for _, e := range entries {
		l.entries, l.hashes = append(l.entries, e), l.hashes.Append(tlog.RecordHash(e))
	}
}

// Contents returns the entries and their hashes. Callers must not change them.
func (l *Log) Contents() ([][]byte, tiles.Hashes) {
	l.mu.Lock()
	defer l.mu.Unlock()
	return l.entries, l.hashes
}

// Size returns the number of entries.
func (l *Log) Size() uint64 {
	_, hashes := l.Contents()
	return hashes.Size()
}

// Manifest returns a copy of the last entry.
func (l *Log) Manifest() *manifest.Manifest {
	entries, _ := l.Contents()
	return must(manifest.Parse(entries[len(entries)-1]))
}

// Update logs the manifest that change makes of the last one.
func (l *Log) Update(change func(*manifest.Manifest)) {
	prev, m := l.Manifest(), l.Manifest()
	change(m)
	if amend.Withdraws(m, prev) {
		m.LastWithdrawal = l.Size()
	}
	l.Append(m)
}

// Fork returns a log with the same keys and l's first size entries. Left alone it
// is a rolled-back log, and appended to it is a fork.
func (l *Log) Fork(size uint64) *Log {
	entries, hashes := l.Contents()
	return &Log{
		Origin: l.Origin, Signers: slices.Clone(l.Signers), Witnesses: slices.Clone(l.Witnesses),
		entries: slices.Clip(entries[:size]), hashes: hashes.Clone(size),
	}
}

// Checkpoint signs and cosigns the whole log at now.
func (l *Log) Checkpoint(now time.Time) checkpoint.Cosigned {
	_, hashes := l.Contents()
	c := checkpoint.Cosigned{Tree: hashes.Tree(hashes.Size())}
	for _, s := range l.Signers {
		c.Signatures = append(c.Signatures, s.Sign(c.Text(l.Origin)))
	}
	for _, w := range l.Witnesses {
		c.Cosignatures = append(c.Cosignatures, w.Cosign(c.Text(l.Origin), now))
	}
	return c
}

// Note returns Checkpoint as a C2SP note.
func (l *Log) Note(now time.Time) []byte { return l.NoteOf(l.Checkpoint(now)) }

// NoteOf returns one of the log's checkpoints as a C2SP note.
func (l *Log) NoteOf(c checkpoint.Cosigned) []byte {
	var keys []checkpoint.LogKey
	var witnesses []checkpoint.WitnessKey
	for _, s := range l.Signers {
		keys = append(keys, s.Key())
	}
	for _, w := range l.Witnesses {
		witnesses = append(witnesses, w.Key())
	}
	return c.Note(l.Origin, keys, witnesses)
}

// View returns the view for a phone with that tree size and root version.
// Change its fields before Marshal to make a bad one.
func (l *Log) View(size uint64, rootVersion uint32, now time.Time) *view.View {
	c := l.Checkpoint(now)
	entries, hashes := l.Contents()
	v := must(prover.Build(c, 1, hashes, func(i uint64) ([]byte, error) { return entries[i], nil }))
	return must(prover.Since(v, size, rootVersion, uint32(len(v.Successors))+1, hashes))
}

// Handler serves /v1/view as a relay does, and /log/ as a log replica does.
func (l *Log) Handler(now func() time.Time) http.Handler {
	mux := http.NewServeMux()
	mux.HandleFunc("GET /v1/view", func(w http.ResponseWriter, r *http.Request) {
		size, _ := strconv.ParseUint(r.FormValue("size"), 10, 64)
		root, _ := strconv.ParseUint(r.FormValue("root"), 10, 32)
		w.Header().Set("Content-Type", view.ContentType)
		w.Header().Set("Date", now().UTC().Format(http.TimeFormat))
		w.Header().Set("Age", "0")
		_, _ = w.Write(prover.Marshal(l.View(size, uint32(root), now())))
	})
	mux.HandleFunc("GET /log/checkpoint", func(w http.ResponseWriter, r *http.Request) {
		etag := func() string { return fmt.Sprintf(`"%d"`, l.Size()) }
		for range 200 {
			if r.FormValue("wait") != etag() || r.Context().Err() != nil {
				break
			}
			time.Sleep(5 * time.Millisecond)
		}
		w.Header().Set("ETag", etag())
		if _, set := w.Header()["Blindlot-Log-Down"]; !set {
			w.Header().Set("Blindlot-Log-Down", "0")
		}
		_, _ = w.Write(l.Note(now()))
	})
	mux.HandleFunc("GET /log/entry/{index}", func(w http.ResponseWriter, r *http.Request) {
		entries, _ := l.Contents()
		index, err := strconv.ParseUint(r.PathValue("index"), 10, 64)
		if err != nil || index >= uint64(len(entries)) {
			http.NotFound(w, r)
			return
		}
		_, _ = w.Write(entries[index])
	})
	mux.HandleFunc("GET /log/tile/{rest...}", func(w http.ResponseWriter, r *http.Request) {
		entries, hashes := l.Contents()
		switch t, err := tiles.ParsePath("tile/" + r.PathValue("rest")); {
		case err != nil || !tiles.Exists(t, hashes.Size()):
			http.NotFound(w, r)
		case t.L == tiles.Entries:
			_, _ = w.Write(tiles.Bundle(entries[t.N*tiles.Width:][:t.W]))
		default:
			_, _ = w.Write(must(tlog.ReadTileData(t, hashes)))
		}
	})
	return mux
}
