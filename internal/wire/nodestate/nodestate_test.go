package nodestate

import (
	"bytes"
	"errors"
	"testing"

	"larchmere.example/blindlot/internal/verify/nodeid"
)

func TestANodeThatKnowsOnlyVersion1IsRefused(t *testing.T) {
	if _, err := Parse([]byte{flagServing, 0}); !errors.Is(err, errTooOld) {
		t.Errorf("got %v", err)
	}
	// A gateway of the last release sends version 2 only to a node that sets this flag.
	if flags := (State{}).Append(nil)[0]; flags != 4 {
		t.Errorf("the flags are %d", flags)
	}
}

func FuzzState(f *testing.F) {
	f.Add(State{}.Append(nil))
	f.Add(State{Serving: true, Load: Full, Keys: []nodeid.KeyID{{1}, {2}}, Bundle: []byte("bundle")}.Append(nil))
	f.Add(State{Vacated: true, Keys: []nodeid.KeyID{{1}}, Awaited: []PartMark{{3}, {4}}}.Append(nil))
	f.Fuzz(func(t *testing.T, data []byte) {
		s, err := Parse(data)
		if err != nil {
			return
		}
		if again := s.Append(nil); (again[0]^data[0])&(flagServing|flagVersion2) != 0 || loadOf(again[0]) != s.Load || !bytes.Equal(again[1:], data[1:]) {
			t.Errorf("%x became %x", data, again)
		}
	})
}
