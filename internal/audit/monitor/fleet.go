package monitor

import (
	"fmt"
	"maps"
	"slices"
	"time"

	"larchmere.example/blindlot/internal/verify/attest"
	"larchmere.example/blindlot/internal/verify/manifest"
	"larchmere.example/blindlot/internal/verify/manifest/amend"
	"larchmere.example/blindlot/internal/verify/manifest/memo"
	"larchmere.example/blindlot/internal/verify/manifest/seatcount"
)

const (
	// A fleet has shrunk if it is far under the most live seats in peakDays.
	peakDays = 7
	// rolloutQuiet is how long after its last step a rollout explains missing seats.
	rolloutQuiet = 10 * time.Minute
	// historyLength is how many manifests the page's chart shows.
	historyLength = 240
)

// fleet is what the audit remembers about seats.
type fleet struct {
	// Live holds the live seats of the last manifests, and Floors their floors, which change with the shifts. It may be the shorter.
	Live   []int `json:"live"`
	Floors []int `json:"floors,omitempty"`
	// Peaks holds the most live seats on each recent day since 1970.
	Peaks map[int64]int `json:"peaks"`
	// Ran holds for each seat the Entry of the release that it last ran, plus one.
	Ran []uint64 `json:"ran"`
	// Evictions are those that may lie in the last flapWindow.
	Evictions []eviction `json:"evictions,omitempty"`
	// Restarting holds the seats that were drained and are now out, and says of each whether it has been on shift since.
	Restarting map[attest.Seat]bool `json:"restarting,omitempty"`
	// Target is the release that a seat last moved to, other than to catch up with the pool, and Moved is when.
	// Drained is when a seat last began to drain.
	Target  attest.Measurement `json:"target,omitzero"`
	Moved   time.Time          `json:"moved,omitzero"`
	Drained time.Time          `json:"drained,omitzero"`
	// Mixed is set from a seat's move to Target until every seat in service runs it.
	Mixed bool `json:"mixed,omitempty"`
	// WentBack says that an alert has told of seats going back to Target.
	WentBack bool `json:"went_back,omitempty"`
	// Settled holds the Entry of each release that moves have made the pool's own.
	Settled []uint64 `json:"settled,omitempty"`
	// Trial is the latest release's.
	Trial trial `json:"trial,omitzero"`
	// Stints are those of the seats that have run a signed trial: the last of each.
	Stints map[attest.Seat]stint `json:"stints,omitempty"`
	// Dip is set while a fleet that was once clear of its floor has shrunk.
	Dip *dip `json:"dip,omitempty"`
	// WasClear is set once the fleet has been clear of its floor.
	WasClear bool `json:"was_clear"`
}

type dip struct {
	Entry uint64    `json:"entry"`
	Began time.Time `json:"began,omitzero"`
	Least int       `json:"least"`
	// Enough, Seats and Floor are as they were when the most seats were missing, perhaps in another shift.
	Enough int `json:"enough,omitempty"`
	Seats  int `json:"seats,omitempty"`
	Floor  int `json:"floor,omitempty"`
	// Moved counts the seats that came back on another release.
	Moved int `json:"moved,omitempty"`
	// Renewed is when as many seats had last moved as the dip lacks, and Spent is Moved at that time.
	Renewed time.Time `json:"renewed,omitzero"`
	Spent   int       `json:"spent,omitempty"`
}

// renewed returns the time from which a rollout may explain the dip for rolloutQuiet.
// Drains cost an operator nothing and can be repeated for ever, so only moves put it off.
func (d *dip) renewed() time.Time {
	if d.Renewed.IsZero() {
		return d.Began
	}
	return d.Renewed
}

// A census counts a manifest's seats as phones do.
type census struct{ live, seats, floor int }

func (a *poolAudit) census(m *manifest.Manifest) census {
	return census{live: a.pool.Live(m), seats: a.pool.Roster.Len(), floor: a.pool.Floor()}
}

// clear is the fewest live seats that are over a twentieth of the way from the floor to the whole fleet.
// A victim held on a manifest with fewer meets each hostile seat more often than the fleet's size suggests.
func (c census) clear() int { return max(c.floor, min(c.seats, c.floor+(c.seats-c.floor)/20+1)) }

func day(t time.Time) int64 { return t.Unix() / (24 * 60 * 60) }

// peak is the most live seats of recent days, less any that have since been retired.
func (f *fleet) peak(c census, now time.Time) int {
	peak := 0
	for d, n := range f.Peaks {
		if d > day(now)-peakDays {
			peak = max(peak, n)
		}
	}
	return min(peak, c.seats)
}

func (a *audit) checkSeats(m *manifest.Manifest) {
	if len(m.Seats) < len(a.last.Seats) {
		a.report(true, KindBadEntry, "the fleet went from %d seat numbers to %d, though numbers are never reused", len(a.last.Seats), len(m.Seats))
	}
	audits := a.eachPool(m, a.logged())
	for _, own := range audits {
		own.checkPool(m)
	}
	if !amend.SameApproval(m.Approval, a.last.Approval) && a.root.CheckApproval(m.Approval) == nil && m.Approval.HasPools() && m.Approval.Serial == a.Serial {
		// Only the app team's word ends a pool, or the operator could have the monitor forget one.
		maps.DeleteFunc(a.Pools, func(name string, _ *fleet) bool { return a.pools(m).Index(name) < 0 })
	}
	a.noteServing(m)
	if a.unheard() && memo.UnheardAt(m) == 0 {
		a.report(false, KindUnheard, "the controller could not hear the fleet, and that is over")
	}
}

func (a *poolAudit) checkPool(m *manifest.Manifest) {
	f, seen := a.Fleet, a.seen()
	evicted, moved := a.followSeats(m)
	if a.adoptStints(a.only(m)); moved > 0 {
		if own := a.ownRelease(a.only(m), a.logged().After); !slices.Contains(f.Settled, own) {
			f.Settled = append(f.Settled, own)
		}
	}
	f.noteEvictions(evicted, a.logged())
	c := a.census(m)
	f.Live = append(f.Live[max(len(f.Live)+1-historyLength, 0):], c.live)
	f.Floors = append(f.Floors[max(len(f.Floors)+1-historyLength, 0):], c.floor)
	if f.Peaks == nil {
		f.Peaks = map[int64]int{}
	}
	// The manifest before was in force until now, so it counts for today too.
	today := day(seen)
	f.Peaks[today] = max(f.Peaks[today], slices.Max(f.Live[max(len(f.Live)-2, 0):]))
	maps.DeleteFunc(f.Peaks, func(d int64, _ int) bool { return d <= today-peakDays })
	a.checkDip(c, moved)
}

// unheard reports whether the last entry that was read is a manifest whose own controller could not hear the fleet.
func (a *audit) unheard() bool {
	return memo.UnheardAt(a.last) != 0 && memo.UnheardAt(a.last) == a.Next-1
}

// followSeats judges each seat's change. It returns the seats that were evicted, and how many moved to another release, less those that fell back.
// It follows a seat's release in every shift, since a seat may be given an older one while it sleeps. Evictions count only on shift.
func (a *poolAudit) followSeats(m *manifest.Manifest) (evicted []attest.Seat, moved int) {
	f := a.Fleet
	releases := make([]*Release, len(m.Releases))
	for i, measurement := range m.Releases {
		releases[i] = a.release(measurement)
	}
	f.Ran = append(f.Ran, make([]uint64, max(len(m.Seats)-len(f.Ran), 0))...)
	if f.Restarting == nil {
		f.Restarting = map[attest.Seat]bool{}
	}
	var lent []attest.Seat
	for i, e := range m.Seats {
		seat, was := attest.Seat(i), manifest.Out
		if i < len(a.last.Seats) {
			was = a.last.Seats[i].State
		}
		if a.others.Has(seat) {
			delete(f.Restarting, seat)
			f.Ran[i] = 0
			continue
		}
		listed, _ := a.audit.last.Seat(seat)
		_, drained := f.Restarting[seat]
		if e.State == manifest.Out {
			switch {
			case was == manifest.Live:
				evicted = append(evicted, seat)
			case listed == manifest.Draining, drained && a.offShift.Has(seat):
				f.Restarting[seat] = !a.offShift.Has(seat)
			}
			continue
		}
		release, ran := releases[e.Release], f.Ran[i]
		f.Ran[i] = release.Entry + 1
		if ran != 0 && ran != f.Ran[i] {
			moved += a.noteMove(m, move{seat: seat, from: ran - 1, to: release, drained: drained})
			// Questions follow their seat, so a seat can be lent to a release after a victim has drawn it.
			if listed == manifest.Live {
				lent = append(lent, seat)
			}
		} else if f.Restarting[seat] && !a.offShift.Has(seat) {
			evicted = append(evicted, seat) // its drain was for nothing
		}
		delete(f.Restarting, seat)
		if was == manifest.Live && e.State == manifest.Draining {
			f.Drained = a.seen()
		}
	}
	if lent != nil {
		a.report(true, KindLent, "%d seats changed release while live, outside any rollout, the lowest being seat %d", len(lent), lent[0])
	}
	if own := a.only(m); f.Mixed && !mixed(own, f.Target) && seatcount.In(own, manifest.Out) < len(m.Seats) {
		f.Mixed = false
		a.report(false, KindRollout, "every listed seat runs release %s", short(f.Target))
	}
	return evicted, moved
}

// mixed reports whether some listed seat runs another release than the given one.
func mixed(m *manifest.Manifest, release attest.Measurement) bool {
	return slices.ContainsFunc(m.Seats, func(e manifest.SeatEntry) bool { return e.State != manifest.Out && m.Releases[e.Release] != release })
}

// noteServing dates the releases that a manifest has seats on.
func (a *audit) noteServing(m *manifest.Manifest) {
	serving := make([]bool, len(m.Releases))
	for _, e := range m.Seats {
		if e.State != manifest.Out {
			serving[e.Release] = true
		}
	}
	for _, r := range a.Releases {
		i := slices.Index(m.Releases, r.Measurement)
		serves := i >= 0 && serving[i]
		if serves && r.Began.By.IsZero() {
			r.Began, r.ServedFrom = a.logged(), a.now
		}
		if r.Serving && !serves {
			r.Ended, r.ServedUntil = a.logged(), a.now
		}
		r.Serving = serves
	}
}

// checkDip reports a deep dip once it is over. One manifest is enough
// to hold a victim on, however soon the next follows.
func (a *poolAudit) checkDip(c census, moved int) {
	f, seen := a.Fleet, a.seen()
	enough := max(c.clear(), amend.Unshrunk(f.peak(c, seen)))
	low := c.live < enough
	if low && f.WasClear && f.Dip == nil {
		f.Dip = &dip{Entry: a.Next, Began: seen, Least: c.live}
	}
	f.WasClear = f.WasClear || !low
	if f.Dip == nil {
		return
	}
	if d := f.Dip; d.Seats == 0 || d.Seats == c.seats {
		d.Least, d.Enough, d.Seats, d.Floor = min(d.Least, c.live), enough, c.seats, c.floor
	} else if enough-c.live > d.Enough-d.Least {
		d.Least, d.Enough, d.Seats, d.Floor = c.live, enough, c.seats, c.floor
	}
	f.Dip.Moved += moved
	if low {
		if f.Dip.Moved-f.Dip.Spent >= enough-c.live {
			f.Dip.Renewed, f.Dip.Spent = seen, f.Dip.Moved
		}
		return
	}
	// A rollout explains a dip only if it is moved seats that end it, and not one of them for show.
	rollout, during := f.Dip.Moved >= f.Dip.Enough-f.Dip.Least, ""
	if rollout {
		during = " during a rollout"
		f.Trial.From = nil // Unsigned seats that have explained a dip cannot go back unreported.
	}
	a.report(!rollout, KindFloor, "from entry %d the fleet fell to %d live seats of %d%s, against a floor of %d; that ended with %d live",
		f.Dip.Entry, f.Dip.Least, f.Dip.Seats, during, f.Dip.Floor, c.live)
	f.Dip = nil
}

// redate takes a rollout whose last move is dated since for one that has just moved. With no such move, nothing shows a rollout.
func (f *fleet) redate(last *manifest.Manifest, since, now time.Time) {
	if f.Moved.IsZero() || f.Moved.Before(since) {
		return
	}
	f.Moved = now
	if f.Dip != nil && !f.Dip.renewed().Before(since) && f.dipIsARollouts(last) {
		f.Dip.Renewed = now
	}
}

// dipIsARollouts reports whether a rollout still goes on in the dip. Seats that are held out after one are neither draining nor marked.
func (f *fleet) dipIsARollouts(last *manifest.Manifest) bool {
	return slices.ContainsFunc(f.restartingOnShift(), last.Restarting) || seatcount.In(last, manifest.Draining) > 0 || f.Mixed && f.Dip.Moved > 0
}

func (f *fleet) restartingOnShift() (seats []attest.Seat) {
	for seat, onShift := range f.Restarting {
		if onShift {
			seats = append(seats, seat)
		}
	}
	return seats
}

func (f *fleet) rollingOut(now time.Time) bool {
	return now.Sub(f.Moved) < rolloutQuiet || now.Sub(f.Drained) < rolloutQuiet
}

// conditions returns what is wrong with the fleet as it stands.
func (a *audit) conditions(now time.Time) (found []Finding) {
	add := func(alert bool, kind Kind, format string, args ...any) {
		found = append(found, Finding{Alert: alert, Kind: kind, Text: fmt.Sprintf(format, args...)})
	}
	for _, listed := range a.last.Releases {
		if r := a.release(listed); r.Problem != "" {
			add(true, KindUnapproved, "release %s is not revoked, though %s", short(listed), r.Problem)
		}
	}
	found = append(found, a.approvalConditions(now)...)
	for _, own := range a.eachPool(a.last, a.present()) {
		found = append(found, own.conditions(now)...)
	}
	for _, t := range a.runningTrials(now) {
		found = append(found, Finding{Kind: KindTrial, Text: "the app's makers are trying " + describeTrial(t), subject: t.Release.String()})
	}
	if a.unheard() {
		add(true, KindUnheard, "the fleet cannot be heard: the operator's controller or gateways have lost touch with over half of the machines, so those that are listed may not answer")
	}
	return found
}

func (a *poolAudit) conditions(now time.Time) (found []Finding) {
	add := func(alert bool, kind Kind, format string, args ...any) {
		found = append(found, Finding{Alert: alert, Kind: kind, Text: a.words(format, args...), pool: a.pool.Name})
	}
	f, c := a.Fleet, a.census(a.last)
	peak := f.peak(c, now)
	switch {
	case c.live < c.floor:
		add(true, KindFloor, "%d seats are live, under the floor of %d, so phones refuse to ask", c.live, c.floor)
	case c.live < c.clear():
		add(true, KindFloor, "%d of %d seats are live, at the floor of %d, so each gets %.2f times its share of questions",
			c.live, c.seats, c.floor, float64(c.seats)/float64(c.live))
	case c.live < amend.Unshrunk(peak):
		// A rollout explains only the seats that it has drained, and only while it moves enough of them.
		planned := seatcount.In(a.last, manifest.Draining) + len(f.restartingOnShift())
		moving := f.rollingOut(now) && f.Dip != nil && now.Sub(f.Dip.renewed()) < rolloutQuiet
		add(!moving || c.live+planned < amend.Unshrunk(peak), KindShrinking, "%d seats are live, down from %d", c.live, peak)
	}
	if now.Sub(f.Moved) >= rolloutQuiet {
		if text := a.standstill(now); text != "" {
			add(true, KindLent, "%s", text)
		}
	}
	if text := f.flapping(c.seats, now); text != "" {
		add(true, KindFlapping, "%s", text)
	}
	return found
}
