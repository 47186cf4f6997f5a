package simulation

import (
	"errors"
	"fmt"
	"slices"
	"time"

	"larchmere.example/blindlot/drill/record"
	"larchmere.example/blindlot/internal/base/config"
	"larchmere.example/blindlot/internal/operator/controller/api"
	"larchmere.example/blindlot/internal/server/mtls"
	"larchmere.example/blindlot/internal/testkit/fleet"
	"larchmere.example/blindlot/internal/verify/attest"
)

// The orders that other code names.
const (
	rollOut     Action = "roll out"
	rollBack    Action = "roll back"
	revoke      Action = "revoke"
	retireSeat  Action = "retire a seat"
	holdSeatOut Action = "hold a seat out"
	replace     Action = "replace"
	restoreLog  Action = "restore the log"

	rotateTokenKey   Action = "rotate the token key"
	replaceStolenKey Action = "replace a stolen key"
)

// An order is something that the operator does. It gives one at a time, and insists until each has been taken or refused.
type order struct {
	give func(*operator, Step) error
	// routine says that the order may cost users nothing.
	routine bool
	// special says that only DrawKeys picks the order.
	special bool
}

var orders = map[Action]order{
	rollOut:                  {routine: true, give: (*operator).rollOut},
	rollBack:                 {routine: true, give: (*operator).rollBack},
	holdSeatOut:              {routine: true, give: seatOrder(api.Out, api.HeldOut)},
	rotateTokenKey:           {routine: true, give: rotation(api.TokenKey, false)},
	"rotate the gateway key": {routine: true, give: rotation(api.GatewayKey, false)},
	"publish a trust root":   {routine: true, give: (*operator).publishRoot},
	replaceStolenKey:         {give: rotation(api.TokenKey, true)},
	revoke:                   {give: (*operator).revoke},
	retireSeat:               {give: seatOrder(api.Retire, api.Retired)},
	replace:                  {give: (*operator).replace},
	restoreLog:               {give: (*operator).restoreLog},
	restoreRenamed:           {special: true, give: (*operator).restoreRenamed},
	useOneShard:              {special: true, routine: true, give: (*operator).useShards},
	useAllShards:             {special: true, routine: true, give: (*operator).useShards},
}

// An operator gives a run's orders, and remembers what the fleet has acknowledged.
type operator struct {
	*run
	releases int
	// wanted is the release of each pool that has had an order, by its place.
	wanted  map[int]attest.Measurement
	revoked []attest.Measurement
	absent  map[attest.Seat]api.Absence
}

// patience is how long an order may take once no fault is in force.
const patience = 5 * time.Minute

// insist repeats a call until it succeeds or is refused. It fails the run if the fleet is too long in doing either.
func (o *operator) insist(call func() error) error {
	for began := o.now(); ; time.Sleep(time.Second) {
		err := call()
		if err == nil || api.Final(err) {
			return err
		}
		if o.now()-max(began, o.lastFaultEnded()) > patience {
			o.T.Fatalf("an order has had no outcome %v after the last fault: %v", patience, err)
		}
	}
}

func (o *operator) obey(steps []Step) {
	for _, step := range steps {
		time.Sleep(time.Duration(step.At) - o.now())
		s := o.claim(step, nil)
		o.Note("order: %s", step.Do)
		o.Note("order: %s ended: %v", step.Do, orders[step.Do].give(o, step))
		o.release(s)
	}
}

func (o *operator) status(place int) (status api.Status) {
	o.Must(o.insist(func() (err error) {
		status, err = o.Operator.Confirmed(o.Desk(fleet.OrderLimit))
		return err
	}))
	return status.In(o.poolName(place))
}

func (o *operator) publish(place int) (m attest.Measurement, err error) {
	o.releases++
	err = o.insist(func() error {
		var logged api.Logged
		if m, logged, err = o.Publish(o.poolName(place), o.nodeConfig(fmt.Sprint("release ", o.releases))); err == nil {
			o.history.Add(&record.Acknowledged{At: o.now(), Index: logged.Index, Measurement: m})
		}
		return err
	})
	return m, err
}

// move gives an order that takes a pool to a release.
func (o *operator) move(place int, to attest.Measurement, call func() error) error {
	err := o.insist(call)
	if err == nil {
		o.wanted[place] = to
	}
	return err
}

func (o *operator) rollOut(step Step) error {
	m, err := o.publish(step.Pool)
	if err != nil {
		return err
	}
	return o.move(step.Pool, m, func() error {
		return o.Operator.Rollout(o.Desk(fleet.OrderLimit), api.Rollout{Pool: o.poolName(step.Pool), Release: m})
	})
}

func (o *operator) rollBack(step Step) error {
	last := o.status(step.Pool).Rollout
	if last == nil || last.From == (attest.Measurement{}) {
		return errors.New("there is no way back")
	}
	return o.move(step.Pool, last.From, func() error {
		return o.Operator.Rollout(o.Desk(fleet.OrderLimit), api.Rollout{Pool: o.poolName(step.Pool), Release: last.From, Back: true})
	})
}

func (o *operator) revoke(step Step) error {
	bad := o.status(step.Pool).Current
	next, err := o.publish(step.Pool)
	if err != nil {
		return err
	}
	err = o.move(step.Pool, next, func() error {
		_, err := o.Operator.Revoke(o.Desk(fleet.OrderLimit), api.Revocation{Release: bad, Then: next})
		return err
	})
	if err == nil {
		o.revoked = append(o.revoked, bad)
	}
	return err
}

// seatOrder is always for a pool's first seat, so that a rollout has room above the floor.
func seatOrder(action api.SeatAction, result api.Absence) func(*operator, Step) error {
	return func(o *operator, step Step) error {
		seat := attest.Seat(step.Pool * poolSeats)
		if o.absent[seat] == api.Retired || step.Pool > 0 && o.Shape.hasShifts() {
			return errors.New("the pool has no seat to spare")
		}
		err := o.insist(func() error {
			_, err := o.Operator.SetSeats(o.Desk(fleet.OrderLimit), api.SeatOrder{Action: action, Seats: []attest.Seat{seat}})
			return err
		})
		if err == nil {
			o.absent[seat] = result
		}
		return err
	}
}

func rotation(kind api.KeyKind, stolen bool) func(*operator, Step) error {
	return func(o *operator, _ Step) error {
		// It is given once, since each repeat would be an order of its own.
		_, err := o.Operator.RotateKey(o.Desk(fleet.OrderLimit), kind, stolen)
		return err
	}
}

func (o *operator) publishRoot(Step) error {
	if o.status(0).RootVersion > o.root.Version {
		return errors.New("one has been published")
	}
	o.Topology.MaxManifestAge = config.Duration(9 * time.Minute)
	o.Provision()
	_, err := o.PublishRoot(o.root)
	return err
}

// seize waits until no fault is in force on any of the machines, and keeps faults off them until release is called.
func (o *operator) seize(step Step, machines ...*fleet.Machine) (release func()) {
	for ; ; time.Sleep(time.Second) {
		o.mu.Lock()
		if !slices.ContainsFunc(machines, o.claimed) {
			s := &strike{Step: step, machines: machines, began: o.now(), ended: forever}
			o.strikes = append(o.strikes, s)
			o.mu.Unlock()
			return func() { o.release(s) }
		}
		o.mu.Unlock()
	}
}

func (o *operator) replace(step Step) error {
	m := o.Machine(step.On[0])
	defer o.seize(step, m)()
	o.Replace(m)
	return nil
}

// restoreLog loses every disk of the log, and goes back to the archive of the run's start. The witnesses have the rest.
func (o *operator) restoreLog(step Step) error {
	logs := o.Machines(mtls.Log)
	defer o.seize(step, logs...)()
	for _, m := range logs {
		m.Wipe()
	}
	if o.Shape.Renewed {
		o.Provision() // The log's renewals were on those disks, so its machines need their folders.
	}
	o.Must(o.insist(func() error {
		logs[0].Wipe()
		if err := o.RestoreLog(logs[0]); err != nil {
			return fmt.Errorf("restoring the log: %v", err) //nolint:errorlint // No failure of this order is a refusal.
		}
		return nil
	}))
	for _, m := range logs {
		m.Start()
	}
	return nil
}
