package main

import (
	"context"
	"errors"
	"fmt"
	"os"
	"time"

	"golang.org/x/sync/errgroup"

	"larchmere.example/blindlot/internal/audit/monitor"
	"larchmere.example/blindlot/internal/base/config"
	"larchmere.example/blindlot/internal/base/sleep"
	"larchmere.example/blindlot/internal/phone/device"
	"larchmere.example/blindlot/internal/server/serve"
	"larchmere.example/blindlot/internal/verify/trustroot"
	"larchmere.example/blindlot/internal/verify/trustroot/rootfile"
	"larchmere.example/blindlot/internal/verify/view"
)

func init() {
	register(command{
		name: "monitor", usage: "--config F --state S [--once] [--listen ADDR] [--admin ADDR] [--collateral FOLDER] [--checkpoint PATH]...",
		summary: "Audit the log, and serve its public page", run: runMonitor,
	})
	register(command{
		name: "monitor evidence", usage: "--config F EVIDENCE",
		summary: "Check a monitor's evidence of a fork; needs no network", run: checkEvidence,
	})
}

const (
	monitorInterval = 2 * time.Second
	// monitorPatience is ample for a checkpoint to get from one relay to the others.
	monitorPatience = time.Minute
	// verdictPatience is how long --once waits for proof, one way or the other.
	verdictPatience = 10 * time.Second
)

func runMonitor(ctx context.Context, args []string) (err error) {
	fs := newFlags("monitor")
	configFile := fs.String("config", "", rootConfigUsage)
	state := fs.String("state", "", "the monitor's own `folder`, made if missing")
	once := fs.Bool("once", false, "read the log as it stands, and exit 0 if there is no alert and the log is seen to run")
	listen := fs.String("listen", "", "the `address` at which to serve the public page and take checkpoints")
	admin := fs.String("admin", "", "the `address` at which to serve health checks and metrics")
	collateral := fs.String("collateral", "", collateralUsage)
	var handed []string
	fs.Func("checkpoint", "the `path` of a checkpoint, a device's evidence or its state folder, to hold against the log", func(path string) error {
		handed = append(handed, path)
		return nil
	})
	if err := parseOnlyFlags(fs, args, "config", "state"); err != nil {
		return err
	}
	if *once && *listen+*admin != "" {
		return usageError("--once serves nothing, so it takes no address")
	}
	root, err := rootfile.Load(*configFile)
	if err != nil {
		return err
	}
	opts := monitor.Options{Found: func(f monitor.Finding) { fmt.Println(f) }, Patience: monitorPatience, Collateral: *collateral}
	if *once {
		opts.Patience = 0
		opts.Found = func(f monitor.Finding) {
			if !f.Alert { // the alerts in force come last
				fmt.Println(f)
			}
		}
	}
	m, err := monitor.Open(root, *state, opts)
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, m.Close()) }()
	if *once || len(handed) > 0 {
		if err := m.Sync(ctx); err != nil {
			return err
		}
	}
	for _, path := range handed {
		if err := handIn(m, root, path); err != nil {
			return fmt.Errorf("%s: %w", path, err)
		}
	}
	if *once {
		// A relay that has just started cannot yet say whether the log runs.
		for began := time.Now(); undecided(m.Report()) && time.Since(began) < verdictPatience && sleep.For(ctx, time.Second) == nil; {
			if err := m.Sync(ctx); err != nil {
				return err
			}
		}
		m.Survey(ctx)
		if err := ctx.Err(); err != nil {
			return err
		}
		return summarise(m.Report())
	}

	env := serve.NewEnv("monitor")
	m.Observe(env)
	g, ctx := errgroup.WithContext(ctx)
	g.Go(func() error { return m.Run(ctx, monitorInterval) })
	g.Go(func() error { return serve.Admin(ctx, *admin, env) })
	if *listen != "" {
		fmt.Printf("The page is at http://%s/\n", *listen)
		g.Go(func() error { return serve.Public(ctx, *listen, nil, m.Handler()) })
	}
	return g.Wait()
}

func handIn(m *monitor.Monitor, root *trustroot.Root, path string) error {
	info, err := os.Stat(path)
	if err != nil {
		return err
	}
	pieces := make([][]byte, 1)
	if info.IsDir() {
		pieces, err = deviceCheckpoints(root, path)
	} else if pieces[0], err = os.ReadFile(path); err == nil {
		pieces[0], err = config.Text(pieces[0])
	}
	if err != nil {
		return err
	}
	verdict, err := m.Submit(pieces...)
	if err == nil {
		fmt.Printf("%s: %s\n", path, verdict)
	}
	return err
}

// deviceCheckpoints returns every conflict that a device has kept, and its last checkpoint.
func deviceCheckpoints(shipped *trustroot.Root, dir string) ([][]byte, error) {
	storage, err := device.OpenDir(dir)
	if err != nil {
		return nil, err
	}
	conflicts, err := device.Evidence(context.Background(), storage)
	if err != nil {
		return nil, err
	}
	state, err := device.Read(context.Background(), storage)
	if err != nil {
		return nil, err
	}
	memory, err := view.ParseMemory(state.Trust.Memory)
	if err != nil {
		return nil, err
	}
	switch accepted := memory.Checkpoint().Size > 0; {
	case !accepted && len(conflicts) > 0:
		return conflicts, nil
	case !accepted:
		return nil, errors.New("no device has accepted a checkpoint in this folder")
	}
	root, err := memory.Root(shipped)
	if err != nil {
		return nil, err
	}
	return append(conflicts, root.Note(memory.Checkpoint())), nil
}

// undecided reports whether there is no alert, and no proof that all is well either.
func undecided(r *monitor.Report) bool { return len(r.Alerts) == 0 && !r.Summary.Well }

func summarise(r *monitor.Report) error {
	for _, f := range r.Alerts {
		fmt.Println(f)
	}
	if len(r.Alerts) > 0 {
		return fmt.Errorf("alerts in force: %d", len(r.Alerts))
	} else if undecided(r) {
		return fmt.Errorf("no alert, and no proof: %s", r.Summary.Verdict)
	}
	fmt.Printf("clean: no alert in log %s, of %d entries and root %s. %s %s\n", r.Origin, r.Checkpoint.Size, r.Checkpoint.Root, r.Summary.Running, r.Summary.Confirmed)
	return nil
}

func checkEvidence(_ context.Context, args []string) error {
	fs := newFlags("monitor evidence")
	configFile := fs.String("config", "", rootConfigUsage)
	args, err := parseFlags(fs, args)
	if err != nil {
		return err
	}
	if *configFile == "" || len(args) != 1 {
		return usageError("give --config and one EVIDENCE file")
	}
	root, err := rootfile.Load(*configFile)
	if err != nil {
		return err
	}
	var e monitor.Evidence
	if err := config.Load(args[0], &e); err != nil {
		return err
	}
	proven, err := e.Check(root)
	if err != nil {
		return fmt.Errorf("%s proves nothing: %w", args[0], err)
	}
	fmt.Printf("fork proven: %s\n", proven)
	return nil
}
