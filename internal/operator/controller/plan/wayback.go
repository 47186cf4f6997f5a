package plan

import (
	"slices"

	"larchmere.example/blindlot/internal/operator/controller/api"
)

// wayBack returns the release that a rollback goes to, or zero if a rollback must be refused.
// The release may have been revoked since, and checkOrder then refuses it.
func (r *Rollout) wayBack() ReleaseID {
	switch {
	case r == nil, r.Terms == nil: // the first two releases stored a rollback as a rollout from the release that failed
		return 0
	case r.Terms.Back && r.Phase == api.Halted: // its release has failed too, so only the operator can choose one
		return 0
	case r.Terms.Back:
		return r.Target
	case r.Checked:
		return r.From
	}
	return 0
}

// settled returns the release that the fleet has settled on, or zero. It has settled when the latest rollout
// has either finished or left no trace, and every seat in service has the same release. A finished rollout may
// name a minority of the seats as failed or as still to move, since a large fleet nearly always has some.
func (f *Fleet) settled() ReleaseID {
	r := f.Rollout
	finished := r != nil && r.Phase == api.Done && r.Target == f.Current
	switch {
	case finished:
	case r == nil && (f.Current == 1 || f.numbers != nil) && !f.Restored: // the fleet or the pool still has its first release
	case r != nil && r.Target != f.Current && r.wayBack() == f.Current:
	default:
		return 0
	}
	named := 0
	for i, s := range f.Seats {
		switch {
		case f.asleep(i) && f.wanted(s) != f.Current && (!finished || s.Move != failed):
			return 0
		case !f.inService(i):
		case finished && (s.behind() || s.Move == failed):
			named++
		case s.Release != f.Current:
			return 0
		}
	}
	if 2*named >= f.InService() {
		return 0
	}
	return f.Current
}

// checkWayBack examines the From of a rollout that an earlier release stored or logged, since that release guessed it.
// It stands only if every seat in service came from it.
// The function cameFrom gives the release that a seat left for the rollout's.
func (f *Fleet) checkWayBack(cameFrom func(seat int) ReleaseID) {
	r := f.Rollout
	if r == nil || r.Checked || r.Terms == nil || r.Terms.Back {
		return
	}
	var origins []ReleaseID
	for i, s := range f.Seats {
		switch {
		case !f.inService(i):
		case s.Release == r.Target && cameFrom(i) == 0 && r.excepts(f.number(i)) && r.From != 0 && f.Releases[r.From-1].Revoked:
			// The revocation moved it, and noted no origin. A rollback is refused either way, and should say why.
		case s.Release == r.Target:
			origins = append(origins, cameFrom(i))
		default:
			origins = append(origins, s.Release)
		}
	}
	if r.From == r.Target || !slices.Equal(slices.Compact(origins), []ReleaseID{r.From}) {
		r.From = 0
	}
	r.Checked = true
}
