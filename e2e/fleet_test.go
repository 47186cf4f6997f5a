package e2e

import (
	"context"
	"encoding/json"
	"fmt"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"runtime"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"larchmere.example/blindlot/internal/audit/monitor"
	"larchmere.example/blindlot/internal/base/config"
	"larchmere.example/blindlot/internal/base/config/configfile"
	"larchmere.example/blindlot/internal/deploy/cluster"
	"larchmere.example/blindlot/internal/deploy/provision"
	"larchmere.example/blindlot/internal/deploy/topology"
	"larchmere.example/blindlot/internal/operator/controller/api"
	"larchmere.example/blindlot/internal/server/mtls"
	"larchmere.example/blindlot/internal/server/serve"
)

// turns limits how many tests run a cluster, of some forty processes, at once.
var turns = make(chan struct{}, max(2, runtime.NumCPU()/2))

func takeTurn(t *testing.T) {
	t.Parallel()
	turns <- struct{}{}
	t.Cleanup(func() { <-turns })
}

// A fleet is a folder, and the "blindlot up" that may be running on it.
type fleet struct {
	provision.Folder
	t       testing.TB
	dir     string
	up      *child
	started map[string]*child // servers that the test restarted, by name
}

// A child is a process that the test started.
type child struct {
	*exec.Cmd
	done chan struct{}
}

// spawn starts a command that writes to a file, and kills it when the test ends.
func spawn(t testing.TB, cmd *exec.Cmd, output string) *child {
	out := must(os.OpenFile(output, os.O_WRONLY|os.O_CREATE|os.O_APPEND, 0o600))
	defer out.Close()
	cmd.Stdout, cmd.Stderr = out, out
	ok(t, cmd.Start())
	c := &child{cmd, make(chan struct{})}
	go func() { cmd.Wait(); close(c.done) }()
	t.Cleanup(func() { c.stop(syscall.SIGTERM) })
	return c
}

// stop returns the exit code, or -1 if the process had to be killed.
func (c *child) stop(signal syscall.Signal) int {
	c.Process.Signal(signal)
	defer time.AfterFunc(20*time.Second, func() { c.Process.Kill() }).Stop()
	<-c.done
	return c.ProcessState.ExitCode()
}

func newFleet(t testing.TB) *fleet {
	dir := filepath.Join(t.TempDir(), "the fleet")
	f := &fleet{Folder: provision.Folder(dir), t: t, dir: dir, started: map[string]*child{}}
	t.Cleanup(func() {
		if t.Failed() {
			f.showWarnings()
		}
	})
	return f
}

func (f *fleet) showWarnings() {
	for _, path := range must(filepath.Glob(f.Path("logs", "*.log"))) {
		lines := slices.DeleteFunc(strings.Split(string(must(os.ReadFile(path))), "\n"), func(line string) bool {
			return line == "" || strings.Contains(line, `"level":"INFO"`)
		})
		if len(lines) > 0 {
			f.t.Logf("%s ends:\n%s", filepath.Base(path), strings.Join(lines[max(0, len(lines)-3):], "\n"))
		}
	}
}

// prepareFleet creates a cluster that drains quickly, with any other changes to
// its topology, and does not start it.
func prepareFleet(t testing.TB, nodes int, changes ...func(*topology.Topology)) *fleet {
	f := newFleet(t)
	home := must(cluster.Open(f.dir, nodes, func(string) {}))
	defer home.Close()
	home.Topology.Controller.Drain = config.Duration(200 * time.Millisecond)
	for _, change := range changes {
		change(home.Topology)
	}
	ok(t, provision.All(f.Folder, home.Topology, provision.Options{NewTrustRoot: true}))
	ok(t, configfile.Save(f.Topology(), home.Topology))
	return f
}

// startFleet starts such a cluster, in which a killed server stays dead.
func startFleet(t testing.TB, nodes int, changes ...func(*topology.Topology)) *fleet {
	f := prepareFleet(t, nodes, changes...)
	f.start("--no-restart")
	f.awaitLive(nodes)
	return f
}

// start runs "blindlot up" until it prints that it is ready.
func (f *fleet) start(args ...string) {
	f.t.Helper()
	f.startWith(command(context.Background(), append([]string{"up", "--dir", f.dir}, args...)...))
}

func (f *fleet) startWith(up *exec.Cmd) {
	f.t.Helper()
	output := filepath.Join(f.t.TempDir(), "up.txt")
	f.up = spawn(f.t, up, output)
	eventually(f.t, func() error {
		said := "\n" + string(must(os.ReadFile(output)))
		select {
		case <-f.up.done:
			f.t.Fatal("up ended:", said)
		default:
		}
		return unless(strings.Contains(said, "\nready"), "up is not ready: %s", said)
	})
}

// processes returns the rows of processes.json with any of the roles, or all.
func (f *fleet) processes(roles ...mtls.Role) (rows []cluster.Process) {
	ok(f.t, json.Unmarshal(must(os.ReadFile(f.Path("processes.json"))), &rows))
	return slices.DeleteFunc(rows, func(p cluster.Process) bool { return len(roles) > 0 && !slices.Contains(roles, p.Role) })
}

func (f *fleet) process(name string) cluster.Process {
	rows := f.processes()
	return rows[slices.IndexFunc(rows, func(p cluster.Process) bool { return p.Name == name })]
}

// alive does not count a process that has ended and waits to be reaped.
func alive(pid int) bool {
	if status, err := os.ReadFile(fmt.Sprintf("/proc/%d/status", pid)); err == nil {
		// Its first thread may end before the others have closed its sockets.
		return !strings.Contains(string(status), "State:\tZ") || !strings.Contains(string(status), "Threads:\t1\n")
	}
	return syscall.Kill(pid, 0) == nil
}

// kill crashes some of this cluster's processes.
func (f *fleet) kill(names ...string) {
	f.t.Helper()
	for _, name := range names {
		if c := f.started[name]; c != nil {
			c.stop(syscall.SIGKILL)
			continue
		}
		pid := f.process(name).PID
		ok(f.t, syscall.Kill(pid, syscall.SIGKILL))
		eventually(f.t, func() error { return unless(!alive(pid), "%s is alive", name) })
	}
}

// restart runs today's program with servers' arguments, and waits until they are ready.
func (f *fleet) restart(names ...string) {
	f.t.Helper()
	for _, name := range names {
		f.started[name] = spawn(f.t, command(context.Background(), f.process(name).Argv[1:]...), f.Path("logs", name+".log"))
	}
	for _, name := range names {
		eventually(f.t, func() error { _, err := f.admin(name, "/readyz"); return err })
	}
}

// crashNode kills a node, and waits for its platform to launch another.
func (f *fleet) crashNode(name string) {
	f.t.Helper()
	old := f.process(name).PID
	f.kill(name)
	f.awaitSuccessor(name, old)
}

func (f *fleet) awaitSuccessor(name string, old int) {
	f.t.Helper()
	eventually(f.t, func() error {
		p := f.process(name)
		return unless(p.PID != old && alive(p.PID), "%s has not been restarted", name)
	})
}

var adminClient = &http.Client{Transport: &http.Transport{DisableKeepAlives: true}, Timeout: 10 * time.Second}

func (f *fleet) admin(name, path string) ([]byte, error) {
	return serve.Get(context.Background(), adminClient, "http://"+f.process(name).Admin+path)
}

// status returns the controller's picture of the fleet.
func (f *fleet) status() api.Status {
	f.t.Helper()
	op := must(api.OpenOperator(f.dir))
	defer op.Close()
	ctx, cancel := context.WithTimeout(context.Background(), patience)
	defer cancel()
	status, err := op.Status(ctx)
	ok(f.t, err)
	return status
}

// awaitLive waits until every relay shows phones that many live seats.
func (f *fleet) awaitLive(seats int) {
	f.t.Helper()
	eventually(f.t, func() error {
		s := f.status()
		if s.Live != seats || len(s.Failing) > 0 {
			return fmt.Errorf("want %d live seats: %+v", seats, s)
		}
		return f.relaysHave(s.LogSize)
	})
}

// publish logs the node binary with a configuration, and returns the measurement.
func (f *fleet) publish(nodeConfig string) string {
	f.t.Helper()
	out := succeed(f.t, "release", "publish", "--dir", f.dir, "--binary", filepath.Join(bin, "blindlot-node"), "--node-config", writeTemp(f.t, []byte(nodeConfig)))
	return out[strings.LastIndex(out, "\n")+1:]
}

func (f *fleet) wantReleases(measurements ...string) {
	f.t.Helper()
	releases := f.status().Releases
	for _, m := range measurements {
		if !slices.ContainsFunc(releases, func(r api.Release) bool { return r.Measurement.String() == m }) {
			f.t.Errorf("the acknowledged release %s is not in the log", m)
		}
	}
}

// audit has a new monitor rebuild the log from its tiles. It must raise just the given alerts.
func (f *fleet) audit(alerts ...monitor.Kind) {
	f.t.Helper()
	r := run("monitor", "--config", f.Device(), "--state", f.t.TempDir(), "--once")
	var raised []monitor.Kind
	for _, line := range regexp.MustCompile(`(?m)^ALERT ([a-z-]+):`).FindAllStringSubmatch(r.stdout, -1) {
		raised = append(raised, monitor.Kind(line[1]))
	}
	if !slices.Equal(raised, alerts) || r.code != min(len(alerts), 1) {
		f.t.Fatalf("want the alerts %v of the monitor: %+v", alerts, r)
	}
}
