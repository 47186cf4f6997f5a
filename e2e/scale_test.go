package e2e

import (
	"context"
	"flag"
	"fmt"
	"io"
	"log/slog"
	"os"
	"os/exec"
	"os/signal"
	"path/filepath"
	"strconv"
	"strings"
	"sync"
	"syscall"
	"testing"
	"time"

	"larchmere.example/blindlot/internal/base/config"
	"larchmere.example/blindlot/internal/base/sleep"
	"larchmere.example/blindlot/internal/deploy/authority"
	"larchmere.example/blindlot/internal/deploy/provision"
	"larchmere.example/blindlot/internal/deploy/topology"
	"larchmere.example/blindlot/internal/operator/controller/api"
	"larchmere.example/blindlot/internal/operator/gateway"
	"larchmere.example/blindlot/internal/operator/platform"
	"larchmere.example/blindlot/internal/server/mirror"
	"larchmere.example/blindlot/internal/server/mtls"
	"larchmere.example/blindlot/internal/server/serve"
	"larchmere.example/blindlot/internal/verify/attest"
	"larchmere.example/blindlot/internal/verify/manifest"
	"larchmere.example/blindlot/internal/wire/timing/servertiming"
)

var simulated = flag.Int("platforms", 0, "one-seat platforms to simulate in TestTheControllerAtScale")

var cached = flag.Bool("cached", false, "the simulated platforms have every binary already, as after a power cut")

// realSeats is how many seats of a largeFleet have a node.
const realSeats = 6

// A largeFleet has the simulated platforms' seats too.
type largeFleet struct {
	*fleet
	op    *api.Operator
	seats int
}

func startLargeFleet(t *testing.T) largeFleet {
	f := largeFleet{fleet: startFleet(t, realSeats, func(top *topology.Topology) { top.Controller.Drain = 0 }), seats: realSeats + *simulated}
	f.op = must(api.OpenOperator(f.dir))
	t.Cleanup(f.op.Close)
	must(f.op.SetSeats(t.Context(), api.SeatOrder{Action: api.Add, Seats: f.added()}))

	// Real gateways would dial simulated seats, which have no nodes.
	for _, p := range f.processes(mtls.Gateway) {
		f.kill(p.Name)
		var cfg gateway.Config
		ok(t, config.Load(f.Config(p.Name), &cfg))
		control := api.NewGatewayClient(f.op.Config.Logs, must(mtls.Load(cfg.TLS)), serve.NewEnv(cfg.Name))
		go func() {
			for sleep.For(t.Context(), servertiming.GatewayReport) == nil {
				control.Report(t.Context(), api.Report{Reached: manifest.FirstSeats(f.seats)})
			}
		}()
	}
	return f
}

func (f largeFleet) added() []attest.Seat {
	return manifest.FirstSeats(f.seats).Without(manifest.FirstSeats(realSeats)).Seats()
}

// approveAll is refused until enough of the added seats are well.
func (f largeFleet) approveAll(ctx context.Context) {
	f.op.Amend(ctx, api.AddSeats("", f.added()).Apply)
}

func (f largeFleet) startPlatforms() (children []*child) {
	const perProcess = 2500
	for first := realSeats; first < f.seats; first += perProcess {
		cmd := exec.Command(os.Args[0], "-test.run=^TestSimulatedPlatforms$", "-test.timeout=1h", fmt.Sprint("-cached=", *cached))
		cmd.Env = append(os.Environ(), "BLINDLOT_BIN="+bin, "SIMULATE_IN="+f.dir, fmt.Sprint("SIMULATE_SEATS=", first, " ", min(perProcess, f.seats-first)), "TMPDIR="+f.t.TempDir())
		cmd.Env = append(cmd.Env, "GOGC=800") // Each collection makes many of its platforms late together.
		children = append(children, spawn(f.t, cmd, f.Path("logs", fmt.Sprint("simulated-", first, ".log"))))
	}
	return children
}

// simulatedIdentities returns a way to certify machines of the fleet in SIMULATE_IN, which trust what one of its own does.
func simulatedIdentities(t *testing.T, like mtls.Files) func(mtls.Holder) *mtls.Identity {
	pair := must(os.ReadFile(string(provision.Folder(os.Getenv("SIMULATE_IN")).Secret(provision.Operator, "ca.pem"))))
	authority, material := must(authority.Parse(pair, pair)), must(like.Read())
	return func(h mtls.Holder) *mtls.Identity {
		var err error
		material.Cert, material.Key, err = authority.IssueTo(h, 2*time.Hour)
		ok(t, err)
		return must(mtls.New(material))
	}
}

// The real log replicas, under simulated one-seat platforms. Each has its own certificate, connections
// and mirror, uses the real client, fetches the real binary and takes 10 s to restart. No seat is ever
// unwell. The fleet comes up, loses its leader, and is rolled out while it loses another.
//
//	go test ./e2e -run AtScale -v -timeout 30m -platforms 10000
func TestTheControllerAtScale(t *testing.T) {
	if *simulated == 0 {
		t.Skip("give -platforms")
	}
	f := startLargeFleet(t)
	children, op, seats := f.startPlatforms(), f.op, f.seats

	watch := func(what string, done func(api.Status, time.Duration) bool) (least int) {
		logs, began := f.processes(mtls.Log), time.Now()
		cpu := func() (seconds []float64) {
			for _, p := range logs {
				if c := f.started[p.Name]; c != nil {
					p.PID = c.Process.Pid
				}
				seconds = append(seconds, cpuSeconds(p.PID))
			}
			return seconds
		}
		first, used := f.status(), cpu()
		last, leaders, slowest := first, map[string]bool{}, time.Duration(0)
		for least = seats; !done(last, time.Since(began)); time.Sleep(time.Second) {
			asked := time.Now()
			last = must(op.Status(t.Context()))
			least, leaders[last.Leader], slowest = min(least, last.Live), true, max(slowest, time.Since(asked))
			if time.Since(began) > 15*time.Minute {
				t.Fatalf("%s: %d live, %+v", what, last.Live, last.Rollout)
			}
		}
		for i, after := range cpu() {
			used[i] = max(after-used[i], 0) / time.Since(began).Seconds()
		}
		t.Logf("%s: %v; least live %d of %d; %d manifests; leaders %v; slowest status %v; cores of the replicas %.2f",
			what, time.Since(began).Round(time.Second), least, seats, last.LogSize-first.LogSize, leaders, slowest.Round(time.Millisecond), used)
		return least
	}
	lasting := func(d time.Duration) func(api.Status, time.Duration) bool {
		return func(_ api.Status, since time.Duration) bool { return since > d }
	}
	watch("coming up", func(s api.Status, _ time.Duration) bool {
		f.approveAll(t.Context())
		return s.Live == seats
	})
	least := watch("steady", lasting(30*time.Second))
	leader := f.status().Leader
	f.kill(leader)
	for _, c := range children {
		ok(t, c.Process.Signal(syscall.SIGUSR1))
	}
	least = min(least, watch("until a new leader has answered all", func(api.Status, time.Duration) bool {
		return len(must(filepath.Glob(f.Path("answered-*")))) == len(children)
	}))
	least = min(least, watch("after the leader's death", lasting(30*time.Second)))
	f.restart(leader)
	if least < seats {
		t.Errorf("well seats were taken out: %d of %d were live", least, seats)
	}

	next, began := must(attest.ParseMeasurement(f.publish(`{"slots": 8}`))), time.Now()
	ok(t, op.Rollout(t.Context(), api.Rollout{Release: next}))
	watch("a rollout's first half", func(s api.Status, _ time.Duration) bool {
		return s.Rollout.Moved > seats/2 || s.Rollout.Phase != api.Running
	})
	f.kill(f.status().Leader)
	watch("its second, under a new leader", func(s api.Status, _ time.Duration) bool { return s.Rollout.Phase != api.Running })
	s := f.status()
	if t.Log("the rollout took", time.Since(began).Round(time.Second)); s.Rollout.Phase != api.Done || s.Rollout.Moved != seats {
		t.Errorf("%+v", s.Rollout)
	}
}

func cpuSeconds(pid int) float64 {
	data, _ := os.ReadFile(fmt.Sprintf("/proc/%d/stat", pid))
	fields := strings.Fields(string(data))
	if len(fields) < 15 {
		return 0
	}
	return (must(strconv.ParseFloat(fields[13], 64)) + must(strconv.ParseFloat(fields[14], 64))) / 100
}

// TestSimulatedPlatforms is a child process of the test above. It runs until it is stopped.
// It writes a file once a leader has answered each of its platforms after SIGUSR1.
func TestSimulatedPlatforms(t *testing.T) {
	var first, n int
	if _, err := fmt.Sscan(os.Getenv("SIMULATE_SEATS"), &first, &n); err != nil {
		t.Skip("run only as a child process")
	}
	folder, dir := provision.Folder(os.Getenv("SIMULATE_IN")), t.TempDir()
	var cfg platform.Config
	ok(t, config.Load(folder.Config("platform-1"), &cfg))
	issue := simulatedIdentities(t, cfg.TLS)
	counting, stop := signal.NotifyContext(t.Context(), syscall.SIGUSR1)
	defer stop()
	var wg, unanswered sync.WaitGroup
	unanswered.Add(n)
	for seat := first; seat < first+n; seat++ {
		name := fmt.Sprint("simulated-", seat)
		id := issue(mtls.Holder{Peer: mtls.Peer{Role: mtls.Platform, Name: name}, Seats: []uint32{uint32(seat)}})
		env := serve.NewEnv(name)
		control := api.NewPlatformClient(cfg.Mirror.Logs, id, env)
		env.Log = slog.New(slog.DiscardHandler)
		log := must(mirror.NewSparing(cfg.Mirror, id, control.HTTP(), config.Path(filepath.Join(dir, name)), env))
		wg.Go(func() { log.Run(t.Context()) })
		count := sync.OnceFunc(unanswered.Done)
		answered := func() {
			if counting.Err() != nil {
				count()
			}
		}
		wg.Go(func() { simulatePlatform(t.Context(), attest.Seat(seat), control, log, answered) })
	}
	unanswered.Wait()
	ok(t, os.WriteFile(folder.Path(fmt.Sprint("answered-", first)), nil, 0o600))
	wg.Wait()
}

func simulatePlatform(ctx context.Context, seat attest.Seat, control *api.Client, log *mirror.Mirror, answered func()) {
	var mu sync.Mutex
	var ordered attest.Measurement
	health, news := api.SeatHealth{Seat: seat, Addr: "simulated"}, make(chan struct{}, 1)
	report := func(change func()) {
		mu.Lock()
		defer mu.Unlock()
		change()
		select {
		case news <- struct{}{}:
		default:
		}
	}
	fetches := map[attest.Measurement]func(){}
	fetch := func(m attest.Measurement) (wait func()) {
		if fetches[m] == nil {
			mu.Lock()
			health.Fetching = true
			mu.Unlock()
			fetches[m] = sync.OnceFunc(func() {
				defer report(func() { health.Fetching = false })
				for discard := func(r io.Reader) error { _, err := io.Copy(io.Discard, r); return err }; ctx.Err() == nil && !*cached; time.Sleep(time.Second) {
					if r, err := control.Release(ctx, m); err == nil && control.Download(ctx, api.Wanted{Release: m}, r.Binary, discard) == nil {
						return
					}
				}
			})
			go fetches[m]()
		}
		return fetches[m]
	}
	control.Beat(ctx, func() api.Heartbeat {
		mu.Lock()
		defer mu.Unlock()
		return api.Heartbeat{Zone: topology.ZoneName(1 + int(seat)%3), Seats: []api.SeatHealth{health}}
	}, news, func(orders api.Orders) {
		answered()
		log.Expect(orders.Root, orders.Approval)
		if orders.Fetch != (attest.Measurement{}) {
			fetch(orders.Fetch)
		}
		for m := range orders.Run {
			if m == ordered {
				continue
			}
			ordered = m
			fetched := fetch(m)
			go func() {
				fetched()
				report(func() { health.Running, health.Ready = m, false })
				time.Sleep(10 * time.Second)
				report(func() { health.Ready = true })
			}()
		}
	})
}
