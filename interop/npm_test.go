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

// sdkVersions maps each major version of OpenAI's and Vercel's SDKs that "npm install" can give, by the version of Node.js, to its subfolder.
var sdkVersions = map[string]string{"6": ".", "7": "newest"}

// installNPM builds the npm package, and installs it in an empty folder outside the checkout, with links to the SDKs in js/.
// It then adds the scripts of npm/. Its subfolder "newest" has the same scripts, and links to the SDKs in js/newest/.
var installNPM = sync.OnceValue(func() error {
	dist, app := filepath.Join(work, "tarball"), filepath.Join(work, "app")
	if err := errors.Join(run("..", "make", "npm", "DIST="+dist), installPackages(), os.Mkdir(app, 0o700)); err != nil {
		return err
	}
	install := []string{"npm", "install", "--offline", "--no-audit", "--no-fund", "--ignore-scripts", "--prefix", app, must(filepath.Glob(filepath.Join(dist, "*.tgz")))[0]}
	err := errors.Join(run(app, install...), run(app, "npm", "pkg", "set", "type=module"), npmCI("js/newest"))
	for _, folder := range sdkVersions {
		modules := filepath.Join(app, folder, "node_modules")
		err = errors.Join(err, os.MkdirAll(modules, 0o700), os.CopyFS(filepath.Join(app, folder), os.DirFS("npm")))
		for _, name := range []string{"openai", "ai", "@ai-sdk", "playwright-core"} {
			err = errors.Join(err, os.Symlink(must(filepath.Abs(filepath.Join("js", folder, "node_modules", name))), filepath.Join(modules, name)))
		}
	}
	for _, decoder := range []string{"@hyzyla", "libheif-js"} {
		err = errors.Join(err, os.Symlink(must(filepath.Abs("js/node_modules/"+decoder)), filepath.Join(app, "node_modules", decoder)))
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

// runTests runs tests in another language, for at most ten minutes.
func runTests(t *testing.T, cmd *exec.Cmd, env ...string) {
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

	for version, folder := range sdkVersions {
		t.Run("the manual's chat with SDK "+version, func(t *testing.T) {
			lines := blockIn(t, "../docs/javascript.md", "js", "readline")
			if n := strings.Count(lines, "\n"); n > 10 {
				t.Errorf("it takes %d lines", n)
			}
			holdsChat(t, func() *exec.Cmd {
				cmd := node(t, "chat.mjs")
				cmd.Dir = must(os.MkdirTemp(filepath.Join(cmd.Dir, folder), "chat"))
				check(t, os.WriteFile(filepath.Join(cmd.Dir, "chat.mjs"), []byte(lines), 0o600))
				check(t, os.WriteFile(filepath.Join(cmd.Dir, "device.json"), must(os.ReadFile(echo.Device)), 0o600))
				return cmd
			})
		})
		t.Run("cut answers with SDK "+version, func(t *testing.T) {
			cmd := node(t, filepath.Join(folder, "cuts.test.js"))
			runTests(t, cmd, "ECHO="+echo.Device, "STATE="+t.TempDir(), "PROXY="+echo.proxy(t), "DOCS="+must(filepath.Abs("../docs")), "MAJOR="+version)
		})
	}

	t.Run("the package", func(t *testing.T) {
		dir := t.TempDir()
		writeJSON(t, filepath.Join(dir, "pools.json"), []map[string]any{
			{"name": "first", "models": []string{"large"}, "nodes": 4}, {"name": "second", "models": []string{"maker/small"}, "nodes": 1},
		})
		end, err := startUp(exec.Command(binary(t), "up", "--dir", filepath.Join(dir, "fleet"), "--pools", filepath.Join(dir, "pools.json")))
		t.Cleanup(end)
		check(t, err)
		runTests(t, node(t, "package.test.js"), "ECHO="+echo.Device, "POOLS="+filepath.Join(dir, "fleet", "device.json"),
			"STATES="+dir, "CODES="+must(filepath.Abs("../internal/phone/call/errors.go")))
	})
}

func TestNPMInTabs(t *testing.T) {
	t.Parallel()
	runTests(t, chromium(t, "browser.test.js"), "DEVICE="+runningCluster(t).Device)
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
			runTests(t, script, "OPEN="+out.Text())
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
