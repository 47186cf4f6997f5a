//go:build linux

// Command firsthop measures what lies between a phone and a relay: the shipped transport and a real relay program,
// with a scripted gateway behind it. journal/quic.md and journal/relay-cpu.md have its results.
//
// It borrows the log and the certificates of a running development cluster:
//
//	blindlot up --dir D --nodes 3 &
//	firsthop -dir D -relay "bin/blindlot relay" -rate 1000            # the relay's CPU, over loopback
//	firsthop -dir D -relay "bin/blindlot relay" -rtt 60ms -loss 0.01  # waits and bytes; needs root
//	firsthop -dir D -proxy bin/blindlot -rtt 60ms                      # the real client, in each state of a device
//
// With -rtt, the phones run in a network namespace of their own, joined by a line that delays and loses IP packets.
// Run the cluster and this command together under "unshare -n", so that the line's device is not the host's.
package main

import (
	"context"
	"encoding/json"
	"flag"
	"fmt"
	"log"
	"net"
	"os"
	"os/exec"
	"path/filepath"
	"strconv"
	"strings"
	"syscall"
	"time"
)

var (
	dir      = flag.String("dir", "", "the `folder` of a running development cluster")
	relayCmd = flag.String("relay", "", "the `command` that runs a relay, less its --config")
	port     = flag.Int("port", 9000, "the first of three ports to use")
	rate     = flag.Float64("rate", 1000, "questions a second")
	length   = flag.Duration("time", 15*time.Second, "how long to measure, after a warm-up")
	rtt      = flag.Duration("rtt", 0, "the line's round trip, or 0 for loopback")
	loss     = flag.Float64("loss", 0, "the share of packets that the line loses")
	blockUDP = flag.Bool("block-udp", false, "the line loses every UDP packet")
	flow     = flag.String("flow", "mix", "mix (as mobile.json), turn (a later turn), warm (a new chat) or cold (no ticket)")
	size     = flag.Int("size", 3000, "the question's bytes, unless the flow is mix")
	chunks   = flag.Int("chunks", 1, "the chunks of each answer, unless the flow is mix")
	via      = flag.String("via", "quic", "quic (as shipped), tcp (the same with no QUIC) or standard (net/http)")
	separate = flag.Bool("separate", false, "ask for the view, then the bundle, then the answer, as release 65151fa does")
	noPush   = flag.Bool("no-push", false, "a cold phone asks for its view")
	proxyCmd = flag.String("proxy", "", "measure through this blindlot `program`'s proxy and the whole cluster, in place of -relay")
	burst    = flag.Int("burst", 0, "ask this many questions at once, of a gateway that reads 200 MB a second at most, in place of -rate")
	apps     = flag.Int("apps", 100, "how many proxies")
	role     = flag.String("role", "", "for the command's own children")
)

func must[T any](v T, err error) T {
	check(err)
	return v
}

func check(err error) {
	if err != nil {
		_ = log.Output(3, err.Error())
		os.Exit(1)
	}
}

func address(offset int) string { return net.JoinHostPort("127.0.0.1", strconv.Itoa(*port+offset)) }

func machine(name string) string { return filepath.Join(*dir, "machines", name) }

func main() {
	flag.Parse()
	switch *role {
	case "gateway":
		runGateway()
	case "phones":
		runPhones()
	case "proxies":
		runProxies()
	default:
		run()
	}
}

func start(flags uintptr, argv ...string) *exec.Cmd {
	cmd := exec.CommandContext(context.Background(), argv[0], argv[1:]...)
	cmd.SysProcAttr = &syscall.SysProcAttr{Pdeathsig: syscall.SIGKILL, Cloneflags: flags}
	cmd.Stdout, cmd.Stderr = os.Stdout, os.Stderr
	check(cmd.Start())
	return cmd
}

func child(role string) []string {
	return append([]string{must(os.Executable()), "-role", role}, os.Args[1:]...)
}

func run() {
	if *proxyCmd != "" {
		proxies := start(syscall.CLONE_NEWNET, child("proxies")...)
		joinByLine(proxies.Process.Pid)
		check(proxies.Wait())
		fmt.Println()
		return
	}
	data := must(os.MkdirTemp("", "firsthop"))
	defer os.RemoveAll(data)
	config := relayConfig(data)
	defer os.Remove(config)
	start(0, child("gateway")...)
	relay := start(0, append(strings.Fields(*relayCmd), "--config", config)...)
	time.Sleep(2 * time.Second)
	if *rtt > 0 {
		phones := start(syscall.CLONE_NEWNET, child("phones")...)
		l := joinByLine(phones.Process.Pid)
		check(phones.Wait())
		fmt.Printf("; %.1f KB up, %.1f down\n", l.kilobytes(0), l.kilobytes(1))
		return
	}
	phones := start(0, child("phones")...)
	if *burst > 0 {
		check(phones.Wait())
		fmt.Printf("; relay %d MB at most\n", usageOf(relay.Process.Pid).megabytes)
		return
	}
	time.Sleep(warmUp)
	relayBefore, phonesBefore := usageOf(relay.Process.Pid), usageOf(phones.Process.Pid)
	time.Sleep(*length)
	relayAfter, phonesAfter := usageOf(relay.Process.Pid), usageOf(phones.Process.Pid)
	check(phones.Wait())
	n := *rate * length.Seconds()
	fmt.Printf("; relay %.0f us, %.1f wake-ups, %d MB; phone %.0f us\n", (relayAfter.micros-relayBefore.micros)/n,
		(relayAfter.wakes-relayBefore.wakes)/n, relayAfter.megabytes, (phonesAfter.micros-phonesBefore.micros)/n)
}

// relayConfig writes the first relay's config with other ports, and the scripted gateway as its only one.
func relayConfig(data string) string {
	var config map[string]any
	check(json.Unmarshal(must(os.ReadFile(filepath.Join(machine("relay-1"), "config.json"))), &config))
	for _, key := range []string{"listen", "peers", "url", "place"} {
		delete(config, key)
	}
	config["data_dir"] = data
	config["admin"] = address(2)
	config["public"].(map[string]any)["listen"] = "0.0.0.0:" + strconv.Itoa(*port)
	config["gateways"] = []map[string]any{{"name": "gateway-1", "zone": config["zone"], "addr": address(1)}}
	path := filepath.Join(machine("relay-1"), fmt.Sprintf("firsthop-%d.json", *port))
	check(os.WriteFile(path, must(json.Marshal(config)), 0o600))
	return path
}

type usage struct {
	micros, wakes float64
	megabytes     int
}

func usageOf(pid int) (u usage) {
	for _, task := range must(filepath.Glob(fmt.Sprintf("/proc/%d/task/*", pid))) {
		u.micros += must(strconv.ParseFloat(strings.Fields(string(must(os.ReadFile(task + "/schedstat"))))[0], 64)) / 1e3
		for line := range strings.Lines(string(must(os.ReadFile(task + "/status")))) {
			switch f := strings.Fields(line); f[0] {
			case "voluntary_ctxt_switches:":
				u.wakes += must(strconv.ParseFloat(f[1], 64))
			case "VmHWM:":
				u.megabytes = must(strconv.Atoi(f[1])) >> 10
			}
		}
	}
	return u
}
