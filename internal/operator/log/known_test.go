package log

import (
	"slices"
	"testing"
	"time"

	"larchmere.example/blindlot/internal/operator/log/merkle"
	"larchmere.example/blindlot/internal/server/serve"
	"larchmere.example/blindlot/internal/testkit/known"
)

// The test plays an old leader of five replicas, whose request to a witness was already on its way when the machine or
// the network stopped, and arrives after the restore. journal/lost-data-that-stays.md says why this is left.
func TestKnownIssueARequestFromBeforeARestoreStrandsALateWitness(t *testing.T) {
	c, archive := startArchived(t, 3)
	c.expectFork()
	c.stop(0, 1, 2)
	c.wipe(0)
	ok(t, c.restore(0, archive))
	restored, late := c.acked, c.witnesses[6]
	late.set(refuse)
	c.start(0, 1, 2)
	c.add(1)
	c.stop(0, 1, 2)
	late.set(nil)
	n, err := newNotary(c.configs[1], serve.NewEnv("paused"))
	ok(t, err)
	defer n.client.CloseIdleConnections()
	n.tryAll(t.Context(), n.sign(loneStore(t.TempDir()), merkle.Tree{}.With(append(slices.Clone(restored), []byte("committed before the pause"))), 0))
	if late.size() == 3 {
		t.Fatal("the witness refused the old leader: make this an ordinary test")
	}
	t.Skip("expected to fail: a witness that the restored log's first entry had not reached is on the old leader's branch for good")
}

// Two disks that went back to backups would look the same, so only the witnesses can tell: see journal/fresh-checkpoints.md.
func TestKnownIssueTwoRestartsWithoutWitnessesLeaveASoundLogUnready(t *testing.T) {
	c := startCluster(t)
	c.add(1)
	c.awaitLive()
	for _, w := range c.witnesses {
		w.set(refuse)
	}
	_, leader := c.lead()
	c.stop(leader, (leader+1)%3)
	c.start(leader, (leader+1)%3)
	c.audit(0, 1, 2)
	time.Sleep(4 * firstReclaim) // a leader that could confirm the log would have by now
	err := c.running[0].env.Readiness()
	known.Issue(t, err != nil, "a replica with every entry is not ready: %v", err)
}
