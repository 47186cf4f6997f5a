package view

import (
	"slices"
	"time"

	"golang.org/x/mod/sumdb/tlog"

	"larchmere.example/blindlot/internal/verify/checkpoint/treehead"
	"larchmere.example/blindlot/internal/verify/manifest"
	"larchmere.example/blindlot/internal/verify/trustroot"
)

// A Snapshot is a manifest proven to be the newest under a cosigned checkpoint.
// It may be of any age and have any number of live seats, so servers can follow
// the log with it, but nothing can be sealed on its word.
type Snapshot struct {
	root       *trustroot.Root
	checkpoint treehead.Cosigned
	manifest   *manifest.Manifest
	times      span
	// earlier are the roots that were followed to reach root.
	earlier []*trustroot.Root
}

// Root returns the trust root in force.
func (s *Snapshot) Root() *trustroot.Root { return s.root }

// Lineage returns the trust roots from the one that s was verified under to the one in force.
func (s *Snapshot) Lineage() []*trustroot.Root { return append(slices.Clip(s.earlier), s.root) }

// Checkpoint returns the checkpoint. Callers must not change its lists.
func (s *Snapshot) Checkpoint() treehead.Cosigned { return s.checkpoint }

// Manifest returns the manifest. Callers must not change it.
func (s *Snapshot) Manifest() *manifest.Manifest { return s.manifest }

// Time returns the median of the witnesses' timestamps.
func (s *Snapshot) Time() time.Time { return s.times.median }

// CosignedWithin reports whether a quorum of witnesses cosigned s in the last maxAge.
func (s *Snapshot) CosignedWithin(maxAge time.Duration, now time.Time) bool {
	return s.times.check(maxAge, now) == nil
}

// unexpired goes by the witnesses' clocks too, in case the local one is held back.
func (s *Snapshot) unexpired(now time.Time) *Refusal {
	a := s.manifest.Approval
	if a == nil || now.Before(a.Expiry) && s.Time().Before(a.Expiry) {
		return nil
	}
	return refuse(ApprovalExpired, "approval %d expired at %s", a.Serial, a.Expiry.Format(time.RFC3339))
}

// Follow verifies v for a server that holds root and has accepted last. The
// snapshot's checkpoint keeps only good cosignatures, newest first.
func Follow(root *trustroot.Root, last treehead.Cosigned, v *View) (*Snapshot, error) {
	return authenticate(root, last, v.after(root.Version), true, quorumOfAnyAge)
}

func quorumOfAnyAge(s *Snapshot) *Refusal {
	good := Cosignatures(s.root, s.checkpoint)
	if len(good) < max(s.root.WitnessQuorum, 1) {
		return refuse(NoQuorum, "the checkpoint has cosignatures from %d of the %d witnesses that it needs", len(good), s.root.WitnessQuorum)
	}
	s.checkpoint.Cosignatures, s.times = good, spanOf(good)
	return nil
}

// authenticate makes the checks that phones and servers share. quorum judges
// the cosignatures, under the root in force. Unless withProof is set, a larger
// checkpoint is not checked against last.
func authenticate(root *trustroot.Root, last treehead.Cosigned, v *View, withProof bool, quorum func(*Snapshot) *Refusal) (*Snapshot, error) {
	// The checkpoint is judged by the newest root, since the keys of the one in
	// hand may be long retired. Successors vouch for themselves by their
	// signatures, and are then looked up in the log that they describe.
	s := &Snapshot{root: root, checkpoint: v.Checkpoint}
	var err error
	for _, p := range v.Successors {
		s.earlier = append(s.earlier, s.root)
		s.root, err = nextRoot(s.root, p.Entry)
		if err != nil {
			return nil, err
		}
	}
	c := s.checkpoint
	if !c.SignedBy(s.root.Log.Origin, s.root.Log.Keys) {
		return nil, refuse(ForeignLog, "the checkpoint is not signed by log %s", s.root.Log.Origin)
	}
	// A fork is evidence against the log whether or not witnesses cosigned it.
	if withProof || c.Size == last.Size {
		if r := s.extends(root, last, v.From, v.Consistency); r != nil {
			return nil, r
		}
	}
	if r := quorum(s); r != nil {
		return nil, r
	}
	if r := s.notBehind(last); r != nil {
		return nil, r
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
	for i, index := range SuccessorsAfter(s.manifest.Roots, s.root.Version, root.Version) {
		if p := v.Successors[i]; !c.Includes(index, tlog.RecordHash(p.Entry), p.Proof) {
			return nil, refuse(BadRoot, "trust root %d is not logged", int(root.Version)+i+1)
		}
	}
	return s, nil
}

func nextRoot(root *trustroot.Root, entry []byte) (*trustroot.Root, error) {
	// Nothing vouches for an entry that cannot be read, so it is no ground for "update the app".
	successor, err := manifest.ParseSuccessor(entry)
	if err != nil {
		return nil, refuse(BadRoot, "%v", err)
	}
	root, err = root.Next(successor)
	if err != nil {
		return nil, unreadable(BadRoot, err)
	}
	return root, nil
}

// extends checks s against last, which was accepted under lastRoot. It leaves a
// smaller checkpoint to notBehind.
func (s *Snapshot) extends(lastRoot *trustroot.Root, last treehead.Cosigned, from uint64, proof []tlog.Hash) *Refusal {
	c := s.checkpoint
	switch {
	case c.Size < last.Size || c.Tree == last.Tree:
		return nil
	case c.Size > last.Size && from != last.Size:
		return refuse(BadProof, "the consistency proof starts from size %d, not from %d", from, last.Size)
	case c.Extends(last.Tree, proof):
		return nil
	case last.Size == 0:
		return refuse(BadProof, "the view has a consistency proof from nothing")
	}
	conflict := &Conflict{Accepted: string(lastRoot.Note(last)), Offered: string(s.root.Note(c))}
	if c.Contradicts(last.Tree, proof) {
		return fork(conflict, last.Tree, c.Tree)
	}
	r := refuse(Unproven, "nothing shows that the checkpoint of %d entries extends the one of %d that was accepted before", c.Size, last.Size)
	r.Conflict = conflict
	return r
}

func (s *Snapshot) notBehind(last treehead.Cosigned) *Refusal {
	if s.checkpoint.Size < last.Size {
		return refuse(Behind, "the checkpoint has %d entries, and one with %d was accepted before", s.checkpoint.Size, last.Size)
	}
	return nil
}

func fork(conflict *Conflict, accepted, offered treehead.Tree) *Refusal {
	r := refuse(Fork, "the checkpoint of %d entries does not extend the one of %d that was accepted before", offered.Size, accepted.Size)
	conflict.Proven = true
	r.Conflict = conflict
	return r
}
