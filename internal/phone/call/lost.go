package call

import (
	"cmp"
	"fmt"
	"slices"
	"time"

	"larchmere.example/blindlot/internal/phone/device"
	"larchmere.example/blindlot/internal/phone/draw"
	"larchmere.example/blindlot/internal/phone/question"
	"larchmere.example/blindlot/internal/phone/seal"
	"larchmere.example/blindlot/internal/phone/wallet"
	"larchmere.example/blindlot/internal/verify/pool"
	"larchmere.example/blindlot/internal/verify/trustroot"
	"larchmere.example/blindlot/internal/wire/exchange/asks"
	"larchmere.example/blindlot/internal/wire/ohttp/encap"
	"larchmere.example/blindlot/internal/wire/outer"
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
	// probePoll is how often a call that waits for nothing else looks for the replies.
	probePoll = 50 * time.Millisecond
)

// A doubt is what a call's misses say of its region.
type doubt struct {
	// misses is the last count. The first of them are excused, since the phone may have had no signal.
	misses, excused int
	// atIssuers is how many of them were those of a refill that the call waited for. retried is their count when it last went on from its end.
	atIssuers, retried int
	asked              []string // the servers that it has probed, the longest ago first
	// since is when the call first probed. due is when the region will count as lost, or zero while too little speaks against it.
	since, due time.Time
	again      time.Time // when to probe once more, or zero. A probe may be lost, and a silent region's misses come seconds apart
}

func (c *Call) misses() int { return c.machine.Misses() + c.route.doubt.atIssuers }

// isLost reports whether the device has lost a region, or the call has left it. A region's relays may answer probes while it serves nobody.
func (c *Call) isLost(region string) bool {
	rs, r := &c.device.regions, &c.route
	return c.device.isLost(region, c.question.Model) || slices.Contains(r.left, region) || slices.Contains(r.passedOver, region) && rs.heard[region].Before(c.began)
}

// isLost reports whether the device has lost a region for a model.
func (d *Device) isLost(region, model string) bool {
	return slices.ContainsFunc(d.regions.lost, func(l device.Loss) bool { return l.Region == region || l.Region == d.lossFor(region, model) })
}

// lossFor names a region's loss for the requests that share a model's first choice.
func (d *Device) lossFor(region, model string) string {
	pool, _ := d.firstChoice(d.latest.memory.Pools(), model)
	return fmt.Sprint(region, "/", pool)
}

// mayEnter reports whether a question may pay to move into a pool, or must first wait for a probe's reply. Any other region
// than its own must have answered during the call. One that has not done so in time is passed over until it does.
func (c *Call) mayEnter(now Time, l lot) (may, wait bool) {
	rs, r, pools := &c.device.regions, &c.route, l.drawable.Pools()
	to, _ := rs.of(l.root, pools, pools.Index(l.from.Pool().Name))
	_, seatIsAllowed := rs.of(l.root, pools, pools.Of(c.seat.number())) // If not, the call has yet to ask in its own region.
	if !c.isLost(to.Name) && (to.Home == r.region.Home && (seatIsAllowed || len(r.others) == 0) || rs.heardSince(c.began, to)) {
		r.entering = time.Time{}
		return true, false
	}
	if c.probe(now, to); c.isLost(to.Name) {
		for _, other := range r.others { // All are lost, and any may be back.
			c.probe(now, other)
		}
		return false, false
	}
	if r.entering = cmp.Or(r.entering, now.Steady); !c.awaitsProbe(now, r.entering) {
		r.passedOver, r.entering = append(r.passedOver, to.Name), time.Time{}
	}
	return false, true
}

// judgeRegion probes other regions once the call's own fails it, and later marks that one as lost.
func (c *Call) judgeRegion(now Time) {
	d := &c.route.doubt
	if c.token.state == tokenUnused {
		d.atIssuers = 0
		delete(c.device.regions.awaitingTokens, c)
	}
	switch misses := c.misses(); {
	case misses < d.misses:
		*d, c.route.troubled = doubt{misses: misses, atIssuers: d.atIssuers}, time.Time{}
	case misses > d.misses:
		d.misses = misses
		c.weighMiss(now)
	}
	if !d.again.IsZero() && !now.Steady.Before(d.again) {
		c.probeOthers(now)
	}
	if len(c.route.others) == 0 {
		d.due = time.Time{}
	}
	if !d.due.IsZero() && !now.Steady.Before(d.due) && !c.machine.Hearing() {
		c.loseRegion(now)
	}
}

// loseRegion marks the call's own as lost, and so any other that has given it no view.
func (c *Call) loseRegion(now Time) {
	r := &c.route
	lost := []string{r.region.Name}
	if !c.device.regions.heardSince(r.doubt.since, r.viewsFrom) {
		lost = append(lost, r.viewsFrom.Name)
	}
	r.seeksToken = r.doubt.atIssuers > 0 && c.seat.seating.Kind != draw.None && c.machine.Attempts() == 0
	r.doubt = doubt{misses: c.machine.Misses()}
	c.enqueue(&Update{call: c, change: func(_ Time, st *device.State, _ *Snapshot) *Snapshot {
		for _, name := range lost {
			if r.left = putLast(r.left, name); !c.device.sharingIn(name).viewed.Before(c.began) {
				name = c.device.lossFor(name, c.question.Model) // Its relays work, and so may its other pools.
			}
			st.Lost = slices.DeleteFunc(st.Lost, func(l device.Loss) bool { return l.Region == name })
			st.Lost = append(st.Lost, device.Loss{Region: name, Tried: now.Wall})
		}
		return nil
	}, then: func(_ Time, err error) {
		if err == nil && !r.seeksToken {
			c.machine.RegionLost()
		}
	}})
}

func putLast[T comparable](list []T, s T) []T {
	return append(slices.DeleteFunc(list, func(other T) bool { return other == s }), s)
}

// lookElsewhere reports whether a call whose region has made it give up goes on, since another has answered or yet may.
func (c *Call) lookElsewhere(now Time) bool {
	r, d := &c.route, &c.route.doubt
	if c.goal == question.Issue || c.misses() == 0 || !c.machine.BlamesRegion() || !now.Steady.Before(c.Limit()) || slices.Contains(r.left, r.viewsFrom.Name) {
		return false
	}
	switch unheard := c.probeOthers(now); {
	case !c.device.regions.heardSince(d.since, r.others...):
		return unheard && c.awaitsProbe(now, d.since)
	case !d.due.IsZero():
		c.loseRegion(now)
	case d.retried == d.misses:
		return false
	default:
		d.retried = d.misses // The phone may have had no signal until now.
		c.machine.TryAgain()
	}
	return true
}

// probeOthers probes each allowed region that has not answered since the doubt began, and reports whether there is one.
// It passes over none for what the device's view says of its pools, since the reply may be a newer view.
func (c *Call) probeOthers(now Time) (unheard bool) {
	r, d := &c.route, &c.route.doubt
	if d.since.IsZero() {
		d.since, d.excused, r.troubled = now.Steady, d.misses, cmp.Or(r.troubled, now.Steady)
	}
	d.again = time.Time{}
	for _, other := range c.device.regions.allowed {
		if (other.Home != r.region.Home || other.Home != r.viewsFrom.Home) && !c.device.regions.heardSince(d.since, other) {
			d.again = now.Steady.Add(max(probeGap, 3*c.driver.Trip(), now.Steady.Sub(d.since)))
			c.probe(now, other)
		}
	}
	return !d.again.IsZero()
}

func (rs *regions) heardSince(t time.Time, regions ...Region) bool {
	return !t.IsZero() && slices.ContainsFunc(regions, func(r Region) bool { return !rs.heard[r.Name].Before(t) })
}

func (c *Call) weighMiss(now Time) {
	d := &c.route.doubt
	if c.goal == question.Issue {
		// Only this call can tell the issuers' failures from those of the app's own sign-in.
		for waiting := range c.device.regions.awaitingTokens {
			if waiting.route.region.Home == c.route.region.Home {
				waiting.route.doubt.atIssuers += 1 + len(waiting.route.left) // It has little time left for a second region's.
				waiting.driver.Wake()
			}
		}
		return
	}
	if d.misses < probeAfter {
		return
	}
	if c.probeOthers(now); !c.device.regions.heardSince(d.since, c.route.others...) {
		d.excused = d.misses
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
	Region  Region
	Limit   time.Duration
	model   string
	routine bool   // no call is waiting for it
	relay   string // through which to ask a gateway, or empty if the call has left the region, and so must not end its loss
}

// probeLimit leaves each of a probe's two requests twice the three round trips of a new connection.
func (c *Call) probeLimit() time.Duration { return 2 * max(FarewellLimit, 6*c.driver.Trip()) }

// awaitsProbe reports whether probes that began at since may yet be answered. Unless a view has come, they have half of their limit.
func (c *Call) awaitsProbe(now Time, since time.Time) bool {
	waited := now.Steady.Sub(since)
	return waited < c.probeLimit()/2 || waited < c.probeLimit() && c.device.regions.replied.After(since)
}

func (c *Call) probe(now Time, r Region) {
	if rs := &c.device.regions; now.Steady.Sub(rs.probed[r.Name]) >= probeGap {
		put(&rs.probed, r.Name, now.Steady)
		if x := c.Aside(now, question.ViewOnly); x != nil {
			x.Server = c.choose(now, r.ViewSources(), "", c.route.doubt.asked)
			c.route.doubt.asked = putLast(c.route.doubt.asked, x.Server)
			p := Probe{Request: x, Region: r, Limit: c.probeLimit(), model: c.question.Model, routine: c.seat.draws == 0 && c.misses() == 0}
			if !slices.Contains(c.route.left, r.Name) {
				p.relay = c.choose(now, r.Relays, x.Server, nil)
			}
			c.enqueue(p)
		}
	}
}

// Probed takes a probe's reply, by which calls are routed but nothing is drawn.
// Relays can outlive their region's gateways and nodes, so it returns a request for room, which names no seat. Report its end with Regain.
// A region whose view has expired, or is behind the device's, is cut off from the log, and could serve no question.
func (d *Device) Probed(now Time, p Probe, o *Offer) *Request {
	d.regions.replied = now.Steady
	shown, err := d.verifier.VerifyCosigned(d.latest.memory, o.Data, now.Wall)
	if err != nil {
		return nil
	}
	if last := d.regions.shown; last == nil || last.Checkpoint().Size <= shown.Drawable().Checkpoint().Size {
		d.regions.shown = shown.Drawable()
	}
	key, err := encap.ParseKeyConfig(shown.Drawable().Manifest().Gateway.Config)
	if err != nil || p.relay == "" {
		put(&d.regions.heard, p.Region.Name, now.Steady)
		return nil
	}
	pools := shown.Drawable().Pools()
	place := slices.IndexFunc(pools, func(in pool.Pool) bool {
		at := pools.Index(in.Name)
		return in.Region == p.Region.Name && slices.Contains(pools.Serving(p.model), at) && shown.Drawable().In(at).MeetsFloor()
	})
	return &Request{
		pool: place, Need: question.Room, Root: p.Request.Root, Server: p.relay, QUIC: !trustroot.IsWhole(p.relay), Stock: d.routes.isStock(now, p.relay),
		Gateway: key, Mode: outer.Plain, Inner: seal.Pieces{asks.RoomRequest()}, ReplySize: asks.ReplySize,
	}
}

// Regain lets new chats be drawn in a region again, if a gateway has replied there and reaches the probe's pool. Its issuers may be what failed.
// So while the wallet has only other regions' tokens, a routine probe ends no loss, and reports that the driver must refill there in the background.
func (d *Device) Regain(now Time, st *device.State, p Probe, x *Request, result Result) (needsTokens bool) {
	poolIsDown := x.pool >= 0 && pool.Most+x.pool < len(result.Content) && result.Content[pool.Most+x.pool] == 1
	if result.Fault != nil && !result.refused || poolIsDown {
		return false
	}
	put(&d.regions.heard, p.Region.Name, now.Steady)
	d.regions.replied = now.Steady
	if p.routine && !wallet.Empty(&st.Wallet) && !slices.ContainsFunc(st.Wallet.Tokens, func(t device.Token) bool { return wallet.HomeOf(t) == p.Region.Home }) {
		return true
	}
	st.Lost = slices.DeleteFunc(st.Lost, func(l device.Loss) bool { return l.Of(p.Region.Name) })
	d.regions.lost = slices.Clone(st.Lost) // A call that waits for a silent region makes no Update.
	return false
}

// retryLost probes the lost regions that are due, as a question begins. It forgets a loss that is older than any view
// that could be drawn from, since the question will then try that region before it draws.
func (c *Call) retryLost(now Time, st *device.State) {
	st.Lost = slices.DeleteFunc(st.Lost, func(l device.Loss) bool { return !within(recallAge, l.Tried, now) })
	for _, r := range c.device.regions.allowed {
		for i, l := range st.Lost {
			if l.Of(r.Name) && !within(retryLost, l.Tried, now) {
				st.Lost[i].Tried = now.Wall
				c.probe(now, r)
			}
		}
	}
}
