package envelope_test

import (
	"bytes"
	"crypto/rand"
	"errors"
	"slices"
	"testing"

	"larchmere.example/blindlot/internal/testkit/streamtest"
	"larchmere.example/blindlot/internal/testkit/v1phone"
	"larchmere.example/blindlot/internal/wire/chunk"
	. "larchmere.example/blindlot/internal/wire/envelope"
	"larchmere.example/blindlot/internal/wire/problem"
	"larchmere.example/blindlot/internal/wire/stream"
)

func must[T any](v T, err error) T {
	if err != nil {
		panic(err)
	}
	return v
}

const testSeat = 7

var (
	testKey   = must(GenerateKey())
	testToken = [32]byte{1}
)

func newSealer() *v1phone.RequestSealer {
	return must(v1phone.SealToKey(testSeat, testKey.Public(), testToken))
}
func newOpener() *RequestOpener { return testKey.Open(testSeat, testToken) }

func random(n int) []byte {
	b := make([]byte, n)
	rand.Read(b)
	return b
}

// converse returns both ends of a request that has been opened.
func converse(t testing.TB) (*v1phone.RequestSealer, *RequestOpener) {
	phone, node := newSealer(), newOpener()
	streamtest.Must(t, stream.Chain{phone, node}, []byte("question"), 0)
	return phone, node
}

func TestRoundTrip(t *testing.T) {
	for _, size := range []int{0, 1, 1024, 1025, ChunkRoom - 1, ChunkRoom, ChunkRoom + 1, 2 * ChunkRoom, 300_000, 1 << 20} {
		for _, step := range []int{0, 1000, ChunkRoom, 50_000} {
			phone, node, message := newSealer(), newOpener(), random(size)
			sealed := streamtest.Must(t, phone, message, step)
			if len(sealed) != RequestSize(size) {
				t.Errorf("%d bytes in pieces of %d sealed to %d, want %d", size, step, len(sealed), RequestSize(size))
			}
			if h, err := ParseHeader(sealed); err != nil || h != (Header{Version: V1, Seat: testSeat, KeyID: testKey.ID()}) {
				t.Errorf("header %v, %v", h, err)
			}
			question := streamtest.Must(t, node, sealed, step)
			answer := streamtest.Must(t, stream.Chain{must(node.Response()), phone.Response()}, question, step)
			if !bytes.Equal(answer, message) {
				t.Fatalf("%d bytes in pieces of %d: changed", size, step)
			}
		}
	}
}

func TestLimit(t *testing.T) {
	message := make([]byte, MaxMessage+1)
	if got := streamtest.Must(t, stream.Chain{newSealer(), newOpener()}, message[1:], 0); len(got) != MaxMessage {
		t.Errorf("the largest request opened to %d bytes", len(got))
	}
	if _, err := newSealer().Append(nil, message, true); !errors.Is(err, problem.TooLarge) {
		t.Errorf("sealing too much: %v", err)
	}
	s := newSealer()
	endless := AppendPadded(s.Prefix, s.Cipher, MaxMessage+ChunkRoom, false)
	if _, err := streamtest.Feed(newOpener(), endless, 1<<20); !errors.Is(err, problem.TooLarge) {
		t.Errorf("opening endless padding: %v", err)
	}
}

func TestBuckets(t *testing.T) {
	sizes := map[int]bool{}
	for n := 0; n <= MaxMessage; n += 1 + n/500 {
		room := RequestRoom(n)
		if room < n || (n > MaxDoubling && room > n+n/4) || room > max(2*n, MinRequestRoom) {
			t.Fatalf("%d bytes get room for %d", n, room)
		}
		sizes[room] = true
	}
	if len(sizes) > 53 {
		t.Errorf("%d buckets", len(sizes))
	}
}

func TestFlushSizes(t *testing.T) {
	_, node := converse(t)
	s := must(node.Response())
	must(s.Append(nil, nil, false))
	for _, c := range [][2]int{{0, 256}, {256, 256}, {3, 256}, {700, 1024}, {0, 1024}, {5000, 8192}, {1, 4096}} {
		if got := len(must(s.Append(nil, make([]byte, c[0]), false))) - 2 - LengthSize - chunk.TagSize; got != c[1] {
			t.Errorf("a flush of %d has room for %d, want %d", c[0], got, c[1])
		}
	}
	totals := map[int]bool{}
	for size := 900_000; size < 910_000; size += 1000 {
		totals[len(streamtest.Must(t, must(node.Response()), make([]byte, size), 64<<10))/1024] = true
	}
	if len(totals) > 1 {
		t.Errorf("answers of one bucket have the sizes %v KiB", totals)
	}
}

func TestBinding(t *testing.T) {
	sealed := streamtest.Must(t, newSealer(), []byte("question"), 0)
	otherKey := must(GenerateKey())
	readdressed := func(h Header) []byte { return append(h.Append(nil), sealed[HeaderSize:]...) }
	for name, c := range map[string]struct {
		opener  *RequestOpener
		message []byte
		want    problem.Code
	}{
		"another token":  {testKey.Open(testSeat, [32]byte{2}), sealed, problem.Malformed},
		"another seat":   {testKey.Open(8, testToken), sealed, problem.StaleKey},
		"another key":    {otherKey.Open(testSeat, testToken), sealed, problem.StaleKey},
		"rewritten seat": {testKey.Open(8, testToken), readdressed(Header{Version: V1, Seat: 8, KeyID: testKey.ID()}), problem.Malformed},
		"rewritten key":  {otherKey.Open(testSeat, testToken), readdressed(Header{Version: V1, Seat: testSeat, KeyID: otherKey.ID()}), problem.Malformed},
		"next version":   {newOpener(), slices.Concat([]byte{3}, sealed[1:]), problem.UpdateApp},
	} {
		if got, err := streamtest.Feed(c.opener, c.message, 0); len(got) > 0 || !errors.Is(err, c.want) {
			t.Errorf("%s: got %q, %v", name, got, err)
		}
	}
}

func TestRequestID(t *testing.T) {
	sealed := streamtest.Must(t, newSealer(), nil, 0)
	first, replay, other := newOpener(), newOpener(), newOpener()
	streamtest.Must(t, first, sealed, 0)
	streamtest.Must(t, replay, sealed, 9)
	streamtest.Must(t, stream.Chain{newSealer(), other}, nil, 0)
	if first.ID() != replay.ID() || first.ID() == other.ID() {
		t.Errorf("IDs %x, replayed %x, other %x", first.ID(), replay.ID(), other.ID())
	}
	// X25519 ignores the top bit of a point, which must not make a replay look new.
	sealed[HeaderSize+EncSize-1] ^= 0x80
	if _, err := streamtest.Feed(newOpener(), sealed, 0); err == nil {
		t.Error("a re-encoded key share opened")
	}
}

func TestAnswersCannotBeRearranged(t *testing.T) {
	flushes := func(node *RequestOpener) (out [4][]byte) {
		s := must(node.Response())
		for i, word := range []string{"take ", "two ", "pills ", "never"} {
			out[i] = must(s.Append(nil, []byte(word), i == 3))
		}
		return out
	}
	phone, node := converse(t)
	_, stranger := converse(t)
	a, again, other := flushes(node), flushes(node), flushes(stranger)
	whole := slices.Concat(a[:]...)
	bad := map[string][]byte{
		"reordered":                 slices.Concat(a[0], a[2], a[1], a[3]),
		"repeated":                  slices.Concat(a[0], a[1], a[1], a[2], a[3]),
		"dropped":                   slices.Concat(a[0], a[2], a[3]),
		"middle chunk made last":    slices.Concat(a[0], a[1], []byte{0}, a[2][2:]),
		"extended":                  slices.Concat(whole, a[3]),
		"another question's answer": slices.Concat(other[:]...),
		"spliced with another":      slices.Concat(a[0], a[1], other[2], other[3]),
		"spliced with a second run": slices.Concat(a[0], a[1], again[2], again[3]),
	}
	check := func(name string, message []byte) {
		got, err := streamtest.Agree(t, func() stream.Codec { return phone.Response() }, message, 100)
		if !errors.Is(err, problem.Malformed) && !errors.Is(err, problem.TooLarge) || !bytes.HasPrefix([]byte("take two pills "), got) {
			t.Fatalf("%s: got %q, %v", name, got, err)
		}
	}
	for name, message := range bad {
		check(name, message)
	}
	for i := range whole {
		check("truncated", whole[:i])
		flipped := bytes.Clone(whole)
		flipped[i] ^= 4
		check("flipped", flipped)
	}
}

func TestChunksAllocateNothing(t *testing.T) {
	phone, node := converse(t)
	s, o := must(node.Response()), phone.Response()
	word, sealed, opened := []byte("word"), make([]byte, 0, 1024), make([]byte, 0, 1024)
	if n := testing.AllocsPerRun(100, func() { must(o.Append(opened, must(s.Append(sealed, word, false)), false)) }); n > 0 {
		t.Errorf("%v allocations a chunk", n)
	}
}

func FuzzParseHeader(f *testing.F) {
	f.Add(Header{Version: V1, Seat: testSeat, KeyID: testKey.ID()}.Append(nil))
	f.Fuzz(func(t *testing.T, data []byte) {
		if h, err := ParseHeader(data); err == nil && !bytes.HasPrefix(data, h.Append(nil)) {
			t.Fatalf("parsed as %v", h)
		}
	})
}

// Anyone can seal to a node, so the fuzzer chooses a chunk's plaintext as well as
// raw bytes to follow it.
func FuzzRequestOpener(f *testing.F) {
	f.Add([]byte("\x00\x02hi\x00\x00"), []byte{}, uint8(3))
	f.Add([]byte("\x00\x02hi"), []byte("\x11aaaaaaaaaaaaaaaaa\x00"), uint8(200))
	f.Fuzz(func(t *testing.T, plaintext, tail []byte, step uint8) {
		s := newSealer()
		sealed := append(chunk.Seal(s.Prefix, s.Cipher, plaintext, len(tail) == 0), tail...)
		got, err := streamtest.Agree(t, func() stream.Codec { return newOpener() }, sealed, int(step))
		if err != nil || len(plaintext) > chunk.Size {
			return
		}
		want := slices.Concat([]byte{byte(len(got) >> 8), byte(len(got))}, got, make([]byte, len(plaintext)-LengthSize-len(got)))
		if len(tail) > 0 || !bytes.Equal(plaintext, want) {
			t.Fatalf("opened %q", got)
		}
	})
}

func FuzzResponseOpener(f *testing.F) {
	_, response, phone := fixture(f)
	f.Add(response, uint8(9))
	f.Fuzz(func(t *testing.T, data []byte, step uint8) {
		got, err := streamtest.Agree(t, func() stream.Codec { return phone() }, data, int(step))
		if !bytes.HasPrefix([]byte("answer"), got) || (err == nil && string(got) != "answer") {
			t.Fatalf("opened %q, %v", got, err)
		}
	})
}

func BenchmarkExchange(b *testing.B) {
	message, buf := make([]byte, 1060), make([]byte, 0, 8<<10)
	b.Run("phone", func(b *testing.B) {
		head := []byte{byte(V1), len(Nonce{}): 0}
		for b.Loop() {
			s := newSealer()
			must(s.Append(buf, message, true))
			must(s.Response().Append(buf, head, false))
		}
	})
	request := streamtest.Must(b, newSealer(), message, 0)
	b.Run("node", func(b *testing.B) {
		for b.Loop() {
			o := newOpener()
			must(o.Append(buf, request, true))
			must(must(o.Response()).Append(buf, message, true))
		}
	})
}
