package core

import (
	"errors"
	"reflect"
	"testing"

	"larchmere.example/blindlot/internal/operator/controller/founding"
	"larchmere.example/blindlot/internal/verify/manifest/lives"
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
	someOpen     = []Terms{{Epoch{Tokens, 3}, 1, 77}, {Epoch{Quota, 20000}, 0, 78}}
	someMachines = [MaxReplicas]Machine{{}, {1, 0}, {2, 5}}
	someFacts    = []Facts{
		{Floors: Floors{3, 20000}, Marks: [MaxReplicas]Mark{7, 8, 9}, Open: someOpen},
		{Floors: Floors{3, 20000}, Machines: someMachines, Marks: [MaxReplicas]Mark{7, 8, 9}, Open: someOpen},
		{Shape: Five, Life: 4, Floors: Floors{3, 20000}, Machines: someMachines, Open: someOpen},
	}
	someVector  = lives.Vector{{ID: 1}, 4: {Generation: 2, Number: 3, ID: 4}}
	someBatches = []Batch{{Epoch{Tokens, 3}, []uint64{1, 2, 3}}, {Epoch{Quota, 20000}, []uint64{4}}, {Epoch{Claims, 20000}, []uint64{5, 6}}}
)

// fuzz checks that each seed comes back as it was, and that whatever parses does so again once it is encoded.
// Some bytes of release 3c689641's are skipped, so a value may have several encodings.
func fuzz[T any, P interface {
	*T
	encoded
}](f *testing.F, seeds ...P) {
	comesBack := func(t testing.TB, value P) {
		back := P(new(T))
		if err := back.Parse(value.Append(nil)); err != nil || !reflect.DeepEqual(back, value) {
			t.Errorf("%+v comes back as %+v, %v", value, back, err)
		}
	}
	for _, seed := range seeds {
		comesBack(f, seed)
		data := seed.Append(nil)
		f.Add(data)
		f.Add(data[:len(data)/2])
	}
	f.Fuzz(func(t *testing.T, data []byte) {
		if value := P(new(T)); value.Parse(data) == nil {
			comesBack(t, value)
		}
	})
}

func FuzzSpends(f *testing.F) { fuzz(f, &spends{2, []Spend{{Epoch{Quota, 9}, 5, 6}, {}}}) }

func FuzzBallot(f *testing.F) {
	fuzz(f, &Ballot{Three, Runs{1, 2, 3}, true, []Verdict{Yes, NotVoting}, 0, 0}, &Ballot{Three, Runs{1}, true, nil, 9, 0},
		&Ballot{Five, Runs{1, 2, 3, 4, 5}, true, []Verdict{Yes}, 9, 7})
}

func FuzzRequest(f *testing.F) {
	fuzz(f, &Request{ID: 1, Step: Copy, Run: 2, Machine: Machine{Generation: 3}, Challenge: 4, From: Position{5, 6, 7}, Until: Position{8, 9, 10}})
}

func FuzzReply(f *testing.F) {
	var seeds []*Reply
	for _, facts := range someFacts {
		seeds = append(seeds, &Reply{1, 2, facts.Machines[2], true, true, 4, lives.Vector{}, []Size{{Epoch{Quota, 1}, 2}}, facts, Position{5, 6, 7}, someBatches, Position{8, 9, 10}, true})
	}
	seeds[2].Vector = someVector
	fuzz(f, seeds...)
}

func FuzzCommit(f *testing.F) {
	var seeds []*Commit
	for _, facts := range someFacts {
		seeds = append(seeds, &Commit{State: &State{Facts: facts, Damaged: true, Copied: [MaxReplicas]Position{1: {1, 2, 3}}}, Mark: 4, Batches: someBatches})
	}
	seeds[2].State.Seal, seeds[2].State.Withdrawn = &founding.Seal{Life: 3, Vector: someVector}, [4]RunID{8, 9}
	fuzz(f, seeds...)
}

func TestAGreetingGivesItsShape(t *testing.T) {
	for shape := range shapes {
		greeting := Greeting(shape)
		if got, err := ParseGreeting(greeting); got != shape || err != nil {
			t.Errorf("got %v, %v", got, err)
		}
		for _, bad := range [][]byte{nil, greeting[:len(greeting)-1], append(greeting, 0)} {
			if _, err := ParseGreeting(bad); err == nil {
				t.Errorf("%d bytes pass for a greeting", len(bad))
			}
		}
	}
}

func TestUnknownVersion(t *testing.T) {
	for _, value := range []encoded{&spends{}, &Ballot{}, &Request{}, &Reply{}} {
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
