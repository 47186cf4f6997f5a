package chunk

import (
	"bytes"
	"errors"
	"testing"

	"larchmere.example/blindlot/internal/testkit/streamtest"
	"larchmere.example/blindlot/internal/wire/stream"
)

// transparent has a tag that a fuzzer can forge, so that it reaches what lies behind a good one.
type transparent struct{}

func tag(aad []byte) []byte { return append(bytes.Clone(aad), make([]byte, TagSize-len(aad))...) }

func (transparent) Seal(dst, plaintext, aad []byte) []byte {
	return append(append(dst, plaintext...), tag(aad)...)
}

func (transparent) Open(dst, sealed, aad []byte) ([]byte, error) {
	plaintext, ok := bytes.CutSuffix(sealed, tag(aad))
	if !ok {
		return nil, errors.New("wrong tag")
	}
	return append(dst, plaintext...), nil
}

func FuzzOpener(f *testing.F) {
	f.Add(Seal(Seal(nil, transparent{}, []byte("first"), false), transparent{}, []byte("last"), true), uint8(3))
	f.Add(Seal(nil, transparent{}, nil, true), uint8(1))
	fresh := func() stream.Codec { return &Opener{Cipher: transparent{}} }
	f.Fuzz(func(t *testing.T, data []byte, step uint8) {
		if _, err := streamtest.Agree(t, fresh, data, int(step)); err == nil && !bytes.HasSuffix(data, tag(final)) {
			t.Fatalf("%x is whole without a last chunk", data)
		}
		if got := streamtest.Must(t, fresh(), Seal(nil, transparent{}, data, true), int(step)); !bytes.Equal(got, data) {
			t.Fatalf("%x came back as %x", data, got)
		}
	})
}
