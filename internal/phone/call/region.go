package call

import (
	"cmp"
	"slices"
	"time"

	"larchmere.example/blindlot/internal/phone/device"
	"larchmere.example/blindlot/internal/phone/draw"
	"larchmere.example/blindlot/internal/phone/question"
	"larchmere.example/blindlot/internal/verify/pool"
	"larchmere.example/blindlot/internal/verify/trustroot"
	"larchmere.example/blindlot/internal/verify/view"
)

// This file decides which region's servers a call uses. A question uses only its seat's, and no call any that the app does not allow.

// A Region is one that the app allows. Home is the tag of its tokens.
type Region struct {
	trustroot.Region
	Home pool.Tag
}

// regions is what a device knows of them.
type regions struct {
	named   []string // by the app, best first, or nil for any
	root    *trustroot.Root
	allowed []Region      // under that root
	lost    []device.Loss // as in the last state
	// probed and heard hold, by the steady clock, when each was last sent a probe and when it last answered one.
	probed, heard map[string]time.Time
	replied       time.Time      // when any last gave a view, good or bad
	shown         *view.Drawable // the newest that a probe has brought, or nil
	// awaitingTokens holds the calls that have asked for one, and have yet to get it.
	awaitingTokens map[*Call]bool
}

// Allow confines a new Device to some regions, best first.
func (d *Device) Allow(names []string) { d.regions.named = names }

func (rs *regions) under(root *trustroot.Root) []Region {
	if rs.root != root {
		rs.root, rs.allowed = root, nil
		all := root.Regions()
		for _, r := range all {
			if rs.named == nil || slices.Contains(rs.named, r.Name) {
				rs.allowed = append(rs.allowed, Region{r, pool.TagOf(r.Name, all[0].Name)})
			}
		}
		slices.SortStableFunc(rs.allowed, func(a, b Region) int { return rs.compare(a.Name, b.Name) })
	}
	return rs.allowed
}

func (rs *regions) compare(a, b string) int {
	return slices.Index(rs.named, a) - slices.Index(rs.named, b)
}

// of returns the region of the pool at a place, if the app allows it.
func (rs *regions) of(root *trustroot.Root, pools pool.List, place int) (_ Region, allowed bool) {
	for _, r := range rs.under(root) {
		// A fleet's trust root and its approval may not name the first region at the same time.
		if name := pools[place].Region; r.Name == name || rs.named == nil && name == pools[0].Region {
			return r, true
		}
	}
	return Region{}, false
}

// serving returns the places of the pools that may answer a request for a model, best first.
func (rs *regions) serving(root *trustroot.Root, pools pool.List, model string) []int {
	places := pools.Serving(model)
	if pools == nil {
		return places
	}
	slices.SortStableFunc(places, func(a, b int) int { return rs.compare(pools[a].Region, pools[b].Region) })
	return slices.DeleteFunc(places, func(place int) bool {
		_, allowed := rs.of(root, pools, place)
		return !allowed
	})
}

// choices returns the regions in which a request for a model could be drawn, best first and lost ones last. It is never empty.
func (rs *regions) choices(s *Snapshot, model string, isLost func(string) bool) (choices []Region) {
	allowed, pools, newest := rs.under(s.root), s.memory.Pools(), s.drawable
	if rs.shown != nil && cmp.Or(cmp.Compare(rs.shown.Checkpoint().Size, s.memory.Checkpoint().Size), rs.shown.Time().Compare(s.memory.Time())) > 0 {
		newest = rs.shown
	}
	switch {
	case len(allowed) == 0:
		return []Region{{}}
	case len(allowed) == 1:
		return allowed
	case newest != nil:
		pools = newest.Pools()
	}
	for _, place := range rs.serving(s.root, pools, model) {
		if pools != nil && (newest == nil || newest.In(place).MeetsFloor()) {
			r, _ := rs.of(s.root, pools, place)
			choices = append(choices, r)
		}
	}
	if choices == nil {
		choices = allowed
	}
	sound := slices.DeleteFunc(slices.Clone(choices), func(r Region) bool { return isLost(r.Name) })
	return append(sound, choices...)
}

// Region returns the one in which a model's next new chat is likely to be drawn.
// No model stands for the last request's, or after a restart for one of the pool that was last drawn for.
func (d *Device) Region(now Time, st *device.State, model string) Region {
	s, err := d.load(now, st)
	if err != nil {
		s = d.latest // The next call meets the error again.
	}
	model = cmp.Or(model, d.lastModel)
	for _, name := range s.memory.Pools().Models() {
		if id, known := d.firstChoice(s.memory.Pools(), name); known && id == st.Draws.LastPool() {
			model = cmp.Or(model, name)
		}
	}
	d.regions.lost = slices.Clone(st.Lost)
	return d.regions.choices(s, model, func(region string) bool { return d.isLost(region, model) })[0]
}

// A route is where a call's requests go.
type route struct {
	// region is that of the call's seat, or of the draw that it would make. Views come from viewsFrom, which differs if that is lost.
	region, viewsFrom Region
	others            []Region // that could serve the call
	doubt             doubt
	left              []string  // the regions that the call has found lost
	passedOver        []string  // see mayEnter
	entering          time.Time // when mayEnter began to wait, or zero
	// seeksToken says that the seat's issuers have failed the call. It asks those of another region, and pays to go there only with a token.
	seeksToken bool
	troubled   time.Time // when it first probed since it last made progress, or zero
}

// Region returns the call's present region.
func (c *Call) Region() Region { return c.route.region }

// Stay gives a call whose goal is question.Issue its region.
func (c *Call) Stay(home pool.Tag) { c.route.region.Home = home }

// reroute brings the call's route up to date with its seat, a view and the device's lost regions.
func (c *Call) reroute(s *Snapshot) {
	rs, r := &c.device.regions, &c.route
	choices := rs.choices(s, c.question.Model, c.isLost)
	foundToken := r.seeksToken && c.token.state == tokenUnused
	r.seeksToken = r.seeksToken && c.token.state == noToken && !c.isLost(choices[0].Name)
	to, seated := choices[0], c.seat.seating.Kind != draw.None && !r.seeksToken
	allowed := rs.under(s.root)
	if i := slices.IndexFunc(allowed, func(a Region) bool { return a.Home == r.region.Home }); i >= 0 && (seated || c.goal == question.Issue) {
		to = allowed[i]
	}
	if seated && s.drawable != nil {
		pools := s.drawable.Pools()
		if own, ok := rs.of(s.root, pools, pools.Of(c.seat.number())); ok && pools[pools.Of(c.seat.number())].Roster.Has(c.seat.number()) {
			to = own // A seat that has left every roster may still hold the answer, in the region that the call has.
		}
	}
	if seated && to.Home != r.region.Home && !r.doubt.since.IsZero() && !foundToken {
		r.left = putLast(r.left, r.region.Name) // It was failing the question, which must not pay to return.
	}
	viewsFrom := to
	if c.isLost(to.Name) {
		viewsFrom = choices[0]
	}
	if viewsFrom.Home != r.viewsFrom.Home && (!r.troubled.IsZero() || c.isLost(r.viewsFrom.Name) || c.machine.Misses() > 0) {
		c.machine.TryAgain() // A probe or another call has found a better region.
	}
	if c.token.home != to.Home {
		if c.dropToken(to.Home); foundToken {
			c.machine.RegionLost() // The seat is not in the token's region, so the question moves there.
		}
	}
	if to.Home != r.region.Home || viewsFrom.Home != r.viewsFrom.Home && viewsFrom.Home == to.Home {
		r.doubt = doubt{misses: c.machine.Misses()}
	}
	r.region, r.viewsFrom, r.others = to, viewsFrom, r.others[:0]
	for _, other := range choices {
		if other.Home != to.Home && c.goal != question.Issue {
			r.others = append(r.others, other)
		}
	}
}
