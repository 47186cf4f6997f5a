package log

import (
	"net/http"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"larchmere.example/blindlot/internal/testkit/simhost"
)

// A keeperOutage stands in front of the keepers. Those below its value refuse everything.
type keeperOutage struct{ atomic.Int64 }

func (down *keeperOutage) front(keeper int, next http.Handler) http.Handler {
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if int64(keeper) < down.Load() {
			refuse(w, r)
		} else {
			next.ServeHTTP(w, r)
		}
	})
}

// wantUnconfirmed shows that replicas which have a leader call nothing current.
func (c *cluster) wantUnconfirmed() {
	c.t.Helper()
	for i := range c.configs {
		eventually(c.t, "the replica has a leader and serves a checkpoint", func() bool {
			status, _, _ := c.get(i, "/log/checkpoint")
			return status == http.StatusOK && c.status(i).Leader != ""
		})
	}
	time.Sleep(3 * firstReclaim)
	for i := range c.configs {
		if c.news(i).Live || c.status(i).Problem == "" || c.running[i].env.Readiness() == nil {
			c.t.Errorf("replica %d says that it is live or ready, with %d of %d entries", i, c.status(i).Cosigned, len(c.acked))
		}
	}
}

func (c *cluster) awaitLive() {
	c.t.Helper()
	c.audit(0, 1, 2)
	for i := range c.configs {
		eventually(c.t, "the replica is live and ready", func() bool { return c.running[i].env.Readiness() == nil && c.news(i).Live })
	}
}

func TestAReclaimingLogCallsNothingCurrent(t *testing.T) {
	simhost.Run(t, func(t *testing.T) {
		var down keeperOutage
		c, _ := startWithKeepers(t, down.front)
		c.add(3)
		c.audit(2)
		c.stop(2)
		c.add(2)
		eventually(t, "two more witnesses have the entries", func() bool { return c.witnesses[5].size() == 5 && c.witnesses[6].size() == 5 })
		c.stop(0, 1)
		c.wipe(0)
		c.wipe(1)
		down.Store(3)
		c.start(0, 1, 2)
		c.wantUnconfirmed()
		eventually(t, "a restore refuses, since the log runs", func() bool {
			err := checkLogIsDown(simhost.Context(t), c.configs[0])
			return err != nil && strings.Contains(err.Error(), "still carries the log")
		})
		down.Store(0)
		c.awaitLive()
	})
}

func TestARestoredLogCallsNothingCurrent(t *testing.T) {
	simhost.Run(t, func(t *testing.T) {
		var down keeperOutage
		c, _ := startWithKeepers(t, down.front)
		c.add(3)
		archive := t.TempDir()
		c.pull(archive)
		c.add(2)
		c.stop(0, 1, 2)
		for i := range 3 {
			c.wipe(i)
		}
		ok(t, c.restore(0, archive))
		down.Store(3)
		c.start(0, 1, 2)
		c.wantUnconfirmed()
		down.Store(0)
		c.awaitLive()
	})
}

func TestFourWitnessesOfSevenConfirmASoundLogAndThreeDoNot(t *testing.T) {
	simhost.Run(t, func(t *testing.T) {
		var down keeperOutage
		c, _ := startWithKeepers(t, down.front)
		c.add(3)
		c.stop(0, 1, 2)
		down.Store(4)
		c.start(0, 1, 2)
		c.wantUnconfirmed()
		down.Store(3)
		c.awaitLive()
	})
}

func TestALogStaysConfirmedWithoutWitnessesWhileReplicasRestartInTurn(t *testing.T) {
	simhost.Run(t, func(t *testing.T) {
		var down keeperOutage
		c, _ := startWithKeepers(t, down.front)
		c.add(3)
		c.awaitLive()
		down.Store(5)
		for i := range 3 {
			c.stop(i)
			c.start(i)
			c.awaitLive()
		}
		c.stop(0, 1)
		c.start(0, 1)
		eventually(t, "the replica that ran throughout is in a new term", func() bool { return c.status(2).Problem == ErrUnconfirmed.Error() })
		c.wantUnconfirmed()
	})
}
