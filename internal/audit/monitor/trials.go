package monitor

import (
	"cmp"
	"fmt"
	"maps"
	"slices"
	"time"

	"larchmere.example/blindlot/internal/verify/attest"
	"larchmere.example/blindlot/internal/verify/manifest"
	"larchmere.example/blindlot/internal/verify/manifest/trials"
)

// A stint is a seat's time on a release under a signed trial. It earns the seat one return to where it came from.
type stint struct {
	// From and To are the Entry of each release.
	From uint64 `json:"from"`
	To   uint64 `json:"to"`
	// Over says that the seat has returned. Only a later approval than Serial gives it another stint on that release.
	Over   bool   `json:"over,omitempty"`
	Serial uint32 `json:"serial"`
}

// checkTrials takes the trials of a manifest, and gives a notice for each that is new.
func (a *audit) checkTrials(m *manifest.Manifest) {
	if trials.Same(m, a.last) && m.Approval.Equal(a.last.Approval) {
		return
	}
	before := a.trials
	a.trials = trials.Of(m, a.root)
	for i, t := range a.trials {
		if !a.trials[i : i+1].Equal(trials.List{before.Find(t.Release, time.Time{})}) {
			a.report(false, KindTrial, "approval %d signs a trial of %s", m.Approval.Serial, describeTrial(t))
		}
	}
}

func describeTrial(t trials.Trial) string {
	return fmt.Sprintf("release %s on %s until %s", short(t.Release), seatsIn(t.Seats), stamp(t.End))
}

func seatsIn(r manifest.Roster) string {
	if r.Len() == 1 {
		return "seat " + r.String()
	}
	return "seats " + r.String()
}

// followStint keeps the record of signed trials, and reports whether a move is a seat's return from one.
func (a *poolAudit) followStint(m *manifest.Manifest, mv move) (returned bool) {
	f := a.Fleet
	last, had := f.Stints[mv.seat]
	switch {
	case had && !last.Over && mv.from == last.To && mv.to.Entry == last.From:
		last.Over = true
		f.Stints[mv.seat] = last
		return true
	// Entries carry no time, so a trial counts if it may still have run.
	case mv.to.Entry > mv.from && a.trials.Find(mv.to.Measurement, a.logged().After).Seats.Has(mv.seat):
		if f.Stints == nil {
			f.Stints = map[attest.Seat]stint{}
		}
		if !had || last.To != mv.to.Entry || last.Serial != m.Approval.Serial {
			f.Stints[mv.seat] = stint{From: mv.from, To: mv.to.Entry, Serial: m.Approval.Serial}
		}
	default:
		f.Stints = nil // Any other move ends the trial, as when the whole pool follows it.
	}
	return false
}

// standstill returns what to say of a pool in which no seat has moved for rolloutQuiet, or "".
// Seats may then be ahead of the rest only under a trial that has not ended.
func (a *poolAudit) standstill(now time.Time) string {
	r := a.rollout(now)
	stalled := r != nil && 2*r.Moved < r.Total
	if stalled && a.trials.Find(r.To, now).Seats.Len() == 0 {
		return fmt.Sprintf("%d of %d seats run release %s with no signed trial in force, and none has moved for ten minutes", r.Moved, r.Total, short(r.To))
	}
	if !stalled && len(a.Fleet.Stints) == 0 {
		return ""
	}
	// A trial's moves must hide no earlier ones, so every release counts here, and not only the last that a seat moved to.
	unsigned := a.seatsByRelease()
	for release, seats := range unsigned {
		unsigned[release] = seats.Without(a.trials.Find(release.Measurement, now).Seats)
	}
	releases := slices.SortedFunc(maps.Keys(unsigned), func(x, y *Release) int {
		return cmp.Or(unsigned[y].Len()-unsigned[x].Len(), cmp.Compare(x.Entry, y.Entry))
	})
	for _, release := range releases {
		if seats := unsigned[release]; release.Entry > releases[0].Entry && seats.Len() > 0 {
			return fmt.Sprintf("release %s runs on %s outside any signed trial, and no seat has moved for ten minutes", short(release.Measurement), seatsIn(seats))
		}
	}
	return ""
}

// seatsByRelease returns the pool's listed seats.
func (a *poolAudit) seatsByRelease() map[*Release]manifest.Roster {
	rosters := map[*Release]manifest.Roster{}
	for i, seats := range seatsOfReleases(a.last) {
		rosters[a.release(a.last.Releases[i])] = seats
	}
	return rosters
}

// seatsOfReleases returns the listed seats of each of a manifest's releases.
func seatsOfReleases(m *manifest.Manifest) []manifest.Roster {
	seats := make([][]attest.Seat, len(m.Releases))
	for seat, e := range m.Seats {
		if e.State != manifest.Out {
			seats[e.Release] = append(seats[e.Release], attest.Seat(seat))
		}
	}
	rosters := make([]manifest.Roster, len(seats))
	for i := range seats {
		rosters[i] = manifest.NewRoster(seats[i]...)
	}
	return rosters
}

// runningTrials returns those that have not ended, and whose release runs on some of their seats and on no other.
func (a *audit) runningTrials(now time.Time) (running trials.List) {
	if len(a.trials) == 0 {
		return nil
	}
	for i, seats := range seatsOfReleases(a.last) {
		if t := a.trials.Find(a.last.Releases[i], now); seats.Len() > 0 && a.inPoolsOf(t.Seats, seats).Without(t.Seats).Len() == 0 && seats.Without(t.Seats) != seats {
			running = append(running, t)
		}
	}
	return running
}

// inPoolsOf returns those of seats that share a pool with some of the tried ones. Another pool may have settled on the same release.
func (a *audit) inPoolsOf(tried, seats manifest.Roster) manifest.Roster {
	for _, p := range a.pools(a.last) {
		if tried.Without(p.Roster) == tried {
			seats = seats.Without(p.Roster)
		}
	}
	return seats
}
