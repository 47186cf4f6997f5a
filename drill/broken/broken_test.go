package broken

import (
	"encoding/json"
	"os"
	"os/exec"
	"path/filepath"
	"strconv"
	"strings"
	"sync"
	"testing"

	"larchmere.example/blindlot/drill/report"
	"larchmere.example/blindlot/drill/workload"
)

const root = "../.."

func must[T any](v T, err error) func(*testing.T) T {
	return func(t *testing.T) T {
		t.Helper()
		if err != nil {
			t.Fatal(err)
		}
		return v
	}
}

func write(t *testing.T, name string, data []byte) string {
	path := filepath.Join(t.TempDir(), name)
	if err := os.WriteFile(path, data, 0o644); err != nil {
		t.Fatal(err)
	}
	return path
}

// overlay returns the flag that puts the bug into a build.
func (b bug) overlay(t *testing.T) string {
	file := must(filepath.Abs(filepath.Join(root, b.file)))(t)
	source := string(must(os.ReadFile(file))(t))
	if n := strings.Count(source, b.sound); n != 1 {
		t.Fatalf("%s has %q %d times: rewrite this bug for the code as it is now", b.file, b.sound, n)
	}
	if b.imports != "" {
		source = strings.Replace(source, "import (", "import (\n"+strconv.Quote(b.imports), 1)
	}
	changed := write(t, "changed.go", []byte(strings.Replace(source, b.sound, b.broken, 1)))
	return "-overlay=" + write(t, "overlay.json", must(json.Marshal(map[string]map[string]string{"Replace": {file: changed}}))(t))
}

// machine lets builds overlap. A drill runs alone, since one that lacks CPU sheds the questions that would show a bug.
var machine sync.RWMutex

func build(t *testing.T, flags ...string) string {
	if testing.Short() {
		t.Skip("this starts a whole deployment")
	}
	t.Parallel()
	binary := filepath.Join(t.TempDir(), "blindlot-drill")
	cmd := exec.CommandContext(t.Context(), "go", append(append([]string{"build", "-ldflags=-s", "-o", binary}, flags...), "./cmd/blindlot-drill")...)
	cmd.Dir = filepath.Join(root, "drill")
	machine.RLock()
	defer machine.RUnlock()
	if out, err := cmd.CombinedOutput(); err != nil {
		t.Fatalf("%v: %s", err, out)
	}
	return binary
}

// play runs the base workload with the given events, and returns the report and the exit status.
func play(t *testing.T, binary, events string) (r report.Report, status int) {
	w := must(workload.Load("testdata/base.json"))(t)
	if err := json.Unmarshal([]byte("["+events+"]"), &w.Events); err != nil {
		t.Fatal(err)
	}
	scale := w.Scales["test"]
	if strings.Contains(events, string(workload.Misbehave)) {
		scale.TargetedDevices = 10
	}
	w.Scales["test"] = scale
	out := filepath.Join(t.TempDir(), "report.json")
	cmd := exec.CommandContext(t.Context(), binary, "run", write(t, "workload.json", must(json.Marshal(w))(t)), "--scale", "test", "--report", out)
	machine.Lock()
	text, err := cmd.CombinedOutput()
	machine.Unlock()
	if data, _ := os.ReadFile(out); json.Unmarshal(data, &r) != nil {
		t.Fatalf("the drill left no report: %v\n%s", err, text)
	}
	return r, cmd.ProcessState.ExitCode()
}

func TestEachBugIsCaught(t *testing.T) {
	for _, b := range bugs {
		t.Run(b.name, func(t *testing.T) {
			r, status := play(t, build(t, b.overlay(t)), b.events)
			if status != 1 || r.Passed || r.Promises[b.finding] == 0 {
				t.Fatalf("exit status %d, and no violation of %s: %v %q", status, b.finding, r.Promises, r.Problems())
			}
			t.Logf("%s %d times in %d questions: %s", b.finding, r.Promises[b.finding], r.Questions, r.Violations[b.finding][0])
		})
	}
}

// The findings must come from the bugs, and not from the events.
func TestTheSoundBuildKeepsEveryPromise(t *testing.T) {
	var events []string
	seen := map[string]bool{"": true}
	for _, b := range bugs {
		if !seen[b.events] {
			seen[b.events], events = true, append(events, b.events)
		}
	}
	r, _ := play(t, build(t), strings.Join(events, ","))
	if len(r.Promises) == 0 || len(r.Violations) > 0 || r.Answered == 0 {
		t.Errorf("%d answers: %q", r.Answered, r.Problems())
	}
}
