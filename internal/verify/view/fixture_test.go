package view_test

import (
	"errors"
	"os"
	"testing"

	"larchmere.example/blindlot/internal/base/config"
	"larchmere.example/blindlot/internal/verify/drafting"
	"larchmere.example/blindlot/internal/verify/manifest/amend"
	"larchmere.example/blindlot/internal/verify/pool"
	"larchmere.example/blindlot/internal/verify/trustroot/rootfile"
	"larchmere.example/blindlot/internal/verify/view"
)

// The files in testdata/v1 are never made again: every release must read them.
// The view holds a manifest and a successor of the trust root.
func TestVersion1IsStillRead(t *testing.T) {
	read := func(name string) []byte {
		data, err := os.ReadFile("testdata/v1/" + name)
		if err != nil {
			t.Fatal(err)
		}
		return data
	}
	root, err := rootfile.Load("testdata/v1/trust-root.json")
	if err != nil {
		t.Fatal(err)
	}
	memory, err := view.ParseMemory(read("memory"))
	if err != nil {
		t.Fatal(err)
	}
	// That fleet has no approval, so nothing more is sealed to it. What was sealed then still verifies.
	if _, err := memory.Resume(root, start); !errors.Is(err, view.Unapproved) {
		t.Fatal(err)
	}
	_, err = view.Verify(root, memory, read("view"), start)
	refusal, _ := errors.AsType[*view.Refusal](err)
	if !errors.Is(err, view.Unapproved) || refusal.Memory.Checkpoint().Size <= memory.Checkpoint().Size {
		t.Fatal(err)
	}
	v, err := view.Parse(read("view"))
	if err != nil {
		t.Fatal(err)
	}
	s, err := view.Follow(root, memory.Checkpoint(), v)
	if err != nil || s.Root().Version != 2 || pool.First(s.Manifest(), 0).Live(s.Manifest()) != 8 {
		t.Fatal(s, err)
	}
	stored := view.MarshalAs(*refusal.Memory, 1)
	if proof, err := view.CheckReceipt(root, stored, 3, read("bundle"), start); err != nil || proof.Tree != s.Checkpoint().Tree {
		t.Fatal(proof, err)
	}
}

// The files in testdata/v2 are never made again either. The manifest holds approval 2,
// whose roster lacks seat 9, and the stored view is of version 2.
func TestAnApprovedViewIsStillRead(t *testing.T) {
	root, err := rootfile.Load("testdata/v2/trust-root.json")
	if err != nil {
		t.Fatal(err)
	}
	stored, err := os.ReadFile("testdata/v2/memory")
	if err != nil {
		t.Fatal(err)
	}
	memory, err := view.ParseMemory(stored)
	if err != nil {
		t.Fatal(err)
	}
	v, err := memory.Resume(root, start)
	if err != nil || v.LiveSeats() != 9 || !amend.WithdrawnSince(v.Manifest(), 2) {
		t.Fatal(v, err)
	}
	var proposal drafting.ProposedApproval
	if err := config.Load("testdata/v2/approval.json", &proposal); err != nil || !amend.SameApproval(proposal.Approval, v.Manifest().Approval) {
		t.Fatal(proposal, err)
	}
}
