package sim

import (
	"flag"
	"os/exec"
	"path/filepath"
	"regexp"
	"testing"

	"larchmere.example/blindlot/internal/testkit/overlay"
)

var weakened = flag.Bool("weakened", false, "also rebuild the ledger with each rule weakened, and expect the simulation to fail")

const (
	twice     = "accepted twice"
	twoOwners = "two owners"
	stuck     = "stuck"
	lost      = "lost tokens"
)

const (
	rule  = "../controller/founding/founding.go"
	seals = "../controller/founding/seals.go"
)

type edit struct{ file, old, new string }

// Each weakening is an edit of the real source, so the product has no switch for it. Schedules of its kind must then fail as it says.
var weakenings = []struct {
	name, kind, want string
	edits            []edit
}{
	// Runs agree.
	{"yeses need not agree", "wild", twice, []edit{{"core/vote.go", "t.Shape.agreeing(yeses, &t.runs) != 0", "yeses.size() >= t.Shape.Quorum()"}}},
	{"two yeses of five accept", "wild/five", twice, []edit{{"core/vote.go", "t.Shape.agreeing(yeses,", "Three.agreeing(yeses,"}}},
	{"any announcement displaces a run", "wild", twice, []edit{{"core/serve.go", "run.Compare(r.vector[from]) < 0", "false"}, {"core/join.go", "rival.Compare(own) <= 0", "true"}}},
	{"a vector can go down", "wild", twice, []edit{
		{"core/join.go", "a[i].Compare(b[i]) < 0", "b[i].ID != 0"}, {"core/life.go", "r.vector[place].Compare(run) < 0", "run.ID != 0"},
	}},

	// A run joins only through voters.
	{"a start copies one peer fewer", "wild", twice, []edit{{"core/join.go", "	if quorum == 0 {\n", "	if quorum == 0 && copied.size() != r.config.Shape.Quorum()-1 {\n"}}},
	{"a starting replica grants", "wild", twice, []edit{{"core/lifezero.go", "!r.state.Damaged && r.lifeZeroGoesOn()", "(r.state.Life > 0 || !r.state.Damaged && r.lifeZeroGoesOn())"}}},
	{"grants need not agree", "wild", twice, []edit{{"core/join.go", "	if quorum == 0 {\n", "	if quorum == 0 && copied.size() < r.config.Shape.Quorum() {\n"}}},
	{"a run takes only its peers' own runs from their vectors", "fork", twice, []edit{{"core/join.go", "vector, p.next = highest(vector, p.grant), Copy", "vector[i], p.next = p.grant[i], Copy"}}},
	{"a grant leaves out what is not yet written", "wild", twice, []edit{{"core/serve.go", "reply.Batches = tail", "_ = tail"}}},
	{"a journal that is being written again passes for whole", "wild", twice, []edit{{"core/cache.go", "r.writing = nil; r.takenWhole", "r.writing = nil; true"}}},
	{"a copy from memory goes on where an earlier one ended", "recited", twice, []edit{{"core/serve.go", "p.promise.writer = r.random()", "p.promise.writer = 2"}}},
	{"a position is trusted whoever wrote it", "wild", twice, []edit{{"journal/extract.go", "j.segments[i].end.Writer != p.Writer || ", ""}}},
	{"a corrupt journal keeps its positions and its seal", "wild", twice, []edit{{"journal/open.go", "j.state = core.State{Facts: j.state.Facts, Damaged: true}", ""}}},
	{"closed epochs are not passed on", "closed", twice, []edit{{"core/join.go", "	r.close(f.Floors)\n", ""}}},

	// The log founds lives, and seals keep their epochs.
	{"the log names places, and not runs", "wild", twice, []edit{{"core/life.go", "case named == r.applicant:", "case r.phase == starting:"}}},
	{"a founder keeps the ID that it has announced", "late-founder", twice, []edit{
		{"core/life.go", "uint64(r.applicant), r.state.Seal", "r.own().ID, r.state.Seal"},
		{"core/life.go", "r.beginRun()\n	}\n	r.state.Life,", "id := r.own().ID\nif r.beginRun(); r.applied {\nr.vector[r.config.Index].ID = id\n}\n}\nr.state.Life,"},
		{"core/life.go", "named == r.applicant:", "named == r.Run() && r.phase == starting:"},
		{"core/life.go", "if !r.announced {", "if true {"},
	}},
	{"a seal does not end its run", "mild", stuck, []edit{{"core/life.go", "r.seal()\n		r.beginRun()", "r.seal()"}}},
	{"any journal counts as a seal", "wild", twice, []edit{{"core/join.go", "	r.markStart()\n", "	r.markStart()\n	r.seal()\n"}}},
	{"a seal is stored before the journal is whole again", "half-written", twice, []edit{{"core/cache.go", "r.dirty && r.rewrite == nil", "r.dirty"}}},
	{"seals need not agree", "wild", twice, []edit{{seals, "order > 0 || order", "order"}}},
	{"a withdrawn run hides the runs before it", "hidden-run", twice, []edit{{seals, "known = before[b]", "known = lives.Run{}"}}},
	{"any seal of an absentee counts", "old-absentee", twice, []edit{{seals, " && r.Seal.Vector[r.Place].Compare(last.Run) >= 0", ""}}},
	{"a seal of an earlier life counts", "wild", twice, []edit{{seals, "if r.Seal.Life == life.Number {", "if true {"}}},
	{"a founding by seals also names other applicants", "wild", twice, []edit{{rule, "lives.Sealed, sealed)", "lives.Sealed, c.applicants)"}}},
	{"founders act on an entry that is not cosigned", "wild", twice, []edit{{"sim/log_test.go", "e := p.log.public()", "e := p.log.latest()"}}},

	// An epoch belongs to one life.
	{"a break keeps the epoch in use", "wild", twice, []edit{{rule, "life.First = life.Last + 1", "life.First = life.Last"}}},
	{"a run votes beyond its life's last epoch", "wild", twice, []edit{{"core/life.go", "current && life.Has(t.Epoch.Number)", "current"}}},
	{"a run takes epochs from a peer of another life", "survivors", twice, []edit{{"core/join.go", "	r.enter(f.Life)\n", "	for _, t := range f.Open {\nr.open(t)\n}\n"}}},

	// Claims.
	{"a claim need name only the first owner", "wild", twoOwners, []edit{{"core/claim.go", "	if s.run == run {", "	if s.rivals = 0; true {"}}},
	{"a run repeats the yes of an earlier one", "wild", twoOwners, []edit{{"core/claim.go", "	if s.run == run {", "	if s.run != 0 {"}}},
	{"claims of life 0 are forgotten", "upgrade", twoOwners, []edit{{"core/claim.go", "if r.refusedInLifeZero(s, owners) {", "if r.state.Life == 0 && r.refusedInLifeZero(s, owners) {"}}},

	// Life 0.
	{"a ballot of life 0 waits for no commit", "upgrade", twice, []edit{{"core/vote.go", "return r.ticket()", "return 0"}}},

	// No short fault loses a token.
	{"a planned stop leaves no seal", "mild", lost, []edit{{"core/life.go", "func (r *Replica) Stop() {\n	r.seal()", "func (r *Replica) Stop() {"}}},
	{"a founder that stops early leaves no seal", "mild", lost, []edit{{"core/life.go", "	if r.applied {", "	if false {"}}},
	{"a run announces itself to a lone voter", "mild", lost, []edit{{"core/join.go", "(p.copied || !r.mayAnnounce())", "p.copied"}}},
	{"a break waits for no seal", "mild", lost, []edit{{rule, "(sealed|s.maySeal(now, life, c, sealed)).size() < s.quorum()", "true"}}},
	{"a break waits for no replica that stopped by plan", "crashed-returns-first", lost, []edit{{rule, "may |= s.awaited(life, sealed)", ""}}},
	{"seals agree only if their vectors are equal", "planned/five", lost, []edit{{seals, "order < 0 && life.TrustsDisks()", "order < 0"}}},
	{"an absentee's seal does not count", "planned", lost, []edit{{seals, "last.Listed() && (sealedLast", "false && (sealedLast"}}},
	{"a voter that hears of a new life leaves no seal", "planned", lost, []edit{{"core/life.go", "r.seal() // which counts", "// which counts"}}},
	{"a full list of withdrawn runs drops its oldest", "restless-founders", lost, []edit{{"core/life.go", "if ids[len(ids)-1] != 0 {", "if false {"}}},
	{"a copy from memory goes back to the journal", "wavering-disk", stuck, []edit{{"core/serve.go", "return promise.writer != 0 && req.From", "return false && req.From"}}},
	{"an announced run is never withdrawn", "crash-in-a-join", lost, []edit{{"core/life.go", "r.withdraw(r.Run())", ""}}},
	{"a voter that takes no connections is not asked to seal", "unreachable", stuck, []edit{{rule, "if s.miss > s.reach && ", "if false && "}}},
	{"the controller asks for no seal", "mild", stuck, []edit{{"core/life.go", "if answer.Seal && r.phase", "if false && r.phase"}}},
	{"replicas of life 0 apply though their disks are sound", "upgrade", lost, []edit{{"core/life.go", " || r.waitsInLifeZero()", ""}}},
}

func TestWeakenedRulesAreCaught(t *testing.T) {
	for _, w := range weakenings {
		t.Run(w.name, func(t *testing.T) {
			var patches []overlay.Patch
			for _, e := range w.edits {
				patches = append(patches, overlay.Patch{Name: w.name, File: filepath.Join("..", e.file), Sound: e.old, Broken: e.new})
			}
			edited := overlay.Flag(t, patches...)
			if !*weakened {
				t.Skip("the edit applies; run with -weakened to see it caught")
			}
			out, _ := exec.CommandContext(t.Context(), "go", "test", edited, "-vet=off", "-timeout=0", "-failfast",
				"-run", "TestSchedules/"+w.kind, ".", "-schedules", flag.Lookup("schedules").Value.String(), "-until", w.want).CombinedOutput()
			caught := regexp.MustCompile(`seed \d+: .*` + w.want + `.*`).Find(out)
			if caught == nil {
				t.Fatalf("not caught:\n%s", out)
			}
			t.Logf("%s", caught)
		})
	}
}
