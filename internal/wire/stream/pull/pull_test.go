package pull

import (
	"bytes"
	"errors"
	"io"
	"strings"
	"testing"
	"testing/iotest"

	"larchmere.example/blindlot/internal/wire/stream"
)

var errBang = errors.New("bang")

// shout makes its input upper case, ends it with a full stop, and fails at a "!".
type shout struct{}

func (shout) Append(dst, src []byte, end bool) ([]byte, error) {
	good, _, bad := bytes.Cut(src, []byte("!"))
	if dst = append(dst, bytes.ToUpper(good)...); bad {
		return dst, errBang
	}
	if end {
		dst = append(dst, '.')
	}
	return dst, nil
}

func TestReader(t *testing.T) {
	in := strings.Repeat("abc", 50_000)
	if err := iotest.TestReader(NewReader(strings.NewReader(in), stream.Chain{shout{}, shout{}}), []byte(strings.ToUpper(in)+"..")); err != nil {
		t.Fatal(err)
	}
}

func TestUntilLosesNothing(t *testing.T) {
	r := NewReader(iotest.OneByteReader(strings.NewReader("hello")), shout{})
	if err := r.Until(func() bool { return len(r.out) >= 3 }); string(r.out) != "HEL" || err != nil {
		t.Fatalf("it read ahead %q: %v", r.out, err)
	}
	if err := r.Until(func() bool { return false }); !errors.Is(err, io.ErrUnexpectedEOF) {
		t.Fatalf("Until past the end: %v", err)
	}
	if got, err := io.ReadAll(r); string(got) != "HELLO." || err != nil {
		t.Fatalf("ReadAll = %q, %v", got, err)
	}
}

func TestFailureIsNeverAnEnd(t *testing.T) {
	for name, src := range map[string]io.Reader{
		"codec":  iotest.DataErrReader(strings.NewReader("ab!cd")),
		"source": io.MultiReader(strings.NewReader("ab"), iotest.ErrReader(errBang)),
	} {
		if got, err := io.ReadAll(NewReader(src, stream.Chain{shout{}, shout{}})); string(got) != "AB" || !errors.Is(err, errBang) {
			t.Errorf("failing %s: got %q, %v", name, got, err)
		}
	}
}
