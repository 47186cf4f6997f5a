package log

import (
	"bytes"
	"encoding/hex"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"testing"

	"larchmere.example/blindlot/internal/operator/log/merkle"
	"larchmere.example/blindlot/internal/testkit/simhost"
)

// fleetState is like the controller's state of 10,000 seats, of which one is out.
func fleetState(out int) []byte {
	live := []byte(`{"s":1,"r":1},`)
	return fmt.Appendf(nil, `{"seats":[%s{"r":1,"k":1},%s{}],"clock":%d}`, bytes.Repeat(live, out), bytes.Repeat(live, 9998-out), out)
}

func TestOnlyChangesOfALargeStateAreReplicatedAndEachReplicaCanLeadFromThem(t *testing.T) {
	simhost.Run(t, func(t *testing.T) {
		c := startCluster(t)
		c.add(1)
		var state []byte
		for round := range 3 {
			term, leader := c.lead()
			if round > 0 && !bytes.Equal(term.State(), state) {
				t.Fatalf("the leader of round %d has another state", round)
			}
			ok(t, term.Append(simhost.Context(t), nil, fleetState(round)))
			term.AllowPatches()
			stored := func() int64 {
				info, err := os.Stat(filepath.Join(c.dir(leader), "raft"))
				ok(t, err)
				return info.Size()
			}
			before := stored()
			for seat := range 20 {
				state = fleetState(400*seat + round + 5)
				ok(t, term.Append(simhost.Context(t), nil, state))
			}
			if grown := stored() - before; grown > 20*300 {
				t.Errorf("twenty changes took %d bytes", grown)
			}
			// After the first round the replicas also read the patches back from their disks.
			stopped := [][]int{{leader}, {0, 1, 2}, nil}[round]
			c.stop(stopped...)
			c.start(stopped...)
		}
	})
}

func TestTheFirstFormatOfAPatchIsStillRead(t *testing.T) {
	command, err := hex.DecodeString("010400000019dfdeb11e0000000700000008000000092c7b2262223a32327d000165")
	ok(t, err)
	store := &merkle.Store{Dir: t.TempDir()}
	if m, err := (machine{state: []byte(`{"a":1},{"b":2},{"c":3}`)}).apply(store, command); err != nil || string(m.state) != `{"a":1},{"b":22},{"c":3}` || m.tree.Size() != 1 {
		t.Errorf("%q, %v", m.state, err)
	}
	if _, err := (machine{state: []byte(`{"a":0},{"b":2},{"c":3}`)}).apply(store, command); !errors.Is(err, errOtherState) {
		t.Errorf("on another state: %v", err)
	}
}

func FuzzPatch(f *testing.F) {
	for _, pair := range [][2]string{{"", "{}"}, {"{}{}", ""}, {"{a}{b}{c}", "{a}{x}{c}d"}, {"{a}{b}", "{z}{a}{b}"}, {"{a}b", "{a}bc"}} {
		f.Add([]byte(pair[0]), []byte(pair[1]))
	}
	f.Fuzz(func(t *testing.T, old, next []byte) {
		if got, err := applyPatch(old, diff(old, next)); err != nil || !bytes.Equal(got, next) {
			t.Errorf("got %q, %v", got, err)
		}
		_, _ = applyPatch(old, next) // which must not panic
	})
}
