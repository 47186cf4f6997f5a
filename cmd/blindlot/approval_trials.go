package main

import (
	"flag"
	"fmt"
	"io"
	"slices"
	"time"

	"larchmere.example/blindlot/internal/verify/attest"
	"larchmere.example/blindlot/internal/verify/manifest"
	"larchmere.example/blindlot/internal/verify/manifest/trials"
	"larchmere.example/blindlot/internal/verify/pool"
)

// A trialEdit is what the flags of "approval draft" change in the trials.
type trialEdit struct {
	begin, end []attest.Measurement
	seats      manifest.Roster
	days       int
}

func (e *trialEdit) declare(fs *flag.FlagSet) {
	fs.Func("trial", "let the seats of --trial-seats run this `measurement` ahead of the rest, with no alert", func(text string) error { return appendMeasurement(&e.begin, text) })
	fs.Func("trial-seats", "the `seats` of the trial, such as 0-99", func(text string) error { return joinSeats(&e.seats, text) })
	fs.IntVar(&e.days, "trial-days", int(trials.Life/day), "the `number` of days until the trial ends")
	fs.Func("end-trial", "end the trial of this `measurement`; may be repeated", func(text string) error { return appendMeasurement(&e.end, text) })
}

func (e *trialEdit) check() error {
	if len(e.begin) > 1 || (len(e.begin) == 1) != (e.seats.Len() > 0) {
		return usageError("give --trial once, with --trial-seats")
	}
	if e.days < 1 || e.days > mostDays {
		return usageError("--trial-days must be from 1 to %d", mostDays)
	}
	return nil
}

// apply returns the trials of a drafted approval, given those in force.
func (e *trialEdit) apply(list trials.List, next *manifest.Approval, now time.Time) (trials.List, error) {
	table, err := pool.TableOf(next)
	if err != nil {
		return nil, err
	}
	for _, m := range e.end {
		if !slices.ContainsFunc(list, func(t trials.Trial) bool { return t.Release == m }) {
			return nil, fmt.Errorf("--end-trial: the approval in force has no trial of %s", m)
		}
		list = list.Without(m)
	}
	for _, m := range e.begin {
		t := trials.Trial{Release: m, Seats: e.seats, End: now.Add(time.Duration(e.days) * day).UTC().Truncate(time.Second)}
		if strangers := t.Strangers(table.Pools); strangers.Len() > 0 {
			return nil, fmt.Errorf("--trial: seats %s are in no roster that may run release %s: list it with --add", strangers, m)
		}
		list = append(list.Without(m), t)
	}
	return list.Under(table.Pools, now), nil
}

func printTrials(w io.Writer, list trials.List) {
	for _, t := range list {
		fmt.Fprintf(w, "  trial of release %s, until %s, on the seats %s\n", t.Release, t.End.UTC().Format(time.RFC3339), t.Seats)
	}
}
