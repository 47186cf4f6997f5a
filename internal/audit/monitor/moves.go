package monitor

import (
	"slices"

	"larchmere.example/blindlot/internal/verify/attest"
	"larchmere.example/blindlot/internal/verify/manifest"
)

// trialSeats is the most seats that a bad release reaches before its rollout halts.
const trialSeats = 4

// A move is a seat's change of release, from the one whose Entry is from.
type move struct {
	seat    attest.Seat
	from    uint64
	to      *Release
	drained bool
}

// A trial is the start of a release's first rollout. Its seats may go back without an alert, since
// a rollout that halts does that. This gives an operator nothing: only the release that the app team
// approved last has a trial, it has only one, and the operator could as well move the whole fleet to it.
type trial struct {
	// Entry is the release's.
	Entry uint64 `json:"entry"`
	// From holds the Entry of the release that each of its seats came from. It is nil once the trial is over.
	From map[attest.Seat]uint64 `json:"from,omitempty"`
}

// noteMove reports the first seat of each run that moves to one release, and every seat that comes back from a trial.
// It returns what the move adds to a rollout's progress.
func (a *poolAudit) noteMove(m *manifest.Manifest, mv move) (progress int) {
	f, to := a.Fleet, mv.to.Measurement
	returned := a.followStint(m, mv)
	turned, fellBack := to != f.Target, returned || f.Trial.isLeftBy(mv)
	if a.catchesUp(mv) {
		if !slices.Contains(f.Settled, mv.to.Entry) && a.seatsByRelease(a.last)[mv.to].Len() == 0 {
			a.report(true, KindLent, "seat %d moved to release %s, which its pool has passed over", mv.seat, short(to))
		}
		return 1
	}
	// Only an alert speaks for the seats that follow. A move that raises none must not let them go back unreported.
	f.WentBack = f.WentBack && !turned && !fellBack
	switch {
	case fellBack:
		a.report(false, KindRollout, "seat %d tried a new release, and went back to release %s", mv.seat, short(to))
	case f.WentBack:
	case mv.to.Entry < mv.from:
		f.WentBack = true
		a.report(true, KindOldRelease, "seat %d went back to the older release %s", mv.seat, short(to))
	case turned:
		a.report(false, KindRollout, "seats began to move to release %s", short(to))
	}
	f.Mixed = f.Mixed || turned
	f.Target, f.Moved = to, a.seen()
	if returned {
		return 1
	} else if fellBack {
		return -1
	}
	a.followTrial(m, mv)
	return 1
}

// catchesUp reports whether a seat moves forward, but no further than its pool has come. That says nothing of the seats that are ahead.
func (a *poolAudit) catchesUp(mv move) bool {
	target := a.release(a.Fleet.Target)
	return target != nil && mv.from < mv.to.Entry && mv.to.Entry < target.Entry && mv.to.Entry <= a.ownRelease(a.last, a.logged().After) && !a.isSigned(mv.seat, mv.to)
}

// isLeftBy reports whether a move takes a seat of the trial back to where it came from.
func (t *trial) isLeftBy(mv move) bool {
	from, tried := t.From[mv.seat]
	return tried && mv.from == t.Entry && mv.to.Entry == from
}

// followTrial begins a trial with a release's first seat, and ends it with the first that a halting rollout would not have moved.
func (a *poolAudit) followTrial(m *manifest.Manifest, mv move) {
	t, to := &a.Fleet.Trial, mv.to
	if to.Entry > t.Entry && to.Began.By.IsZero() && a.approvedLast(m, to.Measurement) {
		*t = trial{Entry: to.Entry, From: map[attest.Seat]uint64{}}
	}
	if to.Entry != t.Entry || t.From == nil {
		return
	}
	_, again := t.From[mv.seat]
	if again || !mv.drained || to.Entry < mv.from || len(t.From) >= min(trialSeats, a.census(m).seats/2) {
		t.From = nil
		return
	}
	t.From[mv.seat] = mv.from
}

// approvedLast reports whether a release is the newest that the app team has approved. A fleet without an approval has none.
func (a *poolAudit) approvedLast(m *manifest.Manifest, release attest.Measurement) bool {
	return m.Approval != nil && a.pool.Lists(release) && a.pool.Releases[len(a.pool.Releases)-1] == release
}
