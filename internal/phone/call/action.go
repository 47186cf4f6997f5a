package call

import (
	"slices"
	"time"

	"larchmere.example/blindlot/internal/phone/device"
	"larchmere.example/blindlot/internal/phone/question"
	"larchmere.example/blindlot/internal/verify/checkpoint/treehead"
	"larchmere.example/blindlot/internal/verify/view"
)

// An Action is something for the driver to do: one of the types in this file, a [*Request] or a [Probe].
// The driver makes no report about anything else until Next has returned nil.
type Action interface{ action() }

// Drop asks to abort a request. Report nothing more of it.
type Drop struct{ ID question.ID }

// Compute is arithmetic that takes long and touches only its own call. Run it while other calls have the Device.
type Compute func()

// TakeToken asks for a token in place of any that the call had. Report GotToken or NoToken, now or later.
type TakeToken struct {
	question.TakeToken
	// Named says that a gateway may have seen the seat, and could match it with a visit to an issuer.
	Named bool
}

// Yield follows a refusal by a sender's busy seat. The driver may first let the sender's other requests end, and then reports Yielded.
type Yield struct{}

// SaveLead asks to store how far the wall clock is ahead. Report Device.SavedLead if that works.
type SaveLead struct{ Lead time.Duration }

// KeepEvidence asks to store two checkpoints that the log signed and did not show to be consistent.
type KeepEvidence struct{ Conflict *view.Conflict }

// ReviewEvidence follows a good view, which may refute such evidence. Own is the device's checkpoint.
type ReviewEvidence struct{ Own treehead.Tree }

// KeepAnswer asks to store a named answer's secret, before the envelope leaves, or with no secret to erase it. Report a failure with Abort.
type KeepAnswer struct {
	device.Answer
	Seals
}

// Done ends the call, whose open requests the driver must abort. Err is nil if it has reached its goal, and otherwise an [*Error].
type Done struct{ Err error }

// A step is the rest of a decision, once the driver has performed the action before it. Next takes it itself.
type step func(Time)

func (Drop) action()           {}
func (Compute) action()        {}
func (TakeToken) action()      {}
func (Yield) action()          {}
func (SaveLead) action()       {}
func (KeepEvidence) action()   {}
func (ReviewEvidence) action() {}
func (KeepAnswer) action()     {}
func (Probe) action()          {}
func (Done) action()           {}
func (step) action()           {}
func (*Update) action()        {}
func (*Request) action()       {}

func (c *Call) enqueue(actions ...Action) { c.queue = append(c.queue, actions...) }

// An Update asks to change the device's stored state. Take the storage's lock, call Apply, save the state durably
// unless that fails, and report Done. The call sends nothing that depends on the change before that.
type Update struct {
	call *Call
	// change is given the snapshot of the state. It returns the view that it has put there, if any. then follows the save.
	// Either may be nil.
	change func(now Time, st *device.State, stored *Snapshot) *Snapshot
	then   func(now Time, err error)
	saving *Snapshot
}

// Load returns an Update that only brings the call up to date with the stored state.
func (c *Call) Load() *Update { return &Update{call: c} }

// Apply changes a state, and returns the view that it then holds if that is verified.
func (u *Update) Apply(now Time, st *device.State) (*view.Verified, error) {
	d := u.call.device
	snap, err := d.load(now, st)
	if err != nil {
		return nil, err
	}
	u.follow(st, snap)
	if u.change != nil {
		u.saving = u.change(now, st, snap)
	}
	if u.saving != nil {
		snap = u.saving
	} else if snap, err = d.load(now, st); err != nil {
		return nil, err
	}
	st.Overloaded = d.routes.noteOverload(now, st.Overloaded)
	u.call.seat.redraws, u.call.seat.wary = Redraws(st), wary(st)
	u.follow(st, snap)
	return snap.verified, nil
}

// follow routes the call by a state, since the driver looks there for its region's tokens.
func (u *Update) follow(st *device.State, snap *Snapshot) {
	u.call.device.regions.lost = slices.Clone(st.Lost)
	u.call.reroute(snap)
}

// Done reports that the state is saved, or the [*Error] for which it is not.
func (u *Update) Done(now Time, err error) {
	if err == nil && u.saving != nil {
		u.call.device.publishIfNewer(u.saving)
	}
	if u.then != nil {
		u.then(now, err)
	}
}
