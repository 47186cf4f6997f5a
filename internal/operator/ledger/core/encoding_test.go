package core

import (
	"bytes"
	"errors"
	"testing"

	"larchmere.example/blindlot/internal/wire/problem"
)

type encoded interface {
	Append([]byte) []byte
	Parse([]byte) error
}

type spends struct {
	shard uint16
	list  []Spend
}

func (s *spends) Append(b []byte) []byte { return AppendSpends(b, s.shard, s.list) }

func (s *spends) Parse(data []byte) (err error) {
	s.shard, s.list, err = ParseSpends(data, nil)
	return err
}

var (
	someFacts = Facts{
		Floors: Floors{3, 20000}, VoidBelow: 2, Machines: [MaxReplicas]Machine{{}, {1, 0}, {2, 5}}, Marks: [MaxReplicas]Mark{7, 8, 9},
		Numbers: [MaxReplicas]RunNumber{1, 2, 3}, Open: []Terms{{Epoch{Tokens, 3}, 1, 77}, {Epoch{Quota, 20000}, 0, 78}},
	}
	someBatches = []Batch{{Epoch{Tokens, 3}, []uint64{1, 2, 3}}, {Epoch{Quota, 20000}, []uint64{4}}}
)

// fuzz checks that whatever parses has exactly one encoding.
func fuzz(f *testing.F, value encoded) {
	seed := value.Append(nil)
	if err := value.Parse(seed); err != nil {
		f.Fatal(err)
	}
	f.Add(seed)
	f.Add(seed[:len(seed)/2])
	f.Fuzz(func(t *testing.T, data []byte) {
		if value.Parse(data) == nil && !bytes.Equal(value.Append(nil), data) {
			t.Errorf("%x parses, but encodes as %x", data, value.Append(nil))
		}
	})
}

func FuzzSpends(f *testing.F) { fuzz(f, &spends{2, []Spend{{Epoch{Quota, 9}, 5, 6}, {}}}) }

func FuzzBallot(f *testing.F) {
	fuzz(f, &Ballot{Runs{1, 2, 3}, true, 0, []Verdict{Yes, NotVoting}, Three, 0, 0})
}

func FuzzMarkedBallot(f *testing.F) {
	fuzz(f, &Ballot{Runs{1, 2, 3, 4, 5}, true, 9, []Verdict{Yes}, Five, 7, 8})
}

// released is what a spender of 68e117b shows replica 1, with marks of the generations 4, 5 and 6.
const released = "\x03" + "\x00\x00\x00\x00\x00\x00\x00\x02" + "\x00\x05\x00\x00\x00\x00\x00\x03" + "\x00\x04\x00\x05\x00\x06"

func TestAShowingIsEncodedAsTheLastReleaseDid(t *testing.T) {
	seen := ShowingTo(Three, 1, [MaxReplicas]Sighting{{1, 4 << 48, 7, 1}, {2, 5<<48 | 3, 8, 1}, {3, 6 << 48, 9, 1}})
	seen.Brief = true
	if got := seen.Append(nil); string(got) != released {
		t.Errorf("got %x, want %x", got, released)
	}
	var got Showing
	seen = Showing{Sighting{2, 5<<48 | 3, 0, 0}, [MaxReplicas]Sighting{{Mark: 4 << 48}, {Mark: 5 << 48}, {Mark: 6 << 48}}, Three, true}
	if err := got.Parse([]byte(released)); got != seen || err != nil {
		t.Errorf("got %v, %v", got, err)
	}
}

func FuzzShowing(f *testing.F) {
	fuzz(f, &Showing{Sighting{2, 3, 4, 5}, [MaxReplicas]Sighting{{4, 5, 6, 7}}, Three, false})
}

func FuzzRequest(f *testing.F) {
	fuzz(f, &Request{1, Copy, 2, Machine{Generation: 3}, 4, Position{5, 6, 7}, Position{8, 9, 10}, Three, 0})
}

func FuzzReply(f *testing.F) {
	fuzz(f, &Reply{1, 2, Machine{2, 5}, Damaged, true, 4, []Size{{Epoch{Quota, 1}, 2}}, Extract{someFacts, Position{5, 6, 7}, someBatches, Position{8, 9, 10}, true}})
}

func FuzzCommit(f *testing.F) {
	accusation := Accusation{[MaxReplicas]Sighting{1: {7, 8, 9, 10}}, 2}
	fuzz(f, &Commit{&State{someFacts, true, [MaxReplicas]Position{1: {1, 2, 3}}, [MaxReplicas]Source{2: {4, 5, 6}}, accusation}, 4, someBatches})
}

func TestUnknownVersion(t *testing.T) {
	for _, value := range []encoded{&spends{}, &Ballot{}, &Showing{}, &Request{}, &Reply{}} {
		data := value.Append(nil)
		data[0]++
		if _, ok := value.(*Ballot); ok { // it has both versions
			data[0] = markedVersion + 1
		}
		if err := value.Parse(data); !errors.Is(err, problem.UpdateApp) {
			t.Errorf("%T: got %v", value, err)
		}
	}
}
