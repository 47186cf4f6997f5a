// Blindlot-drill plays a workload against a real deployment, and checks the promises and the pass rows.
package main

import (
	"cmp"
	"context"
	"errors"
	"flag"
	"fmt"
	"io"
	"math"
	"os"
	"os/signal"
	"path/filepath"
	"strconv"
	"strings"
	"syscall"

	"larchmere.example/blindlot/drill"
	"larchmere.example/blindlot/drill/report"
	"larchmere.example/blindlot/drill/workload"
	"larchmere.example/blindlot/internal/deploy/topology"
	"larchmere.example/blindlot/internal/server/mtls"
	"larchmere.example/blindlot/internal/verify/evidence"
)

const usage = `Usage:
  blindlot-drill run FILE --scale NAME --report OUT.json [--probes SHARE] [--platform-per-seat] [--thin]
        Play a workload on this machine. Exits 0 only if every promise and pass row holds.

On several machines:
  blindlot-drill speed
        Print how fast this host is at playing phones, for --load HOST=SPEED.
  blindlot-drill plan FILE --scale NAME --dir D --load HOSTS [--probes SHARE --light HOSTS] (--topology T | --relay HOSTS ...)
        Provision D. Then copy D and this binary to every host.
  blindlot-drill play --dir D --host NAME --out FOLDER
        Play one host's part. Start it on all hosts within a few minutes.
  blindlot-drill merge FOLDER... --report OUT.json
        Judge the run from the folders that the hosts left.

"blindlot-drill COMMAND --help" lists a command's flags.
`

// A usageError exits with status 2.
type usageError struct{ error }

var errFailed = errors.New("the run failed")

func main() {
	drill.Main()
	commands := map[string]func(context.Context, *flags) error{"run": run, "plan": plan, "play": play, "merge": merge, "speed": speed}
	if len(os.Args) < 2 || commands[os.Args[1]] == nil {
		if len(os.Args) == 2 && strings.HasSuffix(os.Args[1], "help") || len(os.Args) == 2 && os.Args[1] == "-h" {
			fmt.Print(usage)
			return
		}
		fmt.Fprint(os.Stderr, usage)
		os.Exit(2)
	}
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	f := &flags{FlagSet: flag.NewFlagSet("blindlot-drill "+os.Args[1], flag.ContinueOnError), args: os.Args[2:]}
	err := commands[os.Args[1]](ctx, f)
	if ctx.Err() != nil {
		err = errors.New("interrupted")
	}
	stop()
	if err == nil || errors.Is(err, flag.ErrHelp) {
		return
	}
	if !errors.Is(err, errFailed) {
		fmt.Fprintf(os.Stderr, "%s: %v\n", f.Name(), err)
	}
	if errors.As(err, new(usageError)) {
		os.Exit(2)
	}
	os.Exit(1)
}

type flags struct {
	*flag.FlagSet
	args []string
}

// parse reads flags wherever they stand, insists on the required ones, and returns the other arguments.
func (f *flags) parse(required ...string) (positional []string, err error) {
	f.SetOutput(io.Discard)
	for args := f.args; len(args) > 0; {
		if err := f.Parse(args); errors.Is(err, flag.ErrHelp) {
			fmt.Printf("Flags of %s:\n", f.Name())
			f.SetOutput(os.Stdout)
			f.PrintDefaults()
			return nil, err
		} else if err != nil {
			return nil, usageError{err}
		}
		if args = f.Args(); len(args) > 0 {
			positional, args = append(positional, args[0]), args[1:]
		}
	}
	for _, name := range required {
		if f.Lookup(name).Value.String() == "" {
			return nil, usageError{fmt.Errorf("--%s is missing", name)}
		}
	}
	return positional, nil
}

// parseWorkload is parse for a command that takes a workload file and a scale.
func (f *flags) parseWorkload(required ...string) (*workload.Plan, error) {
	scale := f.String("scale", "", "the `name` of one of the workload's scales")
	var hardware evidence.Kind
	f.TextVar(&hardware, "hardware", hardware, "give each seat a simulated chip of this `kind`, sev-snp or tdx, whatever the workload says")
	files, err := f.parse(append(required, "scale")...)
	if err != nil {
		return nil, err
	}
	if len(files) != 1 {
		return nil, usageError{errors.New("name one workload file")}
	}
	w, err := workload.Load(files[0])
	if err != nil {
		return nil, usageError{err}
	}
	w.Nodes.Hardware = cmp.Or(hardware, w.Nodes.Hardware)
	p, err := w.At(*scale)
	if err != nil {
		return nil, usageError{err}
	}
	return p, nil
}

func (f *flags) report() *string {
	return f.String("report", "", "the `file` for the JSON report; the HTML page goes beside it")
}

// probes returns a function that gives the flag's value as a share of a plan's questions.
func (f *flags) probes() (shareOf func(*workload.Plan) float64) {
	value, isRate := 1.0, false
	const help = "the `share` of questions, or their rate as in 300/s, that use the real client and give the waits; light phones ask the rest (default 1)"
	f.Func("probes", help, func(text string) (err error) {
		text, isRate = strings.CutSuffix(text, "/s")
		value, err = strconv.ParseFloat(text, 64)
		if err != nil || !(value > 0 && (isRate || value <= 1)) {
			return errors.New("want a share above 0 and at most 1, or a rate such as 300/s")
		}
		return nil
	})
	return func(p *workload.Plan) float64 {
		if isRate {
			return min(value/(p.Scale.BaseRateRPS*p.TurnsPerChat()), 1)
		}
		return value
	}
}

func (f *flags) processes(platformPerSeat, thin, shortcut *bool) {
	f.BoolVar(shortcut, "shortcut", false, "have light phones send their sealed requests straight to the gateways, on a relay's links")
	f.BoolVar(thin, "thin", false, "run the nodes inside their platforms' processes, so that thousands fit")
	f.BoolVar(platformPerSeat, "platform-per-seat", false, "give every seat a platform process of its own, as in production")
}

func (f *flags) options() *drill.Options {
	opts := &drill.Options{Progress: os.Stderr}
	f.StringVar(&opts.Profile, "profile", "", "a `folder` for CPU and heap profiles of the generator")
	return opts
}

func run(ctx context.Context, f *flags) error {
	out, opts := f.report(), f.options()
	f.IntVar(&opts.Shares, "shares", 0, "the `number` of processes that play phones (default: as many as the load needs)")
	f.StringVar(&opts.Keep, "keep", "", "a new `folder` in which to keep the deployment, its logs and the histories")
	f.Func("programs", "a `folder` with a release's blindlot and blindlot-node, to run in place of the drill's own servers and nodes", func(dir string) (err error) {
		opts.Programs, err = filepath.Abs(dir)
		return err
	})
	probes := f.probes()
	f.processes(&opts.PlatformPerSeat, &opts.Thin, &opts.Shortcut)
	p, err := f.parseWorkload("report")
	if err != nil {
		return err
	}
	opts.Probes = probes(p)
	// A report that could not be saved should not cost a whole run, and an old one must not pass for this run's.
	if err := errors.Join(os.MkdirAll(filepath.Dir(*out), 0o755), os.WriteFile(*out, nil, 0o644)); err != nil {
		return err
	}
	if err := drill.Isolate(p); err != nil {
		return err
	}
	r, err := drill.Run(ctx, p, *opts)
	if err != nil {
		return err
	}
	return conclude(r, *out)
}

func conclude(r *report.Report, out string) error {
	page, err := r.Save(out)
	if err != nil {
		return err
	}
	fmt.Printf("\nreport: %s and %s\n\n%s", out, page, r.Text())
	if !r.Passed {
		return errFailed
	}
	return nil
}

func plan(_ context.Context, f *flags) error {
	var s drill.Spread
	dir := f.String("dir", "", "the new `folder` to provision")
	file := f.String("topology", "", "a topology `file`, in place of the roles' lists of hosts")
	load := f.String("load", "", "the `hosts` that run the real client, separated by commas or spaces; as HOST=SPEED, each gets load in proportion")
	light := f.String("light", "", "the `hosts` of light phones, in the same form; needs --probes")
	probes := f.probes()
	f.processes(&s.PlatformPerSeat, &s.Thin, &s.Shortcut)
	lists := map[mtls.Role]*string{}
	for _, role := range topology.Roles {
		lists[role] = f.String(string(role), "", "the `hosts` of the "+string(role)+" machines; list one twice to give it two")
	}
	f.IntVar(&s.Shares, "shares", 0, "the `number` of processes that play phones (default: as many as the load needs)")
	f.IntVar(&s.Port, "port", 2000, "the `port` on which hosts read facts from one another; listed machines take those above it")
	f.StringVar(&s.Data, "data", "/var/tmp", "the `folder`, on every host, below which servers write")
	f.StringVar(&s.Scratch, "scratch", "/var/tmp", "the `folder`, on every host, for the drill's own records")
	p, err := f.parseWorkload("dir", "load")
	if err != nil {
		return err
	}
	split := func(list string) []string { return strings.Fields(strings.ReplaceAll(list, ",", " ")) }
	if s.Real, err = parsePlayers(split(*load)); err != nil {
		return usageError{fmt.Errorf("--load: %w", err)}
	}
	if s.Light, err = parsePlayers(split(*light)); err != nil {
		return usageError{fmt.Errorf("--light: %w", err)}
	}
	if s.Probes = probes(p); (s.Probes < 1) != (len(s.Light) > 0) {
		return usageError{errors.New("--light and a --probes below the whole load go together")}
	}
	if *file != "" {
		s.Topology, err = topology.Load(*file)
	} else {
		hosts := map[mtls.Role][]string{}
		for role, list := range lists {
			hosts[role] = split(*list)
		}
		s.Topology, err = drill.Place(p, hosts, s.Port+1, s.PlatformPerSeat)
	}
	if err != nil {
		return usageError{err}
	}
	layout, err := drill.Plan(p, *dir, s)
	if err != nil {
		return err
	}
	for _, h := range layout.Hosts {
		const mostShown = 12
		machines := h.Machines
		if len(machines) > mostShown {
			machines = append(machines[:mostShown:mostShown], fmt.Sprintf("and %d more", len(machines)-mostShown))
		}
		fmt.Printf("%s: %d shares, %d nodes, %s\n", h.Name, len(h.Shares), len(h.Seats), machines)
	}
	return nil
}

// parsePlayers reads hosts that are all HOST, or all HOST=SPEED.
func parsePlayers(list []string) (players []drill.Player, err error) {
	for _, item := range list {
		host, text, given := strings.Cut(item, "=")
		if given != strings.Contains(list[0], "=") {
			return nil, errors.New("give a speed for every host, or for none")
		}
		speed := 1.0
		if given {
			speed, err = strconv.ParseFloat(text, 32)
		}
		if err != nil || !(speed > 0) || math.IsInf(speed, 0) {
			return nil, fmt.Errorf("the speed in %q is not a positive number", item)
		}
		players = append(players, drill.Player{Host: host, Speed: speed})
	}
	return players, nil
}

func speed(_ context.Context, f *flags) error {
	if extra, err := f.parse(); err != nil {
		return err
	} else if len(extra) > 0 {
		return usageError{fmt.Errorf("unexpected argument %q", extra[0])}
	}
	rate, err := drill.Speed()
	if err == nil {
		fmt.Printf("%.0f\n", rate)
	}
	return err
}

func play(ctx context.Context, f *flags) error {
	dir := f.String("dir", "", "this host's copy of the `folder` that plan made")
	name := f.String("host", "", "this host's `name`, as given to plan")
	out := f.String("out", "", "the `folder` for this host's summary and the ends of its logs")
	opts := f.options()
	if extra, err := f.parse("dir", "host", "out"); err != nil {
		return err
	} else if len(extra) > 0 {
		return usageError{fmt.Errorf("unexpected argument %q", extra[0])}
	}
	return drill.Play(ctx, *dir, *name, *out, *opts)
}

func merge(_ context.Context, f *flags) error {
	out := f.report()
	folders, err := f.parse("report")
	if err != nil {
		return err
	}
	r, err := drill.Merge(folders...)
	if err != nil {
		return err
	}
	return conclude(r, *out)
}
