package view

import (
	"cmp"
	"reflect"
	"slices"
	"time"

	"golang.org/x/mod/sumdb/tlog"

	"larchmere.example/blindlot/internal/verify/pool"
	"larchmere.example/blindlot/internal/verify/trustroot"
)

// Verified is a view that a phone may draw from and seal under. Only Verify,
// Pending.Complete and Memory.Resume make one that works. It never changes, so
// goroutines may share it.
type Verified struct {
	drawable
	memory Memory
}

// A Pending view has passed every check but one: nothing shows yet that it
// extends the phone's last checkpoint. A phone may draw from it, and must not store it.
type Pending struct {
	drawable
	// memory lacks what depends on the phone's last view.
	memory Memory
}

// Verify checks an encoded view for a phone that was shipped with root and
// remembers last. The phone must store the result's Memory before it seals.
func Verify(shipped *trustroot.Root, last Memory, data []byte, now time.Time) (*Verified, error) {
	v, err := Parse(data)
	if err != nil {
		return nil, unreadable(Malformed, err)
	}
	return verify(shipped, last, v, now)
}

func verify(shipped *trustroot.Root, last Memory, v *View, now time.Time) (*Verified, error) {
	p, err := cosigned(shipped, last, v, true, now)
	if err != nil {
		return nil, err
	}
	return p.accept(last, now)
}

// VerifyCosigned is Verify for a view that comes without a consistency proof,
// such as one that a relay sends before it knows the phone's size. A Refusal's
// Memory is never set.
func VerifyCosigned(shipped *trustroot.Root, last Memory, data []byte, now time.Time) (*Pending, error) {
	v, err := Parse(data)
	if err != nil {
		return nil, unreadable(Malformed, err)
	}
	p, err := cosigned(shipped, last, v, false, now)
	if err != nil {
		return nil, err
	}
	if _, r := p.judge(last, now); r != nil {
		r.Memory = nil
		return nil, r
	}
	return p, nil
}

// NeedsProof reports whether Complete needs a proof, for a phone that remembers last.
func (p *Pending) NeedsProof(last Memory) bool {
	return 0 < last.checkpoint.Size && last.checkpoint.Size < p.checkpoint.Size
}

// Complete finishes the verification of p, given a consistency proof from the
// tree of size from. last is what the phone remembers now, which may be more
// than it did when p was made.
func (p *Pending) Complete(last Memory, from uint64, proof []tlog.Hash, now time.Time) (*Verified, error) {
	if p == nil || p.root == nil {
		return nil, refuse(Malformed, "the view was never verified")
	}
	root, err := last.Root(p.memory.shipped)
	if err != nil {
		return nil, err
	}
	if p.root.Version < root.Version {
		return nil, refuse(Behind, "the manifest is under trust root %d, which %d has replaced", p.root.Version, root.Version)
	}
	if !p.NeedsProof(last) {
		from, proof = last.checkpoint.Size, nil
	}
	if r := cmp.Or(p.extends(root, last.checkpoint, from, proof), p.notBehind(last.checkpoint), p.times.check(p.root.ManifestAge(), now)); r != nil {
		return nil, r
	}
	return p.accept(last, now)
}

// Verify is the package's Verify, and skips the signatures if data is p again with its proof.
func (p *Pending) Verify(last Memory, data []byte, now time.Time) (*Verified, error) {
	v, err := Parse(data)
	if err != nil {
		return nil, unreadable(Malformed, err)
	}
	if v.Checkpoint.Tree == p.checkpoint.Tree && slices.Equal(v.Checkpoint.Cosignatures, p.checkpoint.Cosignatures) {
		return p.Complete(last, v.From, v.Consistency, now)
	}
	return verify(p.memory.shipped, last, v, now)
}

// freshAt asks for a quorum of cosignatures that are fresh at now.
func freshAt(now time.Time) func(*Snapshot) *Refusal {
	return func(s *Snapshot) (r *Refusal) {
		s.times, r = freshQuorum(s.root, s.checkpoint, s.root.ManifestAge(), now)
		return r
	}
}

// cosigned authenticates v for a phone. Its result has yet to be judged.
func cosigned(shipped *trustroot.Root, last Memory, v *View, withProof bool, now time.Time) (*Pending, error) {
	root, err := last.Root(shipped)
	if err != nil {
		return nil, err
	}
	v = v.after(root.Version)
	s, err := authenticate(root, last.checkpoint, v, withProof, freshAt(now))
	if err != nil {
		return nil, err
	}
	memory := Memory{
		checkpoint: s.checkpoint, manifest: v.Manifest, seen: s.Time(), rootVersion: s.root.Version,
		successors: last.successorsUpTo(root.Version), shipped: shipped, root: s.root,
	}
	for _, p := range v.Successors {
		memory.successors = append(memory.successors, p.Entry)
	}
	// An approval changes a few times a month, so its signatures are checked, and its pools read, once.
	approval := s.manifest.Approval
	known := last.root == s.root && approval != nil && reflect.DeepEqual(last.approval, approval)
	pools := pool.List{pool.First(s.manifest, s.root.MinLiveSeats)}
	switch {
	case known && approval.HasPools():
		memory.approval, pools = approval, last.pools
	case known || s.root.CheckApproval(approval) == nil:
		memory.approval = approval
		if pools, err = pool.All(s.manifest, s.root.MinLiveSeats); err != nil {
			return nil, unreadable(Unapproved, err)
		}
	}
	return &Pending{newDrawable(*s, pools), memory}, nil
}

// accept makes a Verified of p, whose consistency with last has been shown.
func (p *Pending) accept(last Memory, now time.Time) (*Verified, error) {
	memory, r := p.judge(last, now)
	if r != nil {
		return nil, r
	}
	return &Verified{p.drawable, memory}, nil
}

// judge checks what the manifest says, and returns what to remember of it.
func (p *Pending) judge(last Memory, now time.Time) (memory Memory, r *Refusal) {
	m := p.manifest
	memory = p.memory
	if p.root.Version < last.rootVersion {
		return memory, refuse(Behind, "the manifest is under trust root %d, which %d has replaced", p.root.Version, last.rootVersion)
	}
	memory.gateway, r = last.gateway.next("gateway", m.Gateway.Config, m.Gateway.NotBefore, m.Gateway.KeepUntil, last.seen, &p.snapshot)
	if r != nil {
		return memory, r
	}
	promised := m.PromisedToken()
	memory.token, r = last.token.next("token", promised.Key, promised.NotBefore, promised.KeepUntil, last.seen, &p.snapshot)
	if r != nil {
		return memory, r
	}
	if memory.debt, r = last.debt.charge(m.Token, last.seen, &p.snapshot); r != nil {
		return memory, r
	}
	memory.serial, memory.pools = last.serial, last.pools
	switch {
	case memory.approval == nil:
	case memory.approval.Serial < last.serial:
		memory.approval = nil // Its pools are not the ones that are remembered.
	case p.pools.Named():
		memory.serial, memory.pools = memory.approval.Serial, p.pools
	default:
		memory.serial = memory.approval.Serial
	}
	r = p.judgeFleet(max(last.serial, memory.shipped.MinApprovalSerial()), last.pools, now)
	if r != nil {
		r.Memory = &memory
	}
	return memory, r
}

func (p *Pending) judgeFleet(leastSerial uint32, remembered pool.List, now time.Time) *Refusal {
	approval := p.memory.approval
	switch {
	case approval == nil:
		return refuse(Unapproved, "%v", p.root.CheckApproval(p.manifest.Approval))
	case approval.Serial < leastSerial:
		return refuse(Unapproved, "the manifest has approval %d, which approval %d has replaced", approval.Serial, leastSerial)
	case remembered.Named() && !p.pools.Named():
		return refuse(Unapproved, "approval %d comes without the pools that this device has seen", approval.Serial)
	}
	if r := p.unexpired(now); r != nil {
		return r
	}
	// A pool that is under its floor fails only its own questions.
	for i := range p.pools {
		if p.In(i).MeetsFloor() {
			return nil
		}
	}
	return p.BelowFloor()
}

// Memory returns what the phone must remember of v.
func (v *Verified) Memory() Memory { return v.memory }

// Drawable returns v for code that only draws.
func (v *Verified) Drawable() *Drawable { return &v.drawable }

// Drawable returns p for code that only draws.
func (p *Pending) Drawable() *Drawable { return &p.drawable }

// Fresh refuses if v is too old to use at now, or its approval has expired.
func (v *Verified) Fresh(now time.Time) error {
	if v == nil || v.root == nil {
		return refuse(Malformed, "the view was never verified")
	}
	if r := cmp.Or(v.times.check(v.root.ManifestAge(), now), v.unexpired(now)); r != nil {
		return r
	}
	return nil
}
