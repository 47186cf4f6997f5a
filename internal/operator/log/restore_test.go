package log

import (
	"net/http"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"larchmere.example/blindlot/internal/operator/log/consensus"
	"larchmere.example/blindlot/internal/operator/log/wal"
	"larchmere.example/blindlot/internal/server/mtls"
	"larchmere.example/blindlot/internal/testkit/mtlstest"
	"larchmere.example/blindlot/internal/testkit/simhost"
)

// agedBackup gives the log a snapshot and several terms. It archives the log, stops it, and backs up replica 2.
func (c *cluster) agedBackup() (archive string, putBack func()) {
	for range 2 {
		c.add(2)
		c.audit(0, 1, 2)
		_, leader := c.lead()
		c.stop(leader)
		c.start(leader)
	}
	c.compact()
	c.add(1)
	c.audit(0, 1, 2)
	archive = c.t.TempDir()
	c.pull(archive)
	c.stop(0, 1, 2)
	return archive, c.backup(2)
}

// outlast acknowledges entries, and then starts every replica again, one of them on an old disk.
func (c *cluster) outlast(putBack func()) {
	c.start(0, 1, 2)
	c.add(3)
	c.audit(0, 1, 2)
	c.stop(0, 1, 2)
	putBack()
	c.start(0, 1, 2)
	c.audit(0, 1, 2)
	c.add(1)
	c.audit(0, 1, 2)
}

func TestADiskFromBeforeARestoreCountsAsEmpty(t *testing.T) {
	simhost.Run(t, func(t *testing.T) {
		c := startCluster(t)
		for _, emptied := range []int{3, 1} {
			archive, putBack := c.agedBackup()
			for i := range emptied {
				c.wipe(i)
			}
			ok(t, c.restore(0, archive))
			c.outlast(putBack)
		}
	})
}

// rewrite changes a stopped replica's Raft file.
func (c *cluster) rewrite(replica int, change func(*consensus.Disk)) {
	ok(c.t, withDisk(c.configs[replica], func(file *wal.File, d consensus.Disk) error {
		change(&d)
		return file.Write(d)
	}))
}

// Release 04e153e counts terms from 1 in a new log, and from 2 again after a restore.
func TestADiskFromBeforeAnUnmarkedRestoreCountsAsEmpty(t *testing.T) {
	simhost.Run(t, func(t *testing.T) {
		c := startCluster(t)
		unmark := func(d *consensus.Disk) {
			low := func(term uint64) *uint64 { return new(max(term%(1<<32), 2)) }
			d.Term, d.Snapshot.Metadata.Term = *low(d.Term), low(d.Snapshot.GetMetadata().GetTerm())
			for _, e := range d.Entries {
				e.Term = low(e.GetTerm())
			}
		}
		archive, _ := c.agedBackup()
		c.rewrite(2, unmark)
		putBack := c.backup(2)
		for i := range 3 {
			c.wipe(i)
		}
		ok(t, c.restore(0, archive))
		c.rewrite(0, unmark)
		c.outlast(putBack)
	})
}

func TestALogThatRunsIsNotRestored(t *testing.T) {
	simhost.Run(t, func(t *testing.T) {
		c, archive := startCluster(t), t.TempDir()
		c.add(1)
		c.audit(0, 1, 2)
		c.pull(archive)
		c.stop(0)
		c.wipe(0)
		c.add(1)
		eventually(t, "the restore names a replica that runs", func() bool {
			c.wipe(0)
			err := c.restore(0, archive)
			return err != nil && strings.Contains(err.Error(), "still carries the log")
		})
	})
}

func TestARestoreThatTheLogHasOutrunErasesNothing(t *testing.T) {
	simhost.Run(t, func(t *testing.T) {
		c, archive := startCluster(t), t.TempDir()
		c.add(1)
		c.audit(0, 1, 2)
		c.pull(archive)
		c.stop(0, 1, 2)
		c.wipe(0)
		ok(t, c.restore(0, archive))
		putBack := c.backup(0)
		c.wipe(0)
		c.start(0, 1, 2)
		c.add(5)
		c.audit(0, 1, 2)

		c.stop(0)
		putBack()
		c.start(0)
		time.Sleep(time.Second)
		c.add(1)
		c.audit(1, 2)
		var status int
		eventually(t, "the restored replica answers", func() bool {
			status, _, _ = c.get(0, "/log/checkpoint")
			return status != 0
		})
		if status != http.StatusServiceUnavailable {
			t.Errorf("the restored replica answers %d", status)
		}
	})
}

func TestADiskOfThreeCountsAsEmptyAmongFive(t *testing.T) {
	simhost.Run(t, func(t *testing.T) {
		c, archive := newClusterOf(t, 5), t.TempDir()
		five := slices.Clone(c.configs)
		useThree := func() {
			for i := range 3 {
				c.configs[i].Peers = five[i].Peers[:3]
			}
		}
		useThree()
		for i := range 5 {
			if c.wipe(i); i < 3 {
				ok(t, Create(c.configs[i]))
			}
		}
		c.start(0, 1, 2)
		c.add(3)
		c.stop(0, 1, 2)

		// Five configs and no restore are a mistake, which loses nothing.
		copy(c.configs, five)
		c.start(0, 1, 2, 3, 4)
		eventually(t, "it finds no log", func() bool { return strings.Contains(c.status(0).Problem, "the data folder is empty") })
		c.stop(0, 1, 2, 3, 4)
		useThree()
		c.start(0, 1, 2)
		c.pull(archive)
		c.stop(0, 1, 2)

		copy(c.configs, five)
		ok(t, c.restore(4, archive))
		c.start(0, 1, 2, 3, 4)
		c.add(1)
		c.audit(0, 1, 2, 3, 4)
	})
}

func TestADiskOfFiveCountsAsEmptyAmongThree(t *testing.T) {
	simhost.Run(t, func(t *testing.T) {
		c, archive := newClusterOf(t, 5), t.TempDir()
		c.start(0, 1, 2, 3, 4)
		c.add(3)
		c.pull(archive)
		c.stop(0, 1, 2, 3, 4)

		for i := range 3 {
			c.configs[i].Peers = c.configs[i].Peers[:3]
		}
		c.wipe(0)
		ok(t, c.restore(0, archive))
		c.start(0, 1, 2)
		c.add(1)
		c.audit(0, 1, 2)
	})
}

// Its peers may have been restored meanwhile, and a witness that took its entry would then be on a dead branch.
func TestALeaderThatWasPausedOffersNoEntryBeforeItsPeersAgree(t *testing.T) {
	simhost.Run(t, func(t *testing.T) {
		c := startCluster(t)
		c.add(3)
		eventually(t, "every witness has cosigned", func() bool {
			return !slices.ContainsFunc(c.witnesses, func(w *mockWitness) bool { return w.size() < 3 })
		})
		var asked atomic.Int64
		woken := make(chan struct{})
		for _, w := range c.witnesses {
			w.set(func(rw http.ResponseWriter, r *http.Request) {
				asked.Add(1)
				select {
				case <-woken:
				case <-r.Context().Done():
				}
				refuse(rw, r)
			})
		}
		var appending sync.WaitGroup
		var paused Term
		var leader int
		eventually(t, "a leader offers a fourth entry", func() bool {
			if leading, i := c.lead(); leading != paused {
				paused, leader = leading, i
				appending.Go(func() { leading.Append(simhost.Context(t), [][]byte{[]byte("committed before the pause")}, nil) })
			}
			return paused.Size() == 4 && asked.Load() >= int64(len(c.witnesses))
		})
		c.stop((leader+1)%3, (leader+2)%3)
		paused.(*term).looked.Store(new(time.Now().Add(-time.Minute)))
		for _, w := range c.witnesses {
			w.set(nil)
		}
		close(woken)
		appending.Wait()
		for i, w := range c.witnesses {
			if w.size() != 3 {
				t.Errorf("witness %d has cosigned %d entries", i, w.size())
			}
		}
	})
}

func TestARefusedHandshakeIsNotTakenForALogThatIsDown(t *testing.T) {
	simhost.Run(t, func(t *testing.T) {
		c := startCluster(t)
		c.stop(0)
		stranger := c.configs[0]
		stranger.TLS = mtlstest.New(t).Files(mtls.Log, stranger.Name)
		if err := checkLogIsDown(simhost.Context(t), stranger); err == nil || !strings.Contains(err.Error(), "runs, and cannot be asked") {
			t.Errorf("beside replicas that refuse it: %v", err)
		}
		c.stop(1, 2)
		ok(t, checkLogIsDown(simhost.Context(t), stranger))
		time.Sleep(2 * time.Hour)
		if err := checkLogIsDown(simhost.Context(t), stranger); err == nil || !strings.Contains(err.Error(), "has expired") {
			t.Errorf("with an expired certificate: %v", err)
		}
	})
}
