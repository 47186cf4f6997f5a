package node

import (
	"errors"
	"testing"
	"testing/synctest"
	"time"

	"larchmere.example/blindlot/internal/wire/nodestate"
	"larchmere.example/blindlot/internal/wire/problem"
)

type boundedEngine struct {
	engineFunc
	crowded, full bool
}

func (e *boundedEngine) Crowded() bool           { return e.crowded }
func (e *boundedEngine) TurnsAway([32]byte) bool { return e.full }

func TestAnEngineThatIsShortOfMemoryMakesItsNodeBusy(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		n, engine := newNode("", silent), &boundedEngine{engineFunc: silent}
		n.engine = engine
		for _, c := range []struct {
			crowded, full bool
			load          nodestate.Load
			err           error
		}{{true, false, nodestate.Busy, nil}, {true, true, nodestate.Busy, problem.Busy}, {false, false, nodestate.Free, nil}} {
			engine.crowded, engine.full = c.crowded, c.full
			n.Health()
			if load, err := must(nodestate.Parse(n.State())).Load, <-ask(n, sealed(n, 0)).ended; load != c.load || !errors.Is(err, c.err) {
				t.Errorf("%+v gave the load %d and %v", c, load, err)
			}
			time.Sleep(time.Second)
		}
	})
}
