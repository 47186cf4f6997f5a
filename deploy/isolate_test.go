package deploy

import (
	"flag"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strings"
	"testing"

	"larchmere.example/blindlot/internal/deploy/supervisor"
)

var (
	withTools = flag.Bool("tools", false, "run the tests that need root, Kubernetes, Helm and Prometheus")
	isolated  = flag.Bool("isolated", false, "set by isolate")
)

// isolate runs the test again with a network, a list of hosts and a home of its own, and reports whether this is that run.
// There every port is free, no tool can reach a real cluster, and no process outlives the test.
func isolate(t *testing.T) bool {
	if *isolated {
		return true
	} else if !*withTools {
		t.Skip(`"make helm" runs this`)
	}
	t.Parallel()
	hosts := filepath.Join(t.TempDir(), "hosts")
	if err := os.WriteFile(hosts, []byte("127.0.0.1 localhost\n"), 0o644); err != nil {
		t.Fatal(err)
	}
	cmd := exec.CommandContext(t.Context(), "bwrap", "--dev-bind", "/", "/", "--unshare-net", "--unshare-pid", "--proc", "/proc", "--cap-add", "ALL",
		"--die-with-parent", "--tmpfs", "/run", "--bind", hosts, "/etc/hosts", os.Args[0], "-test.run=^"+t.Name()+"$", "-test.v", "-isolated")
	cmd.Env = append(os.Environ(), "TMPDIR=/run", "CGO_ENABLED=0", "GOFLAGS=-trimpath -buildvcs=false",
		"KUBECONFIG="+kubeconfig, "KUBECACHEDIR=/run/kube", "HELM_CACHE_HOME=/run/helm", "HELM_CONFIG_HOME=/run/helm", "HELM_DATA_HOME=/run/helm")
	cmd.Stdout = t.Output()
	cmd.Stderr = cmd.Stdout
	if err := cmd.Run(); err != nil {
		t.Fatal(err)
	}
	return false
}

// spawn runs a program until the test ends.
func (s *site) spawn(name string, argv ...string) {
	s.must(s.servers.Start(supervisor.Spec{Name: name, Log: s.path(name + ".log"), Argv: argv}))
}

// showLogs prints the end of each process's output if the test has failed.
func (s *site) showLogs() {
	files, _ := filepath.Glob(s.path("*.log"))
	for _, file := range files {
		if log, _ := os.ReadFile(file); s.Failed() {
			s.Logf("%s: %s", filepath.Base(file), log[max(0, len(log)-500):])
		}
	}
}

// manual returns the first block of code in the manual's page that holds the text.
func (s *site) manual(text string) string {
	page, err := os.ReadFile("../docs/operations/kubernetes.md")
	s.must(err)
	for _, block := range regexp.MustCompile("(?ms)^```\\w+\n(.*?)^```$").FindAllStringSubmatch(string(page), -1) {
		if strings.Contains(block[1], text) {
			return block[1]
		}
	}
	s.Fatalf("the manual has no block with %q", text)
	return ""
}

// tryAs runs a script in the site's folder, with the manual's variables set for a party.
func (s *site) tryAs(party, script string) (string, error) {
	cmd := exec.CommandContext(s.Context(), "bash", "-euo", "pipefail", "-c", script)
	cmd.Dir = s.root
	cmd.Env = append(os.Environ(), "PARTY="+party, "NS="+party, "D="+s.path(party), "TOPOLOGY="+s.path("topology.json"))
	out, err := cmd.CombinedOutput()
	if err != nil {
		err = fmt.Errorf("%s: %s: %w\n%s", party, script, err, out)
	}
	return string(out), err
}

func (s *site) as(party, script string) string {
	s.Helper()
	out, err := s.tryAs(party, script)
	s.must(err)
	return out
}
