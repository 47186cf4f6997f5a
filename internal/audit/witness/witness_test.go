package witness

import (
	"bytes"
	"crypto/sha256"
	"encoding/json"
	"fmt"
	"io"
	"math/rand/v2"
	"net/http"
	"os"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"larchmere.example/blindlot/internal/server/serve"
	"larchmere.example/blindlot/internal/testkit/simhost"
	"larchmere.example/blindlot/internal/testkit/viewtest"
	"larchmere.example/blindlot/internal/verify/checkpoint"
	"larchmere.example/blindlot/internal/verify/checkpoint/notesign"
	"larchmere.example/blindlot/internal/verify/sign/signing"
	"larchmere.example/blindlot/internal/verify/view"
	"larchmere.example/blindlot/internal/verify/view/prover"
)

func TestStatusesOfTheSpecification(t *testing.T) {
	simhost.Run(t, func(t *testing.T) {
		c := newCluster(t)
		c.want(1, grow(c.Log, 3), 0)
		forged, unknown := c.Log.Fork(5), c.Log.Fork(5)
		forged.Signers[0], unknown.Origin = notesign.NewLogSigner(c.Log.Origin, viewtest.Seed()), "other"
		longer := grow(c.Log.Fork(5), 2)
		for name, tc := range map[string]struct {
			body string
			want int
		}{
			"the same again":         {addRequest(c.Log, 5), 200},
			"wrong old size":         {addRequest(longer, 4), 409},
			"rolled back":            {addRequest(c.Log.Fork(3), 0), 409},
			"same size, other root":  {addRequest(grow(c.Log.Fork(4), 1), 5), 422},
			"a longer fork":          {addRequest(grow(c.Log.Fork(4), 3), 5), 422},
			"no proof":               {"old 5\n\n" + string(longer.Note(time.Now())), 422},
			"old size over the size": {addRequest(c.Log, 6), 400},
			"leading zero":           {strings.Replace(addRequest(c.Log, 5), "old 5", "old 05", 1), 400},
			"huge":                   {addRequest(c.Log, 5) + strings.Repeat("x", maxRequestSize), 400},
			"unknown key":            {addRequest(forged, 5), 403},
			"unknown log":            {addRequest(unknown, 5), 404},
		} {
			if status, reply := c.post(0, tc.body); status != tc.want || status == 409 && reply != "5\n" {
				t.Errorf("%s: %d %q, want %d", name, status, reply, tc.want)
			}
		}
		c.want(1, longer, 0)
		if Create(simhost.Context(t), c.configs[0]) == nil {
			t.Error("Create replaced a witness's state")
		}
	})
}

func TestBadCheckpointsOfTheLogsOwn(t *testing.T) {
	simhost.Run(t, func(t *testing.T) {
		c := newCluster(t)
		signer, spare := c.Log.Signers[0], notesign.NewLogSigner(c.Log.Origin, viewtest.Seed())
		c.stop(0)
		c.configs[0].LogKeys = []checkpoint.LogKey{signer.Key(), spare.Key()}
		c.start(0)
		c.await(0)
		empty := func(root [32]byte) string {
			text := checkpoint.Tree{Root: root}.Text(c.Log.Origin)
			return "old 0\n\n" + string(text) + "\n" + string(signer.Key().Line(signer.Sign(text)))
		}
		for _, tc := range []struct {
			name, body string
			want       int
		}{
			{"empty, with another root", empty([32]byte{1}), 422},
			{"empty", empty(sha256.Sum256(nil)), 200},
			{"a bad signature beside a good one", addRequest(c.Log, 0) + string(spare.Key().Line(spare.Sign(nil))), 403},
			{"good", addRequest(c.Log, 0), 200},
		} {
			if status, reply := c.post(0, tc.body); status != tc.want {
				t.Errorf("%s: %d %q, want %d", tc.name, status, reply, tc.want)
			}
		}
	})
}

func TestMonitorsCanAskWhatWasCosigned(t *testing.T) {
	simhost.Run(t, func(t *testing.T) {
		c := newCluster(t)
		get := func(origin string) (status int, body []byte) {
			resp, err := c.client.Get(fmt.Sprintf("%s/%x/checkpoint", c.configs[0].Peers[0].URL, sha256.Sum256([]byte(origin))))
			if err != nil {
				t.Fatal(err)
			}
			defer resp.Body.Close()
			body, _ = io.ReadAll(resp.Body)
			return resp.StatusCode, body
		}
		if status, _ := get(c.Log.Origin); status != http.StatusNotFound {
			t.Errorf("before any cosignature: status %d", status)
		}
		given := c.cosign(c.Log, 0)
		if status, _ := get("other"); status != http.StatusNotFound {
			t.Errorf("another log: status %d", status)
		}
		_, body := get(c.Log.Origin)
		if n, err := checkpoint.ParseNote(body); err != nil || !n.SignedBy(c.Log.Origin, c.Root.Log.Keys) || !slices.Equal(n.Cosignatures, given) {
			t.Errorf("%q, %v", body, err)
		}
	})
}

func TestRacingForksGetOneCosignature(t *testing.T) {
	simhost.Run(t, func(t *testing.T) {
		c := newCluster(t)
		for range 10 {
			c.want(1, c.Log, 0)
			var wg sync.WaitGroup
			size, winners := c.Log.Size(), make(chan *viewtest.Log, 8)
			for i := range 8 {
				fork := grow(c.Log.Fork(size), 1+i%3)
				wg.Go(func() {
					if status, _ := c.post(0, addRequest(fork, size)); status == http.StatusOK {
						winners <- fork
					}
				})
			}
			if wg.Wait(); len(winners) != 1 {
				t.Fatalf("%d forks were cosigned", len(winners))
			}
			c.Log = <-winners
		}
	})
}

func TestTheLogAloneCannotStartAWitness(t *testing.T) {
	simhost.Run(t, func(t *testing.T) {
		c := newCluster(t)
		c.want(7, c.Log, everyone...)
		c.stop(everyone...)
		os.Remove(statePath(c.configs[4]))
		c.start(0, 1, 2, 3, 4) // three peers with state, and one with none
		time.Sleep(300 * time.Millisecond)
		if status, _ := c.post(0, addRequest(c.Log, 2)); status != http.StatusServiceUnavailable {
			t.Fatalf("status %d", status)
		}
		c.start(5)
		c.await(0)
		c.want(1, c.Log, 0)
	})
}

func TestConflictingPeersHaltAWitness(t *testing.T) {
	simhost.Run(t, func(t *testing.T) {
		c := newCluster(t)
		c.want(2, grow(c.Log.Fork(2), 1), 1, 2)
		c.want(5, grow(c.Log, 1), 0, 3, 4, 5, 6)
		c.stop(0, 5, 6)
		for range 2 { // and it stays halted
			c.start(0)
			c.await(0)
			c.want(0, grow(c.Log, 1), 0)
			c.stop(0, 1, 2)
		}
		if evidence, _ := os.ReadFile(conflictPath(c.configs[0])); bytes.Count(evidence, []byte(`\n3\n`)) != 2 {
			t.Errorf("evidence: %s", evidence)
		}
	})
}

func TestNothingIsCosignedThatIsNotStored(t *testing.T) {
	simhost.Run(t, func(t *testing.T) {
		c := newCluster(t)
		dir := string(c.configs[0].DataDir)
		os.Rename(dir, dir+".away")
		c.want(0, c.Log, 0)
		c.want(0, c.Log, 0)
		os.Rename(dir+".away", dir)
		c.want(1, c.Log, 0)
		wantStored(t, c.configs[0], 2)
	})
}

// wantStored checks the size of the largest head on a witness's disk.
func wantStored(t *testing.T, cfg Config, size uint64) state {
	t.Helper()
	data, _ := os.ReadFile(statePath(cfg))
	s, err := parseState(data, cfg.Origin)
	if err != nil || s.Heads[len(s.Heads)-1].Size != size {
		t.Fatal(s.Heads, err)
	}
	return s
}

func TestReportsCannotBeReplayedOrMadeUp(t *testing.T) {
	simhost.Run(t, func(t *testing.T) {
		c := newCluster(t)
		w := &witness{cfg: c.configs[0]}
		signed := func(by int, nonce string, content []byte) []byte {
			signature := signing.NewSigner[reportKind](c.seeds[by]).Sign(c.Log.Origin, append([]byte(nonce), content...))
			return append(signature[:], content...)
		}
		report := func(by int, nonce string, log *viewtest.Log) []byte {
			content, _ := json.Marshal(report{Heads: []head{{note: log.Note(time.Now())}}})
			return signed(by, nonce, content)
		}
		if r, err := w.parseReport(c.Root.Witnesses[1], "now", report(1, "now", c.Log)); err != nil || r.Heads[0].Size != 2 {
			t.Fatal(r, err)
		}
		for name, bad := range map[string][]byte{
			"replayed": report(1, "old", c.Log), "another peer's": report(2, "now", c.Log),
			"made up": report(1, "now", viewtest.NewFleet(1, time.Now()).Log), "short": {1},
			"a bare note": signed(1, "now", c.Log.Note(time.Now())),
		} {
			if _, err := w.parseReport(c.Root.Witnesses[1], "now", bad); err == nil {
				t.Errorf("%s: accepted", name)
			}
		}
	})
}

// A thief has the log's key and witness 6's, shows each honest witness whatever
// branch it likes, and has one of them restarted on an empty disk. Each branch
// is then offered to a new phone, with every cosignature that it ever won.
func TestAThiefCannotSplitThePhones(t *testing.T) {
	simhost.Run(t, func(t *testing.T) {
		accepted := 0
		for seed := range uint64(12) {
			c, random := newCluster(t), rand.New(rand.NewPCG(seed, 0))
			stolen := notesign.NewWitnessSigner(c.configs[6].Name, c.seeds[6])
			branches, won := []*viewtest.Log{c.Log}, map[checkpoint.Tree][]checkpoint.Cosignature{}
			var shown []*viewtest.Log
			for step := range 8 {
				base := branches[random.IntN(len(branches))]
				branch := grow(base.Fork(base.Size()), 1+random.IntN(2))
				branches = append(branches, branch)
				if step == 3 {
					victim := random.IntN(6)
					c.stop(victim)
					os.Remove(statePath(c.configs[victim]))
					c.start(victim)
					c.await(victim)
				}
				for _, log := range []*viewtest.Log{branch, branches[random.IntN(len(branches))]} {
					v := log.View(0, 1, time.Now())
					tree := v.Checkpoint.Tree
					won[tree] = append(won[tree], c.cosign(log, random.Perm(6)[:3+random.IntN(4)]...)...)
					v.Checkpoint.Cosignatures = append(slices.Clone(won[tree]), stolen.Cosign(tree.Text(log.Origin), time.Now()))
					v.Checkpoint.Cosignatures = view.Cosignatures(c.Root, v.Checkpoint)
					if _, err := view.Verify(c.Root, view.Memory{}, prover.Marshal(v), time.Now()); err == nil {
						shown = append(shown, log)
					}
				}
			}
			for _, a := range shown {
				for _, b := range shown {
					_, ha := a.Contents()
					_, hb := b.Contents()
					if size := min(a.Size(), b.Size()); ha.Tree(size) != hb.Tree(size) {
						t.Fatalf("seed %d: phones accepted inconsistent checkpoints of %d and %d entries", seed, a.Size(), b.Size())
					}
				}
			}
			accepted += len(shown)
			c.stop(everyone...)
		}
		if accepted < 12 {
			t.Errorf("phones accepted only %d checkpoints, so little was tested", accepted)
		}
	})
}

func FuzzParseRequest(f *testing.F) {
	log := grow(viewtest.NewFleet(1, time.Now()).Log, 5)
	f.Add([]byte(addRequest(log, 3)))
	f.Fuzz(func(t *testing.T, body []byte) {
		if r, err := parseRequest(body); err == nil && (len(r.proof) > maxProofLines || !bytes.Contains(body, r.note.Text)) {
			t.Fatalf("%q read as %+v", body, r)
		}
	})
}

func FuzzParseReport(f *testing.F) {
	fleet, seed := viewtest.NewFleet(1, time.Now()), viewtest.Seed()
	w := newWitness(Config{Origin: fleet.Log.Origin, LogKeys: fleet.Root.Log.Keys}, serve.NewEnv("witness"), viewtest.Seed(), nil, nil)
	peer, reporter := notesign.NewWitnessSigner("peer", seed).Key(), signing.NewSigner[reportKind](seed)
	f.Add(fleet.Log.Note(time.Now()))
	own := head{note: fleet.Log.Note(time.Now())}
	full, _ := json.Marshal(report{Heads: []head{own}, Deposits: []deposit{w.newDeposit(own)}})
	f.Add(full)
	// A hostile peer signs any note, and cannot make one that the log did not.
	f.Fuzz(func(t *testing.T, note []byte) {
		signature := reporter.Sign(w.cfg.Origin, append([]byte("nonce"), note...))
		r, _ := w.parseReport(peer, "nonce", append(signature[:], note...))
		for _, d := range r.Deposits {
			r.Heads = append(r.Heads, d.Head)
		}
		for _, h := range r.Heads {
			if len(h.note) > 0 && h.Size != fleet.Log.Size() {
				t.Fatalf("%q read as %+v", note, h.Tree)
			}
		}
	})
}

// The file is never made again: every release must read it.
func TestVersion1StateIsStillRead(t *testing.T) {
	cfg := Config{Origin: "log.test.example"}
	cfg.DataDir = "testdata/v1"
	wantStored(t, cfg, 2)
}

// The other clusters run under simhost.Run. This one asks until it is answered, since a busy host may starve it.
func TestAWitnessWithAnEmptyDiskCosignsNoForkOnRealSockets(t *testing.T) {
	c := newCluster(t)
	fork := grow(c.Log.Fork(c.Log.Size()), 2)
	grow(c.Log, 1)
	c.eventually(func() bool { return len(c.cosign(c.Log, 0)) == 1 })
	c.stop(0)
	os.Remove(statePath(c.configs[0]))
	c.start(0)
	c.await(0)
	c.want(0, fork, 0)
	c.eventually(func() bool { return len(c.cosign(grow(c.Log, 1), 0)) == 1 })
}
