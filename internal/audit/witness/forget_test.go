package witness

import (
	"bytes"
	"os"
	"slices"
	"testing"
	"time"

	"larchmere.example/blindlot/internal/testkit/mtlstest"
	"larchmere.example/blindlot/internal/testkit/simhost"
	"larchmere.example/blindlot/internal/testkit/viewtest"
	"larchmere.example/blindlot/internal/verify/checkpoint"
	"larchmere.example/blindlot/internal/verify/checkpoint/notesign"
	"larchmere.example/blindlot/internal/verify/view"
	"larchmere.example/blindlot/internal/verify/view/prover"
)

// accepted reports whether a new phone takes log with these cosignatures and that of witness 6, which is hostile.
// The real witness 6 is never shown the first branch, so its reports to its peers are the hostile one's lies.
func (c *cluster) accepted(log *viewtest.Log, honest []checkpoint.Cosignature) bool {
	v := log.View(0, 1, time.Now())
	hostile := notesign.NewWitnessSigner(c.configs[6].Name, c.seeds[6])
	v.Checkpoint.Cosignatures = append(honest, hostile.Cosign(v.Checkpoint.Text(log.Origin), time.Now()))
	_, err := view.Verify(c.Root, view.Memory{}, prover.Marshal(v), time.Now())
	return err == nil
}

// Two witnesses come back with old disks, and each catches up before the next fault.
func TestCatchingUpIsDurable(t *testing.T) {
	simhost.Run(t, func(t *testing.T) {
		c := newCluster(t)
		c.want(7, c.Log, everyone...)
		old0, _ := os.ReadFile(statePath(c.configs[0]))
		old1, _ := os.ReadFile(statePath(c.configs[1]))
		a, b := grow(c.Log.Fork(2), 1), grow(c.Log.Fork(2), 1)
		first := c.accepted(a, c.cosign(a, 0, 1, 2, 3))

		c.stop(0)
		os.WriteFile(statePath(c.configs[0]), old0, 0o600)
		c.start(0)
		c.await(0)
		c.want(0, c.Log, 0) // it is ready, and knows of the larger checkpoint

		c.stop(1, 2, 3) // 2 and 3 are only cut off
		os.WriteFile(statePath(c.configs[1]), old1, 0o600)
		c.start(1)
		c.await(1)

		c.stop(0) // a plain restart
		c.start(0)
		c.await(0)
		if first && c.accepted(b, c.cosign(b, 0, 1, 4, 5)) {
			t.Error("two phones accepted different checkpoints of size 3")
		}
	})
}

// Two witnesses in turn lose their disks just after they cosign. Their cosignatures stay valid for ten minutes.
func TestALostCosignatureMakesNoFork(t *testing.T) {
	simhost.Run(t, func(t *testing.T) {
		c := newCluster(t)
		c.want(7, c.Log, everyone...)
		a, b := grow(c.Log.Fork(2), 1), grow(c.Log.Fork(2), 1)
		var forA []checkpoint.Cosignature
		for i := range 2 {
			forA = append(forA, c.cosign(a, i)...)
			c.stop(i)
			os.Remove(statePath(c.configs[i]))
			c.start(i)
			c.await(i)
			c.want(0, c.Log, i)
			c.want(1, a, i) // wholly recovered, and on disk, before the next fault
		}
		if c.accepted(a, append(forA, c.cosign(a, 4, 5)...)) && c.accepted(b, c.cosign(b, 0, 1, 2, 3)) {
			t.Error("two phones accepted different checkpoints of size 3")
		}
	})
}

func TestWhatIsLearntIsOnDiskBeforeTheWitnessIsReady(t *testing.T) {
	simhost.Run(t, func(t *testing.T) {
		c := newCluster(t)
		c.stop(0)
		c.want(6, grow(c.Log, 3), everyone[1:]...)
		c.start(0)
		c.await(0)
		if s := wantStored(t, c.configs[0], 5); len(s.Deposits) < 2*6 {
			t.Errorf("it stores %d of its peers' deposits", len(s.Deposits))
		}
	})
}

func TestCreateRefusesALogThatPeersHaveSeen(t *testing.T) {
	simhost.Run(t, func(t *testing.T) {
		c := newCluster(t)
		c.stop(0)
		os.Remove(statePath(c.configs[0]))
		if err := Create(simhost.Context(t), c.configs[0]); err != nil {
			t.Fatalf("beside peers that have seen nothing: %v", err)
		}
		os.Remove(statePath(c.configs[0]))
		c.want(1, c.Log, 1)
		err := Create(simhost.Context(t), c.configs[0])
		if _, missing := os.Stat(statePath(c.configs[0])); err == nil || missing == nil {
			t.Errorf("a state was created, or the error is %v", err)
		}
	})
}

func TestRetiringTheLogsKeyFreesAWitnessFromAFalseBranch(t *testing.T) {
	simhost.Run(t, func(t *testing.T) {
		c := newCluster(t)
		c.want(1, grow(c.Log.Fork(2), 5), 0)
		c.Log.Signers[0] = notesign.NewLogSigner(c.Log.Origin, viewtest.Seed())
		c.stop(everyone...)
		os.Remove(statePath(c.configs[0]))
		for i := range c.configs {
			c.configs[i].LogKeys = []checkpoint.LogKey{c.Log.Signers[0].Key()}
		}
		c.start(everyone...)
		c.await(everyone...)
		c.want(7, grow(c.Log, 1), everyone...)
	})
}

// The file is never made again: every release must read it.
func TestVersion2StateIsStillRead(t *testing.T) {
	cfg := Config{Origin: "log.test.example"}
	cfg.DataDir = "testdata/v2"
	if s := wantStored(t, cfg, 5); len(s.Deposits) != 2*6 || s.Deposits[0].Witness.Name() == "" {
		t.Errorf("%+v", s.Deposits)
	}
}

func FuzzParseState(f *testing.F) {
	for _, version := range []string{"v1", "v2"} {
		data, _ := os.ReadFile("testdata/" + version + "/checkpoint")
		_, content, _ := bytes.Cut(data, []byte("\n"))
		f.Add(content, version == "v1")
	}
	f.Fuzz(func(t *testing.T, content []byte, first bool) {
		data := withHeader(stateVersion, content)
		if first {
			data = withHeader(1, content)
		}
		s, err := parseState(data, "log.test.example")
		if err != nil {
			return
		}
		if again, err := parseState(s.encode(), "log.test.example"); err != nil || len(again.Heads) != len(s.Heads) || again.Heads[0].Tree != s.Heads[0].Tree {
			t.Fatalf("%q is stored as %q: %v", content, s.encode(), err)
		}
	})
}

func TestAWitnessFollowsPeersThatMove(t *testing.T) {
	simhost.Run(t, func(t *testing.T) {
		c := newCluster(t)
		c.want(7, c.Log, everyone...)
		c.stop(1, 2, 3, 4)
		c.start(1) // and waits, since it reaches three peers
		peers := slices.Clone(c.configs[0].Peers)
		for i := 2; i <= 4; i++ {
			c.configs[i].Public.Listen = mtlstest.FreeAddr(t)
			peers[i].URL = "https://" + c.configs[i].Public.Listen
		}
		for i := range c.configs {
			c.configs[i].Peers = peers
			c.envs[i].Reconfigure(c.configs[i])
		}
		c.start(2, 3, 4)
		c.await(everyone...)
		grow(c.Log, 1)
		c.eventually(func() bool { return len(c.cosign(c.Log, everyone...)) == 7 })
	})
}
