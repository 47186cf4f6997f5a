package session

import (
	"bytes"
	"testing"
)

func FuzzFrame(f *testing.F) {
	f.Add(frame{frameRequest, 7, []byte("GET / HTTP/1.1\r\n\r\n")}.encode(0))
	f.Add([]byte{frameNotice, 0, 0, 0, 0, 0xff, 0xff, 0xff, 0xff})
	f.Fuzz(func(t *testing.T, data []byte) {
		if got, err := readFrame(bytes.NewReader(data)); len(got.payload) > MaxMessage || err == nil && !bytes.HasPrefix(data, got.encode(0)) {
			t.Errorf("%x was read as %v", data, got)
		}
	})
}
