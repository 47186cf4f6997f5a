package log

import (
	"bytes"
	"context"
	"errors"
	"io"
	"net/http"
	"slices"
	"sync/atomic"
	"testing"

	"larchmere.example/blindlot/internal/operator/log/merkle"
	"larchmere.example/blindlot/internal/testkit/simhost"
)

// unsettled is the settler of a sender that has no cosigned checkpoint.
func unsettled(context.Context) (settlement, error) { return settlement{}, nil }

// cosignAside has some witnesses cosign the acknowledged entries and more, which commas part, as a leader that then dies does.
func (c *cluster) cosignAside(entry string, from, to int) {
	n, err := newNotary(c.configs[0], simhost.NewEnv(c.t, "dead"))
	ok(c.t, err)
	defer n.client.CloseIdleConnections()
	n.witnesses = n.witnesses[from:to]
	req := n.sign(loneStore(c.t.TempDir()), merkle.Tree{}.With(append(slices.Clone(c.acked), bytes.Split([]byte(entry), []byte(", "))...)), int64(len(c.acked)), unsettled)
	eventually(c.t, "they have cosigned "+entry, func() bool {
		_, refusals := n.tryAll(simhost.Context(c.t), req)
		return errors.Join(refusals...) == nil
	})
}

func (c *cluster) expectFork() {
	for _, w := range c.witnesses {
		w.mu.Lock()
		w.expectsFork = true
		w.mu.Unlock()
	}
}

// Two witnesses come back with an entry that the log lost long ago. The other five have cosigned the tail, and show nothing.
func TestABranchThatCanGetNoQuorumIsGivenUp(t *testing.T) {
	simhost.Run(t, func(t *testing.T) {
		var watching, offered atomic.Bool
		c, _ := startWithKeepers(t, func(keeper int, next http.Handler) http.Handler {
			return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
				if keeper >= 2 && r.Method == http.MethodGet {
					http.NotFound(w, r)
					return
				}
				body, _ := io.ReadAll(r.Body)
				r.Body = io.NopCloser(bytes.NewReader(body))
				if next.ServeHTTP(w, r); watching.Load() && bytes.Contains(body, []byte(testOrigin+"\n2\n")) {
					offered.Store(true)
				}
			})
		})
		c.expectFork()
		c.add(1)
		c.audit(0, 1, 2)
		c.stop(0, 1, 2)
		c.cosignAside("lost", 0, 2)
		c.cosignAside("never committed", 2, 7)
		c.addSharedTail()
		c.acked = append(c.acked, []byte("never committed"))

		// The survey has its quorum only once this one answers, which it does after the leader has chosen the dead branch.
		c.witnesses[6].set(refuse)
		watching.Store(true)
		c.start(0, 1, 2)
		eventually(t, "the leader has offered the dead branch", offered.Load)
		c.witnesses[6].set(nil)
		c.audit(0, 1, 2)
	})
}

func TestALongerDeadBranchHidesNoEntryThatAQuorumKeeps(t *testing.T) {
	simhost.Run(t, func(t *testing.T) {
		c, _ := startWithKeepers(t)
		c.expectFork()
		c.add(1)
		c.audit(0, 1, 2)
		c.stop(0, 1, 2)
		c.cosignAside("dead, and longer", 0, 2)
		c.cosignAside("kept", 2, 7)
		c.acked = append(c.acked, []byte("kept"))
		c.start(0, 1, 2)
		c.wantAllKept()
	})
}

// The survivor holds the same bytes, and the witnesses give the same answers, as in
// TestKnownIssueATailIsSignedIfNoWitnessShowsWhatWasLost. Here only signing the tail saves the log.
func TestATailThatWitnessesCosignedOutlivesTwoDisks(t *testing.T) {
	simhost.Run(t, func(t *testing.T) {
		c := startCluster(t)
		c.add(1)
		c.audit(0, 1, 2)
		c.stop(0, 1, 2)
		c.addTail(2, 1)
		c.cosignAside("never committed", 0, 7)
		c.acked = append(c.acked, []byte("never committed"))
		c.wipe(0)
		c.wipe(1)
		c.start(0, 1, 2)
		c.audit(0, 1, 2)
	})
}
