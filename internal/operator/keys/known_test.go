package keys

import (
	"testing"

	"larchmere.example/blindlot/internal/testkit/known"
)

func TestKnownIssueNoKeyRotatesWhileHalfOfTheMachinesAreDown(t *testing.T) {
	s := newSite(t, "abab")
	s.start(0, 1, 2, 3)
	listed := s.publish(s.fresh(nil, 1)...)
	s.machines[2].stop()
	s.machines[3].stop()
	var next []Public
	s.eventually("both machines that run store the next key", func() bool {
		next = s.Fresh(listed, 1)
		s.Coordinator.mu.Lock()
		defer s.Coordinator.mu.Unlock()
		return next != nil || s.proposal != nil && len(s.proposal.names) == 1 && s.census(s.proposal.names[0]).Holders == 2
	})
	known.Issue(t, next == nil && s.Fresh(listed, 1) == nil, "the next key is stored in two zones, and by all that run, and is not offered")
}

func TestKnownIssueAnEndedKeyStaysOnAHungDisk(t *testing.T) {
	s := newSite(t, "ab")
	s.start(0, 1)
	keys, sound, hung := s.fresh(nil, 2), s.machines[0], s.machines[1]
	hung.ring.folder.writing <- struct{}{} // as a write that never returns
	s.publish(keys[1])
	s.eventually("both machines have ended the first key", func() bool {
		_, held := hung.ring.Keys().Get(keys[0].Name())
		return !held && !sound.stores(keys[0])
	})
	known.Issue(t, hung.stores(keys[0]), "the ended key's secret can still be read from the hung disk")
}
