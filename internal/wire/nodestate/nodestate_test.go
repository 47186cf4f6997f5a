package nodestate

import (
	"bytes"
	"testing"

	"larchmere.example/blindlot/internal/verify/nodeid"
)

func FuzzState(f *testing.F) {
	f.Add(State{}.Append(nil))
	f.Add(State{Serving: true, Resumes: true, Load: Full, Keys: []nodeid.KeyID{{1}, {2}}, Bundle: []byte("bundle")}.Append(nil))
	f.Fuzz(func(t *testing.T, data []byte) {
		s, err := Parse(data)
		if err != nil {
			return
		}
		if again := s.Append(nil); (again[0]^data[0])&(flagServing|flagResumes) != 0 || loadOf(again[0]) != s.Load || !bytes.Equal(again[1:], data[1:]) {
			t.Errorf("%x became %x", data, again)
		}
	})
}
