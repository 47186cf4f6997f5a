//go:build race

package link

import (
	"bytes"
	"testing"
)

func TestAFreedBufferIsOverwrittenAndCannotBeFreedAgain(t *testing.T) {
	secret := []byte("a diagnosis")
	buf := GetBuffer(maxPooled + 1) // too large for a pool, so no other test can get its room
	buf.B = append(buf.B, secret...)
	if buf.Free(); bytes.Equal(buf.B, secret) {
		t.Error("a freed buffer keeps its bytes")
	}
	defer func() {
		if recover() == nil {
			t.Error("a second Free passed")
		}
	}()
	buf.Free()
}
