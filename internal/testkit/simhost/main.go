package simhost

import (
	"bytes"
	"context"
	"flag"
	"fmt"
	"os"
	"os/exec"
	"runtime"
	"runtime/debug"
	"slices"
	"strings"
	"sync"
	"testing"
)

// Main is the TestMain of each package whose tests run servers on a simulated clock.
//
// Under the race detector, Go 1.26 crashes if two threads fire timers of one synctest bubble at once, since they share
// one context of the detector. So such a build runs its tests on one processor, and
// gets the others back by sharing the tests among several processes.
func Main(m *testing.M) {
	flag.Parse()
	info, _ := debug.ReadBuildInfo()
	if slices.Contains(info.Settings, debug.BuildSetting{Key: "-race", Value: "true"}) {
		if processes := min(runtime.GOMAXPROCS(1), maxProcesses); processes > 1 && onlyTests() {
			os.Exit(runShared(processes))
		}
	}
	os.Exit(m.Run())
}

const maxProcesses = 16

// onlyTests reports whether the run writes no file and plays nothing that has processes of its own.
func onlyTests() bool {
	only := testing.CoverMode() == ""
	flag.Visit(func(f *flag.Flag) {
		only = only && !slices.Contains([]string{"test.list", "test.bench", "test.fuzz", "test.cpuprofile", "test.memprofile"}, f.Name)
	})
	return only
}

// runShared deals the chosen tests to that many processes, and returns the exit status.
func runShared(processes int) (status int) {
	chosen, subtests, _ := strings.Cut(flag.Lookup("test.run").Value.String(), "/")
	listed, err := again("-test.list=.*(?:" + chosen + ")").Output()
	if err != nil {
		panic(err)
	}
	shares := make([][]string, processes)
	for i, name := range strings.Fields(string(listed)) {
		shares[i%processes] = append(shares[i%processes], name)
	}
	var (
		running sync.WaitGroup
		mu      sync.Mutex
	)
	for _, share := range slices.DeleteFunc(shares, func(share []string) bool { return share == nil }) {
		running.Go(func() {
			out, err := again("-test.run=^(" + strings.Join(share, "|") + ")$/" + subtests).CombinedOutput()
			mu.Lock()
			defer mu.Unlock()
			if os.Stdout.Write(bytes.TrimSuffix(out, []byte("PASS\n"))); err != nil {
				status = 1
			}
		})
	}
	running.Wait()
	fmt.Println([]string{"PASS", "FAIL"}[status])
	return status
}

// again returns this test binary, with one more flag and one processor.
func again(last string) *exec.Cmd {
	cmd := exec.CommandContext(context.Background(), os.Args[0], append(slices.Clone(os.Args[1:]), "-test.testlogfile=", last)...) //nolint:gosec // It runs itself.
	cmd.Env = append(os.Environ(), "GOMAXPROCS=1")
	return cmd
}
