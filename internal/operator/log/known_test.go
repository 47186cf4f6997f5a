package log

import (
	"slices"
	"testing"

	pb "go.etcd.io/raft/v3/raftpb"

	"larchmere.example/blindlot/internal/operator/log/consensus"
	"larchmere.example/blindlot/internal/operator/log/merkle"
	"larchmere.example/blindlot/internal/server/serve"
)

// outrankByLostDisk has the log grow from 3 entries to 6, and then gives replica 0 a disk with 3 and a higher term. Two replicas
// make such a disk if they go through many elections and then back to backups. No signed entry is lost by that, so nobody notices.
func (c *cluster) outrankByLostDisk() {
	c.add(3)
	c.audit(0, 1, 2)
	c.stop(0, 1, 2)
	putBack := c.backup(0)
	c.start(0, 1, 2)
	c.add(2)
	c.compact()
	c.add(1)
	c.audit(0, 1, 2)
	c.stop(0, 1, 2)
	putBack()
	c.raiseTerm(0, 1000)
	c.start(0, 1, 2)
}

// raiseTerm makes a stopped replica's disk look as after so many more elections.
func (c *cluster) raiseTerm(replica int, elections uint64) {
	c.rewrite(replica, func(d *consensus.Disk) {
		d.Term += elections
		d.Entries = append(d.Entries, &pb.Entry{Term: new(d.Term), Index: new(d.Entries[len(d.Entries)-1].GetIndex() + 1)})
	})
}

func TestEntriesThatALostDiskOutranksComeBackFromTheWitnesses(t *testing.T) {
	c, _ := startWithKeepers(t)
	c.outrankByLostDisk()
	c.wantAllKept()
}

func TestKnownIssueALostDiskOutranksEntriesThatNoWitnessKeeps(t *testing.T) {
	c := startCluster(t)
	c.outrankByLostDisk()
	var s Status
	eventually(t, "a sound replica has as many entries as the lost disk's", func() bool {
		s = c.status(1)
		return s.Leader != "" && s.Size >= 3 && s.Size == c.status(0).Size
	})
	if s.Size > 3 {
		t.Fatal("the entries are kept: make this an ordinary test")
	}
	t.Skipf("expected to fail: the log holds %d of 6 acknowledged entries, and stops until it is restored", s.Size)
}

// The test plays an old leader of five replicas, which was paused through the restore with an entry that it had committed.
func TestKnownIssueALeaderFromBeforeARestoreStrandsALateWitness(t *testing.T) {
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
