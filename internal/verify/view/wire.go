// Package view decides what a phone may believe. It turns the bytes that an
// untrusted relay sends into a Verified view of the log, and a seat's bundle
// into a Recipient, the only thing that a question can be sealed to.
//
// It is pure: the caller supplies the time and keeps the Memory. Every failure
// is a *Refusal, or a problem.UpdateApp for a format that is too new.
package view

import (
	"bytes"
	"errors"

	"golang.org/x/crypto/cryptobyte"
	"golang.org/x/mod/sumdb/tlog"

	"larchmere.example/blindlot/internal/verify/checkpoint/treehead"
	"larchmere.example/blindlot/internal/verify/trustroot"
	"larchmere.example/blindlot/internal/wire/codec"
)

const (
	// WireVersion is the first byte of an encoded view.
	WireVersion = 1
	// MaxSize bounds an encoded view.
	MaxSize = 1 << 20
	// ContentType is the media type of an encoded view.
	ContentType = "application/blindlot-view"
)

// A View is what a relay sends. Nothing in it is verified.
type View struct {
	Checkpoint treehead.Cosigned
	// Manifest is the last entry under Checkpoint.
	Manifest Proven
	// Consistency leads to Checkpoint from the tree of size From. It is empty
	// unless From lies strictly between 0 and the checkpoint's size.
	From        uint64
	Consistency []tlog.Hash
	// Successors are the last of the trust roots that the manifest lists.
	Successors []Proven
}

// Proven is a log entry with its inclusion proof.
type Proven struct {
	Entry []byte
	Proof []tlog.Hash
}

// Parse decodes a view. The result shares no memory with data.
func Parse(data []byte) (*View, error) {
	s, err := codec.Open("view", data, WireVersion, MaxSize)
	if err != nil {
		return nil, err
	}
	s = bytes.Clone(s)
	v := new(View)
	if !v.Checkpoint.Read(&s) || !readProven(&s, &v.Manifest) || !s.ReadUint64(&v.From) ||
		!codec.ReadProof(&s, &v.Consistency) || !codec.ReadList(&s, &v.Successors, readProven) || !s.Empty() {
		return nil, errors.New("malformed view")
	}
	return v, nil
}

// AddProven writes an entry and its proof.
func AddProven(b *cryptobyte.Builder, p Proven) {
	codec.AddBytes(b, p.Entry)
	codec.AddProof(b, p.Proof)
}

func readProven(s *cryptobyte.String, p *Proven) bool {
	return codec.ReadBytes(s, &p.Entry) && codec.ReadProof(s, &p.Proof)
}

// SuccessorsAfter returns the part of a list of successors, ending at version newest,
// that comes after version have.
func SuccessorsAfter[T any](successors []T, newest, have uint32) []T {
	if have >= newest {
		return nil
	}
	return successors[uint32(len(successors))-min(uint32(len(successors)), newest-have):]
}

// after returns v without the successors that a holder of that trust root has already.
func (v *View) after(rootVersion uint32) *View {
	rest := *v
	for len(rest.Successors) > 0 {
		version, err := trustroot.SuccessorVersion(rest.Successors[0].Entry)
		if err != nil || version > rootVersion {
			break
		}
		rest.Successors = rest.Successors[1:]
	}
	return &rest
}
