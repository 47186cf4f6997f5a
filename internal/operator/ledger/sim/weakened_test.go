package sim

import (
	"encoding/json"
	"flag"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strings"
	"testing"
)

var weakened = flag.Bool("weakened", false, "also rebuild the ledger with each rule weakened, and expect the simulation to fail")

const (
	twice      = "accepted twice"
	falseAlarm = "false alarm"
)

// Each weakening is an edit of the real source, so the product has no switch for it.
var weakenings = []struct{ name, file, old, new, want string }{
	{"one peer is copied", "core/catchup.go",
		"if r.caughtUp() && !mayVoid && !r.InDoubt() {", "if !r.InDoubt() && !r.neverVoted() {", twice},
	{"votes pair whatever their runs", "core/vote.go", "== Yes && paired {", "== Yes && (paired || true) {", twice},
	{"an announcement needs no challenge", "core/serve.go", "p.challenge != 0 && req.Challenge == p.challenge", "true", twice},
	{"a copy leaves out yeses awaiting fsync", "core/serve.go", "return reply, r.ticket()", "return reply, 0", twice},
	{"a yes leaves before fsync", "core/vote.go", "return r.ticket()", "return 0", twice},
	{"commits are not synced", "journal/journal.go", "err := file.Sync()", "err := error(nil)", falseAlarm},
	{"an unsynced tail is trusted", "journal/open.go", "j.config.Disk.Seal(last.Segment, int(last.Offset))", "nil", falseAlarm},
	{"a peer may restart during a copy", "core/catchup.go", "case reply.Run != p.run:", "case false:", twice},
	{"a position is trusted across runs", "journal/extract.go", "j.segments[i].end.Run != p.Run || ", "", ""},
	{"closed epochs are not copied", "core/catchup.go", "r.Follow(f.Floors, f.Open)", "r.Follow(Floors{}, f.Open)", twice},
	{"an old manifest reopens epochs", "core/replica.go", "raise(r, &r.state.Floors[kind], floor)", "r.state.Floors[kind] = floor", ""},
	{"generations are ignored", "core/machine.go", "admit(i int, m Machine) bool {", "admit(i int, m Machine) bool {\nm = r.state.Machines[i]", ""},
	{"a replaced machine may announce", "core/serve.go", "r.admit(from, req.Machine)", "r.admit(from, req.Machine) || true", ""},
	{"two damaged disks void nothing", "core/catchup.go", "voided = r.quorumDamaged() || inUse", "voided = r.neverVoted() && inUse", twice},
	{"an undiagnosed peer counts as sound", "core/catchup.go", "p.health == Undiagnosed", "false", twice},
	{"an old disk is not damage", "core/catchup.go", "r.state.Damaged = true", "", twice},
	{"spenders' marks are ignored", "core/sighting.go", "r.state.Damaged, r.dirty = true, true", "", twice},
	{"no replica waits for spenders", "core/sighting.go", "!r.vouched && !r.unused", "false", twice},
	{"a corrupt record is not damage", "journal/open.go", "Damaged: true", "Damaged: false", twice},
	{"a shard that was created again voids nothing", "core/catchup.go", "r.quorumDamaged() || inUse", "r.quorumDamaged()", twice},
	{"a late replica voids on what it heard before", "core/catchup.go", "r.wouldVoidBelow != issuing+1", "r.wouldVoidBelow == 0", falseAlarm},
	{"a shard may have another key than the log's", "core/vote.go", "bound && check != logged", "bound && check != logged && false", twice},
	{"a repair drops what a peer was promised", "journal/extract.go", "req.Until = j.mended", "", ""},
	{"a repair writes nothing again", "journal/mend.go", "r.Rewrite(&m.rewrite)", "true", ""},
	{"a generation that spenders saw is ignored", "core/sighting.go", "range seen.Shard {", "range seen.Shard[:0] {", twice},
	{"twins pass for one machine", "sim/process_test.go", "m.replacement = w.replacements", "m.replacement = uint32(generation)", twice},
	{"a spender counts a replaced machine's ballot", "core/sighting.go", "return s, false", "return next, true", twice},
	{"a generation that one of five missed is damage", "core/sighting.go", "r.config.Shape == Three && ", "", falseAlarm},
	{"a late spender recalls a refilled replica", "core/sighting.go", " || r.madeGood(seen)", "", falseAlarm},
	{"a start makes good a later run", "core/sources.go", "seen.Number < source.By", "source.By != 0", twice},
	{"a start makes good its own run", "core/sources.go", "seen.Number < source.By", "seen.Number <= source.By", twice},
	{"an old peer makes good an old disk", "core/sources.go", "s.Mark > source.Mark", "false", twice},
	{"an old disk refills from an old peer", "core/sources.go", "p.health = Damaged", "", twice},
	{"a restart forgets a peer's refill", "core/sources.go", "r.inherited.Mark != 0", "false", twice},
	{"a restart forgets that a peer refilled from an old disk", "core/replica.go", "r.state = s\n", "r.state = s\nr.sawRefills().Mark &^= 1 << r.config.Index\n", twice},
	{"a restart forgets an old peer", "core/replica.go", "r.state = s\n", "r.state = s\nr.state.Accusation.OldPeers = 0\n", twice},
	{"a restart forgets what a spender saw of the peers", "core/replica.go", "r.state = s\n", "r.state = s\nclear(r.state.Accusation.Seen[:])\n", twice},
	{"an early spender shows only one disk", "core/sighting.go", "r.accuse(seen.Shard)", "if recalled || r.startedTogetherSince(seen) {\nr.accuse(seen.Shard)\n}", twice},
	{"a spender that knows less has the last word", "core/sources.go", "s.Mark > seen[i].Mark", "false", twice},
	{"news of an earlier voiding clears an old peer", "core/sources.go", "uint32(floor) < r.state.VoidBelow", "uint32(floor) <= r.state.VoidBelow", twice},
	{"a crash forgets a joint start", "core/sources.go", "raise(r, r.lastTogether(), unfinished)", "", twice},
	{"a refill before the loss counts as damage", "core/sources.go", "seen.Run != r.inherited.Run", "true", falseAlarm},
	{"a later run of one of five passes for a lost one", "core/sources.go", "s.Number <= p.number", "true", falseAlarm},
	{"marks from before a peer's voiding are damage", "core/catchup.go", "r.known = max(r.known, r.leastMark())", "", falseAlarm},
	{"a start's sources are not stored", "core/sources.go", "seen.Number < source.By", "false", falseAlarm},
	{"peers store no run's number", "core/catchup.go", "raise(r, &r.state.Numbers[i], f.Numbers[i])", "", falseAlarm},
	{"marks start again after a voiding", "core/catchup.go", "min(r.state.VoidBelow, lastFloor)", "0 * lastFloor", falseAlarm},
	{"a torn write is damage", "journal/frame.go", `len(bytes.TrimLeft(tail[start:end], "\x00")) == 0`, "false", falseAlarm},
	{"two yeses of five accept", "core/vote.go", ">= t.Shape.Quorum() {", ">= 2 {", twice},
	{"three yeses need not all pair up", "core/vote.go", "partners[a]&partners[b]", "partners[a]|partners[b]", twice},
	{"two peers of four are copied", "core/catchup.go", "r.count(holds) >= r.config.Shape.Quorum()", "r.count(holds) >= 2", twice},
	{"a damaged peer of four counts as sound", "core/catchup.go", "p.health == Damaged && !mayVoid", "false", twice},
	{"a third damaged disk counts only once it is copied", "core/catchup.go", "r.caughtUp() && !mayVoid", "r.caughtUp()", twice},
	{"a run never tells its fourth peer", "core/catchup.go", "case r.voting && p.skipped:", "case false:", "stuck"},
	{"two damaged disks of five void", "core/catchup.go", "1+r.count(counts) >= r.config.Shape.Quorum()", "r.count(counts) > 0", falseAlarm},
}

func TestWeakenedRulesAreCaught(t *testing.T) {
	for _, w := range weakenings {
		t.Run(w.name, func(t *testing.T) {
			path, err := filepath.Abs(filepath.Join("..", w.file))
			if err != nil {
				t.Fatal(err)
			}
			source, err := os.ReadFile(path)
			if err != nil {
				t.Fatal(err)
			}
			if n := strings.Count(string(source), w.old); n != 1 {
				t.Fatalf("%s has %q %d times, want once", w.file, w.old, n)
			}
			if !*weakened {
				t.Skip("the edit applies; run with -weakened to see it caught")
			}
			dir := t.TempDir()
			edited, overlay := filepath.Join(dir, "edited.go"), filepath.Join(dir, "overlay.json")
			replace, _ := json.Marshal(map[string]any{"Replace": map[string]string{path: edited}})
			os.WriteFile(edited, []byte(strings.Replace(string(source), w.old, w.new, 1)), 0o600)
			os.WriteFile(overlay, replace, 0o600)
			var out []byte
			// The scripted schedules go first: a rule that only they catch would sit through all the random ones.
			for _, tests := range []string{"TestSchedules.", "TestSchedules$"} {
				out, _ = exec.CommandContext(t.Context(), "go", "test", "-overlay", overlay, "-vet=off", "-timeout=0", "-failfast",
					"-run", tests, ".", "-schedules", flag.Lookup("schedules").Value.String(), "-until", w.want).CombinedOutput()
				if caught := regexp.MustCompile(`seed \d+: .*` + w.want + `.*`).Find(out); caught != nil {
					t.Logf("%s", caught)
					return
				}
			}
			t.Fatalf("not caught:\n%s", out)
		})
	}
}
