package simulation

import (
	"flag"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"testing"

	"larchmere.example/blindlot/internal/base/config"
	"larchmere.example/blindlot/internal/testkit/world"
)

var (
	seeds      = flag.Uint64("seeds", 2, "how many seeds TestSeeds plays")
	first      = flag.Uint64("first", 1, "the first of them")
	slowEvery  = flag.Uint64("slow-every", 25, "one seed in so many is also played on a large fleet, with a machine that stutters")
	modelEvery = flag.Uint64("model-every", 5, "one seed in so many, from the first, is also played with nodes that front a model server")
	renewEvery = flag.Uint64("renewed-every", 20, "one seed in so many is also played after the certificates in the machines' folders have expired")
	keysEvery  = flag.Uint64("keys-every", 8, "one seed in so many is also played with cuts between roles, and a token key that rotates every minute")
	schedule   = flag.String("schedule", "", "a `file` with the schedule for TestSchedule")
	failures   = flag.String("failures", "", "a `folder` that gets the schedule and the servers' log of each seed that fails")
)

func TestMain(m *testing.M) { world.Main(m) }

func TestSchedule(t *testing.T) {
	if *schedule == "" {
		t.Skip("it needs -schedule")
	}
	var s Schedule
	if err := config.Load(*schedule, &s); err != nil {
		t.Fatal(err)
	}
	Play(t, s)
}

// Each seed has a process of its own, so that a server's panic ends no other, and its schedule is still printed.
func TestSeeds(t *testing.T) {
	schedules := map[string]Schedule{}
	for seed := *first; seed < *first+*seeds; seed++ {
		if schedules[fmt.Sprint(seed)] = Draw(seed); seed%*slowEvery == 0 {
			schedules[fmt.Sprint(seed, "-slow")] = DrawSlow(seed)
		}
		if seed%*renewEvery == 0 {
			schedules[fmt.Sprint(seed, "-renewed")] = DrawRenewed(seed)
		}
		if seed%*keysEvery == 0 {
			schedules[fmt.Sprint(seed, "-keys")] = DrawKeys(seed)
		}
		if (seed-*first)%*modelEvery == 0 {
			schedules[fmt.Sprint(seed, "-model")] = DrawModel(seed)
		}
	}
	for name, s := range schedules {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			dir := t.TempDir()
			file := filepath.Join(dir, "schedule.json")
			if err := os.WriteFile(file, []byte(s.String()), 0o600); err != nil {
				t.Fatal(err)
			}
			cmd := exec.CommandContext(t.Context(), os.Args[0], "-test.run=^TestSchedule$", "-test.v", "-test.timeout=30m", "-test.artifacts", "-test.outputdir="+dir, "-schedule="+file)
			cmd.Env = append(os.Environ(), "GOMAXPROCS=1", "GOGC=400")
			out, err := cmd.CombinedOutput()
			if err == nil {
				t.Logf("%v of CPU\n%s", cmd.ProcessState.UserTime()+cmd.ProcessState.SystemTime(), out)
				return
			}
			t.Errorf("%.4000s\nTo play it again: make simulate SCHEDULE=FILE, with this in the file:\n%s", out, s)
			if kept := filepath.Join(*failures, name); *failures != "" {
				t.Log("kept in", kept, os.WriteFile(filepath.Join(dir, "output"), out, 0o600), os.RemoveAll(kept), os.CopyFS(kept, os.DirFS(dir)))
			}
		})
	}
}
