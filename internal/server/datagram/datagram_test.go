package datagram

import (
	"bytes"
	"crypto/sha256"
	"errors"
	"slices"
	"testing"
	"time"
)

func session(name string) Exporter {
	return func(label string, context []byte, length int) ([]byte, error) {
		sum := sha256.Sum256(append([]byte(name+label), context...))
		return sum[:length], nil
	}
}

// confirmed returns a Sender whose probe has been confirmed, and the datagrams that it sends from then on.
func confirmed() (*Sender, *[][]byte) {
	var sent [][]byte
	s, _ := NewSender(session("link"), Invitation{Link: 7}, func(p []byte) { sent = slices.AppendSeq(sent, slices.Chunk(slices.Clone(p), MaxSize)) })
	s.Add(0, Piece{}, 0)
	s.Confirm()
	sent = nil
	return s, &sent
}

func TestADatagramOpensOnceAndOnlyUnderItsLinksKey(t *testing.T) {
	s, sent := confirmed()
	for i := range 70 {
		s.Add(4, Piece{Offset: uint32(i), Data: []byte("private")}, 0)
		s.Flush()
	}
	opens := func(o *Opener, p []byte) bool { _, ok := o.Open(slices.Clone(p)); return ok }
	right, _ := NewOpener(session("link"))
	otherLink, _ := NewOpener(session("another"))
	first := (*sent)[0]
	if link, _ := LinkOf(first); link != 7 || bytes.Contains(first, []byte("private")) || opens(otherLink, first) {
		t.Fatal("a datagram names the wrong link, or others can read it")
	}
	for i := range first {
		forged := slices.Clone(first)
		forged[i] ^= 0x80
		if opens(right, forged) || opens(right, first[:i]) {
			t.Fatalf("it opens when changed or cut at byte %d", i)
		}
	}
	for _, step := range []struct {
		datagram int
		want     bool
	}{{1, true}, {0, true}, {1, false}, {0, false}, {69, true}, {6, true}, {6, false}, {5, false}, {1, false}, {69, false}} {
		if got := opens(right, (*sent)[step.datagram]); got != step.want {
			t.Errorf("datagram %d opens: %v", step.datagram, got)
		}
	}
}

func TestAGatewayGetsEachPieceAgainOnlyOnce(t *testing.T) {
	s, _ := confirmed()
	s.Add(2, Piece{Data: []byte("abc")}, 0)
	s.Add(4, Piece{Data: []byte("other")}, 0)
	var got []byte
	for _, now := range []time.Duration{time.Millisecond, time.Second, 2 * time.Second} {
		s.Resend(2, Range{Length: 1 << 30}, now, func(p Piece) { got = append(got, p.Data...) })
		got = append(got, '.')
	}
	if string(got) != ".abc.." {
		t.Errorf("got %q", got)
	}
}

func TestMemoryIsBoundedAtBothEnds(t *testing.T) {
	s, _ := confirmed()
	piece, taken := Piece{Data: make([]byte, 1000)}, 0
	for s.Add(0, piece, 0) {
		taken += len(piece.Data)
	}
	if taken > maxHistory || taken < maxHistory/2 || s.Add(0, piece, Keep) || !s.Add(0, piece, Keep+1) {
		t.Errorf("the sender took %d bytes, or did not make room just after they expired", taken)
	}
	var r Receiver[int]
	var response Response[int]
	var err error
	for taken = 0; err == nil && taken <= maxEarly; taken += len(piece.Data) {
		piece.Offset = uint32(1 + taken)
		err = r.Take(&response, piece, 0, func([]byte, bool) { t.Fatal("delivered across a gap") })
	}
	if !errors.Is(err, ErrOverrun) {
		t.Errorf("after %d bytes behind a gap: %v", taken, err)
	}
}

func TestASteadyStreamAllocatesNothing(t *testing.T) {
	var r Receiver[int]
	var response Response[int]
	var now time.Duration
	opener, _ := NewOpener(session("link"))
	s, _ := confirmed()
	s.send = func(p []byte) {
		entries, _ := opener.Open(p)
		_, piece, _ := entries.Next()
		_ = r.Take(&response, piece, now, func([]byte, bool) {})
	}
	piece := Piece{Data: make([]byte, 280)}
	allocations := testing.AllocsPerRun(1, func() {
		for range 5000 {
			now += step
			s.Add(0, piece, now)
			s.Flush()
			piece.Offset += uint32(len(piece.Data))
		}
	})
	if allocations > 50 || response.have != piece.Offset { // The runtime may allocate a little meanwhile.
		t.Errorf("%v allocations for 5,000 chunks, and %d of %d bytes came", allocations, response.have, piece.Offset)
	}
}

func FuzzEachMessageHasOneEncoding(f *testing.F) {
	f.Add(Invitation{Link: 1, Port: 2}.Append(nil))
	f.Add(Range{1, 2}.Append(nil))
	f.Add(appendEntry(nil, 1, Piece{Offset: 2, Next: step, Data: []byte("abc")}))
	f.Fuzz(func(t *testing.T, p []byte) {
		if v, err := ParseInvitation(p); err == nil && !bytes.Equal(v.Append(nil), p) {
			t.Errorf("invitation %+v", v)
		}
		if v, err := ParseRange(p); err == nil && !bytes.Equal(v.Append(nil), p) {
			t.Errorf("range %+v", v)
		}
		if v, err := ParseShift(p); err == nil && !bytes.Equal(AppendShift(nil, v), p) {
			t.Errorf("shift %v", v)
		}
		entries := Entries(p)
		if stream, piece, ok := entries.Next(); ok && !bytes.Equal(append(appendEntry(nil, stream, piece), entries...), p) {
			t.Errorf("piece %+v", piece)
		}
	})
}

func TestATicksDatagramsLeaveInFewCalls(t *testing.T) {
	var runs [][]byte
	s, _ := confirmed()
	s.send = func(run []byte) { runs = append(runs, slices.Clone(run)) }
	const pieces = 4*maxRun + 5 // four fit in a datagram
	data := func(i uint32) []byte { return bytes.Repeat([]byte{byte(i)}, 250+int(i)%30) }
	for i := range uint32(pieces) {
		s.Add(i, Piece{Data: data(i)}, 0)
	}
	s.Flush()
	if len(runs) != 2 || len(runs[0]) != maxRun*MaxSize || len(runs[1]) >= 2*MaxSize {
		t.Fatalf("%d calls, of which the first has %d bytes", len(runs), len(runs[0]))
	}
	opener, _ := NewOpener(session("link"))
	next := uint32(0)
	for datagram := range slices.Chunk(slices.Concat(runs...), MaxSize) {
		entries, ok := opener.Open(datagram)
		if !ok || entries.IsProbe() {
			t.Fatalf("the datagram with piece %d does not open as one of pieces", next)
		}
		for stream, piece, ok := entries.Next(); ok; stream, piece, ok = entries.Next() {
			if stream != next || !bytes.Equal(piece.Data, data(next)) {
				t.Fatalf("in place of piece %d came %d: %x", next, stream, piece.Data)
			}
			next++
		}
	}
	if next != pieces {
		t.Errorf("%d pieces of %d came", next, pieces)
	}
}
