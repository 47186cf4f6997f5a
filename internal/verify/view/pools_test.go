package view_test

import (
	"bytes"
	"errors"
	"os"
	"slices"
	"testing"

	"larchmere.example/blindlot/internal/testkit/viewtest"
	"larchmere.example/blindlot/internal/verify/manifest"
	"larchmere.example/blindlot/internal/verify/trustroot/rootfile"
	"larchmere.example/blindlot/internal/verify/view"
	"larchmere.example/blindlot/internal/verify/view/prover"
	"larchmere.example/blindlot/internal/wire/problem"
)

func TestAMemoryWithPoolsIsStillRead(t *testing.T) {
	stored, _ := os.ReadFile("testdata/v3/memory")
	root, err := rootfile.Load("testdata/v3/root.json")
	m, parseErr := view.ParseMemory(stored)
	if err != nil || parseErr != nil || !bytes.Equal(view.MarshalAs(m, 3), stored) || !slices.Equal(m.Pools().Serving("vision"), []int{1, 4, 7}) {
		t.Fatalf("%+v, %v, %v", m.Pools(), err, parseErr)
	}
	if v, err := m.Resume(root, start); err != nil || len(v.Pools()) != 9 {
		t.Error(err)
	}
}

func TestPoolsThatAnOlderAppStoredUncheckedAreNotDrawnFrom(t *testing.T) {
	f := ninePools()
	m := f.Verified(start).Memory()
	if _, err := m.Recall(f.Root); err != nil {
		t.Fatal(err)
	}
	m, err := view.ParseMemory(view.MarshalAs(m, 2))
	if err != nil {
		t.Fatal(err)
	}
	if _, err := m.Recall(f.Root); !errors.Is(err, view.Unapproved) {
		t.Error(err)
	}
}

func TestOnlyASignedSectionThatIsUnknownAsksForAnUpdate(t *testing.T) {
	for signed, want := range map[bool]error{true: problem.UpdateApp, false: view.Unapproved} {
		f := ninePools()
		f.Log.Update(func(m *manifest.Manifest) {
			if m.Approval.Annex.Sections[200] = []byte{1}; signed {
				m.Approval = f.SignApproval(*m.Approval)
			}
		})
		if _, err := view.Verify(f.Root, view.Memory{}, prover.Marshal(f.Log.View(0, 1, start)), start); !errors.Is(err, want) {
			t.Errorf("signed %v: %v", signed, err)
		}
	}
}

// BenchmarkPools verifies a fresh view of 2,000 seats, as a running app does for most questions, and as a new one does.
func BenchmarkPools(b *testing.B) {
	for name, f := range map[string]*viewtest.Fleet{"one": midRollout(2000, 2), "nine": ninePools()} {
		for app, last := range map[string]view.Memory{"running": f.Verified(start).Memory(), "new": {}} {
			data := prover.Marshal(f.Log.View(last.Checkpoint().Size, 1, start))
			b.Run(name+"/"+app, func(b *testing.B) {
				for b.Loop() {
					if _, err := view.Verify(f.Root, last, data, start); err != nil {
						b.Fatal(err)
					}
				}
			})
		}
	}
}
