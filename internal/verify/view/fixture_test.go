package view_test

import (
	"os"
	"testing"

	"larchmere.example/blindlot/internal/verify/trustroot"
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
	root, err := trustroot.Load("testdata/v1/trust-root.json")
	if err != nil {
		t.Fatal(err)
	}
	memory, err := view.ParseMemory(read("memory"))
	if err != nil {
		t.Fatal(err)
	}
	if v, err := memory.Resume(root, start); err != nil || v.LiveSeats() != 10 {
		t.Fatal(v, err)
	}
	v, err := view.Verify(root, memory, read("view"), start)
	if err != nil || v.Root().Version != 2 || v.LiveSeats() != 8 {
		t.Fatal(v, err)
	}
	if _, err := v.Admit(3, read("bundle"), start); err != nil {
		t.Fatal(err)
	}
}
