package main

import (
	"cmp"
	"context"
	"errors"
	"flag"
	"fmt"
	"slices"
	"strconv"
	"strings"

	"larchmere.example/blindlot/internal/deploy/topology"
	"larchmere.example/blindlot/internal/operator/controller/api"
	"larchmere.example/blindlot/internal/verify/attest"
	"larchmere.example/blindlot/internal/verify/drafting"
	"larchmere.example/blindlot/internal/verify/manifest"
	"larchmere.example/blindlot/internal/verify/pool"
	"larchmere.example/blindlot/internal/verify/trustroot"
	"larchmere.example/blindlot/internal/verify/view"
	"larchmere.example/blindlot/internal/wire/launch"
)

// An approvalEdit is what the flags of "approval draft" change.
type approvalEdit struct {
	topology, firstName string
	dropPools           []string
	dropOut             bool
	// pools has an edit for the flags before any --pool, which has no name, and then one for each --pool.
	pools []*poolEdit
}

type poolEdit struct {
	name, region        string
	models              []string
	leastLive           int
	shifts              string
	add, drop           []attest.Measurement
	addSeats, dropSeats manifest.Roster
}

func (e *approvalEdit) declare(fs *flag.FlagSet) {
	turnTo := func(name string) error {
		if name == "" {
			return errors.New("the name is empty")
		}
		e.pools = append(e.pools, &poolEdit{name: name})
		return nil
	}
	fs.Func("pool", "apply the flags that follow to the pool of this `name`, and add it if it is new; may be repeated", turnTo)
	fs.Func("first-pool", "as --pool, for the seats and releases of an approval that names no pools yet, which get this `name`", func(name string) error {
		e.firstName = name
		return turnTo(name)
	})
	fs.Func("drop-pool", "take out the pool of this `name`; may be repeated", func(name string) error {
		e.dropPools = append(e.dropPools, name)
		return nil
	})
	fs.BoolVar(&e.dropOut, "drop-lost-seats", false, "take out of every roster the seats that the log now lists as out, as after the loss of a zone")
	fs.StringVar(&e.topology, "topology", "", "take the pools' names, models, regions and seats from this topology `file`")

	e.declareFor(fs, "models", "the `names` that requests give for the pool, such as gemma,chat", func(p *poolEdit, text string) error {
		p.models = append(p.models, strings.Split(text, ",")...)
		return nil
	})
	e.declareFor(fs, "region", "the `name` of the pool's region, which it keeps for good", func(p *poolEdit, name string) error {
		p.region = name
		return nil
	})
	e.declareFor(fs, "least-live", "the pool's least floor, as a `number` of seats, whatever its size", func(p *poolEdit, text string) (err error) {
		if p.leastLive, err = strconv.Atoi(text); err != nil || p.leastLive < 1 {
			return errors.New("want a number from 1")
		}
		return nil
	})
	e.declareFor(fs, "shifts", "give the pool the weekly schedule in this `file`, or with \"none\" end its shifts", func(p *poolEdit, path string) error {
		p.shifts = path
		return nil
	})
	e.declareFor(fs, "add", "list this `measurement` last, or move it there; may be repeated", func(p *poolEdit, text string) error { return appendMeasurement(&p.add, text) })
	e.declareFor(fs, "drop", "take this `measurement` out; may be repeated", func(p *poolEdit, text string) error { return appendMeasurement(&p.drop, text) })
	e.declareFor(fs, "add-seats", "`seats` that join the roster, such as 0-1999", func(p *poolEdit, text string) error { return joinSeats(&p.addSeats, text) })
	e.declareFor(fs, "drop-seats", "`seats` that leave the roster", func(p *poolEdit, text string) error { return joinSeats(&p.dropSeats, text) })
}

// declareFor declares a flag that applies to the pool which was named last.
func (e *approvalEdit) declareFor(fs *flag.FlagSet, name, usage string, set func(*poolEdit, string) error) {
	fs.Func(name, usage, func(text string) error {
		if e.pools == nil {
			e.pools = []*poolEdit{{}}
		}
		return set(e.pools[len(e.pools)-1], text)
	})
}

// joinSeats adds a flag's seats to those of its earlier uses.
func joinSeats(seats *manifest.Roster, text string) error {
	var more manifest.Roster
	err := more.UnmarshalText([]byte(text))
	*seats = seats.With(more)
	return err
}

func appendMeasurement(list *[]attest.Measurement, text string) error {
	m, err := attest.ParseMeasurement(text)
	*list = append(*list, m)
	return err
}

// apply fills in the successor of prev, which may be nil.
func (e *approvalEdit) apply(next, prev *manifest.Approval, log *view.Snapshot) error {
	table, err := pool.TableOf(prev)
	if err == nil {
		err = e.choosePools(&table)
	}
	if err != nil {
		return err
	}
	if e.dropOut {
		for i, p := range table.Pools {
			due := p.At(log.Time()).Roster // A seat that is off shift is not lost.
			table.Pools[i].Roster = p.Roster.Without(due).With(inService(due, log.Manifest()))
		}
	}
	for _, edit := range e.pools {
		i := table.Pools.Index(edit.name)
		switch {
		case edit.name == "" && len(table.Pools) > 1:
			return api.NoSuchPool("", table.Pools)
		case !table.Pools.Named() && edit.name == "" && (edit.shifts != "" || edit.models != nil || edit.leastLive > 0 || edit.region != ""):
			return errors.New("only a named pool has models, a region, shifts or a least size: put --first-pool NAME before those flags")
		case edit.name == "":
			i = 0
		case !table.Pools.Named():
			return errors.New("--pool: the approval names no pools yet, so name its own seats and releases too, with --first-pool NAME --models NAMES")
		case i < 0:
			i, table.Pools = len(table.Pools), append(table.Pools, pool.Pool{Name: edit.name, LeastLive: 1})
		}
		if err := edit.apply(&table.Pools[i], log.Manifest().Releases); err != nil {
			return err
		}
		if p := &table.Pools[i]; edit.shifts == "none" {
			p.Shifts = nil
		} else if edit.shifts != "" {
			if p.Shifts, table.Zones, err = topology.LoadSchedule(edit.shifts, p.Roster.Len()); err != nil {
				return err
			}
		}
	}
	if err := cmp.Or(drafting.FillPools(table, next), api.CheckPools(table, prev, log.Root()), next.Validate()); err != nil {
		return err
	}
	if i := slices.IndexFunc(table.Pools, func(p pool.Pool) bool { return len(p.Releases) == 0 }); i >= 0 && table.Pools.Named() {
		if before, _ := pool.TableOf(prev); before.Pools.Index(table.Pools[i].Name) < 0 {
			return fmt.Errorf("pool %q has no release: give it one with --add", table.Pools[i].Name)
		}
	}
	return nil
}

// checkReleases fails if the draft adds a release that only a development fleet may serve. A platform whose trust root was edited would serve it.
func (e *approvalEdit) checkReleases(ctx context.Context, root *trustroot.Root) error {
	var added []attest.Measurement
	for _, edit := range e.pools {
		added = append(added, edit.add...)
	}
	if len(added) == 0 || root.Development() {
		return nil
	}
	releases, err := findReleases(ctx, root, added...)
	for _, r := range releases {
		if fault := launch.ProductionFault([]byte(r.Config)); fault != nil {
			return fmt.Errorf("--add %s: %w", r.Measurement, fault)
		}
	}
	return err
}

// inService returns the seats of a roster that are listed, or that are out only to restart in a rollout.
func inService(roster manifest.Roster, m *manifest.Manifest) manifest.Roster {
	return manifest.NewRoster(slices.DeleteFunc(roster.Seats(), func(seat attest.Seat) bool {
		state, _ := m.Seat(seat)
		return state == manifest.Out && !m.Restarting(seat)
	})...)
}

// choosePools applies the flags that say which pools there are.
func (e *approvalEdit) choosePools(table *pool.Table) error {
	var wanted pool.Table
	if e.topology != "" {
		t, err := topology.Load(e.topology)
		if err != nil {
			return err
		}
		if wanted = t.Table(); wanted.Pools == nil {
			return fmt.Errorf("--topology: %s has no pools", e.topology)
		}
		e.firstName = wanted.Pools[0].Name
	}
	table.Pools[0].Name = cmp.Or(e.firstName, table.Pools[0].Name)
	if wanted.Pools != nil {
		for _, p := range table.Pools {
			if i := wanted.Pools.Index(p.Name); i >= 0 {
				wanted.Pools[i].Releases = p.Releases
			}
		}
		*table = wanted
	}
	for _, name := range e.dropPools {
		i := table.Pools.Index(name)
		if i <= 0 {
			return fmt.Errorf("--drop-pool: %q is the first pool, which stays, or none at all", name)
		}
		table.Pools = slices.Delete(table.Pools, i, i+1)
	}
	return nil
}

func (e *poolEdit) apply(next *pool.Pool, logged []attest.Measurement) error {
	for _, m := range e.drop {
		if !next.Lists(m) {
			return fmt.Errorf("--drop: the approval in force does not list %s", m)
		}
		drafting.DropRelease(next, m)
	}
	for _, m := range e.add {
		if !slices.Contains(logged, m) {
			return fmt.Errorf("--add: release %s is not in the log, or was revoked: the operator publishes it first", m)
		}
		drafting.DropRelease(next, m)
		next.Releases = append(next.Releases, m)
	}
	if strangers := e.dropSeats.Without(next.Roster); strangers.Len() > 0 {
		return fmt.Errorf("--drop-seats: the roster does not have %s", strangers)
	}
	drafting.SetRoster(next, next.Roster.Without(e.dropSeats).With(e.addSeats))
	next.LeastLive, next.Region = cmp.Or(e.leastLive, next.LeastLive), cmp.Or(e.region, next.Region)
	if e.models != nil {
		next.Models = e.models
	}
	return nil
}
