package plan

import (
	"slices"

	"larchmere.example/blindlot/internal/verify/manifest"
)

// wayBack returns the release that a rollback goes to, or zero if none is known. That is the one which the latest
// rollout came from or, if that is withdrawn, the last that the fleet ran before it and may still run.
func (f *Fleet) wayBack() ReleaseID {
	r := f.Rollout
	from := r.origin()
	if from == 0 || from == r.Target || f.Usable(from) {
		return from
	}
	for id := f.Releases[from-1].Before; id != 0 && id != r.Target && !f.Releases[id-1].GivenUp; id = f.Releases[id-1].Before {
		if f.Usable(id) {
			return id
		}
	}
	if f.Releases[from-1].Revoked {
		return 0
	}
	return from // the app team can approve it again
}

// origin returns the release that a rollout is known to have come from, or zero. A rollback's is its own target.
func (r *Rollout) origin() ReleaseID {
	// A rollout with no terms may be a rollback, and From the release that failed.
	if r == nil || r.Terms == nil || r.From == r.Target && !r.Terms.Back {
		return 0
	}
	return r.From
}

// adopt makes a rollout's release the fleet's.
func (f *Fleet) adopt(r *Rollout) {
	// A fleet that goes back, by any command, may be fleeing any release that it passes.
	switch {
	case r.Target < f.Current:
		for i, release := range f.Releases {
			if release.Before > r.Target {
				f.Releases[i].Before = f.Releases[release.Before-1].Before // which is earlier, and so done
			}
		}
	case r.Target == f.Current, f.endsDetour(r.Target):
	case r.Terms != nil && !r.Terms.Back:
		f.Releases[r.Target-1].Before = f.Current
	}
	f.Current = r.Target
}

// endsDetour reports whether a step up to target may be a flight too. Releases need not run in the order of their
// publishing: the fleet has been that far before, and came down to its present release without having run it.
func (f *Fleet) endsDetour(target ReleaseID) bool {
	known := f.Releases[f.Current-1].Before != 0 || slices.ContainsFunc(f.Releases, func(r Release) bool { return r.Before == f.Current })
	return !known && slices.ContainsFunc(f.Releases[target-1:], func(r Release) bool { return r.Before != 0 })
}

// retreating reports whether a rollback is under way, or a rollout that has brought most seats back to a release that the fleet came by.
func (f *Fleet) retreating() bool {
	r := f.Rollout
	if !r.active() || r.Terms == nil {
		return false
	}
	id := f.Current
	for id > r.Target {
		id = f.Releases[id-1].Before
	}
	back := f.count(func(s Seat) bool { return s.Release == id && s.State == manifest.Live && !s.Proving })
	return r.Terms.Back || id == r.Target && id != f.Current && 2*back > f.InService()
}

// releaseBefore returns the release that a new rollout to target takes the fleet from, or zero.
func (f *Fleet) releaseBefore(target ReleaseID) ReleaseID {
	switch r := f.Rollout; {
	case f.retreating():
		return r.Target // the fleet's release is the one that is being rolled back
	case r.active() && (r.Terms == nil || r.From == 0 && r.Target != f.Current):
		return 0 // it may be so, also if the order was repeated since
	case f.Current != target && f.Releases[f.Current-1].GivenUp:
		return 0 // its rollback halted, so neither release is known to be good
	case f.Current != target:
		return f.Current
	case r != nil:
		return 0
	}
	// A restore has forgotten a rollout that had moved most seats. The others tell where it began.
	left := make([]int, target) // by ReleaseID, of the earlier releases
	for _, s := range f.Seats {
		if s.Release != 0 && s.Release < target {
			left[s.Release]++
		}
	}
	return ReleaseID(slices.Index(left, slices.Max(left)))
}

// turnFrom settles what a rollout that has just enlisted its seats makes of the release of the one before it.
func (f *Fleet) turnFrom(latest *Rollout) {
	switch r := f.Rollout; {
	case latest == nil || latest.Target == r.Target:
	case r.Terms.Back && f.leads(r.Target):
		f.Releases[latest.Target-1].GivenUp = true
	case !r.Terms.Back && latest.active() && latest.Terms != nil && f.Usable(latest.Target) && f.leads(latest.Target):
		// A trial has overtaken a rollout that had moved most seats, and leaves them there.
		if f.adopt(latest); r.From != 0 {
			r.From = latest.Target
		}
	}
}
