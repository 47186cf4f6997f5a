package broken

import (
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"testing"

	"larchmere.example/blindlot/internal/testkit/overlay"
)

// internal is the folder that files are named from.
const internal = "../../../internal"

// In each of these bugs two features met. Its name is that of its entry in journal/bugs, and of a schedule in testdata,
// which is one that a seed drew. The schedule is stored, so that a change in how seeds draw leaves it as it is.
var bugs = []struct {
	overlay.Patch
	// shows matches the simulation's complaint.
	shows string
}{
	{overlay.Patch{
		Name: "rollout-cuts-long-answers", File: "operator/platform/stop.go",
		Sound: "n.unanswered.Load() == 0 && n.open.Load() && !n.revoked(n.measurement)", Broken: "false",
	}, "broke at .* with no cause that excuses it"},
	{overlay.Patch{
		Name: "ledger-outage-blocks-resumes", File: "relay/pick.go",
		Sound: "resume bool) standing {", Broken: "resume bool) standing {\nresume = false",
	}, "broke at .* with no cause that excuses it"},
	{overlay.Patch{
		Name: "restore-unretires-seats", File: "operator/controller/plan/recover.go",
		Sound: "f.Seats[i].Hold = api.Retire", Broken: "f.Seats[i].Hold = api.Out",
	}, `should be retired, and is "held out"`},
	{overlay.Patch{
		Name: "restore-freezes-rollback", File: "operator/controller/plan/recover.go",
		Sound: "f.Rollout = &Rollout{", Broken: "f.Clock = time.Unix(0, order.Start).UnixMilli()\nf.Rollout = &Rollout{",
	}, `pool \d should run .* Phase:running`},
	{overlay.Patch{
		Name: "full-disk-halts-rollout", File: "operator/controller/plan/trial.go",
		Sound: "launched(i int) bool { return", Broken: "launched(i int) bool { return true ||",
	}, `pool \d should run .* Failed:\[\d`},
	{overlay.Patch{
		Name: "two-ledger-disks-rolled-back", File: "operator/controller/founding/founding.go",
		Sound: "if origin != lives.Sealed {", Broken: "if origin == lives.New {",
	}, "P3_tokens_accepted_twice"},
}

// With -short it only checks that each bug still fits the code.
func TestTheSimulationFindsEachBugAgain(t *testing.T) {
	for _, bug := range bugs {
		t.Run(bug.Name, func(t *testing.T) {
			bug.File = filepath.Join(internal, bug.File)
			flag := overlay.Flag(t, bug.Patch)
			if testing.Short() {
				return
			}
			t.Parallel()
			schedule, _ := filepath.Abs(filepath.Join("testdata", bug.Name+".json"))
			// The seats that phones draw are random, so one playing may miss the bug. The first that fails ends the run.
			cmd := exec.CommandContext(t.Context(), "go", "test", "-vet=off", "-count=5", "-failfast", "-timeout=30m", flag, "-run=^TestSchedule$", "..", "-schedule="+schedule)
			cmd.Env = append(os.Environ(), "GOGC=400")
			if out, err := cmd.CombinedOutput(); !regexp.MustCompile(bug.shows).Match(out) {
				t.Errorf("the simulation did not say %q (%v): %.4000s", bug.shows, err, out)
			}
		})
	}
}
