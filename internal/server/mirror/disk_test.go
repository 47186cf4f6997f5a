package mirror

import (
	"bytes"
	"maps"
	"os"
	"path/filepath"
	"testing"
)

func FuzzReadParts(f *testing.F) {
	f.Add([]byte("\x02\x00\x04view\x00\x00\x00\x03abc"))
	f.Fuzz(func(t *testing.T, data []byte) {
		path := filepath.Join(t.TempDir(), headFile)
		if err := os.WriteFile(path, data, 0o600); err != nil {
			t.Fatal(err)
		}
		parts, again := map[string][]byte{}, map[string][]byte{}
		if readParts(path, parts) != nil {
			return
		}
		if err := writeParts(path, parts); err != nil {
			t.Fatal(err)
		}
		if err := readParts(path, again); err != nil || !maps.EqualFunc(parts, again, bytes.Equal) {
			t.Fatalf("%q was stored as %q: %v", parts, again, err)
		}
	})
}
