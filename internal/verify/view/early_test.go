package view_test

import (
	"errors"
	"slices"
	"testing"
	"time"

	"larchmere.example/blindlot/internal/testkit/viewtest"
	"larchmere.example/blindlot/internal/verify/manifest"
	"larchmere.example/blindlot/internal/verify/trustroot"
	"larchmere.example/blindlot/internal/verify/view"
	"larchmere.example/blindlot/internal/verify/view/prover"
)

func TestAProofThatComesLater(t *testing.T) {
	p := newPhone(t)
	p.Succeed(p.Root, func(*trustroot.Root) {})
	p.accept()
	p.Log.Update(func(*manifest.Manifest) {})
	last := p.memory()
	// A relay that knows nothing of the phone sends every successor, and no proof.
	pending, err := view.VerifyCosigned(p.Root, last, prover.Marshal(p.Log.View(0, 1, p.now)), p.now)
	if err != nil || pending.LiveSeats() != 10 || !pending.NeedsProof(last) {
		t.Fatal(pending, err)
	}
	proof := p.from(p.Log).Consistency
	size := last.Checkpoint().Size
	if _, err := pending.Complete(last, size, nil, p.now); !errors.Is(err, view.Unproven) {
		t.Errorf("with no proof: %v", err)
	}
	if _, err := pending.Complete(last, size, proof, p.now.Add(11*time.Minute)); !errors.Is(err, view.Stale) {
		t.Errorf("too late: %v", err)
	}
	v, err := pending.Complete(last, size, proof, p.now)
	if err != nil || !slices.Equal(v.Memory().Marshal(), p.accept().Memory().Marshal()) {
		t.Fatal(err)
	}
	p.Log.Update(func(*manifest.Manifest) {})
	if _, err := pending.Complete(p.accept().Memory(), size, proof, p.now); !errors.Is(err, view.Behind) {
		t.Errorf("once the phone has moved on: %v", err)
	}
	if _, err := new(view.Pending).Complete(last, size, proof, p.now); err == nil {
		t.Error("a made-up view was completed")
	}
}

func TestDrawingAhead(t *testing.T) {
	for name, c := range map[string]struct {
		want          bool
		out           int
		age, promised time.Duration
	}{
		"good":             {true, 3, time.Hour, 2 * time.Hour},
		"too old":          {false, 0, time.Hour + time.Second, 2 * time.Hour},
		"too few live":     {false, 4, 0, time.Hour},
		"a lapsed promise": {false, 0, 30 * time.Minute, 30 * time.Minute},
	} {
		f := viewtest.NewFleet(100, start)
		f.Log.Update(func(m *manifest.Manifest) {
			clear(m.Seats[:c.out])
			m.Gateway.KeepUntil = start.Add(c.promised)
		})
		memory, err := view.ParseMemory(f.Verified(start).Memory().Marshal())
		if err != nil {
			t.Fatal(err)
		}
		d, err := memory.Recall(f.Root)
		if err != nil || d.LiveSeats() != 100-c.out || d.MayDrawAhead(start.Add(c.age)) != c.want {
			t.Errorf("%s: %v", name, err)
		}
	}
	if _, err := (view.Memory{}).Recall(viewtest.NewFleet(1, start).Root); err == nil {
		t.Error("a new device recalled a view")
	}
}

func TestAViewSmallerThanTheQuotesIsRefused(t *testing.T) {
	p := newPhone(t)
	old := p.accept()
	p.Log.Update(func(*manifest.Manifest) {})
	bundle := p.Bundle(0, nodeKey, p.now)
	if _, err := old.Admit(0, bundle, p.now); !errors.Is(err, view.Behind) {
		t.Errorf("Admit: %v", err)
	}
	r, err := p.accept().Admit(0, bundle, p.now)
	if err != nil {
		t.Fatal(err)
	}
	if _, err := old.Renew(r, p.now); !errors.Is(err, view.Behind) {
		t.Errorf("Renew: %v", err)
	}
}

func TestNoDamageToAProofMakesAFork(t *testing.T) {
	f := viewtest.NewFleet(3, start)
	for f.Log.Size() < 20 {
		f.Log.Update(func(*manifest.Manifest) {})
	}
	_, hashes := f.Log.Contents()
	for size := uint64(2); size < 20; size++ {
		v, old := f.Log.View(size, 1, start), hashes.Tree(size)
		forked := old
		forked.Root[0]++
		if powerOfTwo := size&(size-1) == 0; v.Checkpoint.Contradicts(forked, v.Consistency) == powerOfTwo {
			t.Errorf("a fork at size %d", size)
		}
		for i := range v.Consistency {
			damaged := slices.Clone(v.Consistency)
			damaged[i][0]++
			if v.Checkpoint.Contradicts(old, damaged) || v.Checkpoint.Contradicts(old, v.Consistency[i:]) {
				t.Errorf("an honest log at size %d was accused", size)
			}
		}
	}
}

func TestAPendingViewIsCompletedOnlyByAGoodProof(t *testing.T) {
	p := newPhone(t)
	p.Log.Update(func(*manifest.Manifest) {})
	last := p.memory()
	pending, err := view.VerifyCosigned(p.Root, last, prover.Marshal(p.Log.View(0, 1, p.now)), p.now)
	if err != nil {
		t.Fatal(err)
	}
	damaged := p.from(p.Log)
	damaged.Consistency[0][0]++
	if _, err := pending.Verify(last, prover.Marshal(damaged), p.now); err == nil {
		t.Error("a damaged proof completed the view")
	}
	for _, c := range []struct {
		name   string
		change func()
	}{
		{"the same view", func() {}},
		{"newer cosignatures", func() { p.now = p.now.Add(time.Minute) }},
		{"a larger log", func() { p.Log.Update(func(*manifest.Manifest) {}) }},
	} {
		c.change()
		data := prover.Marshal(p.from(p.Log))
		want, _ := view.Verify(p.Root, last, data, p.now)
		got, err := pending.Verify(last, data, p.now)
		if err != nil || !slices.Equal(got.Memory().Marshal(), want.Memory().Marshal()) {
			t.Errorf("%s: the result is not that of Verify: %v", c.name, err)
		}
	}
}

func TestAnAppWithANewerRootRecallsNothing(t *testing.T) {
	p := newPhone(t)
	if _, err := p.memory().Recall(p.Root); err != nil {
		t.Fatal(err)
	}
	newer := *p.Root
	newer.Version++
	if _, err := p.memory().Recall(&newer); !errors.Is(err, view.Behind) {
		t.Errorf("Recall: %v", err)
	}
}

func TestAPendingViewCannotBringBackARetiredRoot(t *testing.T) {
	p := newPhone(t)
	before := p.memory()
	p.Succeed(p.Root, func(*trustroot.Root) {})
	p.accept()
	// Whoever holds the retired keys goes on from the same log, as if there had been no successor.
	p.Log.Update(func(m *manifest.Manifest) { m.Roots = nil })
	data := prover.Marshal(p.from(p.Log))
	pending, err := view.VerifyCosigned(p.Root, before, data, p.now)
	if err != nil {
		t.Fatal(err)
	}
	if _, err := pending.Verify(p.memory(), data, p.now); !errors.Is(err, view.Behind) {
		t.Errorf("Verify: %v", err)
	}
}

// The first release stored a manifest without looking at its approval.
func TestAnApprovalThatWasNeverVerifiedIsNotRecalled(t *testing.T) {
	p := newPhone(t)
	p.Log.Update(func(m *manifest.Manifest) {
		forged := *m.Approval
		forged.Expiry = forged.Expiry.Add(time.Hour)
		m.Approval = &forged
	})
	_, err := p.verify(p.from(p.Log))
	refusal, _ := errors.AsType[*view.Refusal](err)
	if !errors.Is(err, view.Unapproved) {
		t.Fatal(err)
	}
	p.stored = view.MarshalAs(*refusal.Memory, 1)
	if _, err := p.memory().Recall(p.Root); !errors.Is(err, view.Unapproved) {
		t.Errorf("Recall: %v", err)
	}
}

// The newer app keeps only the successors of the root that it shipped with, and two programs may share a folder.
func TestAnOlderAppFollowsTheRootFromANewerOnesMemory(t *testing.T) {
	p := newPhone(t)
	first := p.Root
	second := p.Succeed(first, func(*trustroot.Root) {})
	p.Root = second
	p.accept()
	p.Succeed(second, func(*trustroot.Root) {})
	p.accept()

	p.Root = first
	// Whoever holds the retired keys goes on from the same log, as if there had been no successor.
	thiefs := p.Log.Fork(p.Log.Size())
	thiefs.Update(func(m *manifest.Manifest) { m.Roots = nil })
	if _, err := p.verify(p.from(thiefs)); !errors.Is(err, view.Behind) {
		t.Errorf("a view under the first root: %v", err)
	}
	for _, p.Root = range []*trustroot.Root{first, second, first} {
		if version := p.accept().Root().Version; version != 3 {
			t.Errorf("the app of version %d is under %d", p.Root.Version, version)
		}
	}
}
