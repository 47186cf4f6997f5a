package controller

import (
	"bytes"
	"cmp"
	"net/http"
	"slices"

	"larchmere.example/blindlot/internal/operator/controller/api"
	"larchmere.example/blindlot/internal/operator/controller/plan"
	"larchmere.example/blindlot/internal/verify/attest"
	"larchmere.example/blindlot/internal/verify/drafting"
	"larchmere.example/blindlot/internal/verify/manifest/amend"
	"larchmere.example/blindlot/internal/verify/manifest/logentry"
	"larchmere.example/blindlot/internal/verify/pool"
	"larchmere.example/blindlot/internal/wire/problem"
)

// maxReleases keeps the manifest, which lists every release that is not
// revoked, within a phone's refetch budget. A fleet of over eight pools may have three for each.
const maxReleases = 24

func (l *leader) publish(r *http.Request, data []byte) (logged api.Logged, err error) {
	entry, err := logentry.Parse(data)
	release, ok := entry.(*logentry.Release)
	if err != nil || !ok {
		return logged, problem.New(problem.Malformed, "that is not a release entry")
	}
	m := release.Measurement()
	err = l.order(r, &logged, func(d *draft) error {
		if err := release.Verify(d.root.Fleet, d.root.Approvers); err != nil {
			return problem.New(problem.Forbidden, "%v", err)
		}
		switch id := d.fleet.Find(m); {
		case id != 0 && !d.fleet.Releases[id-1].Revoked:
			logged.Index = d.fleet.Releases[id-1].Index
		case id != 0:
			return problem.New(problem.Conflict, "release %s was revoked, which is for good", m)
		case len(d.manifest.Releases) >= max(maxReleases, 3*len(d.fleet.Approved())):
			return problem.New(problem.Conflict, "%d releases are in force; revoke one that no seat runs first", len(d.manifest.Releases))
		default:
			logged.Index = d.log(data)
			d.fleet.Publish(plan.Release{Measurement: m, Index: logged.Index, Commit: release.Commit})
		}
		return nil
	})
	return logged, err
}

func (l *leader) name(r *http.Request, order api.Naming) (struct{}, error) {
	return struct{}{}, l.order(r, nil, func(d *draft) error {
		d.named = &order
		return d.fleet.Name(order)
	})
}

func (l *leader) rollout(r *http.Request, order api.Rollout) (struct{}, error) {
	return struct{}{}, l.order(r, nil, func(d *draft) error { return l.startRollout(d, order) })
}

func (l *leader) startRollout(d *draft, order api.Rollout) error {
	name, err := api.PoolFor(order.Pool, order.Release, d.fleet.Approved())
	for part := range d.fleet.Each() {
		if err == nil && part.Pool.Name == name {
			err = api.InPool(name, part.StartRollout(order, l.clock(), l.picture(part), l.limits(part)))
		}
	}
	return err
}

func (l *leader) revoke(r *http.Request, order api.Revocation) (api.Effect, error) {
	return l.withEffect(r, order.Guard, nil, func(d *draft) error {
		if err := d.fleet.Revoke(order.Release); err != nil || order.Then == (attest.Measurement{}) {
			return err
		}
		for _, name := range d.poolsRunning(order) {
			if err := l.startRollout(d, api.Rollout{Pool: name, Release: order.Then}); err != nil {
				return err
			}
		}
		return nil
	})
}

// poolsRunning returns the pools that have seats on a release that is being revoked. With none, as when the order is repeated,
// it leaves the choice to startRollout, unless several pools may run the next release.
func (d *draft) poolsRunning(order api.Revocation) (names []string) {
	id := d.fleet.Find(order.Release)
	for _, part := range d.fleet.Parts() {
		if slices.ContainsFunc(part.Seats, func(s plan.Seat) bool { return s.Release == id }) {
			names = append(names, part.Pool.Name)
		}
	}
	listing := slices.DeleteFunc(slices.Clone(d.fleet.Approved()), func(p pool.Pool) bool { return !p.Lists(order.Then) })
	if names == nil && len(listing) <= 1 {
		return []string{""}
	}
	return names
}

func (l *leader) setSeats(r *http.Request, order api.SeatOrder) (api.Effect, error) {
	return l.withEffect(r, order.Guard, order.Seats, func(d *draft) error {
		return d.fleet.OrderSeats(order, l.watch.picture.Load())
	})
}

// withEffect carries out an order. If that names seats, it tells only of their pools.
func (l *leader) withEffect(r *http.Request, guard api.Guard, seats []attest.Seat, apply func(*draft) error) (effect api.Effect, err error) {
	err = l.order(r, &effect, func(d *draft) error {
		if err := apply(d); err != nil {
			return err
		}
		l.plan(d)
		var effects []api.Effect
		for i := range d.fleet.Parts() {
			if len(seats) == 0 || slices.ContainsFunc(seats, func(seat attest.Seat) bool { return d.fleet.Approved().Of(seat) == i }) {
				effects = append(effects, d.fleet.Effects(d.base.fleet, i)...)
				effects = append(effects, d.fleet.LaterBreaches(d.base.fleet, i)...)
			}
		}
		effect = gravest(effects)
		return check(guard, effect)
	})
	return effect, err
}

// gravest returns the effect on a pool whose floor an order breaks, or else on one that it changes, or else on the first.
func gravest(effects []api.Effect) api.Effect {
	i := slices.IndexFunc(effects, api.Effect.BreaksFloor)
	if i < 0 {
		i = slices.IndexFunc(effects, func(e api.Effect) bool { return e.LiveAfter != e.LiveBefore || e.Restarting > 0 })
	}
	return effects[max(i, 0)]
}

// check applies an order's guard to its effect. It runs in the order itself, since another may follow any preview.
func check(guard api.Guard, e api.Effect) error {
	switch {
	case guard.KeepFloor && e.BreaksFloor():
		return problem.New(problem.Conflict, "%s; nothing was changed", e.Breach())
	case guard.Preview:
		return errPreview
	}
	return nil
}

func (l *leader) restate(r *http.Request, times uint8) (struct{}, error) {
	return struct{}{}, l.order(r, nil, func(d *draft) error {
		if times == 0 {
			return problem.New(problem.Malformed, "a manifest is restated at least once")
		}
		for range times - 1 {
			d.log(d.encoded.manifest)
		}
		d.encoded.manifest = nil // commit then finds it changed, and logs it last
		return nil
	})
}

func (l *leader) publishRoot(r *http.Request, entry []byte) (logged api.Logged, err error) {
	err = l.order(r, &logged, func(d *draft) error {
		for i, index := range d.manifest.Roots {
			if old, err := l.term.Entry(index); err != nil || !bytes.Equal(old, entry) {
				continue
			}
			if i < len(d.manifest.Roots)-1 {
				return problem.New(problem.Conflict, "it was logged as entry %d, and version %d is in force since", index, d.root.Version)
			}
			logged.Index = index
			return nil
		}
		next, err := logentry.FollowRoot(d.root, entry)
		if err != nil {
			return problem.New(problem.Forbidden, "%v", err)
		}
		if err := next.CheckViews(); err != nil {
			return problem.New(problem.Conflict, "%v", err)
		}
		first := d.fleet.Parts()[0]
		if inService := first.Smaller().InService(); next.MinLiveSeats > inService {
			return problem.New(problem.Conflict, "its floor of %d is over the %d seats in service", next.MinLiveSeats, inService)
		}
		if well := first.Smaller().Answering(l.picture(first)); next.MinLiveSeats > max(well, d.root.MinLiveSeats) {
			return problem.New(problem.Conflict, "its floor of %d is over the %d seats that are well", next.MinLiveSeats, well)
		}
		if err := cmp.Or(d.checkApprovalUnder(next), d.checkEnrolled(next), l.checkLifetime(d, next)); err != nil {
			return err
		}
		logged.Index = d.log(entry)
		if drafting.MayVoidQuotes(d.root, next) {
			d.fleet.VoidQuotes()
		}
		d.root = next
		amend.AddRoot(d.manifest, logged.Index, entry)
		d.followLifetime(d.base.root)
		if err := d.followApproval(); err != nil {
			return err
		}
		return l.checkFloorsUnderRoot(d)
	})
	return logged, err
}

// checkFloorsUnderRoot refuses a draft's new trust root if it breaks the floor of a coming shift, or if it begins
// to demand hardware that too few seats have. A root cannot be called back, so no flag overrides this.
func (l *leader) checkFloorsUnderRoot(d *draft) error {
	unfit, after := l.withoutUnfit(d)
	for i, p := range d.fleet.Approved() {
		if breaches := after.LaterBreaches(d.base.fleet, i); breaches != nil {
			return problem.New(problem.Conflict, "%s; nothing was changed", breaches[0].Breach())
		}
		p = p.At(d.now)
		if fit := p.Roster.Without(unfit); d.root.Hardware && !d.base.root.Hardware && fit.Len() < p.Floor() {
			return api.InPool(p.Name, problem.New(problem.Conflict,
				"the hardware of seats %s does not meet the approval's terms, which leaves %d for a floor of %d; nothing was changed", p.Roster.Without(fit), fit.Len(), p.Floor()))
		}
	}
	return nil
}
