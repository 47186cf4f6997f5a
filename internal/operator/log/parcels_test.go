package log

import (
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"sync/atomic"
	"testing"

	"larchmere.example/blindlot/internal/testkit/simhost"
)

// startWithOnlyKeepers is startWithKeepers for a log that needs all five.
func startWithOnlyKeepers(t *testing.T, front func(keeper int, w http.ResponseWriter, r *http.Request) (pass bool)) (*cluster, []string) {
	c, dirs := startWithKeepers(t, func(keeper int, next http.Handler) http.Handler {
		return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
			if r.URL.Path != "/add-parcel" || front(keeper, w, r) {
				next.ServeHTTP(w, r)
			}
		})
	})
	c.witnesses[5].set(refuse)
	c.witnesses[6].set(refuse)
	return c, dirs
}

func TestAWitnessIsSentOnlyTheEntriesThatItLacks(t *testing.T) {
	simhost.Run(t, func(t *testing.T) {
		var largest atomic.Int64
		c, dirs := startWithOnlyKeepers(t, func(keeper int, _ http.ResponseWriter, r *http.Request) bool {
			if keeper == 0 {
				largest.Store(max(largest.Load(), r.ContentLength))
			}
			return true
		})
		c.add(254)
		c.add(1)
		largest.Store(0)
		c.add(3)
		if sent := largest.Load(); sent > 10_000 {
			t.Errorf("three entries of 2 KB took a request of %d bytes", sent)
		}
		// One that has lost the beginning of a bundle gets it whole.
		ok(t, os.Remove(filepath.Join(dirs[0], "parcels/1")))
		c.add(1)
		if info, err := os.Stat(filepath.Join(dirs[0], "parcels/1")); err != nil || info.Size() < 6000 {
			t.Errorf("its parcel of three entries is %v, %v", info, err)
		}
	})
}

func TestAWitnessBehindAProxyThatRefusesEntriesStillCounts(t *testing.T) {
	simhost.Run(t, func(t *testing.T) {
		c, _ := startWithOnlyKeepers(t, func(keeper int, w http.ResponseWriter, _ *http.Request) bool {
			if keeper < 3 {
				w.WriteHeader([]int{http.StatusNotFound, http.StatusForbidden, http.StatusRequestEntityTooLarge}[keeper])
			}
			return keeper >= 3
		})
		c.add(1)
		c.audit(0, 1, 2)
		eventually(t, "the leader says which keeps nothing", func() bool {
			c.add(1)
			_, leader := c.lead()
			w := c.status(leader).Witnesses
			return len(w) > 0 && strings.Contains(w[2].KeepsNothing, "413") && w[3].KeepsNothing == ""
		})
	})
}
