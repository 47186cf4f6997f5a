package core

import "testing"

func TestASpenderCountsNoBallotOfAnEarlierMachineOrATwin(t *testing.T) {
	seen := Sighting{Run: 1, Mark: 2<<generationShift | 50, Replacement: 7}
	for voter, want := range map[Machine]bool{{2, 7}: true, {3, 8}: true, {3, 0}: true, {2, 8}: false, {2, 0}: false, {1, 7}: false, {}: false} {
		ballot := Ballot{Runs: Runs{9}, Mark: Mark(voter.Generation)<<generationShift | 60, Replacement: voter.Replacement}
		next, counts := seen.After(0, &ballot)
		if counts != want || !counts && next != seen || counts && next.machine() != voter {
			t.Errorf("a ballot of %v counts: %v, and leaves %v", voter, counts, next)
		}
	}
}

func TestAReplyWithoutIDsHasTheLastReleasesVersion(t *testing.T) {
	reply := Reply{Machine: Machine{2, 5}, Extract: Extract{Facts: someFacts}}
	with := reply.Append(nil)
	reply.DropIDs()
	if without := reply.Append(nil); with[0] != 9 || without[0] != 1 || len(with)-len(without) != 4*4 {
		t.Errorf("with IDs %x, and without %x", with, without)
	}
}
