package main

import (
	"bufio"
	"encoding/json"
	"errors"
	"flag"
	"fmt"
	"math/rand/v2"
	"net"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"runtime"
	"strconv"
	"strings"
	"sync"
	"syscall"
	"testing"

	"larchmere.example/blindlot/drill/record"
	"larchmere.example/blindlot/drill/report"
	"larchmere.example/blindlot/drill/workload"
)

const phones = "../../../workloads/phones.json"

// A command is the drill, built as users build it, and a folder to work in.
type command struct {
	*testing.T
	binary, dir string
}

func build(t *testing.T) command {
	if testing.Short() {
		t.Skip("this starts a whole deployment")
	}
	dir := t.TempDir()
	c := command{t, filepath.Join(dir, "blindlot-drill"), dir}
	if out, err := exec.Command("go", "build", "-o", c.binary, ".").CombinedOutput(); err != nil {
		t.Fatalf("%v: %s", err, out)
	}
	return c
}

func (c command) path(name string) string { return filepath.Join(c.dir, name) }

func (c command) exits(want int, args ...string) string {
	c.Helper()
	cmd := exec.CommandContext(c.Context(), c.binary, args...)
	out, err := cmd.CombinedOutput()
	if cmd.ProcessState.ExitCode() != want {
		c.Errorf("%s: %v, want exit status %d:\n%s", args, err, want, out)
	}
	return string(out)
}

// checkReport holds a report of the phones workload to what must be true of it on any machine.
func (c command) checkReport(file string) {
	var r report.Report
	data, _ := os.ReadFile(file)
	if err := json.Unmarshal(data, &r); err != nil {
		c.Fatal(err)
	}
	if !r.Passed || r.Answered < 200 || r.Results["vanished"] == 0 || len(r.Events) != 7 || r.BytesPerRefetch < 500 || r.TokensPerAnswer < 1 {
		c.Errorf("%s", r.Text())
	}
	seen := map[string]bool{}
	for fate := range r.BadRequests {
		purpose, end, _ := strings.Cut(fate, "/")
		if seen[purpose] = true; end == "answered" && purpose != "raced" {
			c.Errorf("a bad request ended as %s", fate)
		}
	}
	if len(seen) != int(record.OversizeBody) {
		c.Errorf("not every kind of bad request was sent: %v", r.BadRequests)
	}
	if page, _ := os.ReadFile(strings.TrimSuffix(file, ".json") + ".html"); !strings.Contains(string(page), "crash gateway") {
		c.Error("the page does not mark the crash")
	}
}

func TestRun(t *testing.T) {
	c := build(t)
	c.exits(2, "run", phones, "--scale", "small")
	if out := c.exits(2, "run", phones, "--scale", "huge", "--report", c.path("r.json")); !strings.Contains(out, `"small"`) {
		t.Errorf("the scales are not listed in %q", out)
	}
	c.exits(0, "run", phones, "--scale", "small", "--report", c.path("r.json"), "--shares", "2", "--keep", c.path("kept"))
	c.checkReport(c.path("r.json"))

	// A share's history must hold the nodes' own word for every answer, and the log.
	for share := range 2 {
		answered, heads := map[record.ID]bool{}, 0
		for r, err := range record.History(c.path(fmt.Sprintf("kept/share-%d.history", share))).Records() {
			switch r := r.(type) {
			case nil:
				t.Fatal(err)
			case *record.Question:
				if r.Result == record.Answered {
					answered[r.ID] = true
				}
			case *record.Opened:
				delete(answered, r.Question)
			case *record.LogHead:
				heads++
			}
		}
		if len(answered) > 0 || heads != 1 {
			t.Errorf("share %d has %d answers that no node noted, and %d heads of the log", share, len(answered), heads)
		}
	}
}

// Real and light phones must both keep a chat at its seat, and its answers whole, over links that lose packets, pause and change.
func TestChatsOverBadLinksWithLightPhones(t *testing.T) {
	c := build(t)
	w, err := workload.Load(phones)
	if err != nil {
		t.Fatal(err)
	}
	w.Clients.NextTurnShare, w.Clients.NextTurnAfterS = 0.5, workload.Dist{Fixed: new(0.5)}
	w.Clients.PauseLink, w.Clients.PauseS, w.Clients.ChangeNetwork = 0.15, workload.Dist{Fixed: new(2.5)}, 0.15
	w.Clients.Links[1].Loss, w.Clients.DeadlineSlackS = 0.01, 30
	w.Pass = []workload.Row{{Metric: workload.InterruptedShare, WindowS: workload.Window{0, w.DurationS}, Max: new(0.0)}}
	data, _ := json.Marshal(w)
	if err := os.WriteFile(c.path("w.json"), data, 0o600); err != nil {
		t.Fatal(err)
	}
	c.exits(2, "run", c.path("w.json"), "--scale", "small", "--report", c.path("r.json"), "--probes", "0")
	c.exits(0, "run", c.path("w.json"), "--scale", "small", "--report", c.path("r.json"), "--probes", "0.5", "--keep", c.path("kept"))
	for share, light := range []bool{false, true} {
		var laterTurns, resumed, stale int
		for r := range record.History(c.path(fmt.Sprintf("kept/share-%d.history", share))).Records() {
			switch r := r.(type) {
			case *record.Question:
				if r.Result == record.Answered && r.Light == light {
					laterTurns, resumed = laterTurns+min(r.Turn, 1), resumed+min(r.Resumes, 1)
				}
			case *record.Accepted:
				if r.Checkpoint.Size < 1000 {
					stale++
				}
			}
		}
		if laterTurns == 0 || resumed == 0 || stale == 0 {
			t.Errorf("share %d had %d later turns, %d resumed answers and %d stale phones", share, laterTurns, resumed, stale)
		}
	}
}

var hosts = []string{"127.0.0.11", "127.0.0.12", "127.0.0.13", "127.0.0.14", "127.0.0.15"}

// plan spreads a workload over the hosts, of which the first two play phones.
func (c command) plan(workload string, flags ...string) string {
	l, err := net.Listen("tcp", hosts[0]+":0")
	if err != nil {
		c.Skipf("this needs several loopback addresses: %v", err)
	}
	l.Close()
	servers := strings.Join(hosts[2:], ",")
	args := []string{
		"plan", workload, "--scale", "small", "--dir", c.path("plan"), "--load", hosts[0] + "=3," + hosts[1] + "=1",
		"--data", c.dir, "--scratch", c.dir, "--port", fmt.Sprint(2000 + 100*rand.IntN(70)),
	}
	for _, role := range []string{"witness", "log", "ledger", "issuer", "gateway", "platform"} {
		args = append(args, "--"+role, servers)
	}
	c.exits(2, append(args, "--relay", servers, "--load", hosts[0]+"=0")...)
	c.exits(2, append(args, "--relay", servers, "--probes", "0.5")...)
	c.exits(1, append(args, "--relay", servers, "--probes", "0.5", "--light", hosts[1])...)
	c.exits(1, append(args, "--relay", hosts[0])...)
	c.exits(1, append(args, "--relay", servers, "--probes", "0.5", "--light", hosts[2])...)
	args = append(args, "--relay", servers)
	return c.exits(0, append(args, flags...)...)
}

func TestSeveralHosts(t *testing.T) {
	c := build(t)
	if out := c.plan(phones, "--platform-per-seat"); !strings.Contains(out, "platform-4") {
		t.Errorf("three hosts got no more than three platforms:\n%s", out)
	}
	c.playAll()
	c.checkReport(c.path("r.json"))

	os.RemoveAll(c.path("out/" + hosts[1]))
	if out := c.exits(1, "merge", c.path("out"), "--report", c.path("r.json")); !strings.Contains(out, "missing: host-"+hosts[1]+", share-1") {
		t.Errorf("the lost host is not named:\n%s", out)
	}
}

func TestLightPhonesBesideTheirRelays(t *testing.T) {
	c := build(t)
	c.plan(phones, "--relay", strings.Join(hosts[2:], ",")+","+hosts[2], "--probes", "0.5", "--light", hosts[2])
	c.playAll()
}

func TestThinNodesAndTheShortcut(t *testing.T) {
	c := build(t)
	c.exits(1, "run", "../../../workloads/machine-faults.json", "--scale", "small", "--thin", "--report", c.path("r.json"))
	data, err := os.ReadFile("../../../workloads/slack.json")
	var w workload.Workload
	if err := errors.Join(err, json.Unmarshal(data, &w)); err != nil {
		t.Fatal(err)
	}
	w.WarmupS, w.DurationS, w.Network.ZoneRTTMs, w.Kinds = 1, 5, 0, w.Kinds[1:]
	w.Kinds[0].Share, w.Events, w.Pass = 1-w.Kinds[1].Share, nil, w.Pass[:1]
	w.Pass[0].WindowS[1], w.Arrivals.Profile[1][0] = 5, 5
	w.Scales["small"] = workload.Scale{Devices: 1000, Nodes: 60, BaseRateRPS: 40}
	data, _ = json.Marshal(w) // Plain data always encodes.
	if err := os.WriteFile(c.path("w.json"), data, 0o600); err != nil {
		t.Fatal(err)
	}
	c.exits(0, "run", c.path("w.json"), "--scale", "small", "--thin", "--shortcut", "--probes", "0.1", "--report", c.path("r.json"))
	var r report.Report
	data, err = os.ReadFile(c.path("r.json"))
	if err := errors.Join(err, json.Unmarshal(data, &r)); err != nil || r.AskedByLightPhones < 100 || r.Answered < r.Questions {
		t.Errorf("%d of %d questions were answered, and light phones asked %d (%v)", r.Answered, r.Questions, r.AskedByLightPhones, err)
	}
}

// playAll plays the planned run on every host, and expects it to pass.
func (c command) playAll() {
	var playing sync.WaitGroup
	for _, host := range hosts {
		playing.Go(func() { c.exits(0, "play", "--dir", c.path("plan"), "--host", host, "--out", c.path("out/"+host)) })
	}
	playing.Wait()
	c.exits(0, "merge", c.path("out"), "--report", c.path("r.json"))
}

// A process of phones that is killed fails the run, but what it had recorded is judged.
func TestPhonesDieWhileKeysAreFrozen(t *testing.T) {
	if runtime.GOOS != "linux" {
		t.Skip("this finds a process in /proc")
	}
	c := build(t)
	text, _ := os.ReadFile(phones)
	freeze := `{"at_s": 10, "do": "freeze_keys", "duty": "entry", "pick": "busiest", "for_s": 1}, {"at_s": 10, `
	if err := os.WriteFile(c.path("w.json"), []byte(strings.Replace(string(text), `{"at_s": 10, `, freeze, 1)), 0o600); err != nil {
		t.Fatal(err)
	}
	c.plan(c.path("w.json"))
	var playing sync.WaitGroup
	for _, host := range hosts[1:] {
		playing.Go(func() { c.exits(0, "play", "--dir", c.path("plan"), "--host", host, "--out", c.path("out/"+host)) })
	}
	first := exec.CommandContext(t.Context(), c.binary, "play", "--dir", c.path("plan"), "--host", hosts[0], "--out", c.path("out/first"))
	progress, _ := first.StderrPipe()
	if err := first.Start(); err != nil {
		t.Fatal(err)
	}
	for lines := bufio.NewScanner(progress); lines.Scan(); {
		if strings.Contains(lines.Text(), " s: publish") {
			killShare(first.Process.Pid)
		}
	}
	if playing.Wait(); first.Wait() != nil {
		t.Error("the host did not outlive its phones")
	}
	out := c.exits(1, "merge", c.path("out"), "--report", c.path("r.json"))
	for _, want := range []string{"share-0 died on " + hosts[0], "no violation in"} {
		if !strings.Contains(out, want) || strings.Contains(out, "missing") || strings.Contains(out, "freeze_keys") {
			t.Errorf("the report lacks %q, or has another trouble:\n%s", want, out)
		}
	}
	if data, _ := os.ReadFile(c.path("r.json")); !regexp.MustCompile(`"target": "relay-\d"`).Match(data) {
		t.Errorf("no relay was frozen:\n%s", data)
	}
}

func killShare(host int) {
	lists, _ := filepath.Glob(fmt.Sprintf("/proc/%d/task/*/children", host))
	for _, list := range lists {
		children, _ := os.ReadFile(list)
		for child := range strings.FieldsSeq(string(children)) {
			if argv, _ := os.ReadFile("/proc/" + child + "/cmdline"); strings.Contains(string(argv), "drill-share") {
				pid, _ := strconv.Atoi(child)
				syscall.Kill(pid, syscall.SIGKILL)
			}
		}
	}
}

func TestProbesAreAShareOrARate(t *testing.T) {
	plan := &workload.Plan{Workload: new(workload.Workload), Scale: workload.Scale{BaseRateRPS: 60_000}}
	for text, want := range map[string]float64{"0.05": 0.05, "300/s": 0.005, "1e6/s": 1, "300": 0, "0/s": 0, "NaN/s": 0, "/s": 0} {
		f := &flags{FlagSet: flag.NewFlagSet("", flag.ContinueOnError)}
		shareOf := f.probes()
		if err := f.Set("probes", text); (err != nil) != (want == 0) || err == nil && shareOf(plan) != want {
			t.Errorf("%s gave %v and %v, want %v", text, shareOf(plan), err, want)
		}
	}
}
