package log

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"larchmere.example/blindlot/internal/testkit/simhost"
	"larchmere.example/blindlot/internal/verify/tiles"
)

// A counter's state is the number of entries that it has seen.
type counter uint64

func (c *counter) Visit(index uint64, _ []byte) { *c = counter(index + 1) }
func (c *counter) State() ([]byte, error)       { return fmt.Append(nil, uint64(*c)), nil }

func (c *cluster) pull(dir string) *Archive {
	c.t.Helper()
	c.audit(0)
	a, err := OpenArchive(dir)
	ok(c.t, err)
	ok(c.t, a.Take(simhost.Context(c.t), c.news(0)))
	return a
}

func (c *cluster) news(replica int) News {
	c.t.Helper()
	news, err := Ask(simhost.Context(c.t), tiles.Client{HTTP: c.client, Prefix: "https://" + c.configs[replica].Listen + "/log/"}, "")
	ok(c.t, err)
	return news
}

func (c *cluster) restore(replica int, dir string) error {
	a, err := OpenArchive(dir)
	ok(c.t, err)
	_, err = Restore(simhost.Context(c.t), c.configs[replica], simhost.NewEnv(c.t, "restore"), a, new(counter))
	return err
}

func TestALogWhoseDisksAreAllLostIsRestored(t *testing.T) {
	simhost.Run(t, func(t *testing.T) {
		c := startCluster(t)
		whole, rotten := t.TempDir(), t.TempDir()
		c.add(200)
		c.pull(whole)
		c.add(400)
		short := c.pull(t.TempDir())
		c.add(1)
		c.pull(whole)
		c.pull(rotten)
		ok(t, os.WriteFile(filepath.Join(rotten, "tile", "entries", "001"), []byte("rot"), 0o600))
		restore := func(dir string) error { return c.restore(1, dir) }
		c.stop(0, 1, 2)
		wantError := func(err error, words string) {
			t.Helper()
			if err == nil || !strings.Contains(err.Error(), words) {
				t.Errorf("got %v, want %q", err, words)
			}
		}
		wantError(restore(whole), "already holds")
		for i := range 3 {
			ok(t, os.RemoveAll(c.dir(i)))
		}
		wantError(restore(t.TempDir()), "holds no archive")
		wantError(restore(short.store.Dir), "claims to have seen 601")
		wantError(restore(rotten), "no sound copy")
		keys := c.configs[1].SigningKeys
		c.configs[1].SigningKeys, _ = newSigningKey(t)
		wantError(restore(whole), "signing keys")
		c.configs[1].SigningKeys = keys

		ok(t, restore(whole))
		c.start(0, 1, 2)
		if term, _ := c.lead(); string(term.State()) != "601" {
			t.Errorf("the state is %q", term.State())
		}
		c.add(5)
		c.audit(0, 1, 2)
	})
}

func TestAnArchiveTakesNoOtherLog(t *testing.T) {
	simhost.Run(t, func(t *testing.T) {
		c, other, dir := startCluster(t), newCluster(t), t.TempDir()
		other.start(0, 1, 2)
		c.add(3)
		other.add(300)
		other.audit(0)
		a := c.pull(dir)
		if err := a.Take(simhost.Context(t), other.news(0)); !errors.Is(err, ErrOtherLog) {
			t.Error("it was extended by another log")
		}
		c.add(300)
		if a = c.pull(dir); a.Size() != 303 {
			t.Errorf("it holds %d entries", a.Size())
		}
	})
}

func TestAnArchiveTellsAShorterLogFromItsOwn(t *testing.T) {
	simhost.Run(t, func(t *testing.T) {
		c, other := startCluster(t), newCluster(t)
		other.start(0, 1, 2)
		c.add(3)
		c.audit(0)
		early := c.news(0)
		c.add(297)
		a := c.pull(t.TempDir())
		ok(t, a.Take(simhost.Context(t), early))
		for _, more := range []int{3, 297} {
			other.add(more)
			other.audit(0)
			if err := a.Take(simhost.Context(t), other.news(0)); !errors.Is(err, ErrOtherLog) {
				t.Errorf("beside another log of %d entries: %v", len(other.acked), err)
			}
		}
	})
}

func TestAnArchiveMendsItself(t *testing.T) {
	simhost.Run(t, func(t *testing.T) {
		c, rotten, removed := startCluster(t), t.TempDir(), t.TempDir()
		c.add(600)
		c.pull(rotten)
		flipBit(t, filepath.Join(rotten, "tile/entries/000"), 0.5)
		flipBit(t, filepath.Join(rotten, "tile/0/001"), 0.5)
		c.pull(rotten)
		running := c.pull(removed)
		ok(t, os.RemoveAll(removed))
		ok(t, running.Take(simhost.Context(t), c.news(0)))
		c.stop(0, 1, 2)
		for i, dir := range []string{rotten, removed} {
			c.wipe(i)
			ok(t, c.restore(i, dir))
		}
	})
}

func TestAReplicaWithNoLeaderIsNoProofOfAWholeArchive(t *testing.T) {
	simhost.Run(t, func(t *testing.T) {
		c := startCluster(t)
		c.add(1)
		c.audit(0)
		eventually(t, "its news is live", func() bool { return c.news(0).Live })
		c.stop(1, 2)
		eventually(t, "its news is stale", func() bool { return !c.news(0).Live })
	})
}

func TestAReplicaWithUncosignedEntriesIsNoProofOfAWholeArchive(t *testing.T) {
	simhost.Run(t, func(t *testing.T) {
		c := startCluster(t)
		c.add(1)
		c.audit(0)
		for _, w := range c.witnesses[:3] {
			w.set(refuse)
		}
		term, _ := c.lead()
		go term.Append(simhost.Context(t), [][]byte{[]byte("pending")}, nil)
		eventually(t, "its news says that entries are pending", func() bool { return c.news(0).Pending })
		c.witnesses[0].set(nil)
		eventually(t, "none is pending", func() bool { return !c.news(0).Pending })
	})
}
