package node

import (
	"testing"
	"testing/synctest"
	"time"

	"larchmere.example/blindlot/internal/wire/nodestate"
)

type replicas struct {
	Engine
	Replicated
	healthy int
}

func (r *replicas) Capacity() (healthy, all int) { return r.healthy, 4 }

func TestASickServerTakesOutOnlyItsOwnSlots(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		engine := &replicas{healthy: 4}
		config, _ := ParseConfig([]byte(`{"slots": 8}`))
		n := New(config, 0, engine)
		want := func(slots, busy, queued int) {
			t.Helper()
			synctest.Wait()
			if h := n.Health(); h.Slots != slots || h.Busy != busy || h.Queued != queued {
				t.Errorf("%d of %d slots are taken, and %d wait", h.Busy, h.Slots, h.Queued)
			}
		}
		for range 11 {
			go n.slots.acquire(t.Context(), nodestate.Packed)
		}
		want(8, 8, 3)
		engine.healthy = 3
		want(6, 8, 3)
		for range 3 {
			n.slots.release(time.Millisecond)
		}
		want(6, 6, 2)
		engine.healthy = 4
		want(8, 8, 0)
	})
}

func TestPatientQuestionsWaitInLineForSomeSecondsOfWork(t *testing.T) {
	for _, c := range []struct {
		slots              int
		hold               time.Duration
		busy, full, packed int
	}{
		{1, 400 * time.Millisecond, 2, 2, 10},
		{1, 50 * time.Millisecond, 2, 16, 16},
		{1, time.Minute, 2, 2, 2},
		{64, 8 * time.Second, 2, 8, 64},
	} {
		synctest.Test(t, func(t *testing.T) {
			s := &slots{total: c.slots, maxQueue: 16, taken: c.slots, hold: c.hold, changed: func() {}}
			for i, want := range []int{c.busy, c.full, c.packed} {
				level := nodestate.Busy + nodestate.Load(i)
				for nodestate.Load(s.level.Load()) < level {
					go s.acquire(t.Context(), nodestate.Packed)
					synctest.Wait()
				}
				if _, queued := s.load(); queued != want {
					t.Errorf("%+v: level %d came with %d waiting", c, level, queued)
				}
			}
		})
	}
}
