package e2e

import (
	"context"
	"flag"
	"fmt"
	"math/rand/v2"
	"net/url"
	"os"
	"path/filepath"
	"sync/atomic"
	"testing"
	"time"

	"golang.org/x/mod/sumdb/tlog"

	"larchmere.example/blindlot/internal/base/config"
	"larchmere.example/blindlot/internal/base/sleep"
	"larchmere.example/blindlot/internal/deploy/provision"
	"larchmere.example/blindlot/internal/deploy/topology"
	"larchmere.example/blindlot/internal/operator/controller/api"
	"larchmere.example/blindlot/internal/operator/gateway"
	"larchmere.example/blindlot/internal/server/mirror"
	"larchmere.example/blindlot/internal/server/mtls"
	"larchmere.example/blindlot/internal/server/serve"
	"larchmere.example/blindlot/internal/verify/attest"
	"larchmere.example/blindlot/internal/verify/checkpoint"
	"larchmere.example/blindlot/internal/verify/manifest"
	"larchmere.example/blindlot/internal/verify/tiles"
	"larchmere.example/blindlot/internal/wire/timing/servertiming"
)

// These two tests are the parts of experiments/storm/storm.py that need the project's own clients.

var (
	holdIn            = flag.String("hold", "", "the folder through which storm.py and TestHeldFleet talk")
	simulatedGateways = flag.Int("gateways", 0, "gateways to simulate in TestSimulatedGateways")
)

// longestHold ends a fleet whose script has gone.
const longestHold = 30 * time.Minute

// TestHeldFleet brings up the fleet of TestTheControllerAtScale, and keeps it until a file named "stop" appears.
// It writes "fleet" with the fleet's folder, and "up" once all seats are live. A file named "roll" starts a rollout,
// of which it writes "half" and "rolled". At the end "least" has the fewest seats that were seen live outside that.
func TestHeldFleet(t *testing.T) {
	if *holdIn == "" {
		t.Skip("give -hold and -platforms")
	}
	has := func(name string) bool { _, err := os.Stat(filepath.Join(*holdIn, name)); return err == nil }
	write := func(name string, a ...any) {
		if path := filepath.Join(*holdIn, name); !has(name) {
			ok(t, os.WriteFile(path+".new", fmt.Append(nil, a...), 0o600))
			ok(t, os.Rename(path+".new", path))
		}
	}
	f := startLargeFleet(t)
	write("fleet", f.dir)
	time.Sleep(time.Second) // for the replicas to be given their cores
	f.startPlatforms()
	var rolling time.Time
	least := f.seats
	for began := time.Now(); time.Since(began) < longestHold && !has("stop"); time.Sleep(2 * time.Second) {
		ctx, cancel := context.WithTimeout(t.Context(), 5*time.Second)
		if !has("up") {
			f.approveAll(ctx)
		}
		s, err := f.op.Status(ctx)
		cancel()
		switch {
		case err != nil:
		case !has("up") && s.Live == f.seats:
			write("up", time.Since(began).Round(time.Second))
		case has("roll") && rolling.IsZero():
			next := must(attest.ParseMeasurement(f.publish(`{"slots": 8}`)))
			rolling = time.Now()
			ok(t, f.op.Rollout(t.Context(), api.Rollout{Release: next}))
		case has("roll") && s.Rollout.Phase != api.Running:
			write("rolled", time.Since(rolling).Round(time.Second), " ", s.Rollout.Phase, " ", s.Rollout.Moved, " moved")
		case has("roll") && s.Rollout.Moved > f.seats/2:
			write("half")
		case has("up") && !has("roll"):
			least = min(least, s.Live)
		}
	}
	write("least", least, " of ", f.seats)
}

// TestSimulatedGateways has gateways that reach every seat report and fetch the directory, each with the real
// client and a certificate of its own, and follow the log. Four times a second it prints how many reports they have made and how many
// have failed, and how many places and doubts they have been given.
func TestSimulatedGateways(t *testing.T) {
	if *simulatedGateways == 0 {
		t.Skip("give -gateways, -platforms and SIMULATE_IN")
	}
	var cfg gateway.Config
	ok(t, config.Load(provision.Folder(os.Getenv("SIMULATE_IN")).Config("gateway-1"), &cfg))
	issue, all := simulatedIdentities(t, cfg.TLS), manifest.FirstSeats(realSeats+*simulated)
	ctx, cancel := context.WithTimeout(t.Context(), longestHold)
	defer cancel()
	var reports, failed, places, doubted atomic.Int64
	for g := range *simulatedGateways {
		id := issue(mtls.Holder{Peer: mtls.Peer{Role: mtls.Gateway, Name: fmt.Sprint("simulated-", g)}})
		control, client, held := api.NewGatewayClient(cfg.Mirror.Logs, id, serve.NewEnv(cfg.Name)), mirror.LogClient(id), new(atomic.Uint64)
		control.Zone = topology.ZoneName(1 + g%3)
		go func() {
			_ = sleep.For(ctx, rand.N(5*time.Second))
			for _, replica := range cfg.Mirror.Logs {
				go followUnchecked(ctx, tiles.Client{HTTP: client, Prefix: replica.URL("/log/")}, held)
			}
			go func() {
				for sleep.For(ctx, 100*time.Millisecond) == nil { // as often as a real one ever does
					moved, _ := control.DirectoryChanges(ctx)
					places.Add(int64(len(moved)))
				}
			}()
			for due := time.Tick(servertiming.GatewayReport); ctx.Err() == nil; <-due {
				doubts, err := control.Report(ctx, api.Report{Reached: all})
				if reports.Add(1); err != nil {
					failed.Add(1)
				}
				doubted.Add(int64(doubts.Seats.Len()))
			}
		}()
	}
	for sleep.For(ctx, 250*time.Millisecond) == nil {
		fmt.Println(reports.Load(), failed.Load(), places.Load(), doubted.Load())
	}
}

// followUnchecked asks a replica for what a mirror would. It verifies nothing, since hundreds of real mirrors would need many cores in a rollout.
func followUnchecked(ctx context.Context, replica tiles.Client, held *atomic.Uint64) {
	for etag := ""; ctx.Err() == nil; {
		header, note, err := replica.Get(ctx, "checkpoint?wait="+url.QueryEscape(etag), checkpoint.MaxNoteSize)
		if err != nil {
			_ = sleep.For(ctx, 100*time.Millisecond)
			continue
		}
		etag = header.Get("ETag")
		if size := must(checkpoint.ParseNote(note)).Size; size > held.Load() {
			replica.Get(ctx, tiles.Path(tlog.Tile{H: 8, N: int64(size-1) / tiles.Width, W: int(size-1)%tiles.Width + 1}), tiles.MaxBundleSize)
			replica.Get(ctx, fmt.Sprint("entry/", size-1), manifest.MaxEntrySize)
			held.Store(size)
		}
	}
}
