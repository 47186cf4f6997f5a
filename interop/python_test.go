package interop

import (
	"bufio"
	"bytes"
	"encoding/json"
	"fmt"
	"io"
	"math/rand/v2"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"runtime"
	"slices"
	"strconv"
	"strings"
	"sync"
	"syscall"
	"testing"
	"time"

	"larchmere.example/blindlot/internal/testkit/mtlstest"
	"larchmere.example/blindlot/internal/testkit/phototest"
)

// installWheel builds the wheel, and installs it in an empty folder outside the checkout.
var installWheel = sync.OnceValue(func() error {
	dist, venv := filepath.Join(work, "wheel"), filepath.Join(work, "venv")
	if err := run("..", "make", "wheel", "DIST="+dist); err != nil {
		return err
	}
	if err := run(work, "python3", "-m", "venv", venv); err != nil {
		return err
	}
	wheel := must(filepath.Glob(filepath.Join(dist, "*.whl")))[0]
	return run(work, filepath.Join(venv, "bin", "pip"), "install", "--quiet", wheel+"[media]", "-r", must(filepath.Abs("python/requirements.txt")))
})

// python returns a command of the Python that has the wheel. It runs in an empty folder, and finds no Go.
// A first argument that ends in .py is a script of python/.
func python(t testing.TB, args ...string) *exec.Cmd {
	t.Helper()
	need(t, "python3")
	if runtime.GOOS != "linux" {
		t.Skip("the wheel is for Linux")
	}
	check(t, installWheel())
	scripts := must(filepath.Abs("python"))
	if strings.HasSuffix(args[0], ".py") {
		args[0] = filepath.Join(scripts, args[0])
	}
	cmd := exec.Command(filepath.Join(work, "venv", "bin", "python"), args...)
	cmd.Dir, cmd.Stderr = t.TempDir(), t.Output()
	cmd.Env = []string{"PYTHONPATH=" + scripts, "PYTHONDONTWRITEBYTECODE=1", "PYTHONUTF8=1", "PATH=" + cmd.Dir, "HOME=" + cmd.Dir, "TMPDIR=" + cmd.Dir}
	return cmd
}

func TestPythonHoldsTheManualsChat(t *testing.T) {
	t.Parallel()
	lines := blockIn(t, "../docs/python.md", "python", "stream=True")
	if n := strings.Count(lines, "\n"); n > 10 {
		t.Errorf("it takes %d lines", n)
	}
	device := must(os.ReadFile(echoCluster(t).Device))
	holdsChat(t, func() *exec.Cmd {
		cmd := python(t, "-c", lines)
		// A request that heeded this would fail.
		cmd.Env = append(cmd.Env, "HTTPS_PROXY=http://"+mtlstest.FreeAddr(t))
		check(t, os.WriteFile(filepath.Join(cmd.Dir, "device.json"), device, 0o600))
		t.Cleanup(func() {
			if left := proxiesOf(filepath.Join(cmd.Dir, "state")); len(left) > 0 {
				t.Errorf("closing left the processes %v", left)
			}
		})
		return cmd
	})
}

func TestPythonForksThreadsAndTasks(t *testing.T) {
	t.Parallel()
	cmd := python(t, "-m", "unittest", "-v", "test_package")
	cmd.Env = append(cmd.Env, "DEVICE="+echoCluster(t).Device)
	check(t, cmd.Run())
}

func TestPythonNamesPoolsAndHardware(t *testing.T) {
	cmd, dir := python(t, "-m", "unittest", "-v", "test_pools"), t.TempDir()
	pools, fleet := filepath.Join(dir, "pools.json"), filepath.Join(dir, "fleet")
	writeJSON(t, pools, []map[string]any{
		{"name": "first", "models": []string{"large"}, "nodes": 1}, {"name": "second", "models": []string{"small"}, "nodes": 1},
	})
	end, err := startUp(exec.Command(binary(t), "up", "--dir", fleet, "--pools", pools, "--hardware", "tdx"))
	t.Cleanup(end)
	check(t, err)
	cmd.Env = append(cmd.Env, "DEVICE="+filepath.Join(fleet, "device.json"))
	check(t, cmd.Run())
}

// proxiesOf returns the live processes that were given a state folder as an argument.
func proxiesOf(state string) (pids []int) {
	for _, file := range must(filepath.Glob("/proc/[0-9]*/cmdline")) {
		if argv, _ := os.ReadFile(file); bytes.Contains(argv, []byte("\x00--state\x00"+state+"\x00")) {
			pids = append(pids, must(strconv.Atoi(filepath.Base(filepath.Dir(file)))))
		}
	}
	return pids
}

func TestPythonUnderGunicornLeavesNothingBehind(t *testing.T) {
	t.Parallel()
	addr, state := mtlstest.FreeAddr(t), t.TempDir()
	cmd := python(t, "-m", "gunicorn", "--preload", "--workers", "3", "--threads", "2", "--no-control-socket", "--bind", addr, "server:app")
	cmd.Env = append(cmd.Env, "DEVICE="+runningCluster(t).Device, "STATE="+state)
	cmd.SysProcAttr = &syscall.SysProcAttr{Setpgid: true}
	startServer(t, cmd, addr)

	// askMany asks until more than one worker has answered.
	askMany := func(round string) {
		var workers sync.Map
		for batch, count := 0, 0; count < 2; batch++ {
			var wg sync.WaitGroup
			for i := range 12 {
				wg.Go(func() {
					question := fmt.Sprint(round, batch, i)
					req := must(http.NewRequest(http.MethodPost, "http://"+addr, strings.NewReader(question)))
					req.Close = true
					resp := must(http.DefaultClient.Do(req))
					defer resp.Body.Close()
					if got := string(must(io.ReadAll(resp.Body))); got != builtinAnswer([]byte(question)) {
						t.Errorf("%s: got %s", question, got)
					}
					workers.Store(resp.Header.Get("Worker"), true)
				})
			}
			wg.Wait()
			if count = 0; t.Failed() {
				t.FailNow()
			}
			for range workers.Range {
				count++
			}
		}
	}
	askMany("shared")
	shared := proxiesOf(state)
	if len(shared) != 1 {
		t.Fatalf("the workers use the processes %v", shared)
	}
	check(t, syscall.Kill(shared[0], syscall.SIGKILL))
	waitFor(t, "gunicorn to reap the proxy", func() bool { return syscall.Kill(shared[0], 0) != nil })
	askMany("restarted")

	check(t, syscall.Kill(-cmd.Process.Pid, syscall.SIGKILL))
	waitFor(t, "the proxies to end", func() bool { return len(proxiesOf(state)) == 0 })
	for _, dir := range []string{cmd.Dir, state} {
		for _, file := range must(os.ReadDir(dir)) {
			if dir == cmd.Dir || !file.Type().IsRegular() {
				t.Errorf("%s is left in %s", file.Name(), dir)
			}
		}
	}
}

// BenchmarkPython asks each question from Go and from each Python client, in a random order, and reports their median times.
// Each side times itself, from the request's bytes to the answer's. The design that was not chosen is in experiments/clibrary.
func BenchmarkPython(b *testing.B) {
	library := filepath.Join(b.TempDir(), "libblindlot.so")
	check(b, run("../experiments", "go", "build", "-buildmode=c-shared", "-o", library, "./clibrary"))
	timeBesideGo(b, map[string]*exec.Cmd{
		"sync": python(b, "timer.py", "sync"), "async": python(b, "timer.py", "async"), "clibrary": python(b, "../../experiments/clibrary/transport.py", library),
	})
}

// timeBesideGo gives each timer a device.json and a state as arguments, and then the name of each request's file as a line.
func timeBesideGo(b *testing.B, timers map[string]*exec.Cmd) {
	config := runningCluster(b).Device
	client := must(openClient(b, config, b.TempDir()))
	type side struct {
		name string
		ask  func(file string, body []byte) (time.Duration, string)
	}
	sides := []side{{"go", func(_ string, body []byte) (time.Duration, string) {
		began := time.Now()
		resp := must(client.RoundTrip(must(http.NewRequest(http.MethodPost, "http://blindlot.invalid/v1/chat/completions", bytes.NewReader(body)))))
		defer resp.Body.Close()
		answer := must(io.ReadAll(resp.Body))
		return time.Since(began), string(answer)
	}}}
	for name, cmd := range timers {
		cmd.Args = append(cmd.Args, config, b.TempDir())
		in, out := must(cmd.StdinPipe()), bufio.NewReader(must(cmd.StdoutPipe()))
		check(b, cmd.Start())
		b.Cleanup(func() { in.Close(); cmd.Wait() })
		sides = append(sides, side{name, func(file string, _ []byte) (took time.Duration, answer string) {
			must(fmt.Fprintln(in, file))
			must(fmt.Fscanln(out, &took, &answer))
			return took, answer
		}})
	}
	fresh := true
	for _, size := range []int{3_000, 400_000, 7_000_000} {
		b.Run(fmt.Sprint(size/1000, "KB"), func(b *testing.B) {
			text, image := strings.Repeat("why ", min(size, 3000)/4), ""
			content := []any{map[string]any{"type": "text", "text": text}}
			if size > len(text) {
				image = phototest.URL(phototest.JPEG(strings.Repeat("\x01\xb0\xbe", (size-len(text))/4)))
				content = append(content, map[string]any{"type": "image_url", "image_url": map[string]string{"url": image}})
			}
			body := must(json.Marshal(map[string]any{"model": "any", "messages": []any{map[string]any{"role": "user", "content": content}}}))
			file, want := filepath.Join(b.TempDir(), "question"), builtinAnswer([]byte(text+image))
			check(b, os.WriteFile(file, body, 0o600))
			times := map[string][]time.Duration{}
			for b.Loop() {
				for _, i := range rand.Perm(len(sides)) {
					took, answer := sides[i].ask(file, body)
					if !strings.Contains(answer, want) {
						b.Fatalf("%s: got %s", sides[i].name, answer)
					}
					times[sides[i].name] = append(times[sides[i].name], took)
				}
			}
			b.ReportMetric(0, "ns/op")
			for name, all := range times {
				b.ReportMetric(medianMillis(all), name+"-ms")
				if fresh { // A new client still compiles its code and fills its wallet.
					b.ReportMetric(medianMillis(all[:1]), name+"-first-ms")
					b.ReportMetric(medianMillis(all[:min(len(all), 11)]), name+"-first11-ms")
				}
			}
			fresh = false
		})
	}
}

func medianMillis(times []time.Duration) float64 {
	return slices.Sorted(slices.Values(times))[len(times)/2].Seconds() * 1000
}
