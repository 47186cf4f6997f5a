package device

import (
	"bytes"
	"context"
	"slices"
)

// maxEvidence bounds the pieces of evidence that a device keeps. The record holds one a line.
const maxEvidence = 8

var newline = []byte("\n")

// KeepEvidence stores a piece of evidence against the log, which must have no newline. A proven piece shows a fork
// by itself. Any other may be a relay's doing, so it never pushes out a proven one.
func KeepEvidence(ctx context.Context, s Storage, piece []byte, proven bool) error {
	return changeEvidence(ctx, s, func(pieces [][]byte) [][]byte {
		switch {
		case slices.ContainsFunc(pieces, func(kept []byte) bool { return bytes.Equal(kept, piece) }):
			return pieces
		case proven:
			return slices.Insert(pieces, 0, piece)
		default:
			return append(pieces, piece)
		}
	})
}

// DropEvidence removes the pieces that have been refuted. It may call refuted after it has returned, if ctx ends.
func DropEvidence(ctx context.Context, s Storage, refuted func(piece []byte) bool) error {
	return changeEvidence(ctx, s, func(pieces [][]byte) [][]byte { return slices.DeleteFunc(pieces, refuted) })
}

// Evidence returns the pieces that are stored, proven ones first.
func Evidence(ctx context.Context, s Storage) ([][]byte, error) {
	var stored [][]byte
	err := changeEvidence(ctx, s, func(pieces [][]byte) [][]byte {
		stored = pieces
		return pieces
	})
	if err != nil {
		return nil, err
	}
	return stored, nil
}

func changeEvidence(ctx context.Context, s Storage, change func(pieces [][]byte) [][]byte) error {
	return locked(ctx, s, func() error {
		old, err := s.Load(EvidenceRecord)
		if err != nil {
			return &StorageError{err}
		}
		pieces := change(bytes.FieldsFunc(old, func(r rune) bool { return r == '\n' }))
		record := bytes.Join(pieces[:min(len(pieces), maxEvidence)], newline)
		if bytes.Equal(record, old) {
			return nil
		}
		return storageError(s.Save(EvidenceRecord, record))
	})
}
