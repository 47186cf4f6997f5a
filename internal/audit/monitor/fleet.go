package monitor

import (
	"fmt"
	"slices"
	"time"

	"larchmere.example/blindlot/internal/verify/attest"
	"larchmere.example/blindlot/internal/verify/manifest"
)

const (
	// A fleet is shrinking under this share of the most live seats in peakDays.
	shrinkPercent = 80
	peakDays      = 7
	// An eviction takes a live seat out without draining it. The fleet flaps if,
	// in flapWindow, one seat has seatFlaps of them, or there are fleetFlaps
	// separate ones and one for each twenty seats.
	flapWindow = time.Hour
	seatFlaps  = 4
	fleetFlaps = 20
	// rolloutQuiet is how long after its last step a rollout explains missing seats.
	rolloutQuiet = 10 * time.Minute
	// historyLength is how many manifests the page's chart shows.
	historyLength = 240
)

// fleet is what the audit remembers about seats.
type fleet struct {
	// Live holds the live seats of the last manifests.
	Live []int `json:"live"`
	// Peaks holds the most live seats on each recent day since 1970.
	Peaks map[int64]int `json:"peaks"`
	// Ran holds for each seat the Entry of the release that it last ran, plus one.
	Ran []uint64 `json:"ran"`
	// Evictions are those of the last flapWindow.
	Evictions []eviction `json:"evictions,omitempty"`
	// Target is the release that a seat last moved to, and Moved is when.
	// Drained is when a seat last began to drain.
	Target  attest.Measurement `json:"target,omitzero"`
	Moved   time.Time          `json:"moved,omitzero"`
	Drained time.Time          `json:"drained,omitzero"`
	// Dip is set while a fleet that was once clear of its floor is not.
	Dip *dip `json:"dip,omitempty"`
	// WasClear is set once the fleet has been clear of its floor.
	WasClear bool `json:"was_clear"`
}

type eviction struct {
	After time.Time     `json:"after"`
	Seats []attest.Seat `json:"seats"`
}

type dip struct {
	Entry   uint64 `json:"entry"`
	Least   int    `json:"least"`
	Rollout bool   `json:"rollout"`
}

func day(t time.Time) int64 { return t.Unix() / (24 * 60 * 60) }

// nearFloor reports whether live is within a twentieth of the way from the floor
// to the whole fleet. A victim held on such a manifest meets each hostile seat
// more often than the fleet's size suggests.
func nearFloor(live, seats, floor int) bool {
	return live < floor || live < seats && live <= floor+(seats-floor)/20
}

func (a *audit) checkSeats(m *manifest.Manifest) {
	f, seen := &a.Fleet, a.seen()
	if len(m.Seats) < len(a.last.Seats) {
		a.report(true, KindBadEntry, "the fleet went from %d seat numbers to %d, though numbers are never reused", len(a.last.Seats), len(m.Seats))
	}
	releases := make([]uint64, len(m.Releases))
	for i, measurement := range m.Releases {
		releases[i] = a.release(measurement).Entry + 1
	}
	f.Ran = append(f.Ran, make([]uint64, max(len(m.Seats)-len(f.Ran), 0))...)
	var evicted []attest.Seat
	live, moved := 0, false
	for seat, e := range m.Seats {
		wasLive := seat < len(a.last.Seats) && a.last.Seats[seat].State == manifest.Live
		switch {
		case e.State == manifest.Live:
			live++
			if ran := f.Ran[seat]; ran != releases[e.Release] && ran != 0 {
				// A seat can be lent to another release after a victim has drawn it. Going there or coming back is a step down.
				if to := m.Releases[e.Release]; releases[e.Release] < ran && to != f.Target {
					a.report(true, KindOldRelease, "seat %d went back to the older release %s", seat, short(to))
				}
				moved, f.Target, f.Moved = true, m.Releases[e.Release], seen
			}
			f.Ran[seat] = releases[e.Release]
		case wasLive && e.State == manifest.Out:
			evicted = append(evicted, attest.Seat(seat))
		case wasLive:
			f.Drained = seen
		}
	}
	if earliest := a.earliest(); evicted != nil && a.now.Sub(earliest) < flapWindow {
		f.forget(a.now)
		f.Evictions = append(f.Evictions, eviction{earliest, evicted})
	}
	f.Live = append(f.Live[max(len(f.Live)+1-historyLength, 0):], live)
	if f.Peaks == nil {
		f.Peaks = map[int64]int{}
	}
	if today := day(seen); live > f.Peaks[today] {
		f.Peaks[today] = live
		delete(f.Peaks, today-peakDays)
	}
	a.checkFloor(live, len(m.Seats), moved)
}

// checkFloor reports a dip to the floor once it is over. One manifest is enough
// to hold a victim on, however soon the next follows.
func (a *audit) checkFloor(live, seats int, moved bool) {
	f, low := &a.Fleet, nearFloor(live, seats, a.root.MinLiveSeats)
	if low && f.WasClear && f.Dip == nil {
		f.Dip = &dip{Entry: a.Next, Least: live}
	}
	f.WasClear = f.WasClear || !low
	if f.Dip == nil {
		return
	}
	f.Dip.Least, f.Dip.Rollout = min(f.Dip.Least, live), f.Dip.Rollout || moved
	if !low {
		during := ""
		if f.Dip.Rollout {
			during = " during a rollout"
		}
		a.report(!f.Dip.Rollout, KindFloor, "from entry %d the fleet fell to %d live seats%s, against a floor of %d",
			f.Dip.Entry, f.Dip.Least, during, a.root.MinLiveSeats)
		f.Dip = nil
	}
}

// maxEvictions bounds the list. A fleet with that many is flapping whatever its size.
const maxEvictions = manifest.MaxSeats / 20

func (f *fleet) forget(now time.Time) {
	for len(f.Evictions) > 0 && (now.Sub(f.Evictions[0].After) >= flapWindow || len(f.Evictions) > maxEvictions) {
		f.Evictions = f.Evictions[1:]
	}
}

// redate moves the steps of a rollout that are dated since to now.
func (f *fleet) redate(since, now time.Time) {
	for _, t := range []*time.Time{&f.Moved, &f.Drained} {
		if !t.IsZero() && !t.Before(since) {
			*t = now
		}
	}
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

	f, live, seats, floor := &a.Fleet, a.last.Count(manifest.Live), len(a.last.Seats), a.root.MinLiveSeats
	peak := 0
	for d, n := range f.Peaks {
		if d > day(now)-peakDays {
			peak = max(peak, n)
		}
	}
	switch {
	case live < floor:
		add(true, KindFloor, "%d seats are live, under the floor of %d, so phones refuse to ask", live, floor)
	case nearFloor(live, seats, floor):
		add(true, KindFloor, "%d of %d seats are live, at the floor of %d, so each gets %.2f times its share of questions",
			live, seats, floor, float64(seats)/float64(live))
	case live*100 < peak*shrinkPercent:
		add(!f.rollingOut(now), KindShrinking, "%d seats are live, down from %d", live, peak)
	}

	f.forget(now)
	flaps := map[attest.Seat]int{}
	var flapping []attest.Seat
	for _, e := range f.Evictions {
		for _, seat := range e.Seats {
			if flaps[seat]++; flaps[seat] == seatFlaps {
				flapping = append(flapping, seat)
			}
		}
	}
	if len(flapping) > 0 {
		add(true, KindFlapping, "seats taken out without warning %d times or more within an hour: %d, the lowest being seat %d", seatFlaps, len(flapping), slices.Min(flapping))
	} else if len(f.Evictions) >= max(fleetFlaps, seats/20) {
		add(true, KindFlapping, "seats were taken out without warning on %d separate occasions within an hour", len(f.Evictions))
	}
	return found
}
