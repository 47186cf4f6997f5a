package rig

import (
	"context"
	"fmt"
	"math"
	"net"
	"os"
	"runtime"
	"slices"
	"testing"
	"time"

	"larchmere.example/blindlot/drill/workload"
	"larchmere.example/blindlot/internal/deploy/cluster"
	"larchmere.example/blindlot/internal/deploy/provision"
	"larchmere.example/blindlot/internal/node"
	"larchmere.example/blindlot/internal/node/builtin"
	"larchmere.example/blindlot/internal/wire/launch"
)

var testOptions = Options{
	Nodes: 6, Zones: 3, ZoneRTT: time.Millisecond, NodeConfig: []byte("{}"),
	Faults: []Fault{{Do: workload.PowerLoss, Duty: "token_state"}, {Do: workload.ClockStep, Duty: "witness"}},
}

func canRun() bool { return runtime.GOOS == "linux" && os.Geteuid() == 0 }

func TestMain(m *testing.M) {
	Main(nil)
	if slices.Equal(os.Args[1:], []string{launch.Command}) {
		node.Main(func(node.Config, launch.Boot) (node.Engine, error) { return builtin.Engine{Rounds: 1}, nil })
		return
	}
	if canRun() {
		if err := Isolate(testOptions); err != nil {
			fmt.Println(err)
			os.Exit(1)
		}
	}
	m.Run()
}

// The drills show that the system bears each fault. This shows that the faults bite.
func TestFaultsBite(t *testing.T) {
	if !canRun() {
		t.Skip("the rig's disks need Linux and root")
	}
	must := func(err error) {
		t.Helper()
		if err != nil {
			t.Fatal(err)
		}
	}
	opts := testOptions
	opts.Dir, opts.NodeBinary = t.TempDir(), "/proc/self/exe"
	r, err := Start(t.Context(), opts)
	must(err)
	t.Cleanup(func() { must(r.Stop()) })

	eventually := func(check func() error) {
		t.Helper()
		ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
		defer cancel()
		must(cluster.Await(ctx, check))
	}
	under := func(f Fault, check func(hit cluster.Process, a *Applied)) {
		t.Helper()
		processes, before := r.Processes(t.Context()), r.Usage()
		a, err := r.Apply(t.Context(), f)
		must(err)
		var hit cluster.Process
		if i := slices.IndexFunc(processes, func(p cluster.Process) bool { return p.Name == a.Targets[0] }); i >= 0 {
			hit = processes[i]
		}
		check(hit, a)
		must(a.Undo())
		eventually(func() error { return r.cluster.AwaitHealthy(t.Context()) })
		for role, now := range r.Usage() {
			if now.CPU < before[role].CPU || now.Memory == 0 {
				t.Errorf("%s: %s went from %+v to %+v", f.Do, role, before[role], now)
			}
		}
	}
	dial := func(addr string) (refused, silent bool) {
		c, err := net.DialTimeout("tcp", addr, 500*time.Millisecond)
		if err == nil {
			c.Close()
		}
		return err != nil && !os.IsTimeout(err), os.IsTimeout(err)
	}
	awaitLive := func(n int) {
		t.Helper()
		eventually(func() error {
			if status, err := r.Operator().Status(t.Context()); err != nil || status.Live != n {
				return fmt.Errorf("want %d live seats, got %d, %w", n, status.Live, err)
			}
			return nil
		})
	}

	under(Fault{Do: workload.Crash, Duty: "node", Pick: "busiest"}, func(hit cluster.Process, _ *Applied) {
		awaitLive(5)
		time.Sleep(time.Second)
		if refused, _ := dial(hit.Addr); !refused {
			t.Error("a crashed node came back before its time")
		}
	})
	under(Fault{Do: workload.Pause, Duty: "platform", Pick: "random"}, func(hit cluster.Process, _ *Applied) {
		awaitLive(5)
		if nodes := childrenOf(hit.PID); len(nodes) != 1 || !stopped(nodes[0]) {
			t.Errorf("a paused platform's nodes are %v, and run on", nodes)
		}
	})
	under(Fault{Do: workload.Partition, Zone: "random", OneWay: true}, func(cluster.Process, *Applied) { awaitLive(4) })
	under(Fault{Do: workload.CutOff, Duty: "node", Pick: "random", From: "gateway"}, func(hit cluster.Process, _ *Applied) {
		awaitLive(5)
		if refused, silent := dial(hit.Addr); refused || silent {
			t.Error("a machine that is cut off from the gateways cannot be reached from elsewhere")
		}
	})
	under(Fault{Do: workload.CrashLoop, Duty: "issuer", Pick: "random", Every: 300 * time.Millisecond}, func(hit cluster.Process, _ *Applied) {
		runs := map[int]bool{}
		eventually(func() error {
			pid, _ := r.cluster.PID(hit.Name)
			runs[pid] = true
			if len(runs) < 4 {
				return fmt.Errorf("%s has run %d times in a crash loop", hit.Name, len(runs))
			}
			return nil
		})
	})
	copied := make(chan error, 1)
	under(Fault{Do: workload.PowerLoss, Duty: "token_state", Pick: "all"}, func(hit cluster.Process, a *Applied) {
		go func() { _, err := r.Snapshot("token_state"); copied <- err }()
		if _, silent := dial(hit.Addr); !silent || len(a.Targets) != 6 {
			t.Errorf("power loss hit %v, and silence is %t", a.Targets, silent)
		}
	})
	must(<-copied)

	snapshot, err := r.Snapshot("log")
	must(err)
	status, err := r.Operator().Status(t.Context())
	must(err)
	var marker string
	under(Fault{Do: workload.OldDiskRestart, Duty: "log", Pick: "leader", Disk: snapshot}, func(hit cluster.Process, _ *Applied) {
		if hit.Name != status.Leader {
			t.Errorf("the leader is %s, but %s was hit", status.Leader, hit.Name)
		}
		marker = hit.DataDir + "/newer"
		must(os.WriteFile(marker, nil, 0o600))
	})
	if _, err := os.Stat(marker); err == nil {
		t.Error("an old disk holds a file that is newer than it")
	}
	eventually(func() error { return r.cluster.TryQuestion(t.Context(), math.MaxInt64) })
}

func TestTampererStepsTheClock(t *testing.T) {
	r := &Rig{folder: provision.Folder(t.TempDir()), tampered: map[string]*tampering{}}
	clock := &tamperer{file: r.tamperFile("m")}
	for _, by := range []time.Duration{time.Hour, -time.Hour, 0} {
		if err := r.tamper("m", func(t *tampering) { t.ClockBy = by }); err != nil {
			t.Fatal(err)
		}
		time.Sleep(tamperLag)
		if off := time.Until(clock.now()) - by; off.Abs() > time.Minute {
			t.Errorf("a step of %v is off by %v", by, off)
		}
	}
}
