package interop

import (
	"crypto/ed25519"
	"encoding/json"
	"net"
	"net/http"
	"net/http/httputil"
	"net/url"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"golang.org/x/crypto/ssh"
	"golang.org/x/crypto/ssh/agent"

	"larchmere.example/blindlot/internal/base/config"
	"larchmere.example/blindlot/internal/testkit/mtlstest"
	"larchmere.example/blindlot/internal/verify/trustroot/rootfile"
)

// An unmodified litewitness takes over witness-1's key and address, which the topology marks as the manual says.
// Two more witnesses are stopped, so no checkpoint reaches its quorum without it.
func TestLitewitnessCosignsTheLog(t *testing.T) {
	blindlot, dir := binary(t), filepath.Join(t.TempDir(), "cluster")
	if err := run(".", "go", "build", "-o", work, "filippo.io/torchwood/cmd/litewitness", "filippo.io/torchwood/cmd/witnessctl"); err != nil {
		t.Fatal(err)
	}
	c, stopUp, err := up(dir, "--no-restart")
	t.Cleanup(stopUp)
	if err != nil {
		t.Fatal(err)
	}
	witnesses := c.processes("witness")
	servers := slices.Concat(c.processes("witness")[1:], c.processes("log"))
	restartAll := func() {
		for i := range servers {
			servers[i].restart(t)
		}
	}
	var topology map[string]any
	topologyFile := filepath.Join(dir, "topology.json")
	check(t, json.Unmarshal(must(os.ReadFile(topologyFile)), &topology))
	topology["machines"].([]any)[0].(map[string]any)["other_software"] = true
	writeJSON(t, topologyFile, topology)
	const provision = "\nblindlot provision all --topology topology.json --dir .\n"
	path := "PATH=" + work + ":" + os.Getenv("PATH")
	shell(t, dir, "cp device.json installed.json"+provision, path)
	restartAll()
	stopTwo := func() {
		for i, server := range servers {
			if server.Name == witnesses[1].Name || server.Name == witnesses[2].Name {
				check(t, syscall.Kill(server.PID, syscall.SIGKILL))
				servers[i].PID = 0
			}
		}
	}
	stopTwo()
	check(t, syscall.Kill(witnesses[0].PID, syscall.SIGKILL))

	root, name, db := must(rootfile.Load(c.Device)), witnesses[0].Name, filepath.Join(dir, "litewitness.db")
	machine := filepath.Join(dir, "machines", name)
	seed := must(config.Secret(config.Path(filepath.Join(machine, "witness.key"))))
	key := ed25519.NewKeyFromSeed(seed[:])
	ctl := filepath.Join(work, "witnessctl")
	must(0, run(dir, ctl, "add-log", "-db", db, "-origin", root.Log.Origin))
	must(0, run(dir, ctl, "add-key", "-db", db, "-origin", root.Log.Origin, "-key", root.Log.Keys[0].String()))
	addr := mtlstest.FreeAddr(t)
	startServer(t, exec.Command(filepath.Join(work, "litewitness"), "-db", db, "-name", name, "-listen", addr,
		"-ssh-agent", serveAgent(t, key), "-key", ssh.FingerprintSHA256(must(ssh.NewPublicKey(key.Public())))), addr)

	// litewitness speaks plain HTTP, and leaves TLS to whatever stands in front of it.
	front := &http.Server{Handler: httputil.NewSingleHostReverseProxy(&url.URL{Scheme: "http", Host: addr})}
	listener, err := net.Listen("tcp", witnesses[0].Addr)
	for deadline := time.Now().Add(10 * time.Second); err != nil && time.Now().Before(deadline); time.Sleep(20 * time.Millisecond) {
		listener, err = net.Listen("tcp", witnesses[0].Addr)
	}
	go front.ServeTLS(must(listener, err), filepath.Join(machine, "public.pem"), filepath.Join(machine, "public.pem"))
	defer front.Close()

	// The first release starts litewitness from nothing, and the second needs a consistency proof.
	for _, nodeConfig := range []string{`{"slots": 3}`, `{"slots": 5}`} {
		file := filepath.Join(t.TempDir(), "node.json")
		must(0, os.WriteFile(file, []byte(nodeConfig), 0o600))
		if err := run(dir, blindlot, "release", "publish", "--dir", dir, "--binary", filepath.Join(work, "blindlot-node"), "--node-config", file); err != nil {
			t.Fatal(err)
		}
	}
	answer, err := exec.Command(blindlot, "ask", "--config", c.Device, "--state", t.TempDir(), "hello").Output()
	if strings.TrimSpace(string(answer)) != builtinAnswer([]byte("hello")) {
		t.Fatalf("ask: %s, %v", answer, err)
	}
	audit, err := exec.Command(blindlot, "monitor", "--config", c.Device, "--state", t.TempDir(), "--once").Output()
	if err != nil || strings.Count(string(audit), "new release") != 3 {
		t.Fatalf("monitor: %s, %v", audit, err)
	}

	// The manual's rotation of the log's key tells litewitness nothing, and the quorum still needs it afterwards.
	shell(t, dir, "blindlot provision rotate --topology topology.json --dir . --party operator"+provision, path)
	restartAll()
	shell(t, dir, `
		blindlot trust-root draft --config installed.json --from trust-root.proposed.json --out proposal.json
		for holder in 1 2; do blindlot trust-root sign --key secrets/app/root-$holder.key proposal.json; done
		blindlot trust-root publish --dir . proposal.json
		blindlot provision retire --topology topology.json --dir . --party operator`+provision, path)
	slices.Reverse(servers)
	restartAll()
	stopTwo()
	out := shell(t, dir, `
		echo '{"slots": 7}' >node.json
		blindlot release publish --dir . --binary "$(command -v blindlot-node)" --node-config node.json >&2
		blindlot ask --config installed.json --state phone hello`, path)
	if out != builtinAnswer([]byte("hello"))+"\n" {
		t.Errorf("after the rotation, got %q", out)
	}
}

// restart starts a server again from its row, after ending it if it runs, and waits until it is ready.
func (p *process) restart(t *testing.T) {
	await := func(what string, done func() bool) {
		for deadline := time.Now().Add(time.Minute); !done(); time.Sleep(20 * time.Millisecond) {
			if time.Now().After(deadline) {
				t.Fatalf("%s has not %s", p.Name, what)
			}
		}
	}
	if p.PID != 0 {
		check(t, syscall.Kill(p.PID, syscall.SIGTERM))
		await("ended", func() bool { return syscall.Kill(p.PID, 0) != nil })
	}
	cmd := exec.CommandContext(t.Context(), p.Argv[0], p.Argv[1:]...)
	check(t, cmd.Start())
	ended := make(chan error, 1)
	go func() { ended <- cmd.Wait() }()
	t.Cleanup(func() { <-ended })
	p.PID = cmd.Process.Pid
	await("become ready", func() bool {
		resp, err := http.Get("http://" + p.Admin + "/readyz")
		if err != nil {
			return false
		}
		defer resp.Body.Close()
		return resp.StatusCode == http.StatusOK
	})
}

// serveAgent returns the socket of an SSH agent that holds key, which is how litewitness signs.
func serveAgent(t *testing.T, key ed25519.PrivateKey) string {
	keyring := agent.NewKeyring()
	must(0, keyring.Add(agent.AddedKey{PrivateKey: key}))
	listener := must(net.Listen("unix", filepath.Join(work, "agent")))
	t.Cleanup(func() { listener.Close() })
	go func() {
		for conn, err := listener.Accept(); err == nil; conn, err = listener.Accept() {
			go agent.ServeAgent(keyring, conn)
		}
	}()
	return listener.Addr().String()
}
