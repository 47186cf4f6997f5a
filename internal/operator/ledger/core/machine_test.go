package core

import (
	"crypto/rand"
	"testing"
)

func TestASpenderCountsNoBallotOfAnEarlierMachineOrATwin(t *testing.T) {
	seen := Sighting{Run: 1, Mark: 2<<generationShift | 50, Replacement: 7}
	for voter, want := range map[Machine]bool{{2, 7}: true, {3, 8}: true, {3, 0}: true, {2, 8}: false, {2, 0}: false, {1, 7}: false, {}: false} {
		ballot := Ballot{Runs: Runs{9}, Mark: Mark(voter.Generation)<<generationShift | 60, Replacement: voter.Replacement}
		next, counts := seen.After(0, &ballot, Machine{})
		if counts != want || !counts && next != seen || counts && next.machine() != voter {
			t.Errorf("a ballot of %v counts: %v, and leaves %v", voter, counts, next)
		}
	}
}

func TestAReplyWithoutIDsHasTheLastReleasesVersion(t *testing.T) {
	reply := Reply{Machine: Machine{2, 5}, Extract: Extract{Facts: someFacts}}
	with := reply.Append(nil)
	reply.DropIDs()
	if without := reply.Append(nil); with[0] != 9 || without[0] != 1 || len(with)-len(without) != 4*4+3*4 {
		t.Errorf("with IDs %x, and without %x", with, without)
	}
}

func TestAMissedGenerationIsDamageOnlyInAShardOfThree(t *testing.T) {
	for shape, want := range map[Shape]Health{Three: Damaged, Five: Undiagnosed} {
		r := New(Config{Shape: shape, Rand: rand.Reader})
		r.Start(State{Facts: Facts{Shape: shape, Marks: [MaxReplicas]Mark{5}}})
		r.Show(ShowingTo(shape, 0, [MaxReplicas]Sighting{{1, 5, 0, 0}, {2, 1<<generationShift | 1, 7, 0}}))
		if got := r.State().Machines[1]; r.Health() != want || got != (Machine{1, 7}) {
			t.Errorf("of %d: the disk is %v, and knows %v", shape.Replicas(), r.Health(), got)
		}
	}
}
