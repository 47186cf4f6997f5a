package simulation

import (
	"errors"
	"fmt"
	"slices"
	"time"

	"larchmere.example/blindlot/drill/record"
	"larchmere.example/blindlot/internal/operator/controller/api"
	"larchmere.example/blindlot/internal/server/mtls"
	"larchmere.example/blindlot/internal/testkit/fleet"
	"larchmere.example/blindlot/internal/verify/attest"
	"larchmere.example/blindlot/internal/verify/manifest"
)

// Once the last fault has ended, the fleet has recoveryTime to finish its rollouts and be healthy.
// From then a phone has returnTime to be answered, which covers the spacing of draws after a steering alarm.
const recoveryTime, returnTime = 10 * time.Minute, 2 * time.Minute

// keyPromise is the longest that phones hold the operator to a key.
const keyPromise = 72 * time.Minute

// mayAwaitAPromise reports whether docs/operations/keys.md lets the fleet wait for a key's promise: after most of a role's
// machines have lost their keys, and after a fourth cause to change the token key, if that has changed three times.
func (o *operator) mayAwaitAPromise() bool {
	var issuers, gateways, changes int
	for _, s := range o.played() {
		if faults[s.Do].losesDisk || s.Do == replace {
			issuers, gateways = issuers+s.count(mtls.Issuer), gateways+s.count(mtls.Gateway)
		}
		if s.count(mtls.Ledger) > 0 || s.Do == rotateTokenKey || s.Do == replaceStolenKey {
			changes++
		}
	}
	return issuers > 1 || gateways > 1 || changes > manifest.KeysAhead && o.Status().TokenEpoch > manifest.KeysAhead
}

// awaitRecovery ends the run unless the fleet comes to rest by itself, with every order in force that it acknowledged.
func (o *operator) awaitRecovery() {
	atRest := func() error {
		status, err := o.Operator.Status(o.Desk(fleet.OrderLimit))
		if err == nil {
			err = o.obeyed(status)
		}
		if err != nil {
			time.Sleep(time.Second) // Looking costs more than the idle fleet does.
			return err
		}
		return o.Healthy()
	}
	err := fleet.Await(recoveryTime, atRest)
	if err != nil && o.mayAwaitAPromise() {
		err = fleet.Await(keyPromise, atRest)
	}
	o.Must(err)
	o.Note("the fleet has recovered")
}

func (o *operator) obeyed(status api.Status) (err error) {
	for seat, want := range o.absent {
		if got := status.NotLive[seat]; got != want {
			err = errors.Join(err, fmt.Errorf("seat %d should be %s, and is %q", seat, want, got))
		}
	}
	if resting := status.Absent(api.Resting); len(resting) > 0 {
		err = errors.Join(err, fmt.Errorf("seats %v still rest", resting))
	}
	for _, release := range status.Releases {
		if slices.Contains(o.revoked, release.Measurement) && (!release.Revoked || release.Live > 0) {
			err = errors.Join(err, fmt.Errorf("release %s was revoked, and the status has it as %+v", release.Measurement, release))
		}
	}
	for place, want := range o.wanted {
		pool := status.In(o.poolName(place))
		switch p := pool.Rollout; {
		case p != nil && p.Release == want && p.Phase == api.Halted && o.mayHalt():
			delete(o.wanted, place)
		case p != nil && p.Phase != api.Done, pool.Current != want, othersServe(status, place, want):
			err = errors.Join(err, fmt.Errorf("pool %d should run %s, and has %s with the rollout %+v", place, want, pool.Current, p))
		}
	}
	return err
}

// othersServe reports whether any of a pool's live seats runs another release than want. A rollout can be done without some seats.
func othersServe(status api.Status, place int, want attest.Measurement) bool {
	return slices.ContainsFunc(status.Releases, func(r api.Release) bool {
		return r.Live > 0 && r.Measurement != want && (status.Pools == nil || status.Pools[place].Lists(r.Measurement))
	})
}

func (o *operator) askFromNewPhones() {
	for place := range o.pools() {
		together([]*user{o.newUser(), o.newUser()}, func(u *user) {
			var q *question
			if err := fleet.Await(returnTime, func() error { q = u.chat(place, 2, time.Second); return q.failure() }); err != nil {
				o.T.Errorf("service has not returned for a new phone in pool %d: %v", place, err)
			}
		})
	}
}

// askAgain asks each pool from new phones, which must be answered at once, and from those that lived through the faults.
func (o *operator) askAgain() {
	o.askFromNewPhones()
	together(o.users[:talkers], func(u *user) {
		o.adviseIfStranded(u)
		var q *question
		if err := fleet.Await(returnTime, func() error { q = u.chat(0, 1, time.Second); return q.failure() }); err != nil {
			o.T.Errorf("service has not returned for %s: %v", u.Name, err)
		} else if want, ordered := o.wanted[0]; ordered && q.measurement != want.String() {
			o.T.Errorf("release %s answered %s after the rollout of %s", q.measurement, u.Name, want)
		}
	})
}

func (q *question) failure() error {
	if q.Result == record.Answered {
		return nil
	}
	return fmt.Errorf("%s: %s", q.Result, q.Error)
}
