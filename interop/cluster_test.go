package interop

import (
	"bufio"
	"bytes"
	"crypto/sha256"
	"encoding/hex"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"sync"
	"syscall"
	"testing"
	"time"

	"larchmere.example/blindlot/internal/testkit/mtlstest"
)

// work holds the binaries and the cluster of this run.
var work string

// stopCluster ends the shared cluster, if one was started.
var stopCluster = func() {}

func TestMain(m *testing.M) {
	work = must(os.MkdirTemp("", "blindlot-interop-"))
	defer os.RemoveAll(work)
	defer func() { stopCluster() }()
	m.Run()
}

func must[T any](v T, err error) T {
	if err != nil {
		panic(err)
	}
	return v
}

func run(dir string, argv ...string) error {
	cmd := exec.Command(argv[0], argv[1:]...)
	cmd.Dir = dir
	if out, err := cmd.CombinedOutput(); err != nil {
		return fmt.Errorf("%s: %w\n%s", strings.Join(argv, " "), err, out)
	}
	return nil
}

var build = sync.OnceValue(func() error {
	return run("..", "go", "build", "-o", work, "./cmd/blindlot", "./cmd/blindlot-node")
})

// binary returns the path of the blindlot command, built from this checkout.
func binary(t testing.TB) string {
	t.Helper()
	if err := build(); err != nil {
		t.Fatal(err)
	}
	return filepath.Join(work, "blindlot")
}

// A cluster is a running blindlot up. All tests share one, and must leave it in order.
type cluster struct {
	Dir    string
	Device string // the path of device.json

	Relays       []string `json:"relays"`
	Issuers      []string `json:"issuers"`
	AccountToken string   `json:"account_token"`
	TLSRoots     string   `json:"tls_roots"`
}

var startCluster = sync.OnceValues(func() (c *cluster, err error) {
	c, stopCluster, err = up(filepath.Join(work, "cluster"))
	return c, err
})

// up starts a cluster of four nodes, and returns a function that stops it.
func up(dir string, flags ...string) (c *cluster, end func(), err error) {
	c = &cluster{Dir: dir, Device: filepath.Join(dir, "device.json")}
	end, err = startUp(exec.Command(filepath.Join(work, "blindlot"), append([]string{"up", "--dir", dir, "--nodes", "4", "--origin", pageOrigin}, flags...)...))
	if err != nil {
		return nil, end, err
	}
	return c, end, json.Unmarshal(must(os.ReadFile(c.Device)), c)
}

// upPatience is how long a cluster may take to be ready.
var upPatience = time.Minute

// startUp starts a "blindlot up" command, and waits until it is ready.
func startUp(up *exec.Cmd) (end func(), err error) {
	up.Stderr = os.Stderr
	stdout := must(up.StdoutPipe())
	if err := up.Start(); err != nil {
		return func() {}, err
	}
	end = func() { stop(up) }
	defer time.AfterFunc(upPatience, func() { up.Process.Signal(syscall.SIGTERM) }).Stop()
	for lines := bufio.NewScanner(stdout); lines.Scan(); {
		if strings.HasPrefix(lines.Text(), "ready") {
			go io.Copy(io.Discard, stdout)
			return end, nil
		}
	}
	return end, errors.New("blindlot up ended before it was ready")
}

// runningCluster returns the shared cluster, which it starts on first use.
func runningCluster(t testing.TB) *cluster {
	t.Helper()
	binary(t)
	c, err := startCluster()
	if err != nil {
		t.Fatal(err)
	}
	return c
}

// A process is a row of processes.json.
type process struct {
	Role, Name, Addr, Admin string
	PID                     int
	Argv                    []string
}

func (c *cluster) processes(role string) (found []process) {
	var all []process
	must(0, json.Unmarshal(must(os.ReadFile(filepath.Join(c.Dir, "processes.json"))), &all))
	for _, p := range all {
		if p.Role == role {
			found = append(found, p)
		}
	}
	return found
}

func stop(cmd *exec.Cmd) {
	cmd.Process.Signal(syscall.SIGTERM)
	cmd.Wait()
}

// startServer runs cmd until the test ends, and returns once it listens on addr.
func startServer(t testing.TB, cmd *exec.Cmd, addr string) {
	t.Helper()
	cmd.Stderr = t.Output()
	must(0, cmd.Start())
	t.Cleanup(func() { stop(cmd) })
	for deadline := time.Now().Add(20 * time.Second); time.Now().Before(deadline); time.Sleep(20 * time.Millisecond) {
		if conn, err := net.Dial("tcp", addr); err == nil {
			conn.Close()
			return
		}
	}
	t.Fatalf("%s does not listen on %s", cmd.Path, addr)
}

// proxy starts a proxy for the cluster, and returns its base URL.
func (c *cluster) proxy(t *testing.T) string {
	addr := mtlstest.FreeAddr(t)
	startServer(t, exec.Command(binary(t), "proxy", "--config", c.Device, "--state", t.TempDir(), "--listen", addr), addr)
	return "http://" + addr + "/v1"
}

func npmCI(dir string) error {
	return run(dir, "npm", "ci", "--no-audit", "--no-fund", "--ignore-scripts")
}

var installPackages = sync.OnceValue(func() error { return npmCI("js") })

// script runs js/NAME under Node.js with input as JSON on its standard input, and decodes
// the JSON that it prints into output. The script trusts the cluster's TLS roots.
func (c *cluster) script(t *testing.T, name string, input, output any) {
	t.Helper()
	if _, err := exec.LookPath("npm"); err != nil {
		t.Skip("this test needs Node.js and npm")
	}
	if err := installPackages(); err != nil {
		t.Fatal(err)
	}
	roots := filepath.Join(t.TempDir(), "roots.pem")
	must(0, os.WriteFile(roots, []byte(c.TLSRoots), 0o600))
	cmd := exec.CommandContext(t.Context(), "node", filepath.Join("js", name))
	cmd.Env = append(os.Environ(), "NODE_EXTRA_CA_CERTS="+roots)
	cmd.Stdin, cmd.Stderr = bytes.NewReader(must(json.Marshal(input))), t.Output()
	out, err := cmd.Output()
	if err == nil {
		err = json.Unmarshal(out, output)
	}
	if err != nil {
		t.Fatalf("%s: %v\n%s", name, err, out)
	}
}

// builtinAnswer is what a node with the default configuration answers.
func builtinAnswer(question []byte) string {
	h := sha256.Sum256(question)
	for range 10_000 {
		h = sha256.Sum256(h[:])
	}
	return hex.EncodeToString(h[:])
}

func writeJSON(t testing.TB, path string, v any) {
	t.Helper()
	check(t, os.WriteFile(path, must(json.Marshal(v)), 0o600))
}
