package drill

import (
	"bytes"
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"math"
	"net"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"larchmere.example/blindlot/drill/control"
	"larchmere.example/blindlot/drill/load"
	"larchmere.example/blindlot/drill/record"
	"larchmere.example/blindlot/drill/report"
	"larchmere.example/blindlot/drill/rig"
	"larchmere.example/blindlot/drill/timing"
	"larchmere.example/blindlot/drill/workload"
	"larchmere.example/blindlot/internal/deploy/supervisor"
	"larchmere.example/blindlot/internal/deploy/topology"
)

// A host plays one computer's part in a run.
type host struct {
	Options
	layout *Layout
	plan   *workload.Plan
	index  int    // in layout.Hosts; the first keeps the time and is the operator
	folder string // the deployment's
	out    string // takes the summary
	resume bool   // it has played before, and lost power

	binary  string
	rig     *rig.Rig
	board   *board
	control *control.Forwarder
	history *record.Writer
	clock   clock
	oldView []byte // that stale phones remember
}

// A clock places a run in time.
type clock struct {
	Agreed time.Time // the end of warm-up on the first host's clock, which names the run
	Start  time.Time // the same instant on this host's
}

func (c clock) now() time.Duration { return time.Since(c.Start) }

func (c clock) sleep(ctx context.Context, until workload.Seconds) error {
	return timing.Sleep(ctx, c.Start.Add(until.Duration()))
}

// steady makes Start follow the monotonic clock, as a time that was sent or stored does not.
func (c clock) steady() clock {
	now := time.Now()
	return clock{c.Agreed, now.Add(c.Start.Round(0).Sub(now))}
}

const (
	// getReady is what shares have, before warm-up, to fill their pools of tokens and connections.
	getReady = 4 * time.Second
	// firstKeysAge puts the first keys past their least lifetime, so that they can be rotated.
	firstKeysAge = 2 * time.Hour
	// stragglers is how long past the last deadline a host waits for other hosts' shares.
	stragglers = 5 * time.Minute
)

// warmHeaps is what the shares of a heavy load need on top of getReady, to touch their memory.
func warmHeaps(plan *workload.Plan) time.Duration {
	return min(time.Duration(plan.PeakRate())*time.Millisecond, 6*time.Second)
}

func rigOptions(plan *workload.Plan) rig.Options {
	opts := rig.Options{
		Nodes: plan.Scale.Nodes, Zones: plan.Network.Zones, ZoneRTT: plan.Network.ZoneRTTMs.Duration(),
		Rate: plan.PeakRate(), FirstKeysAge: firstKeysAge, Seed: uint64(plan.Seed), Cores: plan.Scale.FabricCores,
		Adjust: func(t *topology.Topology) { t.SimulateHardware(plan.Nodes.Hardware) },
	}
	for _, e := range plan.Events {
		if e.IsFault() {
			opts.Faults = append(opts.Faults, faultOf(e))
		}
	}
	return opts
}

func (h *host) self() *Host { return &h.layout.Hosts[h.index] }

func (h *host) say(format string, args ...any) {
	if h.Progress != nil {
		fmt.Fprintf(h.Progress, format+"\n", args...)
	}
}

// play runs the host's machines through the whole timeline, and leaves its summary in h.out.
func (h *host) play(ctx context.Context) (err error) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	if h.binary, err = os.Executable(); err != nil {
		return err
	}
	if err := errors.Join(os.MkdirAll(h.layout.notes(), 0o755), os.MkdirAll(h.out, 0o755)); err != nil {
		return err
	}
	if err := h.layout.prepareModel(h.plan); err != nil {
		return fmt.Errorf("preparing the model: %w", err)
	}
	listener, err := net.Listen("tcp", h.self().Addr)
	if err != nil {
		return err
	}
	if len(h.layout.Hosts) == 1 {
		h.self().Addr = listener.Addr().String()
	}
	h.control = control.New(h.layout.addrs(), filepath.Join(h.layout.Scratch, hostPart(h.self().Name)+".control"))
	defer h.control.Close()
	h.board = newBoard(h.self(), h.layout.notes())
	defer h.board.serve(listener, h.control)()

	h.say("starting %s at scale %s: %d nodes, %v questions/s in %d shares",
		h.plan.Name, h.plan.ScaleName, h.plan.Scale.Nodes, h.plan.Scale.BaseRateRPS, h.layout.shares())
	opts := rigOptions(h.plan)
	opts.Dir, opts.Machines, opts.Resume = h.folder, h.self().Machines, h.resume
	opts.PlatformPerSeat, opts.Thin = h.layout.PlatformPerSeat, h.layout.Thin
	opts.Blindlot = h.layout.program("blindlot")
	if h.index == 0 {
		opts.NodeBinary, opts.NodeConfig = cmp.Or(h.layout.program("blindlot-node"), h.binary), h.layout.nodeConfig(h.plan, workload.FirstRelease)
	}
	for i, p := range h.plan.Pools {
		opts.Pools = append(opts.Pools, topology.PoolPlan{Name: p.Name, Models: []string{p.Name}, Nodes: h.plan.PoolNodes(opts.Nodes)[i]})
		opts.PoolConfigs = append(opts.PoolConfigs, h.layout.nodeConfig(h.plan, h.plan.FirstReleases()[i]))
	}
	if h.rig, err = rig.Start(ctx, opts); err != nil {
		return fmt.Errorf("starting the deployment: %w", err)
	}
	stop := sync.OnceValue(h.rig.Stop)
	defer stop() //nolint:errcheck // recorded below, unless the run has failed already
	if err := h.agreeOnStart(ctx); err != nil {
		return err
	}

	part := hostPart(h.self().Name)
	if h.history, err = record.Create(h.layout.history(part)); err != nil {
		return err
	}
	h.history.Add(&record.Run{Start: h.clock.Agreed, Nodes: h.plan.Scale.Nodes})
	if err = h.playTimeline(ctx); err == nil {
		if trouble := stop(); trouble != nil {
			h.history.Add(&record.Trouble{What: trouble.Error()})
		}
	}
	if err := errors.Join(err, h.history.Close()); err != nil {
		return err
	}
	sum, err := report.Summarize(h.plan, h.layout.history(part), part, h.layout.parts())
	if err != nil {
		return err
	}
	sum.Promises = record.Findings{} // what a host knows of the promises, it gives to share 0
	for _, share := range h.self().Shares {
		theirs, err := report.Load(h.layout.summary(share))
		if errors.Is(err, os.ErrNotExist) {
			continue // the report names it as missing
		} else if err == nil {
			err = sum.Merge(theirs)
		}
		if err != nil {
			return err
		}
	}
	return sum.Save(filepath.Join(h.out, part+SummarySuffix))
}

// agreeOnStart has the first host wait until all are ready and then name the start, which the others read.
func (h *host) agreeOnStart(ctx context.Context) error {
	ctx, cancel := context.WithTimeout(ctx, stragglers)
	defer cancel()
	h.board.post(factReady, true)
	first := peer(h.layout.Hosts[0].Addr)
	if h.index == 0 {
		for _, other := range h.layout.Hosts[1:] {
			if err := peer(other.Addr).await(ctx, factReady, new(bool)); err != nil {
				return fmt.Errorf("waiting for %s: %w", other.Name, err)
			}
		}
		old, err := h.ageLog(ctx)
		if err != nil {
			return fmt.Errorf("growing the log for stale phones: %w", err)
		}
		h.board.post(factOldView, old)
		h.board.post(factStart, time.Now().Add(getReady+warmHeaps(h.plan)+load.LeadIn(h.plan)+h.plan.WarmupS.Duration()))
	}
	if err := first.await(ctx, factStart, &h.clock.Agreed); err != nil {
		return fmt.Errorf("waiting for the start: %w", err)
	}
	if err := first.await(ctx, factOldView, &h.oldView); err != nil {
		return err
	}
	var ahead time.Duration
	var err error
	if h.index > 0 {
		ahead, err = first.ahead(ctx)
	}
	h.clock.Start = h.clock.Agreed.Add(-ahead)
	h.clock = h.clock.steady()
	return err
}

func (h *host) playTimeline(ctx context.Context) error {
	tasks, ctx := errgroup.WithContext(ctx)
	progress := &progress{host: h}
	tasks.Go(func() error { defer h.board.post(factLeft, true); return h.runShares(ctx, progress) })
	tasks.Go(func() error { progress.show(ctx); return nil })
	tasks.Go(func() error {
		var own sync.WaitGroup
		own.Go(func() { sampleUsage(ctx, h.clock, h.plan, h.history, h.meter(ctx)) })
		own.Go(func() { h.runControl(ctx) })
		own.Go(func() { h.watchMachine(ctx) })
		found := h.playEvents(ctx)
		own.Wait()
		if err := h.rig.Recovered(); err != nil {
			h.history.Add(&record.Trouble{What: err.Error()})
		}
		h.board.finish(h.clock.Start, append(found, h.searchForPlaintext(ctx)...))

		// The servers stay up until every share has read the log.
		last, cancel := context.WithTimeout(ctx, h.plan.Clients.DeadlineSlackS.Duration()+stragglers)
		defer cancel()
		var others sync.WaitGroup
		for _, other := range h.layout.Hosts {
			if len(other.Shares) > 0 {
				others.Go(func() {
					if err := peer(other.Addr).awaitLeaving(last); err != nil {
						h.history.Add(&record.Trouble{What: fmt.Sprintf("the phones of %s never finished", other.Name)})
					}
				})
			}
		}
		others.Wait()
		return ctx.Err()
	})
	return tasks.Wait()
}

// sampleUsage records, at each second of the run, this process's own CPU time and what roles have used.
func sampleUsage(ctx context.Context, c clock, plan *workload.Plan, history *record.Writer, roles func() map[string]rig.Usage) {
	last := int(math.Ceil(float64(plan.DurationS)))
	for second := 0; second <= last && c.sleep(ctx, workload.Seconds(second)) == nil; second++ {
		history.Add(&record.Usage{Second: second, Role: report.Generator, CPU: timing.ProcessCPU()})
		for role, u := range roles() {
			history.Add(&record.Usage{Second: second, Role: role, CPU: u.CPU, Memory: u.Memory})
		}
	}
}

// runShares plays each of the host's shares in a process of its own, so that neither their
// garbage collectors nor their limits on open files are shared.
func (h *host) runShares(ctx context.Context, progress *progress) (err error) {
	layout := filepath.Join(h.layout.Scratch, hostPart(h.self().Name)+".json")
	if err := h.layout.save(layout); err != nil {
		return err
	}
	group, err := supervisor.NewGroup()
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, group.Close()) }()
	var shares sync.WaitGroup
	for _, index := range h.self().Shares {
		shares.Go(func() {
			order := shareOrder{Layout: layout, Index: index, Clock: h.clock, Folder: h.rig.Dir(), Profile: h.Profile, OldView: h.oldView}
			// A share that dies fails the run, but what it had recorded is still judged.
			for range 2 {
				err := h.runShare(ctx, group, order, progress)
				if err == nil || ctx.Err() != nil {
					return
				}
				h.say("%s died: %v", sharePart(index), err)
				h.history.Add(&record.Trouble{What: fmt.Sprintf("%s died on %s: %v", sharePart(index), h.self().Name, err)})
				order.Salvage = true
			}
		})
	}
	shares.Wait()
	return ctx.Err()
}

func (h *host) runShare(ctx context.Context, group *supervisor.Group, order shareOrder, progress *progress) error {
	input, _ := json.Marshal(order) // plain data always encodes
	cmd := exec.CommandContext(ctx, h.binary, shareCommand)
	cmd.Stdin, cmd.Stderr = bytes.NewReader(input), os.Stderr
	// A phone's goroutine that waits will need its whole stack again in a moment.
	cmd.Env = append(os.Environ(), "GODEBUG=gcshrinkstackoff=1,"+os.Getenv("GODEBUG"))
	lines, err := cmd.StdoutPipe()
	if err != nil {
		return err
	}
	if err := h.rig.Aside(func() error { return group.Start(cmd) }); err != nil {
		return err
	}
	progress.follow(lines)
	return cmd.Wait()
}

// machines lists those that run on this host.
func (h *host) machines() []topology.Machine {
	return slices.DeleteFunc(slices.Clone(h.rig.Topology().Machines), func(m topology.Machine) bool {
		return h.self().Machines != nil && !slices.Contains(h.self().Machines, m.Name)
	})
}
