package main

import (
	"context"
	"errors"
	"flag"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"time"

	"larchmere.example/blindlot/internal/base/config"
	"larchmere.example/blindlot/internal/base/sleep"
	"larchmere.example/blindlot/internal/deploy/cluster"
	"larchmere.example/blindlot/internal/deploy/supervisor"
	"larchmere.example/blindlot/internal/deploy/topology"
	"larchmere.example/blindlot/internal/operator/platform/sandbox"
	"larchmere.example/blindlot/internal/server/cors"
	"larchmere.example/blindlot/internal/verify/evidence"
	"larchmere.example/blindlot/internal/verify/manifest"
	"larchmere.example/blindlot/internal/wire/launch"
)

func init() {
	register(command{
		name:    "up",
		usage:   "--dir D [--nodes N | --pools FILE] [--hardware KIND] [--origin URL]... [--no-restart] [--node-binary F] [--node-config C]",
		summary: "Run a whole replicated cluster on this machine",
		run:     runUp,
	})
}

func runUp(ctx context.Context, args []string) error {
	fs := newFlags("up")
	dir := fs.String("dir", "", "the cluster's `folder`: made if missing, resumed if not")
	nodes := fs.Int("nodes", 6, "the `number` of nodes in a new cluster")
	noRestart := fs.Bool("no-restart", false, "leave a server that dies dead")
	nodeBinary := fs.String("node-binary", "", "the first release's `file` (default blindlot-node, beside this program)")
	nodeConfig := fs.String("node-config", "", "a `file` with the first release's configuration")
	poolsFile := fs.String("pools", "", poolsUsage)
	var hardware evidence.Kind
	fs.Func("hardware", "give each seat of a new cluster a simulated chip of this `kind`, sev-snp or tdx, whose report phones demand", func(text string) error {
		return hardware.UnmarshalText([]byte(text))
	})
	var origins cors.Origins
	fs.Func("origin", "let web pages of this `origin` call the relays and issuers; may be repeated", func(text string) error {
		origins = append(origins, text)
		return origins.Validate()
	})
	if err := parseOnlyFlags(fs, args, "dir"); err != nil {
		return err
	}
	if *nodes < 1 || *nodes > manifest.MaxSeats {
		return usageError("--nodes must be from 1 to %d", manifest.MaxSeats)
	}
	self, err := os.Executable()
	if err == nil {
		self, err = filepath.EvalSymlinks(self)
	}
	if err != nil {
		return err
	}
	if *nodeBinary == "" {
		*nodeBinary = filepath.Join(filepath.Dir(self), "blindlot-node")
		if _, err := exec.LookPath(*nodeBinary); err != nil {
			return fmt.Errorf("install blindlot-node beside blindlot, or give --node-binary: %w", err)
		}
	}
	pools, err := loadPools(fs, *poolsFile, nodes)
	if err != nil {
		return err
	}
	measured := make([][]byte, max(len(pools), 1))
	for i := range measured {
		if pools != nil {
			*nodeConfig = string(pools[i].NodeConfig)
		}
		if measured[i], err = readNodeConfig(*nodeConfig); err != nil {
			return err
		}
	}

	home, err := cluster.OpenPlan(*dir, cluster.Plan{Seats: *nodes, Pools: pools, Hardware: hardware}, noteUp)
	if err != nil {
		return err
	}
	defer home.Close()
	seats := home.Topology.SeatCount()
	fs.Visit(func(f *flag.Flag) {
		if f.Name == "nodes" && seats != *nodes {
			err = usageError("%s holds a cluster of %d nodes, not %d: leave --nodes out, or choose another folder", *dir, seats, *nodes)
		}
		if f.Name == "hardware" && hardware != home.Topology.SimulatedHardware {
			err = usageError("%s holds a cluster without %s chips: leave --hardware out, or choose another folder", *dir, hardware)
		}
	})
	if err == nil {
		err = home.SetOrigins(origins)
	}
	if err != nil {
		return err
	}

	c, err := cluster.Start(cluster.Options{
		Folder: home.Folder, Topology: home.Topology, Restart: !*noRestart,
		Command: func(topology.Machine) supervisor.Spec { return supervisor.Spec{Argv: []string{self}} },
		OnExit: func(exit supervisor.Exit) {
			if exit.Asked {
				return
			}
			text := fmt.Sprintf("%s ended (%v)", exit.Name, exit.State)
			if exit.State.ExitCode() > 0 {
				text += ": " + cluster.LastWords(home.Folder, exit.Name)
			}
			noteUp(text)
		},
	})
	if err != nil {
		return err
	}
	for _, gap := range append(sandbox.Leaks(), sandbox.Try()) {
		if gap != nil {
			noteUp("not confined, as only a development fleet may be: " + gap.Error())
		}
	}
	publish := func(ctx context.Context) error {
		if pools != nil {
			return c.PublishPools(ctx, *nodeBinary, measured)
		}
		return c.PublishFirst(ctx, *nodeBinary, measured[0])
	}
	hasModel := slices.ContainsFunc(measured, func(config []byte) bool { return launch.ModelOf(config) != nil })
	if err = awaitReady(ctx, c, home, hasModel, publish); err == nil {
		c.Refresh(ctx)
		fmt.Printf("ready: %d nodes. Ask with: blindlot ask --config %s --state DIR TEXT\n", seats, filepath.Join(*dir, "device.json"))
		c.KeepApproved(ctx, noteUp)
	}
	if ctx.Err() != nil {
		err = nil
	}
	return errors.Join(err, c.Stop(3*time.Second))
}

// readNodeConfig returns the configuration of a first release, which is the default one if path is empty.
func readNodeConfig(path string) ([]byte, error) {
	if path == "" {
		return []byte("{}"), nil
	}
	measured, err := os.ReadFile(path)
	if err == nil {
		err = config.Decode(path, measured, new(map[string]any))
	}
	if fault := launch.ProductionFault(measured); err == nil && fault != nil {
		noteUp(fault.Error())
	}
	return measured, err
}

func noteUp(text string) { fmt.Fprintln(os.Stderr, "blindlot up:", text) }

// noteCauses says why nodes will not start or are refused, as soon as that is known.
func noteCauses(ctx context.Context, c *cluster.Cluster) {
	const most = 3 // a server's output may differ each time by its timestamps
	said, began := map[string]bool{}, time.Now()
	for len(said) < most && sleep.For(ctx, time.Second) == nil {
		if reason := c.RefusedNode(began); reason != "" && !said[reason] {
			said[reason] = true
			noteUp("the gateways refuse a node: " + reason)
		}
		status, _ := c.Operator().Status(ctx) // the log may not be up yet
		for seat, cause := range status.Causes {
			if !said[cause] && len(said) < most {
				said[cause] = true
				noteUp(fmt.Sprintf("the node of seat %d ended: %s", seat, cause))
			}
		}
	}
}

// longestLoad bounds the wait for a new cluster's models, while no node has ended. vLLM takes minutes to start.
const longestLoad = 15 * time.Minute

// awaitReady returns once a question has succeeded. A new cluster must be wholly well first.
// A resumed one may have seats out or a release revoked, and is kept running for its operator
// to mend for as long as that takes.
func awaitReady(ctx context.Context, c *cluster.Cluster, home *cluster.Home, hasModel bool, publish func(context.Context) error) error {
	ctx, stop := context.WithCancel(ctx)
	defer stop()
	go noteCauses(ctx, c)
	within := func(d time.Duration, wait func(context.Context) error) error {
		ctx, cancel := context.WithTimeout(ctx, d+time.Duration(home.Topology.SeatCount())*50*time.Millisecond)
		defer cancel()
		return wait(ctx)
	}
	answer := func(ctx context.Context) error {
		return cluster.Await(ctx, func() error { return c.TryQuestion(ctx, 0) })
	}
	for began := time.Now(); !home.Resumed; time.Sleep(time.Second) {
		published := false
		err := within(time.Minute, func(ctx context.Context) error {
			for _, step := range []func(context.Context) error{publish, c.AwaitHealthy, answer} {
				if err := step(ctx); err != nil {
					return err
				}
				published = true
			}
			return nil
		})
		if err == nil || !hasModel || !published || time.Since(began) > longestLoad {
			return err
		}
		if status, unheard := c.Operator().Status(ctx); unheard != nil || len(status.Causes) > 0 {
			return err
		}
		noteUp("still waiting for the model to load")
	}
	for said := ""; ctx.Err() == nil; time.Sleep(time.Second) {
		err := within(10*time.Second, publish)
		if err == nil {
			err = within(10*time.Second, c.FoundLives)
		}
		if err == nil {
			if unwell := within(5*time.Second, c.AwaitHealthy); unwell != nil && ctx.Err() == nil {
				noteUp(unwell.Error())
			}
			err = within(5*time.Second, answer)
		}
		if err == nil || ctx.Err() != nil {
			return err
		}
		if err.Error() != said {
			said = err.Error()
			noteUp("still waiting: " + said)
		}
	}
	return ctx.Err()
}
