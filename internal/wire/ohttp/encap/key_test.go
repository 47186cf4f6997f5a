package encap

import (
	"bytes"
	"slices"
	"testing"
)

func FuzzParseKeyConfig(f *testing.F) {
	f.Add(slices.Concat([]byte{3, 0, 0x20, 9}, make([]byte, PublicKeySize-1), []byte{0, 8, 0, 1, 0, 1, 0, 1, 0, 3}))
	f.Fuzz(func(t *testing.T, data []byte) {
		if c, err := ParseKeyConfig(data); err == nil && (c.suite == nil || !bytes.Equal(c.Bytes(), data)) {
			t.Fatalf("parsed as %+v", c)
		}
	})
}
