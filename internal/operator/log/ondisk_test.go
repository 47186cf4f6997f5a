package log

import (
	"fmt"
	"testing"

	pb "go.etcd.io/raft/v3/raftpb"

	"larchmere.example/blindlot/internal/operator/log/consensus"
	"larchmere.example/blindlot/internal/testkit/simhost"
)

// outrankByLostDisk has the log grow from 3 entries to 6, and then gives replica 0 a disk with 3, a tail and a higher term. Most replicas
// make such a disk if they go through many elections and then back to backups. No signed entry is lost by that, so nobody notices.
func (c *cluster) outrankByLostDisk(tail int, all ...int) {
	c.add(3)
	c.audit(all...)
	c.stop(all...)
	putBack := c.backup(0)
	c.start(all...)
	c.add(2)
	c.compact()
	c.add(1)
	c.audit(all...)
	c.stop(all...)
	putBack()
	c.raiseTerm(0, 1000)
	c.addTail(0, tail)
	c.start(all[:min(len(all), 4)]...) // so that none can join Raft without that disk's report
}

// raiseTerm makes a stopped replica's disk look as after so many more elections.
func (c *cluster) raiseTerm(replica int, elections uint64) {
	c.rewrite(replica, func(d *consensus.Disk) {
		d.Term += elections
		d.Entries = append(d.Entries, &pb.Entry{Term: new(d.Term), Index: new(d.Entries[len(d.Entries)-1].GetIndex() + 1)})
	})
}

func TestALostDiskOutranksNoEntriesThatWitnessesKeep(t *testing.T) {
	simhost.Run(t, func(t *testing.T) {
		c, _ := startWithKeepers(t)
		c.outrankByLostDisk(0, 0, 1, 2)
		c.wantAllKept()
	})
}

func TestALostDiskOutranksNoEntriesThatNoWitnessKeeps(t *testing.T) {
	for tail, all := range map[int][]int{0: {0, 1, 2}, 3: {0, 1, 2}, 4: {0, 1, 2, 3, 4}} {
		t.Run(fmt.Sprint(len(all), " replicas and a tail of ", tail), func(t *testing.T) {
			simhost.Run(t, func(t *testing.T) {
				c := newClusterOf(t, len(all))
				c.start(all...)
				c.outrankByLostDisk(tail, all...)
				c.wantAllKept()
			})
		})
	}
}

func TestALostDiskWithTheOnlyCopyBringsItsEntriesBack(t *testing.T) {
	simhost.Run(t, func(t *testing.T) {
		c := startCluster(t)
		c.add(3)
		putBack := c.loseTwoDisks(2, 0)
		eventually(t, "the log has a leader without the entries", func() bool { return c.status(0).Size == 3 && c.status(1).Size == 3 })
		c.stop(0)
		putBack()
		c.start(0)
		c.wantAllKept()
	})
}
