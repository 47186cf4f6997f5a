package interop

import (
	"bufio"
	"errors"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"sync"
	"testing"
	"time"
)

// pageOrigin is where npm/browser.js shows its page, whatever port it serves that on.
const pageOrigin = "http://app.localhost"

// installNPM builds the npm package, and installs it in an empty folder outside the checkout, with links to the SDKs in js/.
// It then adds the scripts of npm/.
var installNPM = sync.OnceValue(func() error {
	dist, app := filepath.Join(work, "tarball"), filepath.Join(work, "app")
	if err := errors.Join(run("..", "make", "npm", "DIST="+dist), installPackages(), os.Mkdir(app, 0o700)); err != nil {
		return err
	}
	install := []string{"npm", "install", "--offline", "--no-audit", "--no-fund", "--ignore-scripts", "--prefix", app, must(filepath.Glob(filepath.Join(dist, "*.tgz")))[0]}
	err := errors.Join(run(app, install...), run(app, "npm", "pkg", "set", "type=module"), os.CopyFS(app, os.DirFS("npm")))
	for _, name := range []string{"openai", "ai", "@ai-sdk", "playwright-core"} {
		err = errors.Join(err, os.Symlink(must(filepath.Abs("js/node_modules/"+name)), filepath.Join(app, "node_modules", name)))
	}
	return err
})

// node returns a command of Node.js in that folder.
func node(t testing.TB, args ...string) *exec.Cmd {
	t.Helper()
	need(t, "npm")
	check(t, installNPM())
	cmd := exec.Command("node", args...)
	cmd.Dir, cmd.Stderr = filepath.Join(work, "app"), t.Output()
	return cmd
}

// chromium is node, for a script that drives a browser.
func chromium(t testing.TB, args ...string) *exec.Cmd {
	t.Helper()
	need(t, "chromium")
	cmd := node(t, args...)
	cmd.Env = append(os.Environ(), "CHROMIUM="+must(exec.LookPath("chromium")))
	return cmd
}

// nodeTest runs a script of node:test.
func nodeTest(t *testing.T, cmd *exec.Cmd, env ...string) {
	t.Helper()
	cmd.Env, cmd.Stdout = append(cmd.Environ(), env...), t.Output()
	check(t, cmd.Start())
	defer time.AfterFunc(10*time.Minute, func() { cmd.Process.Kill() }).Stop()
	check(t, cmd.Wait())
}

func TestNPMUnderNode(t *testing.T) {
	t.Parallel()
	need(t, "npm")
	echo := echoCluster(t)

	t.Run("the manual's chat", func(t *testing.T) {
		lines := blockIn(t, "../docs/javascript.md", "js", "completions.stream")
		if n := strings.Count(lines, "\n"); n > 10 {
			t.Errorf("it takes %d lines", n)
		}
		cmd := node(t, "chat.mjs")
		cmd.Dir = must(os.MkdirTemp(cmd.Dir, "chat"))
		check(t, os.WriteFile(filepath.Join(cmd.Dir, "chat.mjs"), []byte(lines), 0o600))
		check(t, os.WriteFile(filepath.Join(cmd.Dir, "device.json"), must(os.ReadFile(echo.Device)), 0o600))
		cmd.Stdin = strings.NewReader("Is 38 °C a fever?\nAnd 39?\n")
		if out, err := cmd.Output(); err != nil || string(out) != "Echo: Is 38 °C a fever? Echo: And 39? " {
			t.Errorf("got %q, %v", out, err)
		}
	})

	t.Run("the package", func(t *testing.T) {
		dir := t.TempDir()
		writeJSON(t, filepath.Join(dir, "pools.json"), []map[string]any{
			{"name": "first", "models": []string{"large"}, "nodes": 4}, {"name": "second", "models": []string{"maker/small"}, "nodes": 1},
		})
		end, err := startUp(exec.Command(binary(t), "up", "--dir", filepath.Join(dir, "fleet"), "--pools", filepath.Join(dir, "pools.json")))
		t.Cleanup(end)
		check(t, err)
		nodeTest(t, node(t, "package.test.js"), "ECHO="+echo.Device, "POOLS="+filepath.Join(dir, "fleet", "device.json"),
			"STATES="+dir, "CODES="+must(filepath.Abs("../internal/phone/call/errors.go")))
	})
}

func TestNPMInTabs(t *testing.T) {
	t.Parallel()
	nodeTest(t, chromium(t, "browser.test.js"), "DEVICE="+runningCluster(t).Device)
}

func TestNPMChatPage(t *testing.T) {
	t.Parallel()
	script, site, program := chromium(t, "page.test.js"), t.TempDir(), filepath.Join(t.TempDir(), "demo")
	check(t, os.CopyFS(site, os.DirFS(filepath.Join(script.Dir, "node_modules/@larchmere/blindlot"))))
	check(t, os.CopyFS(site, os.DirFS("../clients/npm/page")))
	check(t, run("..", "go", "build", "-o", program, "./scripts/demo"))
	demo := exec.Command(program, "--web", site, binary(t), "--nodes", "1", "--node-config", echoConfig(t))
	demo.Stderr = t.Output()
	out := bufio.NewScanner(must(demo.StdoutPipe()))
	check(t, demo.Start())
	t.Cleanup(func() { stop(demo) })
	for out.Scan() {
		if strings.Contains(out.Text(), "chromium --") {
			nodeTest(t, script, "OPEN="+out.Text())
			return
		}
	}
	t.Fatal("the demo did not say how to open its page")
}

// BenchmarkNPM is BenchmarkPython for the npm package. "plain" is Chromium without Playwright's DevTools.
func BenchmarkNPM(b *testing.B) {
	timeBesideGo(b, map[string]*exec.Cmd{
		"node": node(b, "timer.js", "node"), "chromium": chromium(b, "timer.js", "chromium"), "plain": chromium(b, "timer.js", "plain"),
	})
}
