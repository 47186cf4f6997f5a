//go:build !race

// Under the race detector, one copy of the largest question cannot be preempted for half a second. A collection that
// starts meanwhile stops every server in this process that allocates, and they rightly take one another for dead.

package hop_test

import (
	"bytes"
	"errors"
	"testing"

	"larchmere.example/blindlot/internal/wire/envelope"
	"larchmere.example/blindlot/internal/wire/problem"
)

func TestTheLargestQuestionComesBackWhole(t *testing.T) { echoSizes(t, envelope.MaxQuestion) }

func TestMoreThanTheLargestQuestionReachesNoEngine(t *testing.T) {
	f := newFabric(t, "")
	for _, entry := range entries {
		p := f.phone(entry)
		to, calls := p.recipient(), f.calls.Load()
		if _, err := p.ask(to, mint(), make([]byte, envelope.MaxQuestion+1)); !errors.Is(err, problem.TooLarge) {
			t.Errorf("one byte too many: got %v", err)
		}
		_, err := p.post(t.Context(), nil, bytes.NewReader(make([]byte, 40<<20)))
		refused(t, err, problem.TooLarge, true)
		if f.calls.Load() != calls {
			t.Errorf("%s: a bad request reached the engine", entry)
		}
		p.echoes(to, mint())
	}
	eventually(t, "the node held nothing", func() bool { return f.node.Health().Open == 0 })
}
