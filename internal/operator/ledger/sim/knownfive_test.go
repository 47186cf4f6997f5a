package sim

import (
	"fmt"
	"strings"
	"testing"

	"larchmere.example/blindlot/internal/testkit/known"
)

// Replicas 0 and 1 are old, and a late spender reaches one before the other has restarted.
// Replica 2, which has all that they lost, is only down.
func TestKnownIssueTwoOldDisksVoidAShardOfFiveWhileAThirdReplicaIsDown(t *testing.T) {
	w := fiveInService(t, 0)
	a, b := w.machines[0], w.machines[1]
	away := w.goBackUnseenOfFive(2)
	w.revive(a, b)
	w.vote(a, b)
	w.pass(1000, func() {})
	a.process.show(away)
	w.pass(2000, func() {})
	b.retire()
	w.pass(400, func() {})
	w.revive(b)
	w.pass(2000, func() {})
	b.process.show(away)
	w.pass(4000, func() {})
	known.Issue(t, w.voids > 0 && strings.Contains(fmt.Sprint(w.failure), falseAlarm), "%d voids: %v", w.voids, w.failure)
}
