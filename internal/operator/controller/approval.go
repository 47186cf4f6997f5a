package controller

import (
	"cmp"
	"net/http"
	"time"

	"larchmere.example/blindlot/internal/operator/controller/api"
	"larchmere.example/blindlot/internal/operator/controller/plan"
	"larchmere.example/blindlot/internal/verify/attest"
	"larchmere.example/blindlot/internal/verify/drafting"
	"larchmere.example/blindlot/internal/verify/manifest"
	"larchmere.example/blindlot/internal/verify/manifest/amend"
	"larchmere.example/blindlot/internal/verify/manifest/trials"
	"larchmere.example/blindlot/internal/verify/pool"
	"larchmere.example/blindlot/internal/verify/trustroot"
	"larchmere.example/blindlot/internal/wire/problem"
)

func (l *leader) approval(*http.Request, struct{}) (api.ApprovalState, error) {
	s := l.state.Load()
	return api.ApprovalState{
		InForce: s.manifest.Approval, Trials: trials.Of(s.manifest, s.root), KeepsTrials: true,
		RootKeys: s.root.RootKeys, RootThreshold: s.root.RootThreshold, Now: l.now(),
	}, nil
}

// approve puts a signed approval in force. The controller's checks spare the
// fleet an outage. Phones rely on none of them.
func (l *leader) approve(r *http.Request, order api.ApprovalOrder) (effect api.Effect, err error) {
	next := order.Approval
	if next == nil {
		return effect, problem.New(problem.Malformed, "that is not an approval")
	}
	if err := next.Validate(); err != nil {
		return effect, problem.New(problem.Malformed, "%v", err)
	}
	table, err := pool.TableOf(next)
	_, unreadable := next.Hardware()
	if err = cmp.Or(err, unreadable); err != nil {
		return effect, problem.New(problem.Malformed, "%v", err)
	}
	err = l.order(r, &effect, func(d *draft) error {
		prev, before := d.manifest.Approval, d.fleet.Approved()
		if err := checkSuccession(d.root, prev, next, d.now); err != nil {
			return err
		}
		if err := order.Trials.Check(next, d.root); err != nil {
			return problem.New(problem.Forbidden, "%v", err)
		}
		if err := api.CheckPools(table, prev, d.root); err != nil {
			return problem.New(problem.Conflict, "%v", err)
		}
		if err := l.policy().checkRegions(table.Pools, d.manifest); err != nil {
			return err
		}
		if prev != nil {
			if err := l.policy().checkZones(before, table.Pools, l.watch.picture.Load().Seats); err != nil {
				return err
			}
		}
		d.manifest.Approval = next
		trials.Set(d.manifest, order.Trials)
		if err := d.followApproval(); err != nil {
			return err
		}
		if err := d.checkEnrolled(d.root); err != nil && !order.Preview { // A preview logs no chips.
			return err
		}
		var effects []api.Effect
		if d.root.Hardware && drafting.TightensTerms(prev, next) {
			d.fleet.VoidQuotes()
		}
		unfit, after := l.withoutUnfit(d)
		for i, p := range d.fleet.Approved() {
			p = p.At(d.now)
			fit := p
			fit.Roster = p.Roster.Without(unfit)
			e := api.Effect{Pool: p.Name, LiveAfter: fit.Live(d.manifest), Floor: p.Floor()}
			// A new pool stops nobody, and its seats cannot start until it is approved.
			if k := before.Index(p.Name); i == 0 || k > 0 {
				was := before[max(k, 0)].At(d.now)
				e.LiveBefore, e.FloorBefore = was.Live(d.manifest), was.Floor()
				if prev != nil && p.Roster.Without(was.Roster).Len() > 0 {
					well, moving := l.wellSeats(d, fit)
					if err := checkGrowth(p.Roster.Len(), e.Floor, well, moving); err != nil {
						return api.InPool(p.Name, err)
					}
					e.LiveAfter = len(well)
				}
			}
			effects = append(append(effects, e), after.LaterBreaches(d.base.fleet, i)...)
		}
		effect = gravest(effects)
		return check(order.Guard, effect)
	})
	return effect, err
}

// withoutUnfit returns the seats whose hardware, by their platforms' last word, does not meet the terms of a draft's approval,
// and a copy of the fleet that holds them out.
func (l *leader) withoutUnfit(d *draft) (manifest.Roster, *plan.Fleet) {
	after, picture := d.fleet.Clone(), l.watch.picture.Load()
	if !d.root.Hardware && !d.manifest.Approval.Has(manifest.AnnexHardware) {
		return manifest.Roster{}, after
	}
	terms, _ := d.manifest.Approval.Hardware() // Terms that cannot be read accept no guest.
	var unfit []attest.Seat
	for i := range after.Seats {
		if picture.Seat(i).Guest.Fails(terms) {
			unfit, after.Seats[i].Hold = append(unfit, attest.Seat(i)), api.Out
		}
	}
	return manifest.NewRoster(unfit...), after
}

// followApproval tells the planner of the manifest's approval and the trust root's floor.
func (s *state) followApproval() error { return s.fleet.Approve(s.manifest, s.root.MinLiveSeats) }

// checkSuccession reports why next may not replace prev. An order may be repeated, so prev may replace itself.
func checkSuccession(root *trustroot.Root, prev, next *manifest.Approval, now time.Time) error {
	if err := root.CheckApproval(next); err != nil {
		return problem.New(problem.Forbidden, "%v", err)
	}
	switch {
	case prev != nil && next.Serial <= prev.Serial && !amend.SameApproval(next, prev):
		return problem.New(problem.Conflict, "approval %d is in force, so the next needs a higher serial: draft it again", prev.Serial)
	case !now.Before(next.Expiry):
		return problem.New(problem.Conflict, "approval %d expired at %s", next.Serial, next.Expiry.Format(time.RFC3339))
	}
	return nil
}

// checkGrowth refuses a larger roster until its well seats, whose zones are given,
// meet its floor. If the roster could lose its largest zone, they must meet it then too.
// Seats that are moving from another pool count only toward that second floor, since they cannot start its release before the approval.
func checkGrowth(roster, floor int, well, moving map[attest.Seat]string) error {
	inZone, largest := map[string]int{}, 0
	for _, seats := range []map[attest.Seat]string{well, moving} {
		for _, zone := range seats {
			inZone[zone]++
			largest = max(largest, inZone[zone])
		}
	}
	switch left := len(well) + len(moving) - largest; {
	case len(well) < floor:
		return problem.New(problem.Conflict, "only %d of the roster's %d seats are well, and its floor is %d", len(well), roster, floor)
	case roster-largest >= floor && left < floor:
		return problem.New(problem.Conflict, "without the largest zone, only %d of the roster's %d seats are well, and its floor is %d", left, roster, floor)
	}
	return nil
}

// checkApprovalUnder refuses a trust root under which phones would refuse the approval in force.
func (s *state) checkApprovalUnder(next *trustroot.Root) error {
	if s.manifest.Approval == nil {
		return nil
	}
	if err := next.CheckApproval(s.manifest.Approval); err != nil {
		return problem.New(problem.Conflict, "%v: first publish an approval that the old and the new offline keys have both signed", err)
	}
	table, _ := pool.TableOf(s.manifest.Approval) // followApproval has read it.
	if err := api.CheckPools(table, s.manifest.Approval, next); err != nil {
		return problem.New(problem.Conflict, "the approval in force does not fit that trust root: %v", err)
	}
	return nil
}

// markWithdrawal records in the manifest that it revokes a release or retires a
// seat, if it does. Relays then stop forwarding under older views.
func (d *draft) markWithdrawal() {
	if amend.Withdraws(d.manifest, d.base.manifest) || len(d.fleet.Retired()) > len(d.base.fleet.Retired()) {
		d.manifest.LastWithdrawal = d.logSize + uint64(len(d.entries))
	}
}

func (c *controller) registerApprovalMetrics() {
	gauge := func(name, help string, value func(*manifest.Approval) float64) {
		c.env.Gauge("blindlot_controller_approval_"+name, help, func() float64 {
			l := c.leader.Load()
			if l == nil || l.state.Load().fleet.Approval == nil {
				return 0
			}
			return value(l.state.Load().fleet.OnDuty().Approval)
		})
	}
	gauge("serial", "The serial of the approval in force. It is 0 without one, and on a replica that does not lead.",
		func(a *manifest.Approval) float64 { return float64(a.Serial) })
	gauge("expiry_timestamp_seconds", "When phones stop accepting the approval in force.",
		func(a *manifest.Approval) float64 { return float64(a.Expiry.Unix()) })
	gauge("seats", "Seats in the approval's rosters, less those that are off shift or changing.", func(a *manifest.Approval) float64 { return float64(a.Roster.Len()) })
}
