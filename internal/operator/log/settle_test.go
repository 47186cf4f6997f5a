package log

import (
	"fmt"
	"net/http"
	"path/filepath"
	"sync/atomic"
	"testing"

	"larchmere.example/blindlot/internal/testkit/simhost"
)

// An old leader's request to a witness was on its way when its machine or the network stopped, and arrives after a restore.
// The restored log's first entry had not reached that witness.
func TestARequestFromBeforeARestoreStrandsNoWitness(t *testing.T) {
	for _, entries := range []int{2, 3} { // the second leaves the witness at a power of two
		t.Run(fmt.Sprint(entries), func(t *testing.T) {
			simhost.Run(t, func(t *testing.T) {
				var late atomic.Bool
				c, dirs := startWithKeepers(t, func(keeper int, next http.Handler) http.Handler {
					return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
						if keeper == 0 && late.Load() {
							refuse(w, r)
							return
						}
						next.ServeHTTP(w, r)
					})
				})
				c.add(entries)
				archive := t.TempDir()
				c.pull(archive)
				c.stop(0, 1, 2)
				c.wipe(0)
				ok(t, c.restore(0, archive))
				restored := c.acked
				late.Store(true)
				c.start(0, 1, 2)
				c.add(2)
				c.stop(0, 1, 2)
				late.Store(false)
				restored, c.acked = c.acked, restored
				c.cosignAside("committed before the pause", 0, 1)
				c.acked = restored

				c.start(0, 1, 2)
				c.add(1)
				eventually(t, "the late witness cosigns the restored log", func() bool {
					_, leader := c.lead()
					witnesses := c.status(leader).Witnesses
					return len(witnesses) > 0 && witnesses[0].Size == uint64(len(c.acked))
				})
				if evidence, _ := filepath.Glob(filepath.Join(dirs[0], "left-*.json")); len(evidence) != 1 {
					t.Errorf("its evidence is %v", evidence)
				}
				c.audit(0, 1, 2)
			})
		})
	}
}

// withDeadBranch returns a stopped log whose stored checkpoint a quorum has cosigned, while two witnesses were off with another branch.
func withDeadBranch(t *testing.T) (c *cluster, archive string) {
	var off atomic.Bool
	c, _ = startWithKeepers(t, func(keeper int, next http.Handler) http.Handler {
		return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
			if keeper < 2 && off.Load() {
				refuse(w, r)
				return
			}
			next.ServeHTTP(w, r)
		})
	})
	c.add(2)
	c.stop(0, 1, 2)
	c.cosignAside("lost", 0, 2)
	off.Store(true)
	c.start(0, 1, 2)
	c.add(2)
	archive = t.TempDir()
	c.pull(archive)
	c.stop(0, 1, 2)
	off.Store(false)
	return c, archive
}

func TestANewLeaderShowsWitnessesTheStoredQuorum(t *testing.T) {
	simhost.Run(t, func(t *testing.T) {
		c, _ := withDeadBranch(t)
		c.witnesses[6].set(refuse)
		c.start(0, 1, 2)
		c.add(1)
		c.audit(0, 1, 2)
	})
}

func TestARestoreShowsWitnessesTheStoredQuorum(t *testing.T) {
	simhost.Run(t, func(t *testing.T) {
		c, archive := withDeadBranch(t)
		c.wipe(0)
		ok(t, c.restore(0, archive))
		c.start(0, 1, 2)
		c.add(1)
		c.audit(0, 1, 2)
	})
}
