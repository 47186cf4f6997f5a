package call

import (
	"errors"
	"maps"
	"slices"
	"strconv"
	"time"

	"larchmere.example/blindlot/internal/phone/device"
	"larchmere.example/blindlot/internal/phone/question"
	"larchmere.example/blindlot/internal/verify/view"
	"larchmere.example/blindlot/internal/wire/problem"
	"larchmere.example/blindlot/internal/wire/refusal"
	"larchmere.example/blindlot/internal/wire/timing"
)

// An Offer is a server's view, not yet verified.
type Offer struct {
	Data   []byte
	Pushed bool          // the server had not seen the request, and so not the device's checkpoint
	Short  bool          // the server says that some pool is short of nodes
	Age    time.Duration // since the server heard from the log, by its own account
	Date   time.Time     // the server's clock, or zero
}

// ParseAge reads the field that gives an Offer's Age. None, or one that cannot be read, means fresh.
func ParseAge(field string) time.Duration {
	seconds, _ := strconv.Atoi(field)
	return time.Duration(min(seconds, 1<<20)) * time.Second
}

// errOvertaken says that an offer proves nothing, through no fault of its server's.
var errOvertaken = errors.New("the view was not made for the checkpoint that the device now has")

// views is what a call knows of the log beside what its device does.
type views struct {
	// unproven may be drawn from while its proof is on its way. It is nil, or newer than the device's verified view.
	unproven *Snapshot
	// clockLeads says how far the phone's clock was ahead of the date on each server's last good view.
	clockLeads map[string]time.Duration
}

// snapshot returns the newest view that the call has.
func (c *Call) snapshot() *Snapshot {
	latest := c.device.latest
	if c.views.unproven != nil && latest.verified != nil && !latest.fetched.Before(c.views.unproven.fetched) {
		c.views.unproven = nil
	}
	if c.views.unproven != nil {
		return c.views.unproven
	}
	return latest
}

// Offered reports the view in a request's reply, even if the chunks that came with it have ended the request.
// The call verifies it against the stored checkpoint and stores its own, in one Update.
func (c *Call) Offered(r *Request, o Offer) {
	var refusal error
	change := func(now Time, st *device.State, last *Snapshot) *Snapshot {
		verified, pending, err := c.verifyOffer(now.Wall, last, r, o)
		refusal = view.BlameClock(err, o.Date, now.Wall)
		switch refused, _ := errors.AsType[*view.Refusal](err); {
		case refused != nil && refused.Memory != nil:
			// The checkpoint is good and the fleet is not. Nobody may now lead the device back to an earlier one.
			st.Trust = device.Trust{Fleet: c.device.shipped.Fleet, Size: refused.Memory.Checkpoint().Size, Memory: refused.Memory.Marshal()}
			c.views.unproven = nil
		case pending != nil:
			s := &Snapshot{memory: last.memory, root: pending.Root(), drawable: pending.Drawable(), unproven: pending, fetched: now.Wall}
			s.doubtful = o.Age > timing.ViewLag || c.device.lags(now, s)
			c.views.unproven = s
		case verified != nil:
			tree := verified.Checkpoint()
			c.notify(View{tree.Size, tree.Root, verified.LiveSeats(), r.Server, o.Data})
			return c.store(now, st, last, verified, o)
		}
		return nil
	}
	c.enqueue(&Update{call: c, change: change, then: func(now Time, err error) {
		if err == nil {
			err = refusal
		}
		switch {
		case err == nil:
			c.viewed(now, r, o)
		case !errors.Is(err, errOvertaken):
			c.machine.BadView(now.Steady, c.facts(now), r.ID, c.viewFault(err))
		}
	}})
}

func (c *Call) viewed(now Time, r *Request, o Offer) {
	c.saveLead()
	c.enqueue(ReviewEvidence{c.device.latest.memory.Checkpoint().Tree})
	c.requests.reached, r.sharing.viewed = true, now.Steady
	if r.ViewPriority == refusal.Begun {
		c.device.routes.noteOverload(now, now.Wall) // Relays may still be refusing new questions, which must not draw from this view.
	}
	if o.Short {
		c.device.routes.short = now.Wall
	}
	if !o.Date.IsZero() {
		put(&c.views.clockLeads, question.Host(r.Server), now.Wall.Sub(o.Date))
	}
	c.machine.Viewed(r.ID, c.snapshot().doubted(now.Wall))
}

// verifyOffer returns a view that is verified in full, or else one that lacks only its consistency proof.
func (c *Call) verifyOffer(now time.Time, last *Snapshot, r *Request, o Offer) (*view.Verified, *view.Pending, error) {
	verifier := c.device.verifier
	if !o.Pushed && r.Ask.Size == last.memory.Checkpoint().Size {
		var unproven *view.Pending
		if c.views.unproven != nil {
			unproven = c.views.unproven.unproven
		}
		verified, err := verifier.Verify(last.memory, unproven, o.Data, now)
		if errors.Is(err, problem.UpdateApp) {
			// Only what the log has signed may say that the app is too old, and a relay can forge the view's own version.
			if _, unreadable := view.Parse(o.Data); unreadable != nil {
				err = &view.Refusal{Reason: view.Malformed, Detail: "the view is in no format that this app knows"}
			}
		}
		return verified, nil, err
	}
	// Whatever is wrong with such a view, the request that follows will show it.
	pending, err := verifier.VerifyCosigned(last.memory, o.Data, now)
	if err != nil {
		return nil, nil, errOvertaken
	}
	if pending.NeedsProof(last.memory) {
		return nil, pending, nil
	}
	verified, err := pending.Complete(last.memory, 0, nil, now)
	if err != nil {
		return nil, nil, errOvertaken
	}
	return verified, nil, nil
}

// store makes a verified view the device's and returns its snapshot, unless the last one is better.
func (c *Call) store(now Time, st *device.State, last *Snapshot, verified *view.Verified, o Offer) *Snapshot {
	d, size := c.device, verified.Checkpoint().Size
	same := last.verified != nil && last.verified.Checkpoint().Size == size
	if same && verified.Time().Before(last.verified.Time()) {
		verified = last.verified
	}
	s := &Snapshot{memory: verified.Memory(), root: verified.Root(), drawable: verified.Drawable(), verified: verified, fetched: now.Wall}
	s.doubtful = o.Age > timing.ViewLag || d.lags(now, s)
	s.keepsRelease = st.Draws.KeepingReleases(now.Wall)
	d.clock.lower(s.lag())
	s.lapses = d.lagsFrom(now, s)
	c.views.unproven = nil
	if same && s.doubtful && last.recent(now.Wall) {
		st.Draws.Verified(eachLot{last, d}, now.Wall, last.drawable.Time())
		return nil
	}
	s.stored = d.verifier.Marshal(verified)
	st.Trust = device.Trust{Fleet: d.shipped.Fleet, Size: size, Memory: s.stored, Fetched: now.Wall}
	st.Draws.Verified(eachLot{s, d}, now.Wall, verified.Time())
	return s
}

// settle accepts a doubtful view, since other servers have no better one.
func (c *Call) settle(now Time, action question.Settle) {
	d, snap := c.device, c.snapshot()
	if snap.drawable == nil {
		return // Another process has just stored a view that cannot be used.
	}
	if leads := slices.Collect(maps.Values(c.views.clockLeads)); len(leads) > 0 {
		if len(leads) == 1 {
			// One server's date could make any old view seem usual. It can only show that the clock is no longer behind.
			leads = append(leads, 0)
		}
		// As much of the view's lag becomes usual as the servers' clocks explain. The rest is an outage of the log,
		// after which one relay's old view must be doubted again.
		if d.lags(now, snap) {
			d.clock.raise(now, min(snap.lag(), slices.Min(leads)))
		}
		c.saveLead()
	}
	settled := *snap
	settled.doubtful, settled.doubtFrom, settled.lapses = false, time.Time{}, time.Time{}
	if action.Unconfirmed {
		settled.doubtFrom = d.lagsFrom(now, snap)
	}
	if snap == d.latest {
		d.publish(&settled)
	} else {
		c.views.unproven = &settled
	}
}
