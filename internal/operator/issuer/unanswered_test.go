package issuer

import (
	"context"
	"errors"
	"log/slog"
	"net/http"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"larchmere.example/blindlot/internal/testkit/known"
	"larchmere.example/blindlot/internal/wire/problem"
)

// A faultyLink carries calls between issuers. While cut it loses each reply, or keeps each query until the cut has ended.
type faultyLink struct {
	*fleet
	delays bool
	cut    atomic.Bool
	mended chan struct{}
	calls  atomic.Int32
}

func (l *faultyLink) RoundTrip(r *http.Request) (*http.Response, error) {
	if l.calls.Add(1); !l.cut.Load() {
		return l.fleet.RoundTrip(r)
	}
	go func() {
		if l.delays {
			<-l.mended
			time.Sleep(5 * time.Second) // so that a repeat overtakes it
		}
		must(l.fleet.RoundTrip(r.WithContext(l.t.Context()))).Body.Close()
	}()
	<-r.Context().Done()
	return nil, r.Context().Err()
}

// lostByCrash has an issuer ask, during a cut, for the credit that both its peers hold. It calls wait, crashes that issuer,
// and returns how many tokens of the quota the account cannot get.
func lostByCrash(t *testing.T, delays bool, wait func(*faultyLink)) (lost int) {
	const quota = 2 * slotSize
	f, dir := newFleet(t, quota), t.TempDir()
	s, link := f.issuers[0], &faultyLink{fleet: f, delays: delays, mended: make(chan struct{})}
	s.peers.client = &http.Client{Transport: link}
	run, crash := context.WithCancel(t.Context())
	go s.quota.keepSpares(run, s.quota.readSpares(dir), slog.New(slog.NewTextHandler(t.Output(), nil)))
	go s.repeatQueries(run)

	lost = quota - must(f.takeAt(1, 1)) - must(f.takeAt(2, 1))
	link.cut.Store(true)
	if _, err := f.takeAt(0, lost); !errors.Is(err, problem.Unavailable) {
		t.Errorf("during the cut: %v", err)
	}
	time.Sleep(3 * peerTimeout)
	wait(link)
	crash()
	synctest.Wait()

	link.cut.Store(false)
	s.quota = newQuota(f, quota)
	s.quota.readSpares(dir)
	for i := range 6 {
		n, _ := f.takeAt(i%3, quota)
		lost -= n
	}
	return lost
}

func TestACrashDoesNotCostTheCreditOfRepliesThatNeverCame(t *testing.T) {
	for _, delays := range []bool{false, true} {
		synctest.Test(t, func(t *testing.T) {
			lost := lostByCrash(t, delays, func(link *faultyLink) {
				link.cut.Store(false)
				close(link.mended)
				time.Sleep(3 * peerTimeout)
				calls := link.calls.Load()
				if time.Sleep(time.Minute); link.calls.Load() != calls {
					t.Error("a query is repeated after its answer")
				}
			})
			if lost < 0 || lost >= slotSize {
				t.Errorf("delayed queries %t: the account lost %d tokens", delays, lost)
			}
		})
	}
}

func TestKnownIssueACrashWhileRepliesAreCutOffCostsThePeersCredit(t *testing.T) {
	known.Simulate(t, func(t *testing.T) {
		lost := lostByCrash(t, false, func(*faultyLink) {})
		known.Issue(t, lost >= slotSize, "the account lost %d tokens", lost)
	})
}
