package witness

import (
	"fmt"
	"math/rand/v2"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"golang.org/x/mod/sumdb/tlog"

	"larchmere.example/blindlot/internal/testkit/known"
	"larchmere.example/blindlot/internal/testkit/viewtest"
	"larchmere.example/blindlot/internal/verify/checkpoint/notesign"
)

// cosigners returns the hostile witness, and each other that has cosigned this very log.
func (w *world) cosigners(log *viewtest.Log) (signers []notesign.WitnessSigner) {
	w.mu.Lock()
	defer w.mu.Unlock()
	for i, m := range w.members {
		if i == hostile || slices.Contains(m.cosigned, log) {
			signers = append(signers, notesign.NewWitnessSigner(m.cfg.Name, m.secret))
		}
	}
	return signers
}

// settle shows a witness a log with every cosignature that it has got, and reports whether the witness adds its own.
func (w *world) settle(i int, log *viewtest.Log) bool {
	running, ctx := w.find(i)
	cosigned := log.Fork(log.Size())
	cosigned.Witnesses = w.cosigners(log)
	_, hashes := log.Contents()
	for old, try := uint64(0), 0; running != nil && try < 12 && old <= log.Size(); try++ {
		request := addRequest(cosigned, old)
		status, reply := running.addCheckpoint(ctx, []byte(request))
		if status == http.StatusUnprocessableEntity {
			first, rest, _ := strings.Cut(request, "\n")
			status, reply = running.addCheckpoint(ctx, fmt.Appendf(nil, "%s\n%s\n%s", first, hashes.Tree(old).Root, rest))
		}
		if status != http.StatusConflict {
			break
		}
		old, _ = strconv.ParseUint(strings.TrimSpace(reply), 10, 64)
	}
	return w.offer(i, log)
}

func (w *world) evidence(i int) string {
	files, _ := filepath.Glob(filepath.Join(string(w.members[i].cfg.DataDir), "left-*"))
	var all []byte
	for _, name := range files {
		data, _ := os.ReadFile(name)
		all = append(all, data...)
	}
	return string(all)
}

func rootOf(log *viewtest.Log) tlog.Hash {
	_, hashes := log.Contents()
	return hashes.Tree(log.Size()).Root
}

func TestAWitnessLeavesADeadBranchForAQuorums(t *testing.T) {
	for _, dead := range []int{1, 2, 3} { // the second has a size that is a power of two
		for _, ahead := range []int{0, 2} {
			synctest.Test(t, func(t *testing.T) {
				w := newWorld(t, 0, sound)
				branch, log := grow(w.trunk.Fork(2), dead), grow(w.trunk.Fork(2), dead+ahead)
				w.want(1, branch, 0)
				w.want(3, log, 1, 2, 3)
				if w.settle(0, log) {
					t.Fatal("it followed four cosignatures")
				}
				w.want(1, log, 4)
				if !w.settle(0, log) {
					t.Fatalf("it stays on a dead branch of %d entries, beside a quorum's of %d", branch.Size(), log.Size())
				}
				if kept := w.evidence(0); !strings.Contains(kept, rootOf(branch).String()) || !strings.Contains(kept, rootOf(log).String()) {
					t.Errorf("the evidence is %q", kept)
				}
				// Its new deposit has replaced the old one, so a lost disk does not take it back.
				w.restart(0, emptyDisk)
				time.Sleep(time.Second)
				w.want(0, grow(branch.Fork(branch.Size()), 5), 0)
				w.want(1, grow(log.Fork(log.Size()), 1), 0)
			})
		}
	}
}

// restartBesideADeadBranch has witness 0 hear of entries that two others cosigned and the log then lost. It returns the log.
func (w *world) restartBesideADeadBranch(entries int) *viewtest.Log {
	w.want(2, grow(w.trunk.Fork(2), entries), 1, 2)
	log := grow(w.trunk.Fork(2), 1)
	w.want(4, log, 0, 3, 4, 5)
	w.setRoute(only(map[int][]int{0: {1, 2, 3, 4}}))
	w.restart(0, sameDisk)
	time.Sleep(time.Second)
	return log
}

func TestAHaltedWitnessFollowsAQuorum(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		w := newWorld(t, 0, sound)
		log := w.restartBesideADeadBranch(1)
		w.want(0, log, 0)
		if !w.settle(0, log) || w.evidence(0) == "" {
			t.Fatalf("it stays halted, or kept no evidence: %q", w.evidence(0))
		}
		w.want(1, grow(log.Fork(3), 2), 0)
	})
}

// No quorum's checkpoint is as large as the dead branch, which could as well be an honest continuation.
func TestKnownIssueADeadBranchThatIsLongerStrandsAWitnessThatRestarts(t *testing.T) {
	known.Simulate(t, func(t *testing.T) {
		w := newWorld(t, 0, sound)
		log := w.restartBesideADeadBranch(2)
		known.Issue(t, !w.settle(0, log), "the witness waits for a proof that cannot come")
	})
}

func TestAQuorumsOldCheckpointTakesNoWitnessBack(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		w := newWorld(t, 0, sound)
		old := grow(w.trunk.Fork(2), 1)
		w.want(5, old, 0, 1, 2, 3, 4)
		w.want(1, grow(old.Fork(3), 2), 0)
		if w.settle(0, old) || w.evidence(0) != "" {
			t.Error("it went back to a prefix of its own checkpoint")
		}
		w.want(0, grow(old.Fork(3), 4), 0)
	})
}

// playBranches runs one schedule in which a hostile log offers many branches, and shows any witness any checkpoint with
// all of its cosignatures. It fails if two conflicting checkpoints get five, counting the hostile witness's.
func playBranches(t *testing.T, seed uint64, weaken func(*witness)) (cosignatures int, err error) {
	synctest.Test(t, func(t *testing.T) {
		w, random := newWorld(t, seed, weaken), rand.New(rand.NewPCG(seed, 3))
		shown := []*viewtest.Log{w.trunk}
		for range 14 {
			log := shown[random.IntN(len(shown))]
			switch action := random.IntN(10); {
			case action < 4:
				log = grow(log.Fork(log.Size()), 1+random.IntN(3))
				shown = append(shown, log)
				fallthrough
			case action < 8:
				for _, i := range random.Perm(hostile)[:2+random.IntN(5)] {
					w.settle(i, log)
				}
			default:
				i := random.IntN(hostile)
				w.restart(i, []func([][]byte) []byte{sameDisk, emptyDisk}[random.IntN(2)])
				time.Sleep(2 * time.Second)
			}
		}
		settled := slices.DeleteFunc(shown, func(log *viewtest.Log) bool { return len(w.cosigners(log)) < 5 })
		for i, a := range settled {
			for _, b := range settled[:i] {
				if size := min(a.Size(), b.Size()); rootOf(a.Fork(size)) != rootOf(b.Fork(size)) {
					err = fmt.Errorf("conflicting checkpoints of %d and %d entries each have a quorum", b.Size(), a.Size())
				}
			}
		}
		cosignatures = 5 * len(settled)
	})
	return cosignatures, err
}

func TestSimulationNoTwoBranchesGetAQuorum(t *testing.T) { game(playBranches).wantNoFault(t) }

func TestSimulationCatchesFollowingTooFew(t *testing.T) {
	game(playBranches).wantEachCaught(t, map[string]func(*witness){
		"three cosignatures": func(w *witness) { w.circle.Load().quorum.Size = 3 },
	})
}
