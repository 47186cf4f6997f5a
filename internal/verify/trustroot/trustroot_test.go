package trustroot_test

import (
	"bytes"
	"errors"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"larchmere.example/blindlot/internal/testkit/viewtest"
	"larchmere.example/blindlot/internal/verify/checkpoint"
	"larchmere.example/blindlot/internal/verify/checkpoint/notesign"
	"larchmere.example/blindlot/internal/verify/drafting"
	"larchmere.example/blindlot/internal/verify/manifest"
	"larchmere.example/blindlot/internal/verify/manifest/signers"
	"larchmere.example/blindlot/internal/verify/trustroot"
	"larchmere.example/blindlot/internal/verify/trustroot/rootfile"
	"larchmere.example/blindlot/internal/wire/problem"
)

func newWitness() checkpoint.WitnessKey {
	return notesign.NewWitnessSigner("new", viewtest.Seed()).Key()
}

func TestUnsafeSuccessorsAreNotDrafted(t *testing.T) {
	f := viewtest.NewFleet(5, time.Now())
	twin := [32]byte{9}
	for _, c := range []struct {
		key    string
		change func(*trustroot.Root)
	}{
		{"witness_quorum", func(r *trustroot.Root) { r.WitnessQuorum = 4 }},
		{"witness_quorum", func(r *trustroot.Root) { r.WitnessQuorum = 8 }},
		// Each of these two bears one bad witness, where 5 of 7 bore two.
		{"witness_quorum", func(r *trustroot.Root) { r.Witnesses, r.WitnessQuorum = r.Witnesses[:6], 4 }},
		{"witnesses", func(r *trustroot.Root) {
			r.Witnesses = append(r.Witnesses[1:7:7], notesign.NewWitnessSigner("new", twin).Key())
		}},
		{"witnesses", func(r *trustroot.Root) { r.Witnesses[0], r.Witnesses[1] = newWitness(), newWitness() }},
		{"witnesses", func(r *trustroot.Root) { // one key under two names
			r.Witnesses = append(r.Witnesses[:6], notesign.NewWitnessSigner("a", twin).Key(), notesign.NewWitnessSigner("b", twin).Key())
			r.WitnessQuorum = 6
		}},
		{"min_live_seats", func(r *trustroot.Root) { r.MinLiveSeats = 0 }},
		{"relays", func(r *trustroot.Root) { r.Relays = []string{"http://relay.invalid"} }},
		{"extensions.views", func(r *trustroot.Root) { r.Relays = []string{"https://relay.invalid/only/forwards"} }},
		{"tls_roots", func(r *trustroot.Root) { r.TLSRoots = "no PEM" }},
		{"root_threshold", func(r *trustroot.Root) { r.RootThreshold = 0 }},
		{"root_keys", func(r *trustroot.Root) { r.RootKeys = []manifest.OfflineKey{r.RootKeys[0], r.RootKeys[0]} }},
		{"version", func(r *trustroot.Root) { r.Version = 3 }},
		{"fleet", func(r *trustroot.Root) { r.Fleet = "other" }},
	} {
		next := *f.Root
		next.Version, next.Witnesses = 2, slices.Clone(next.Witnesses)
		c.change(&next)
		if _, err := drafting.Successor(f.Root, &next); err == nil || !strings.Contains(err.Error(), `"`+c.key+`"`) {
			t.Errorf("%s: got %v", c.key, err)
		}
	}
}

func TestAProposalGathersSignaturesOnDisk(t *testing.T) {
	f := viewtest.NewFleet(5, time.Now())
	next := *f.Root
	next.Version, next.Relays = 2, []string{"https://relay.invalid/a&b<c>", "https://full.invalid"}
	s, err := drafting.Successor(f.Root, &next)
	if err != nil {
		t.Fatal(err)
	}
	path, p := filepath.Join(t.TempDir(), "proposal.json"), drafting.Proposal{Successor: s}
	// Neither the same key again nor a stranger's brings it nearer the threshold.
	for _, key := range []signers.OfflineSigner{f.Offline[2], f.Offline[2], signers.NewOfflineSigner(viewtest.Seed()), f.Offline[0]} {
		if _, err := f.Root.Next(p.Successor); err == nil {
			t.Fatal("accepted under the threshold")
		}
		drafting.SignSuccessor(p.Successor, f.Root.Fleet, key)
		if err = p.Save(path); err == nil {
			p, err = drafting.LoadProposal(path)
		}
		if err != nil {
			t.Fatal(err)
		}
	}
	got, err := f.Root.Next(p.Successor)
	if err != nil || drafting.Changes(f.Root, got) != "relays" {
		t.Fatalf("got %+v, %v", got, err)
	}

	p.Successor.Root = bytes.Replace(p.Successor.Root, []byte("{"), []byte(`{"later_rule":1,`), 1)
	for _, key := range f.Offline {
		drafting.SignSuccessor(p.Successor, f.Root.Fleet, key)
	}
	if _, err := f.Root.Next(p.Successor); !errors.Is(err, problem.UpdateApp) {
		t.Errorf("a root with an unknown rule: %v", err)
	}
}

func FuzzNext(f *testing.F) {
	fleet, signer := viewtest.NewFleet(5, time.Now()), signers.NewOfflineSigner([32]byte{1})
	root := *fleet.Root
	root.RootKeys, root.RootThreshold = []manifest.OfflineKey{signer.Key()}, 1
	next := root
	next.Version++
	draft, err := drafting.Successor(&root, &next)
	if err != nil {
		f.Fatal(err)
	}
	f.Add(draft.Root)
	f.Fuzz(func(t *testing.T, text []byte) {
		s := &manifest.Successor{Root: text}
		drafting.SignSuccessor(s, root.Fleet, signer)
		if got, err := root.Next(s); err == nil && (got.Validate() != nil || got.Version != next.Version || got.ManifestAge() <= 0 || got.KeyLifetime() <= 0) {
			t.Fatalf("%q read as %+v", text, got)
		}
	})
}

// The files in testdata/v1 are never made again: every release must read them.
func TestVersion1IsStillRead(t *testing.T) {
	root, err := rootfile.Load("testdata/v1/trust-root.json")
	if err != nil {
		t.Fatal(err)
	}
	p, err := drafting.LoadProposal("testdata/v1/proposal.json")
	if err != nil {
		t.Fatal(err)
	}
	if next, err := root.Next(p.Successor); err != nil || drafting.Changes(root, next) != "relays" {
		t.Fatalf("got %+v, %v", next, err)
	}
}
