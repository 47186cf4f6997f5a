// Package prover makes the views that servers send to phones, with their proofs from the log's hashes.
package prover

import (
	"fmt"

	"golang.org/x/mod/sumdb/tlog"

	"golang.org/x/crypto/cryptobyte"

	"larchmere.example/blindlot/internal/verify/checkpoint"
	"larchmere.example/blindlot/internal/verify/manifest"
	"larchmere.example/blindlot/internal/verify/view"
	"larchmere.example/blindlot/internal/wire/codec"
)

// Build makes the view of c for a phone that has seen no tree and holds the
// given version of the trust root. Call Since for any other tree size.
func Build(c checkpoint.Cosigned, rootVersion uint32, hashes tlog.HashReader, entry func(index uint64) ([]byte, error)) (*view.View, error) {
	prove := func(index uint64) (p view.Proven, err error) {
		if index >= c.Size {
			return p, fmt.Errorf("a log of %d entries has no entry %d", c.Size, index)
		}
		if p.Entry, err = entry(index); err == nil {
			p.Proof, err = tlog.ProveRecord(int64(c.Size), int64(index), hashes)
		}
		return p, err
	}
	last, err := prove(c.Size - 1)
	if err != nil {
		return nil, err
	}
	m, err := manifest.Parse(last.Entry)
	if err != nil {
		return nil, err
	}
	v := &view.View{Checkpoint: c, Manifest: last}
	for _, index := range view.SuccessorsAfter(m.Roots, m.RootVersion(), rootVersion) {
		p, err := prove(index)
		if err != nil {
			return nil, err
		}
		v.Successors = append(v.Successors, p)
	}
	return v, nil
}

// Since returns v as it is sent to a phone with that tree size and root version.
func Since(v *view.View, size uint64, rootVersion, rootInForce uint32, hashes tlog.HashReader) (*view.View, error) {
	out := &view.View{Checkpoint: v.Checkpoint, Manifest: v.Manifest, From: size, Successors: view.SuccessorsAfter(v.Successors, rootInForce, rootVersion)}
	var err error
	if 0 < size && size < v.Checkpoint.Size {
		out.Consistency, err = tlog.ProveTree(int64(v.Checkpoint.Size), int64(size), hashes)
	}
	return out, err
}

// Marshal encodes v. It panics if an entry or a list is too long for the log
// to have held it.
func Marshal(v *view.View) []byte {
	b := cryptobyte.NewBuilder(append(make([]byte, 0, 2048+len(v.Manifest.Entry)), view.WireVersion))
	b.AddValue(v.Checkpoint)
	view.AddProven(b, v.Manifest)
	b.AddUint64(v.From)
	codec.AddProof(b, v.Consistency)
	codec.AddList(b, v.Successors, view.AddProven)
	return b.BytesOrPanic()
}
