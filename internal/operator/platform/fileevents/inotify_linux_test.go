package fileevents

import (
	"os"
	"path/filepath"
	"testing"

	"larchmere.example/blindlot/internal/testkit/known"
)

func TestKnownIssueASiblingInAnotherCaseCountsAsAWrite(t *testing.T) {
	folder := t.TempDir()
	create := func(name string) string {
		path := filepath.Join(folder, name)
		if err := os.WriteFile(path, nil, 0o600); err != nil {
			t.Fatal(err)
		}
		Sync()
		return path
	}
	w := Add(create("clinic-Q4.gguf"))
	if len(w.names) == 0 {
		t.Skip("the kernel refused the watch")
	}
	before := w.Counts().Writes
	if create("clinic-q5.gguf"); w.Counts().Writes != before {
		t.Fatal("a sibling of another name counts as a write")
	}
	create("clinic-q4.gguf")
	writes := w.Counts().Writes - before
	known.Issue(t, writes > 0, "a sibling whose name differs only in case counts as %d writes", writes)
}
