package log

import (
	"bytes"
	"errors"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"larchmere.example/blindlot/internal/base/config"
	"larchmere.example/blindlot/internal/operator/log/consensus"
	"larchmere.example/blindlot/internal/testkit/mtlstest"
	"larchmere.example/blindlot/internal/testkit/simhost"
)

// backup copies a stopped replica's disk, and returns how to put it back.
func (c *cluster) backup(i int) (restore func()) {
	saved := c.t.TempDir()
	ok(c.t, os.CopyFS(saved, os.DirFS(c.dir(i))))
	return func() {
		c.wipe(i)
		ok(c.t, os.CopyFS(c.dir(i), os.DirFS(saved)))
	}
}

func (c *cluster) wipe(i int) { ok(c.t, os.RemoveAll(c.dir(i))) }

// compact makes every running replica take a snapshot.
func (c *cluster) compact() {
	for i := range compactBytes>>19 + 1 {
		eventually(c.t, "the state is rewritten", func() bool {
			term, _ := c.lead()
			return term.Append(simhost.Context(c.t), nil, bytes.Repeat([]byte{byte(i)}, 1<<19)) == nil
		})
	}
}

func flipBit(t *testing.T, path string, share float64) (sound []byte) {
	sound, err := os.ReadFile(path)
	ok(t, err)
	flipped := bytes.Clone(sound)
	flipped[int(share*float64(len(sound)-1))] ^= 4
	ok(t, os.WriteFile(path, flipped, 0o600))
	return sound
}

func TestAnEmptyDiskRefills(t *testing.T) {
	simhost.Run(t, func(t *testing.T) {
		c := startCluster(t)
		c.add(1000)
		c.compact()
		c.add(10)
		_, leader := c.lead()
		follower := (leader + 1) % 3
		c.audit(follower)
		c.stop(follower)
		c.wipe(follower)
		c.start(follower)
		eventually(t, "it has refilled", func() bool { return c.status(follower).Cosigned == 1010 })
		c.stop(leader, (leader+2)%3)
		c.audit(follower)
	})
}

// The entries are on two disks. One of those comes back old, beside the replica
// that never had them, and together they are a majority.
func TestAnOldDiskAndALaggardElectNobody(t *testing.T) {
	simhost.Run(t, func(t *testing.T) {
		c := startCluster(t)
		c.add(5)
		c.audit(0, 1, 2)
		c.stop(0, 1, 2)
		restore := c.backup(1)
		c.start(0, 1, 2)
		c.add(1)
		c.audit(0, 1, 2)
		c.stop(2)
		c.add(5)
		c.stop(0, 1)
		restore()

		c.start(1, 2)
		eventually(t, "it says whom it waits for", func() bool { return c.status(1).Problem == "waiting to hear from log-0" })
		time.Sleep(2 * time.Second)
		for _, i := range []int{1, 2} {
			if status, _, _ := c.get(i, "/log/checkpoint"); status != http.StatusServiceUnavailable || c.status(i).Leader != "" {
				t.Fatalf("replica %d answers %d, and has status %+v", i, status, c.status(i))
			}
		}
		c.start(0)
		c.add(1)
		c.audit(0, 1, 2)
	})
}

func TestEmptyFoldersAreNoNewLog(t *testing.T) {
	simhost.Run(t, func(t *testing.T) {
		c := newCluster(t)
		for i := range c.configs {
			c.wipe(i)
		}
		c.start(0, 1, 2)
		eventually(t, "it says what is missing", func() bool { return strings.Contains(c.status(0).Problem, "must be created") })
		time.Sleep(2 * time.Second)
		if s := c.status(0); s.Leader != "" || s.Term != 0 {
			t.Errorf("status %+v", s)
		}
	})
}

// wantStopped checks that the leader says why it does not go on, and that no App is there to add to the log.
func (c *cluster) wantStopped(size uint64, why string) {
	c.t.Helper()
	eventually(c.t, "the leader reports it", func() bool {
		return slices.ContainsFunc([]int{0, 1, 2}, func(i int) bool {
			s := c.status(i)
			return s.Size == size && len(s.Witnesses) > 0 && strings.Contains(s.Witnesses[0].Error, why)
		})
	})
	time.Sleep(500 * time.Millisecond)
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.term != nil {
		c.t.Errorf("the App leads, with %d entries", c.term.Size())
	}
}

// This is beyond what the replicas can repair, but the key must sign no fork.
func TestThreeOldDisksStopTheLog(t *testing.T) {
	simhost.Run(t, func(t *testing.T) {
		c := startCluster(t)
		c.add(5)
		c.audit(0, 1, 2)
		c.stop(0, 1, 2)
		restores := []func(){c.backup(0), c.backup(1), c.backup(2)}
		c.start(0, 1, 2)
		c.add(1)
		eventually(t, "all witnesses have it", func() (all bool) {
			for _, w := range c.witnesses {
				if w.size() != 6 {
					return false
				}
			}
			return true
		})
		_, holder := c.lead()
		c.stop(0, 1, 2)
		restoreGood := c.backup(holder)
		for _, restore := range restores {
			restore()
		}
		c.start(0, 1, 2)
		c.wantStopped(5, "seen 6 entries")

		// One good copy brings it back.
		c.stop(0, 1, 2)
		restoreGood()
		c.wipe((holder + 1) % 3)
		c.wipe((holder + 2) % 3)
		c.start(0, 1, 2)
		c.add(1)
		c.audit(0, 1, 2)
	})
}

func TestAFlippedBitInATileIsRepaired(t *testing.T) {
	simhost.Run(t, func(t *testing.T) {
		c := startCluster(t)
		c.add(200)
		eventually(t, "the laggard has a size to prove from", func() bool { return c.witnesses[0].size() == 200 })
		var refused atomic.Int64
		c.witnesses[0].set(func(w http.ResponseWriter, r *http.Request) { refused.Add(1); refuse(w, r) })
		c.add(600)
		c.audit(0, 1, 2)
		_, leader := c.lead()

		// The laggard's proof needs this tile.
		hashes := filepath.Join(c.dir(leader), "tile/0/000")
		sound := flipBit(t, hashes, 0.78)
		underWay := refused.Load() + 1
		eventually(t, "no proof from before is under way", func() bool { return refused.Load() > underWay })
		c.witnesses[0].set(nil)
		eventually(t, "the laggard is up to date", func() bool { return c.witnesses[0].size() == 800 })
		repaired := func(path string) func() bool {
			return func() bool { now, _ := os.ReadFile(path); return bytes.Equal(now, sound) }
		}
		eventually(t, "the proof has repaired the tile", repaired(hashes))

		flipBit(t, filepath.Join(c.dir(leader), "tile/entries/001"), 0.5)
		ok(t, os.Remove(filepath.Join(c.dir(leader), "tile/0/002")))
		c.audit(leader)

		// Nobody reads this one.
		c.compact()
		c.stop(leader)
		bundle := filepath.Join(c.dir(leader), "tile/entries/002")
		sound = flipBit(t, bundle, 0)
		c.start(leader)
		eventually(t, "the scrub has repaired the bundle", repaired(bundle))

		for i := range c.configs {
			flipBit(t, filepath.Join(c.dir(i), "tile/entries/000"), 1)
		}
		if status, _, _ := c.get(0, "/log/tile/entries/000"); status != http.StatusServiceUnavailable {
			t.Errorf("with no sound copy anywhere, the status is %d", status)
		}
	})
}

func TestAFlippedBitInTheRaftFileIsRepaired(t *testing.T) {
	simhost.Run(t, func(t *testing.T) {
		c := startCluster(t)
		for _, share := range []float64{0, 0.4, 1} {
			c.add(130)
			c.audit(0, 1, 2)
			_, leader := c.lead()
			c.stop(0, 1, 2)
			flipBit(t, filepath.Join(c.dir(leader), "raft"), share)
			c.start(0, 1, 2)
			c.add(1)
			c.audit(0, 1, 2)
		}
	})
}

func TestAFailedWriteStopsTheReplica(t *testing.T) {
	simhost.Run(t, func(t *testing.T) {
		c := startCluster(t)
		c.add(1)
		_, leader := c.lead()
		ok(t, os.WriteFile(filepath.Join(c.dir(leader), "tile"), nil, 0o600)) // where a folder must go
		c.add(300)
		p := c.running[leader]
		if <-p.done; p.err == nil {
			t.Fatal("the replica stopped without an error")
		}
		ok(t, os.Remove(filepath.Join(c.dir(leader), "tile")))
		c.start(leader)
		c.audit(0, 1, 2)
	})
}

func TestAReplacedMachineIsRefused(t *testing.T) {
	simhost.Run(t, func(t *testing.T) {
		c := startCluster(t)
		c.add(300)
		c.audit(0, 1, 2)
		c.stop(0)
		old := c.configs[0]
		c.configs[0].Generation, c.configs[0].DataDir = 1, config.Path(t.TempDir())
		c.start(0)
		c.audit(0)

		// The old machine returns elsewhere, and cannot displace the new one.
		elsewhere := old
		elsewhere.Listen = mtlstest.FreeAddr(t)
		zombie := c.run(elsewhere, 0)
		c.stop(1)
		c.add(1)
		c.audit(0, 2)
		zombie.cancel()
		<-zombie.done

		// A peer that lost its disk learns the generation again from the others.
		c.wipe(1)
		c.start(1)
		c.audit(1)
		c.stop(0, 2)
		zombie = c.run(old, 0)
		if <-zombie.done; !errors.Is(zombie.err, consensus.ErrReplaced) {
			t.Errorf("the old machine stopped with %v", zombie.err)
		}
	})
}

func TestRewrittenStateDoesNotGrowTheDisk(t *testing.T) {
	simhost.Run(t, func(t *testing.T) {
		c := startCluster(t)
		c.compact()
		c.compact()
		_, leader := c.lead()
		info, err := os.Stat(filepath.Join(c.dir(leader), "raft"))
		ok(t, err)
		if info.Size() > compactBytes+2<<20 {
			t.Errorf("the Raft file has %d bytes", info.Size())
		}
	})
}

// changeEntries makes a stopped replica's file hold other entries than those that it was sent.
func (c *cluster) changeEntries(replica int) {
	c.rewrite(replica, func(d *consensus.Disk) {
		for _, e := range d.Entries {
			e.Data = bytes.ReplaceAll(e.GetData(), c.acked[0], bytes.ToLower(c.acked[0]))
		}
	})
}

// So ends a disk on which release 04e153e has joined two lives of the log.
func TestAReplicaWithAnotherTreeRefills(t *testing.T) {
	simhost.Run(t, func(t *testing.T) {
		c := startCluster(t)
		c.add(300)
		c.audit(0, 1, 2)
		c.stop(2)
		c.changeEntries(2)
		c.start(2)
		c.audit(0, 1, 2)
		c.stop(0)
		c.add(1)
		c.audit(1, 2)
	})
}

func TestReplicasThatAllHaveAnotherTreeKeepTheirDisks(t *testing.T) {
	simhost.Run(t, func(t *testing.T) {
		c := startCluster(t)
		c.add(3)
		c.audit(0, 1, 2)
		c.stop(0, 1, 2)
		for i := range 3 {
			c.changeEntries(i)
		}
		c.start(0, 1, 2)
		eventually(t, "a replica stops", func() bool {
			return slices.ContainsFunc(c.running, func(p *process) bool {
				select {
				case <-p.done:
					return true
				default:
					return false
				}
			})
		})
		for i, p := range c.running {
			p.cancel()
			<-p.done
			c.running[i] = nil
			c.rewrite(i, func(d *consensus.Disk) {
				if len(d.Entries) == 0 {
					t.Errorf("replica %d has given up its disk", i)
				}
			})
		}
	})
}
