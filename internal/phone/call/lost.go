package call

import (
	"slices"
	"time"

	"larchmere.example/blindlot/internal/phone/device"
	"larchmere.example/blindlot/internal/phone/draw"
	"larchmere.example/blindlot/internal/phone/question"
)

// This file decides when a region is lost, and when it is back.
//
// No manifest can say that a region is lost: the controller cannot tell that from its own being cut off, and the log may be lost with it.
// So the device judges. That frees no draw. It only changes which pool later draws are made in, as a pool under its floor does.

const (
	// A call probes the other regions after probeAfter misses. Its own is lost after lostAfter more that follow another's reply,
	// which shows that the phone has a signal.
	probeAfter, lostAfter = 2, 2
	// The call bears such misses for regionPatience at least, and for seatedPatience if it must pay to leave.
	regionPatience, seatedPatience = time.Second, 2 * time.Second
	// A device sends a region one probe in probeGap at most. While it asks questions, it probes a lost one each retryLost.
	probeGap  = 500 * time.Millisecond
	retryLost = 30 * time.Second
)

// A doubt is what a call's misses say of its region.
type doubt struct {
	// misses is the Machine's last count. The first of them are excused, since the phone may have had no signal.
	misses, excused int
	// since is when the call first probed. due is when the region will count as lost, or zero while too little speaks against it.
	since, due time.Time
}

// judgeRegion probes other regions once the call's own fails it, and later marks that one as lost.
func (c *Call) judgeRegion(now Time) {
	d, misses := &c.route.doubt, c.machine.Misses()
	if misses < d.misses || len(c.route.others) == 0 {
		*d = doubt{misses: misses}
	}
	if misses > d.misses {
		d.misses = misses
		c.weighMiss(now)
	}
	if d.due.IsZero() || now.Steady.Before(d.due) || c.machine.Hearing() {
		return
	}
	*d = doubt{misses: misses}
	loss := device.Loss{Region: c.route.region.Name, Tried: now.Wall}
	c.enqueue(&Update{call: c, change: func(_ Time, st *device.State, _ *Snapshot) *Snapshot {
		Regain(st, loss.Region)
		st.Lost = append(st.Lost, loss)
		return nil
	}, then: func(_ Time, err error) {
		if err == nil {
			c.machine.RegionLost()
		}
	}})
}

func (c *Call) weighMiss(now Time) {
	d := &c.route.doubt
	if d.misses < probeAfter {
		return
	}
	if d.since.IsZero() {
		d.since, d.excused = now.Steady, d.misses
	}
	if !slices.ContainsFunc(c.route.others, func(r Region) bool { return !c.device.regions.heard[r.Name].Before(d.since) }) {
		d.excused = d.misses
		for _, other := range c.route.others {
			c.probe(now, other)
		}
		return
	}
	c.machine.Online()
	switch {
	case d.misses < d.excused+lostAfter:
	case c.seat.seating.Kind == draw.None:
		d.due = d.since.Add(regionPatience)
	default:
		d.due = d.since.Add(seatedPatience)
	}
}

// A Probe asks to send a request for a view in the background, where it may outlast the call. Report Device.Probed if a view comes.
type Probe struct {
	Request *Request
	Region  string
}

func (c *Call) probe(now Time, r Region) {
	if rs := &c.device.regions; now.Steady.Sub(rs.probed[r.Name]) >= probeGap {
		put(&rs.probed, r.Name, now.Steady)
		if x := c.Aside(now, question.ViewOnly); x != nil {
			x.Server = c.choose(now, r.ViewSources(), "", nil)
			c.enqueue(Probe{x, r.Name})
		}
	}
}

// Probed takes a probe's reply, which it does not store. If it returns true, the driver must Regain the region in the stored state.
// A region whose view has expired, or is behind the device's, is cut off from the log, and could serve no question.
func (d *Device) Probed(now Time, p Probe, o *Offer) (regained bool) {
	if _, err := d.verifier.VerifyCosigned(d.latest.memory, o.Data, now.Wall); err != nil {
		return false
	}
	put(&d.regions.heard, p.Region, now.Steady)
	return d.regions.isLost(p.Region)
}

// Regain lets new chats be drawn in a region again.
func Regain(st *device.State, region string) {
	st.Lost = slices.DeleteFunc(st.Lost, func(l device.Loss) bool { return l.Region == region })
}

// retryLost probes the lost regions that are due, as a question begins. It forgets a loss that is older than any view
// that could be drawn from, since the question will then try that region before it draws.
func (c *Call) retryLost(now Time, st *device.State) {
	st.Lost = slices.DeleteFunc(st.Lost, func(l device.Loss) bool { return !within(recallAge, l.Tried, now) })
	for _, r := range c.device.regions.allowed {
		for i, l := range st.Lost {
			if l.Region == r.Name && !within(retryLost, l.Tried, now) {
				st.Lost[i].Tried = now.Wall
				c.probe(now, r)
			}
		}
	}
}
