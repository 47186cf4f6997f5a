package monitor

import (
	"fmt"
	"math"
	"slices"
	"time"

	"larchmere.example/blindlot/internal/verify/attest"
	"larchmere.example/blindlot/internal/verify/manifest"
	"larchmere.example/blindlot/internal/verify/manifest/amend"
	"larchmere.example/blindlot/internal/verify/manifest/trials"
)

// checkTrials takes the trials of a manifest, and gives a notice for each that is new.
func (a *audit) checkTrials(m *manifest.Manifest) {
	if trials.Same(m, a.last) && amend.SameApproval(m.Approval, a.last.Approval) {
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

// standstill returns what to say of a pool in which no seat has moved for rolloutQuiet, or "".
// Seats may then be ahead of the pool's own release only under a trial that has not ended.
func (a *poolAudit) standstill(now time.Time) string {
	if r := a.rollout(now); r != nil && 2*r.Moved < r.Total && a.trials.Find(r.To, now).Seats.Len() == 0 && !a.isOwn(r.To, now) {
		return fmt.Sprintf("%d of %d seats run release %s with no signed trial in force, and none has moved for ten minutes", r.Moved, r.Total, short(r.To))
	}
	own, listed := a.ownRelease(a.last, now), a.seatsByRelease(a.last)
	for _, release := range a.Releases {
		if seats := listed[release].Without(a.trials.Find(release.Measurement, now).Seats); seats.Len() > 0 && release.Entry > own {
			return fmt.Sprintf("release %s runs on %s outside any signed trial, and no seat has moved for ten minutes", short(release.Measurement), seatsIn(seats))
		}
	}
	return ""
}

func (a *poolAudit) isOwn(release attest.Measurement, now time.Time) bool {
	return a.release(release).Entry == a.ownRelease(a.last, now)
}

// ownRelease returns the Entry of the pool's own release: the newest that half of its listed seats have reached.
// A seat that runs a signed trial has reached only the release that it came from, and does not count if that is unknown.
// But a release that every listed seat has reached is the pool's, signed or not.
func (a *poolAudit) ownRelease(m *manifest.Manifest, now time.Time) uint64 {
	var reached []uint64
	oldest := uint64(math.MaxUint64)
	for release, seats := range a.seatsByRelease(m) {
		if seats.Len() > 0 {
			oldest = min(oldest, release.Entry)
		}
		signed := a.trials.Find(release.Measurement, now).Seats
		for _, seat := range seats.Seats() {
			if s, known := a.Fleet.Stints[seat]; !signed.Has(seat) {
				reached = append(reached, release.Entry)
			} else if known {
				reached = append(reached, s.From)
			}
		}
	}
	if slices.Sort(reached); reached == nil {
		return oldest
	}
	return max(oldest, reached[len(reached)/2])
}

// seatsByRelease returns the pool's listed seats.
func (a *poolAudit) seatsByRelease(m *manifest.Manifest) map[*Release]manifest.Roster {
	rosters := map[*Release]manifest.Roster{}
	for i, seats := range seatsOfReleases(m) {
		rosters[a.release(m.Releases[i])] = seats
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
