package e2e

import (
	"os"
	"os/exec"
	"strings"
	"testing"

	"larchmere.example/blindlot/internal/server/mtls"
)

func TestTheAppTeamSignsATrialThatReleasedProgramsSkip(t *testing.T) {
	takeTurn(t)
	old, f := buildCommit(t, fifthRelease), startFleet(t, 6)
	team, two, next := f.takeKeysOffline(), []int{1, 3}, f.publish(`{"slots": 5}`)
	accept := func(changes ...string) string {
		t.Helper()
		succeed(t, "approval", "publish", "--dir", f.dir, team.draft(two, changes...))
		eventually(t, func() error { return f.relaysHave(f.status().LogSize) })
		return succeed(t, "approval", "show", "--config", f.Device())
	}
	trial := []string{"--trial", next, "--trial-seats", "0-1"}
	wantFailure(t, run(append([]string{"approval", "draft", "--config", f.Device(), "--out", writeTemp(t, nil)}, trial...)...), 1, "list it with --add")
	trial = append(trial, "--add", next)
	widened := strings.Replace(string(must(os.ReadFile(team.draft(two, trial...)))), `"0-1"`, `"0-2"`, 1)
	wantFailure(t, run("approval", "publish", "--dir", f.dir, writeTemp(t, []byte(widened))), 1, "have 0 of the 2 signatures")

	accept(trial...)
	succeed(t, "release", "rollout", "--dir", f.dir, "--except", "2-5", next)
	if renewed := accept(); !strings.Contains(renewed, "trial of release "+next) {
		t.Errorf("a renewal drops the trial:\n%s", renewed)
	}
	if said := succeed(t, "monitor", "--config", f.Device(), "--state", t.TempDir(), "--once"); !strings.Contains(said, "notice trial: the app's makers are trying") {
		t.Errorf("the monitor says:\n%s", said)
	}
	for _, args := range [][]string{{"ask", "q"}, {"monitor", "--once"}} {
		cmd := exec.CommandContext(t.Context(), old, args[0], "--config", f.Device(), "--state", t.TempDir(), args[1])
		if said, err := cmd.CombinedOutput(); err != nil {
			t.Errorf("%s of %s: %v\n%s", args[0], fifthRelease, err, said)
		}
	}
	if ended := accept("--end-trial", next); strings.Contains(ended, "trial") {
		t.Errorf("the trial has not ended:\n%s", ended)
	}
}

func TestATrialWaitsForALeaderThatKeepsIt(t *testing.T) {
	takeTurn(t)
	f := startOld(t, buildCommit(t, fifthRelease), 6)
	team, next := f.takeKeysOffline(), f.publish(`{"slots": 5}`)
	eventually(t, func() error { return f.relaysHave(f.status().LogSize) })
	proposal := team.draft([]int{1, 3}, "--add", next, "--trial", next, "--trial-seats", "0-1")
	wantFailure(t, run("approval", "publish", "--dir", f.dir, proposal), 1, "upgrade every replica of the log")

	for _, p := range f.processes(mtls.Log) {
		f.kill(p.Name)
		f.restart(p.Name)
		f.awaitLive(6)
	}
	succeed(t, "approval", "publish", "--dir", f.dir, proposal)
	if status := succeed(t, "status", "--dir", f.dir); !strings.Contains(status, "trial of release "+next) {
		t.Errorf("the status has no trial:\n%s", status)
	}
}
