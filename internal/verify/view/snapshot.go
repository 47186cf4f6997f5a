package view

import (
	"time"

	"golang.org/x/mod/sumdb/tlog"

	"larchmere.example/blindlot/internal/verify/checkpoint"
	"larchmere.example/blindlot/internal/verify/manifest"
	"larchmere.example/blindlot/internal/verify/trustroot"
)

// A Snapshot is a manifest proven to be the newest under a cosigned checkpoint.
// It may be of any age and have any number of live seats, so servers can follow
// the log with it, but nothing can be sealed on its word.
type Snapshot struct {
	root       *trustroot.Root
	checkpoint checkpoint.Cosigned
	manifest   *manifest.Manifest
	times      span
}

// Root returns the trust root in force.
func (s *Snapshot) Root() *trustroot.Root { return s.root }

// Checkpoint returns the checkpoint. Callers must not change its lists.
func (s *Snapshot) Checkpoint() checkpoint.Cosigned { return s.checkpoint }

// Manifest returns the manifest. Callers must not change it.
func (s *Snapshot) Manifest() *manifest.Manifest { return s.manifest }

// Time returns the median of the witnesses' timestamps.
func (s *Snapshot) Time() time.Time { return s.times.median }

// Follow verifies v for a server that holds root and has accepted last. The
// snapshot's checkpoint keeps only good cosignatures, newest first.
func Follow(root *trustroot.Root, last checkpoint.Cosigned, v *View) (*Snapshot, error) {
	return authenticate(root, last, v, func(s *Snapshot) *Refusal {
		good := Cosignatures(s.root, s.checkpoint)
		if len(good) < max(s.root.WitnessQuorum, 1) {
			return refuse(NoQuorum, "the checkpoint has cosignatures from %d of the %d witnesses that it needs", len(good), s.root.WitnessQuorum)
		}
		s.checkpoint.Cosignatures, s.times = good, spanOf(good)
		return nil
	})
}

// authenticate makes the checks that phones and servers share. quorum judges
// the cosignatures, under the root in force.
func authenticate(root *trustroot.Root, last checkpoint.Cosigned, v *View, quorum func(*Snapshot) *Refusal) (*Snapshot, error) {
	// The checkpoint is judged by the newest root, since the keys of the one in
	// hand may be long retired. Successors vouch for themselves by their
	// signatures, and are then looked up in the log that they describe.
	s := &Snapshot{root: root, checkpoint: v.Checkpoint}
	var err error
	for _, p := range v.Successors {
		if s.root, err = nextRoot(s.root, p.Entry); err != nil {
			return nil, err
		}
	}
	c := s.checkpoint
	if !c.SignedBy(s.root.Log.Origin, s.root.Log.Keys) {
		return nil, refuse(ForeignLog, "the checkpoint is not signed by log %s", s.root.Log.Origin)
	}
	if c.Size > last.Size && v.From != last.Size {
		return nil, refuse(BadProof, "the consistency proof starts from size %d, not from %d", v.From, last.Size)
	}
	// A fork is evidence against the log whether or not witnesses cosigned it.
	if c.Size >= last.Size && c.Tree != last.Tree && !c.Extends(last.Tree, v.Consistency) {
		return nil, fork(root.Note(last), s.root.Note(c), last.Tree, c.Tree)
	}
	if r := quorum(s); r != nil {
		return nil, r
	}
	if c.Size < last.Size {
		return nil, refuse(Behind, "the checkpoint has %d entries, and one with %d was accepted before", c.Size, last.Size)
	}
	if !c.Includes(c.Size-1, tlog.RecordHash(v.Manifest.Entry), v.Manifest.Proof) {
		return nil, refuse(BadProof, "the manifest is not the last entry of the log")
	}
	if s.manifest, err = manifest.Parse(v.Manifest.Entry); err != nil {
		return nil, unreadable(Malformed, err)
	}
	switch inForce := s.manifest.RootVersion(); {
	case inForce > s.root.Version:
		return nil, refuse(BadRoot, "trust root %d is in force, and was withheld", inForce)
	case inForce < s.root.Version && len(v.Successors) == 0:
		return nil, refuse(Behind, "the manifest is under trust root %d, which %d has replaced", inForce, s.root.Version)
	case inForce < s.root.Version:
		return nil, refuse(BadRoot, "trust root %d is not logged", s.root.Version)
	}
	for i, index := range lastOf(s.manifest.Roots, s.root.Version, root.Version) {
		if p := v.Successors[i]; !c.Includes(index, tlog.RecordHash(p.Entry), p.Proof) {
			return nil, refuse(BadRoot, "trust root %d is not logged", int(root.Version)+i+1)
		}
	}
	return s, nil
}

func nextRoot(root *trustroot.Root, entry []byte) (*trustroot.Root, error) {
	root, err := root.Follow(entry)
	if err != nil {
		return nil, unreadable(BadRoot, err)
	}
	return root, nil
}

func fork(acceptedNote, offeredNote []byte, accepted, offered checkpoint.Tree) *Refusal {
	r := refuse(Fork, "the checkpoint of %d entries does not extend the one of %d that was accepted before", offered.Size, accepted.Size)
	r.Conflict = &Conflict{string(acceptedNote), string(offeredNote)}
	return r
}
