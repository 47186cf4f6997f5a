package sock

import (
	"bytes"
	"io"
	"os"
	"testing"
)

func TestAPipeCarriesMoreThanItHoldsAndThenEnds(t *testing.T) {
	r, w, err := os.Pipe()
	if err != nil {
		t.Fatal(err)
	}
	sent := bytes.Repeat([]byte("0123456789"), 100_000)
	go func() {
		defer w.Close()
		if n, err := NewPipe(w).Write(sent); n != len(sent) || err != nil {
			t.Errorf("wrote %d bytes: %v", n, err)
		}
	}()
	if got, err := io.ReadAll(NewPipe(r)); err != nil || !bytes.Equal(got, sent) {
		t.Errorf("read %d bytes: %v", len(got), err)
	}
	r.Close()
	if _, err := NewPipe(r).Read(make([]byte, 1)); err == nil {
		t.Error("a closed pipe was read")
	}
}
