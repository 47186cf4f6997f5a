package witness

import (
	"bytes"
	"context"
	"crypto/sha256"
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"

	"larchmere.example/blindlot/internal/base/durable"
	"larchmere.example/blindlot/internal/verify/checkpoint"
)

// The state file is a header line, with the format's version and a checksum, and then a
// state in JSON. In version 1 the rest was the last cosigned checkpoint as a note, or nothing.
const stateVersion = 2

// state is all that a witness must remember.
type state struct {
	// Heads are the checkpoints that the next cosigned one must extend, by rising size.
	// There is one once the witness cosigns. That of a new log is empty.
	Heads []head `json:"heads"`
	// Deposits holds the newest of each sort from each witness, this one included.
	Deposits []deposit `json:"deposits,omitempty"`
	// Rejoining is set from a start with no state until the witness next cosigns. Its peers
	// must not count it meanwhile: they might only hear their own word back.
	Rejoining bool `json:"rejoining,omitempty"`
}

// A head is a log-signed checkpoint. In JSON it is its note.
type head struct {
	checkpoint.Tree
	origin string
	note   []byte
}

// parseHead does not check the log's signature. An empty note is the head of an empty log.
func parseHead(note []byte) (head, error) {
	if len(note) == 0 {
		return head{}, nil
	}
	n, err := checkpoint.ParseNote(note)
	if err != nil {
		return head{}, err
	}
	return head{n.Tree, n.Origin, note}, nil
}

func (h head) MarshalText() ([]byte, error) { return h.note, nil }

func (h *head) UnmarshalText(note []byte) (err error) {
	*h, err = parseHead(bytes.Clone(note))
	return err
}

func statePath(cfg Config) string { return filepath.Join(string(cfg.DataDir), "checkpoint") }

func withHeader(version int, content []byte) []byte {
	return append(fmt.Appendf(nil, "blindlot witness state v%d %x\n", version, sha256.Sum256(content)), content...)
}

func (s state) encode() []byte {
	content, _ := json.Marshal(s) // every field can be encoded
	return withHeader(stateVersion, content)
}

// parseState does not check the log's signatures, whose key may have been retired.
func parseState(data []byte, origin string) (s state, err error) {
	switch _, content, _ := bytes.Cut(data, []byte("\n")); {
	case bytes.Equal(data, withHeader(1, content)):
		s.Heads = make([]head, 1)
		s.Heads[0], err = parseHead(content)
	case bytes.Equal(data, withHeader(stateVersion, content)):
		err = json.Unmarshal(content, &s)
	default:
		return state{}, errors.New("the state is damaged, or of another version")
	}
	foreign := slices.ContainsFunc(s.Heads, func(h head) bool { return len(h.note) > 0 && h.origin != origin })
	if err != nil || foreign || len(s.Heads) == 0 {
		return state{}, fmt.Errorf("the state holds no checkpoint of log %s", origin)
	}
	if slices.ContainsFunc(s.Deposits, func(d deposit) bool { return d.Witness == checkpoint.WitnessKey{} }) {
		return state{}, errors.New("the state holds a deposit that names no witness")
	}
	return s, nil
}

// A disk holds a witness's state. A simulation has one of its own.
type disk interface {
	read() ([]byte, error)
	// write replaces the content durably, or leaves the old.
	write([]byte) error
}

type stateFile string

func (f stateFile) read() ([]byte, error)   { return os.ReadFile(string(f)) }
func (f stateFile) write(data []byte) error { return durable.WriteFile(string(f), data, 0o600) }

// flush returns nil once the disk holds every change made before the call. Callers that
// wait together share one write.
func (w *witness) flush(ctx context.Context) error {
	if err := w.writing.lock(ctx); err != nil {
		return err
	}
	defer w.writing.unlock()
	w.mu.Lock()
	changes := w.changes
	var data []byte
	if changes != w.flushed {
		data = w.state.encode()
	}
	w.mu.Unlock()
	if data == nil {
		return nil
	}
	if err := w.disk.write(data); err != nil {
		return fmt.Errorf("cannot store the state: %w", err)
	}
	w.flushed = changes
	return nil
}

// A turn is a mutex whose waiters can give up, for work that may hang on a disk or a peer.
type turn chan struct{}

func newTurn() turn { return make(turn, 1) }

func (t turn) lock(ctx context.Context) error {
	select {
	case t <- struct{}{}:
		return nil
	case <-ctx.Done():
		return ctx.Err()
	}
}

func (t turn) unlock() { <-t }
