package sandbox

import (
	"bufio"
	"io"
	"net"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"syscall"
	"testing"
)

func needSandbox(t *testing.T) {
	if err := Try(); err != nil {
		t.Skip(err)
	}
}

func write(t *testing.T, path, content string) string {
	t.Helper()
	os.MkdirAll(filepath.Dir(path), 0o755)
	if err := os.WriteFile(path, []byte(content), 0o644); err != nil {
		t.Fatal(err)
	}
	return path
}

// serverSpec returns the Spec of a model server that runs a script.
func serverSpec(t *testing.T, interpreter, script string, reads ...string) Spec {
	home, err := MemoryDir("blindlot-test-" + filepath.Base(filepath.Dir(t.TempDir())))
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { os.RemoveAll(home) })
	return Spec{Path: interpreter, Args: []string{interpreter, "-c", script}, Env: []string{"PATH=/usr/bin:/bin"}, Dir: home, Writes: home, Reads: reads}
}

func run(t *testing.T, spec Spec) (string, Exit) {
	t.Helper()
	var out strings.Builder
	spec.Stdout, spec.Stderr = &out, &out
	p, err := Start(spec, true)
	if err != nil {
		t.Fatal(err, out.String())
	}
	exit := p.Wait()
	return out.String(), exit
}

func TestAProgramReadsOnlyWhatIsListedAndWritesOnlyToMemory(t *testing.T) {
	needSandbox(t)
	dir := t.TempDir()
	weights, unlisted := write(t, dir+"/model/weights", "w"), write(t, dir+"/root.key", "k")
	blob, link := write(t, dir+"/blobs/1", "b"), dir+"/link"
	os.Symlink(blob, link)
	for script, allowed := range map[string]bool{
		"cat " + weights:                                true,
		"cat " + link:                                   true,
		"echo a > own && echo a > /tmp/own":             true,
		"cat " + unlisted:                               false,
		"ls /usr/local":                                 false,
		"echo a > " + weights:                           false,
		"chmod 600 " + weights:                          false,
		"echo a > " + dir + "/model/new":                false,
		"echo a > /new":                                 false,
		"grep -q 'CapEff.*[1-9a-f]$' /proc/self/status": false,
	} {
		if out, exit := run(t, serverSpec(t, "/bin/sh", script, dir+"/model", link)); (exit == Exit{}) != allowed {
			t.Errorf("%s: %v: %s", script, exit, out)
		}
	}
	run(t, serverSpec(t, "/bin/sh", "echo a > "+dir+"/left", dir+"/model"))
	if _, err := os.Stat(dir + "/left"); err == nil {
		t.Error("a file that the program wrote is on the machine")
	}
}

// vLLM is Python, with workers that share memory and talk over loopback.
func TestAPythonServerHasItsOwnLoopbackAndNoOtherNetwork(t *testing.T) {
	needSandbox(t)
	python, err := exec.LookPath("/usr/bin/python3")
	if err != nil {
		t.Skip(err)
	}
	outside, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	defer outside.Close()
	_, port, _ := net.SplitHostPort(outside.Addr().String())
	out, exit := run(t, serverSpec(t, python, `
import multiprocessing, socket
own = socket.create_server(("localhost", 0))
with multiprocessing.Pool(1) as workers:
    print(workers.apply(abs, (-1,)))
print(socket.socket().connect_ex(own.getsockname()) == 0, socket.socket().connect_ex(("127.0.0.1", `+port+`)) == 0)`))
	if out != "1\nTrue False\n" {
		t.Errorf("%v: %s", exit, out)
	}
}

func TestAProgramsChildrenEndWithIt(t *testing.T) {
	for confined, worker := range map[bool]string{false: "sleep 600", true: "setsid sleep 600"} {
		if confined && Try() != nil {
			t.Log("not tried in a sandbox:", Try())
			continue
		}
		out, outEnd, _ := os.Pipe()
		defer out.Close()
		spec := serverSpec(t, "/bin/sh", worker+" & echo started; exec sleep 600")
		spec.Stdout = outEnd
		p, err := Start(spec, confined)
		outEnd.Close()
		if err != nil {
			t.Fatal(err)
		}
		bufio.NewReader(out).ReadString('\n')
		p.Kill()
		if exit := p.Wait(); exit.Signal != syscall.SIGKILL {
			t.Errorf("confined %v: %v", confined, exit)
		}
		io.Copy(io.Discard, out) // it ends only when the worker has gone too
	}
}

func TestAGPUsFilesAreShownOnlyOnRequest(t *testing.T) {
	needSandbox(t)
	defer func(devices []string) { gpuDevices = devices }(gpuDevices)
	gpuDevices = []string{"/dev/loop-contro?"} // any device will do that a sandbox does not have anyway
	if _, err := os.Stat("/dev/loop-control"); err != nil {
		t.Skip(err)
	}
	for _, gpu := range []bool{false, true} {
		spec := serverSpec(t, "/bin/sh", "test -c /dev/loop-control && test -d /sys/bus")
		spec.GPU = gpu
		if out, exit := run(t, spec); (exit == Exit{}) != gpu {
			t.Errorf("with GPU %v: %v: %s", gpu, exit, out)
		}
	}
}

func TestADriverThatHasMadeNoDeviceFilesIsRefused(t *testing.T) {
	for files, sound := range map[string]bool{
		"":                                 true,
		"dev/kfd":                          true,
		"proc/driver/nvidia":               false,
		"proc/driver/nvidia dev/nvidiactl": false,
		"proc/driver/nvidia dev/nvidiactl dev/nvidia-uvm": true,
	} {
		root := t.TempDir()
		for path := range strings.FieldsSeq(files) {
			write(t, filepath.Join(root, path), "")
		}
		if err := checkGPUs(root); (err == nil) != sound || !sound && !strings.Contains(err.Error(), "nvidia-modprobe") {
			t.Errorf("with %q: %v", files, err)
		}
	}
}

func TestSwapAndCollectedCoreDumpsAreLeaks(t *testing.T) {
	const swapOn = "Filename Type\n/swapfile file\n"
	for name, c := range map[string]struct {
		files map[string]string
		want  string
	}{
		"no swap":              {map[string]string{"proc/swaps": "Filename Type\n"}, ""},
		"swap":                 {map[string]string{"proc/swaps": swapOn, "sys/fs/cgroup/a/b/memory.swap.max": "max\n"}, "swapped"},
		"swap, not for us":     {map[string]string{"proc/swaps": swapOn, "sys/fs/cgroup/a/b/memory.swap.max": "0\n"}, ""},
		"nor for our parent":   {map[string]string{"proc/swaps": swapOn, "sys/fs/cgroup/a/memory.swap.max": "0\n"}, ""},
		"a collector of dumps": {map[string]string{"proc/sys/kernel/core_pattern": "|/lib/systemd/systemd-coredump\n"}, "core dumps"},
	} {
		root := t.TempDir()
		write(t, root+"/proc/sys/kernel/core_pattern", "core\n")
		write(t, root+"/proc/self/cgroup", "1:cpu:/\n0::/a/b\n")
		for path, content := range c.files {
			write(t, filepath.Join(root, path), content)
		}
		found := leaks(root)
		if len(found) != min(len(c.want), 1) || c.want != "" && !strings.Contains(found[0].Error(), c.want) {
			t.Errorf("%s: %v", name, found)
		}
	}
}
