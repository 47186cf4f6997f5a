package log

import (
	"testing"

	"golang.org/x/mod/sumdb/tlog"

	"larchmere.example/blindlot/internal/operator/log/merkle"
)

// The files in testdata/archive-v1 are never made again: every release must read them.
func TestAVersion1ArchiveStillOpens(t *testing.T) {
	a, err := OpenArchive("testdata/archive-v1")
	ok(t, err)
	read := func(tile tlog.Tile) ([]byte, error) { return a.store.Tile(t.Context(), a.head.tree, tile) }
	var entries counter
	restored := a.head
	restored.tree, err = extend(loneStore(t.TempDir()), merkle.Tree{}, a.Size(), read, entries.Visit)
	ok(t, err)
	if _, err := restored.publish(a.head.checkpoint); err != nil || entries != 300 {
		t.Errorf("its %d entries do not give its checkpoint: %v", entries, err)
	}
}
