package witness

import (
	"bytes"
	"crypto/sha256"
	"fmt"
	"os"
	"path/filepath"

	"larchmere.example/blindlot/internal/base/durable"
	"larchmere.example/blindlot/internal/verify/checkpoint"
)

// The state file is a header line, with the format's version and a checksum, and
// then the last cosigned checkpoint as a note. A new witness has no note.

func statePath(cfg Config) string { return filepath.Join(string(cfg.DataDir), "checkpoint") }

func encodeState(note []byte) []byte {
	return append(fmt.Appendf(nil, "blindlot witness state v1 %x\n", sha256.Sum256(note)), note...)
}

func saveState(cfg Config, h head) error {
	return durable.WriteFile(statePath(cfg), encodeState(h.note), 0o600)
}

// loadState does not check the log's signature, whose key may have been retired.
func loadState(cfg Config) (*head, error) {
	data, err := os.ReadFile(statePath(cfg))
	if err != nil {
		return nil, err
	}
	_, note, _ := bytes.Cut(data, []byte("\n"))
	if !bytes.Equal(data, encodeState(note)) {
		return nil, fmt.Errorf("%s is damaged, or of another version", statePath(cfg))
	}
	if len(note) == 0 {
		return &head{}, nil
	}
	n, err := checkpoint.ParseNote(note)
	if err != nil || n.Origin != cfg.Origin {
		return nil, fmt.Errorf("%s holds no checkpoint of log %s", statePath(cfg), cfg.Origin)
	}
	return &head{n.Tree, note}, nil
}
