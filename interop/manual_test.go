package interop

import (
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strings"
	"testing"
)

var codeBlock = regexp.MustCompile("(?ms)^```(\\w*)\n(.*?)^```$")

// blockIn returns the first block of code in a page that is in the given language and holds the given text.
func blockIn(t *testing.T, page, language, text string) string {
	t.Helper()
	for _, block := range codeBlock.FindAllStringSubmatch(string(must(os.ReadFile(page))), -1) {
		if block[1] == language && strings.Contains(block[2], text) {
			return block[2]
		}
	}
	t.Fatalf("%s has no %s block with %q", page, language, text)
	return ""
}

func manualBlock(t *testing.T, language, text string) string {
	t.Helper()
	return blockIn(t, "../docs/integration.md", language, text)
}

// need skips a test unless all the programs are installed.
func need(t testing.TB, programs ...string) {
	t.Helper()
	for _, program := range programs {
		if _, err := exec.LookPath(program); err != nil {
			t.Skip("this test needs " + program)
		}
	}
}

func check(t testing.TB, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

// shell runs a script, which stops at its first failure, and returns its standard output.
func shell(t *testing.T, dir, script string, env ...string) string {
	t.Helper()
	cmd := exec.CommandContext(t.Context(), "bash", "-euo", "pipefail", "-c", script)
	cmd.Dir, cmd.Env, cmd.Stderr = dir, append(os.Environ(), env...), t.Output()
	out, err := cmd.Output()
	if err != nil {
		t.Fatalf("%s: %v\n%s", script, err, out)
	}
	return string(out)
}

// echoCluster starts a cluster for one test. Its one node's model repeats each question word by word, after "Echo:".
func echoCluster(t testing.TB) *cluster {
	config := echoConfig(t)
	c, end, err := up(filepath.Join(t.TempDir(), "fleet"), "--nodes", "1", "--node-config", config)
	t.Cleanup(end)
	check(t, err)
	return c
}

// echoConfig returns the path of the configuration of that cluster's node.
func echoConfig(t testing.TB) string {
	model, dir := t.TempDir(), t.TempDir()
	server, weights, config := filepath.Join(model, "server"), filepath.Join(model, "weights"), filepath.Join(dir, "node.json")
	check(t, run("..", "go", "build", "-o", server, "./internal/testkit/testserver"))
	check(t, os.WriteFile(weights, []byte("Echo:"), 0o600))
	writeJSON(t, config, map[string]any{"slots": 16, "model": map[string]any{
		"server": measured(t, server), "files": []any{measured(t, weights)}, "args": []string{"--uds", "{socket}", "--weights", weights},
	}})
	return config
}

// measured returns a file or a folder as a node's configuration names it.
func measured(t testing.TB, path string) object {
	digest := must(exec.Command(binary(t), "release", "digest", path).Output())
	return object{"path": path, "sha256": strings.Fields(string(digest))[0]}
}

// holdsChat runs a chat from the manual, which reads turns from its input, on an echoCluster. It must fail at a cut answer.
func holdsChat(t *testing.T, command func() *exec.Cmd) {
	t.Helper()
	whole, cut := command(), command()
	whole.Stdin = strings.NewReader("Is 38 °C a fever?\nAnd 39?\n")
	if out, err := whole.Output(); err != nil || string(out) != "Echo: Is 38 °C a fever? Echo: And 39? " {
		t.Errorf("got %q, %v", out, err)
	}
	var thrown strings.Builder
	cut.Stdin, cut.Stderr = strings.NewReader("cut"+strings.Repeat(" word", 200)+"\n"), &thrown
	if out, err := cut.Output(); err == nil || !strings.HasPrefix(string(out), "Echo: ") || !strings.Contains(thrown.String(), "interrupted") {
		t.Errorf("a cut answer gave %q, %v and %s", out, err, &thrown)
	}
}
