package log

import (
	"testing"
	"time"

	"larchmere.example/blindlot/internal/testkit/known"
	"larchmere.example/blindlot/internal/testkit/simhost"
)

// Two disks that went back to backups would look the same, so only the witnesses can tell: see journal/fresh-checkpoints.md.
func TestKnownIssueTwoRestartsWithoutWitnessesLeaveASoundLogUnready(t *testing.T) {
	simhost.Run(t, func(t *testing.T) {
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
	})
}
