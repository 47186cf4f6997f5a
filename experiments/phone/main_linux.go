// Command phone measures what one question costs each kind of device, against a real cluster.
//
// It needs root and a network namespace of its own:
//
//	make build && cd experiments && go build -o ../bin/phone ./phone && unshare -n ../bin/phone -bin ../bin
//
// With -rtt 0 it goes straight to the servers, so that the CPU time is the client's alone.
package main

import (
	"bufio"
	"context"
	"encoding/json"
	"errors"
	"flag"
	"fmt"
	"io"
	"log"
	"net"
	"os"
	"os/exec"
	"path/filepath"
	"runtime"
	"runtime/pprof"
	"slices"
	"strings"
	"sync"
	"syscall"
	"time"

	"larchmere.example/blindlot"
	"larchmere.example/blindlot/internal/phone/device"
	"larchmere.example/blindlot/internal/phone/http1"
)

var (
	bin       = flag.String("bin", "../bin", "the folder that holds blindlot and blindlot-node")
	roundTrip = flag.Duration("rtt", 60*time.Millisecond, "the link's round trip")
	loss      = flag.Float64("loss", 0.01, "the share of packets lost, each way")
	count     = flag.Int("n", 200, "questions for each kind of device")
	atOnce    = flag.Int("at-once", 8, "devices that ask at the same time")
	size      = flag.Int("size", 3000, "bytes in a question")
	profile   = flag.String("cpuprofile", "", "write a CPU profile to this file")
)

// A kind is a device's state when its user asks. None has a connection, unless it is prepared or kept.
type kind struct {
	name                        string
	log, tokens, prepared, kept bool
}

var kinds = []kind{
	{name: "prepared", log: true, tokens: true, prepared: true},
	{name: "warm, connected", log: true, tokens: true, kept: true},
	{name: "warm", log: true, tokens: true},
	{name: "stale", log: true},
	{name: "first contact"},
}

func main() {
	flag.Parse()
	if err := run(); err != nil {
		log.Fatal(err)
	}
}

func run() error {
	if *roundTrip == 0 {
		runtime.GOMAXPROCS(1) // idle threads that look for work would count as CPU time
	}
	radio, err := newLink(*roundTrip, *loss)
	if err != nil {
		return err
	}
	deviceJSON, stop, err := startCluster()
	if err != nil {
		return err
	}
	defer stop()
	cfg, err := blindlot.ParseConfig(deviceJSON)
	if err != nil {
		return err
	}
	var servers struct{ Relays, Issuers []string }
	err = json.Unmarshal(deviceJSON, &servers)
	for _, url := range slices.Concat(servers.Relays, servers.Issuers) {
		err = errors.Join(err, radio.expose(url))
	}
	if err != nil {
		return err
	}
	if *profile != "" {
		out, err := os.Create(*profile)
		if err != nil {
			return err
		}
		defer pprof.StopCPUProfile()
		if err := pprof.StartCPUProfile(out); err != nil {
			return err
		}
	}
	fmt.Printf("%-16s %8s %8s %8s %10s %8s\n", "device", "p50 ms", "p90 ms", "p99 ms", "bytes", "CPU µs")
	for _, k := range kinds {
		if err := measure(k, cfg, radio); err != nil {
			return fmt.Errorf("%s: %w", k.name, err)
		}
	}
	return nil
}

// measure prints the wait for the first byte, and the bytes and CPU time of the call. Prepare's are left out.
func measure(k kind, cfg *blindlot.Config, radio *link) error {
	phones := make([]*blindlot.Client, *count)
	err := each(func(i int) (err error) {
		phones[i], err = newPhone(k, cfg)
		return err
	})
	if err != nil {
		return err
	}
	if k.kept {
		time.Sleep(5 * time.Second) // so that each needs a new manifest
	}
	if k.prepared {
		for _, phone := range phones {
			phone.Prepare()
		}
		time.Sleep(3 * time.Second)
	}
	waits, question := make([]time.Duration, *count), make([]byte, *size)
	bytes, cpu := radio.bytes.Load(), cpuTime()
	err = each(func(i int) (err error) {
		pprof.Do(context.Background(), pprof.Labels("device", k.name), func(ctx context.Context) {
			began := time.Now()
			var stream *blindlot.Stream
			if stream, err = phones[i].Stream(ctx, question); err == nil {
				waits[i] = time.Since(began)
				_, err = io.Copy(io.Discard, stream)
			}
		})
		return err
	})
	bytes, cpu = radio.bytes.Load()-bytes, cpuTime()-cpu
	slices.Sort(waits)
	at := func(q float64) float64 { return waits[int(q*float64(*count-1))].Seconds() * 1000 }
	fmt.Printf("%-16s %8.1f %8.1f %8.1f %10d %8d\n", k.name, at(.5), at(.9), at(.99), bytes/int64(*count), cpu.Microseconds()/int64(*count))
	return errors.Join(err, each(func(i int) error { return phones[i].Close() }))
}

func newPhone(k kind, cfg *blindlot.Config) (*blindlot.Client, error) {
	storage := blindlot.MemoryStorage()
	if k.log {
		earlier, err := blindlot.New(cfg, blindlot.Options{Storage: storage})
		if err != nil {
			return nil, err
		}
		if err := errors.Join(earlier.Refill(context.Background()), earlier.Close()); err != nil {
			return nil, err
		}
	}
	if k.log && !k.tokens {
		if err := device.Update(context.Background(), storage, func(st *device.State) error { st.Wallet = device.Wallet{}; return nil }); err != nil {
			return nil, err
		}
	}
	opts := blindlot.Options{Storage: storage}
	if *roundTrip > 0 {
		transport := &http1.Transport{TLS: cfg.NewTransport().TLSClientConfig, ConnectTime: 20 * time.Second, IdleTime: 30 * time.Second, MaxIdle: 32}
		opts.Transport = transport
		transport.Dial = func(ctx context.Context, network, addr string) (net.Conn, error) {
			_, port, _ := net.SplitHostPort(addr)
			return new(net.Dialer).DialContext(ctx, network, net.JoinHostPort(far, port))
		}
	}
	phone, err := blindlot.New(cfg, opts)
	if err == nil && k.kept {
		err = phone.Refresh(context.Background())
	}
	return phone, err
}

func each(f func(i int) error) error {
	errs := make([]error, *atOnce)
	var wg sync.WaitGroup
	for worker := range errs {
		wg.Go(func() {
			for i := worker; i < *count && errs[worker] == nil; i += *atOnce {
				errs[worker] = f(i)
			}
		})
	}
	wg.Wait()
	return errors.Join(errs...)
}

func cpuTime() time.Duration {
	var usage syscall.Rusage
	_ = syscall.Getrusage(syscall.RUSAGE_SELF, &usage) // it fails only for a bad argument
	return time.Duration(usage.Utime.Nano() + usage.Stime.Nano())
}

func startCluster() (deviceJSON []byte, stop func(), err error) {
	dir, err := os.MkdirTemp("", "phone")
	if err != nil {
		return nil, nil, err
	}
	up := exec.Command(*bin+"/blindlot", "up", "--dir", dir, "--nodes", "16")
	up.Stderr = os.Stderr
	out, err := up.StdoutPipe()
	if err == nil {
		err = up.Start()
	}
	if err != nil {
		return nil, nil, err
	}
	stop = func() { _ = errors.Join(up.Process.Signal(syscall.SIGTERM), up.Wait(), os.RemoveAll(dir)) }
	for lines := bufio.NewScanner(out); lines.Scan(); {
		if strings.HasPrefix(lines.Text(), "ready") {
			deviceJSON, err = os.ReadFile(filepath.Join(dir, "device.json"))
			return deviceJSON, stop, err
		}
	}
	stop()
	return nil, nil, errors.New("the cluster did not start")
}
