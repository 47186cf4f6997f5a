package monitor

import (
	"errors"
	"fmt"

	"golang.org/x/mod/sumdb/tlog"

	"larchmere.example/blindlot/internal/verify/checkpoint"
	"larchmere.example/blindlot/internal/verify/manifest"
	"larchmere.example/blindlot/internal/verify/tiles"
	"larchmere.example/blindlot/internal/verify/trustroot"
	"larchmere.example/blindlot/internal/verify/view"
)

const evidenceVersion = 1

// Evidence proves, to anyone who has the trust root, that the log's key signed
// two checkpoints of which neither is a prefix of the other.
type Evidence struct {
	Version int `json:"version"`
	// Smaller and Larger are C2SP notes. They may be of one size.
	Smaller string `json:"smaller"`
	Larger  string `json:"larger"`
	// Proof shows that Larger's first entries, as many as Smaller has, hash to
	// Prefix, which is not Smaller's root.
	Prefix tlog.Hash   `json:"prefix"`
	Proof  []tlog.Hash `json:"proof"`
	// Successors are the log entries of the trust roots that the monitor followed.
	Successors [][]byte `json:"successors,omitempty"`
}

// prove makes evidence from two checkpoints and the larger one's hashes.
func prove(smaller, larger []byte, smallerSize uint64, hashes tiles.Hashes, successors [][]byte) (Evidence, error) {
	proof, err := tlog.ProveTree(int64(hashes.Size()), int64(smallerSize), hashes)
	return Evidence{evidenceVersion, string(smaller), string(larger), hashes.Tree(smallerSize).Root, proof, successors}, err
}

// Check returns what e proves, in words, or why it proves nothing. It needs no network.
func (e Evidence) Check(shipped *trustroot.Root) (string, error) {
	if e.Version != evidenceVersion {
		return "", fmt.Errorf("the evidence has version %d, and this program reads version %d", e.Version, evidenceVersion)
	}
	roots := lineage(shipped, e.Successors)
	small, smallWitnesses, err := signedByAny(roots, e.Smaller)
	if err != nil {
		return "", err
	}
	large, largeWitnesses, err := signedByAny(roots, e.Larger)
	if err != nil {
		return "", err
	}
	if small.Size == 0 || !large.Extends(checkpoint.Tree{Size: small.Size, Root: e.Prefix}, e.Proof) {
		return "", errors.New("the proof does not verify")
	}
	if e.Prefix == small.Root {
		return "", errors.New("the two checkpoints are consistent")
	}
	return fmt.Sprintf("log %s signed a checkpoint of %d entries (cosignatures: %d) that is not a prefix of its checkpoint of %d (cosignatures: %d)",
		shipped.Log.Origin, small.Size, smallWitnesses, large.Size, largeWitnesses), nil
}

// lineage returns shipped and the trust roots that follow it, oldest first.
func lineage(shipped *trustroot.Root, successors [][]byte) []*trustroot.Root {
	roots := []*trustroot.Root{shipped}
	for _, entry := range successors {
		// One that does not follow is older than shipped, or forged. Either way it adds no key.
		if s, err := manifest.ParseSuccessor(entry); err == nil {
			if next, err := roots[len(roots)-1].Next(s); err == nil {
				roots = append(roots, next)
			}
		}
	}
	return roots
}

func signedByAny(roots []*trustroot.Root, note string) (t checkpoint.Tree, witnesses int, err error) {
	for _, root := range roots {
		var c checkpoint.Cosigned
		if c, err = parseSigned(root, []byte(note)); err == nil {
			return c.Tree, len(view.Cosignatures(root, c)), nil
		}
	}
	return t, 0, err
}

// parseSigned returns the checkpoint in a note, if root's log signed it.
func parseSigned(root *trustroot.Root, note []byte) (checkpoint.Cosigned, error) {
	n, err := checkpoint.ParseNote(note)
	if err != nil {
		return checkpoint.Cosigned{}, err
	}
	if n.Origin != root.Log.Origin || !n.SignedBy(root.Log.Origin, root.Log.Keys) {
		return checkpoint.Cosigned{}, fmt.Errorf("the checkpoint is not signed by log %s", root.Log.Origin)
	}
	return n.Cosigned, nil
}
