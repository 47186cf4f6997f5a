package fileevents

import (
	"io/fs"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"testing/fstest"
)

func TestASiblingInAnotherCaseIsNoWrite(t *testing.T) {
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
	if writes := w.Counts().Writes - before; writes > 0 {
		t.Errorf("a sibling whose name differs only in case counts as %d writes", writes)
	}
}

// A caselessFolder finds its lower-case names under any spelling.
type caselessFolder struct{ files fs.FS }

func (f caselessFolder) Open(name string) (fs.File, error) {
	return f.files.Open(strings.ToLower(name))
}

func TestEverySpellingCountsOnlyInAFolderThatIgnoresCase(t *testing.T) {
	one, both := fstest.MapFS{"q4": {}, "ж": {}}, fstest.MapFS{"q4": {}, "Q4": {}}
	for _, c := range []struct {
		folder fs.FS
		name   string
		want   entryKey
	}{
		{one, "q4", entryKey{name: "q4"}},
		{one, "ж", entryKey{name: "ж"}},
		{both, "Q4", entryKey{name: "Q4"}},
		{caselessFolder{one}, "q4", anyCaseOf("Q4")},
		{caselessFolder{one}, "Q4", anyCaseOf("q4")},
		{caselessFolder{one}, "ж", anyCaseOf("Ж")},
	} {
		if got := keyIn(c.folder, c.name); got != c.want {
			t.Errorf("%s in %v has the key %+v", c.name, c.folder, got)
		}
	}
}
