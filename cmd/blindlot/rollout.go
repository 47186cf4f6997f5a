package main

import (
	"context"
	"errors"
	"flag"
	"fmt"
	"io"
	"os"
	"slices"
	"strings"
	"text/tabwriter"
	"time"

	"larchmere.example/blindlot/internal/operator/controller/api"
	"larchmere.example/blindlot/internal/verify/attest"
)

func init() {
	const flags = "[--pool NAME] [--waves N] [--over DURATION] [--except SEATS] [--force]"
	registerOperator("release rollout", flags, "MEASUREMENT", "Move the fleet to a logged release, and wait until it has moved", rolloutCommand)
	registerOperator("release rollback", flags, "", "Move the fleet back to the release that it had settled on before the latest rollout", rolloutCommand)
}

func declareRollout(fs *flag.FlagSet, order *api.Rollout) {
	fs.StringVar(&order.Pool, "pool", "", "the `name` of the pool to move (default: the only one, or the only one that may run the release)")
	fs.IntVar(&order.Waves, "waves", 0, "restart at most one in this `number` of the seats at once (default: as many as is safe)")
	fs.DurationVar((*time.Duration)(&order.Over), "over", 0, "spread the restarts over this `time` (default: as fast as is safe)")
	fs.BoolVar(&order.Force, "force", false, "go on however many seats fail on the release; each of those still goes back")
	fs.Func("except", "`seats` that stay as they are, such as 3,10-19", func(s string) error {
		seats, err := parseSeats(s)
		order.Except = append(order.Except, seats...)
		return err
	})
}

func rolloutCommand(fs *flag.FlagSet) operatorFunc {
	var order api.Rollout
	declareRollout(fs, &order)
	return func(ctx context.Context, op *api.Operator, args []string) error {
		start, cancel := context.WithTimeout(ctx, orderTimeout)
		defer cancel()
		var err error
		if len(args) > 0 {
			order.Release, err = parseMeasurement(args[0])
		} else {
			order.Back = true
			order.Release, err = releaseBefore(start, op, order.Pool)
		}
		if err != nil {
			return err
		}
		if err := op.Rollout(start, order); err != nil {
			return err
		}
		fmt.Println("Rolling out", order.Release)
		return followRollout(ctx, op, order)
	}
}

func releaseBefore(ctx context.Context, op *api.Operator, pool string) (attest.Measurement, error) {
	status, err := op.Confirmed(ctx)
	if err == nil {
		pool, err = api.PoolFor(pool, attest.Measurement{}, status.Approved())
	}
	if err != nil {
		return attest.Measurement{}, err
	}
	return wayBack(status.In(pool))
}

// wayBack returns the release that a rollback goes to. If that is not certain, its error lists the releases that the operator can name.
func wayBack(status api.Status) (attest.Measurement, error) {
	var why string
	switch p := status.Rollout; {
	case p == nil:
		why = "there has been no rollout since the log was created or restored"
	case p.Back && p.Phase == api.Halted:
		why = fmt.Sprintf("the rollback to %.12s has halted", p.Release)
	case p.From == attest.Measurement{}, p.From == p.Release && !p.Back:
		why = "the fleet is not known to have settled on one other release before the latest rollout"
	case slices.ContainsFunc(status.Releases, func(r api.Release) bool { return r.Measurement == p.From && r.Revoked }):
		why = fmt.Sprintf("the release to go back to, %.12s, is revoked", p.From)
	default:
		return p.From, nil
	}
	inForce := slices.DeleteFunc(slices.Clone(status.Releases), func(r api.Release) bool { return r.Revoked })
	if len(inForce) == 0 {
		return attest.Measurement{}, fmt.Errorf(`%s, and no release is in force: publish one with "blindlot release publish"`, why)
	}
	var list strings.Builder
	table := tabwriter.NewWriter(&list, 0, 0, 2, ' ', 0)
	printReleases(table, inForce, nil)
	printRollout(table, status.Rollout)
	_ = table.Flush() // a Builder takes all
	return attest.Measurement{}, fmt.Errorf("%s, so nothing was changed. Name one of these with \"blindlot release rollout\":\n%s", why, strings.TrimRight(list.String(), " \n"))
}

func followRollout(ctx context.Context, op *api.Operator, order api.Rollout) error {
	var last string
	told, toldLate := map[string]bool{"": true}, false
	began := time.Now()
	p, err := op.AwaitRollout(ctx, order, func(s api.Status) {
		if line := fmt.Sprintf("%s; %d of %d seats live", describeRollout(s.Rollout), s.Live, s.Seats); line != last {
			fmt.Printf("%4.0fs  %s\n", time.Since(began).Seconds(), line)
			last = line
		}
		if overrun := time.Duration(s.Rollout.Overrun); overrun >= time.Second && !toldLate {
			fmt.Printf("%4.0fs  it cannot keep to --over, and will take at least %v more. Revoking the old release before it ends may take the fleet under its floor\n",
				time.Since(began).Seconds(), overrun.Truncate(time.Second))
			toldLate = true
		}
		if why := s.Rollout.HeldBack; !told[why] {
			fmt.Printf("%4.0fs  held back: %s\n", time.Since(began).Seconds(), why)
			told[why] = true
		}
	})
	printExceptions(os.Stdout, "", &p)
	switch {
	case ctx.Err() != nil:
		return errors.New("stopped watching; the rollout goes on, and the same command follows it again")
	case p.Phase != api.Halted || p.Back || p.Moved+p.Proving == 0:
	case p.From == attest.Measurement{}:
		return fmt.Errorf("%w; name a release for the %d seats that moved with \"blindlot release rollout\"", err, p.Moved+p.Proving)
	default:
		return fmt.Errorf("%w; \"blindlot release rollback%s\" returns the %d seats that moved", err, poolFlag(order.Pool), p.Moved+p.Proving)
	}
	return err
}

// printExceptions names the seats that a rollout has not moved, although it was to.
func printExceptions(w io.Writer, indent string, p *api.Progress) {
	wentBack := slices.DeleteFunc(slices.Clone(p.Failed), func(s attest.Seat) bool { return slices.Contains(p.Stranded, s) })
	say := func(words string, seats []attest.Seat) {
		if len(seats) > 0 {
			fmt.Fprintf(w, "%sThese seats %s: %s\n", indent, words, formatSeats(seats))
		}
	}
	say("did not come up on it and went back", wentBack)
	say("did not come up on it, and have no release to go back to", p.Stranded)
	say("are down, silent or still downloading, and move to it when they can", p.Behind)
}

func describeRollout(p *api.Progress) string {
	phase := string(p.Phase)
	if p.Reason != "" {
		phase += " (" + p.Reason + ")"
	}
	return fmt.Sprintf("%s: %d waiting, %d draining, %d restarting, %d proving, %d moved, %d failed",
		phase, p.Waiting, p.Draining, p.Restarting, p.Proving, p.Moved, len(p.Failed))
}
