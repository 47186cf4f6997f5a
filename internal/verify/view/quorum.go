package view

import (
	"cmp"
	"slices"
	"time"

	"larchmere.example/blindlot/internal/verify/checkpoint/treehead"
	"larchmere.example/blindlot/internal/verify/trustroot"
)

// ClockSlack is how far ahead of a device's clock a cosignature may be.
const ClockSlack = 2 * time.Minute

// Cosignatures returns c's good cosignatures by root's witnesses, one for each,
// newest first.
func Cosignatures(root *trustroot.Root, c treehead.Cosigned) []treehead.Cosignature {
	return goodCosignatures(root, c, len(root.Witnesses), func(int64) bool { return true })
}

// goodCosignatures stops at enough, and skips those whose time is not wanted.
func goodCosignatures(root *trustroot.Root, c treehead.Cosigned, enough int, wanted func(unix int64) bool) []treehead.Cosignature {
	text := c.Text(root.Log.Origin)
	offered := slices.Clone(c.Cosignatures)
	slices.SortStableFunc(offered, func(a, b treehead.Cosignature) int { return cmp.Compare(b.Time, a.Time) })
	var good []treehead.Cosignature
	for _, s := range offered {
		if len(good) == enough {
			break
		}
		signed := func(k treehead.WitnessKey) bool { return k.Verify(text, s) }
		if wanted(s.Time) && !hasBy(good, s.KeyID) && slices.ContainsFunc(root.Witnesses, signed) {
			good = append(good, s)
		}
	}
	return good
}

func hasBy(list []treehead.Cosignature, keyID uint32) bool {
	return slices.ContainsFunc(list, func(c treehead.Cosignature) bool { return c.KeyID == keyID })
}

// A span holds the times of a quorum's cosignatures.
type span struct{ oldest, median, newest time.Time }

func spanOf(newestFirst []treehead.Cosignature) span {
	at := func(i int) time.Time { return time.Unix(newestFirst[i].Time, 0) }
	return span{at(len(newestFirst) - 1), at(len(newestFirst) / 2), at(0)}
}

// check refuses unless every time lies between maxAge ago and ClockSlack ahead.
func (s span) check(maxAge time.Duration, now time.Time) *Refusal {
	if now.Sub(s.oldest) > maxAge {
		r := refuse(Stale, "a quorum of witnesses last cosigned the checkpoint %s ago, and the limit is %s", now.Sub(s.oldest).Round(time.Second), maxAge)
		r.cosigned, r.maxAge = s.oldest, maxAge
		return r
	}
	if s.newest.Sub(now) > ClockSlack {
		return refuse(WrongClock, "this device's clock is about %s behind the witnesses'", s.newest.Sub(now).Round(time.Minute))
	}
	return nil
}

// freshQuorum finds a quorum of cosignatures that pass span.check.
func freshQuorum(root *trustroot.Root, c treehead.Cosigned, maxAge time.Duration, now time.Time) (span, *Refusal) {
	q := max(root.WitnessQuorum, 1)
	fresh := goodCosignatures(root, c, q, func(unix int64) bool {
		age := now.Sub(time.Unix(unix, 0))
		return -ClockSlack <= age && age <= maxAge
	})
	if len(fresh) == q {
		return spanOf(fresh), nil
	}
	// The rest only chooses the reason. The median speaks for the witnesses, since
	// one of them can move the others.
	if all := Cosignatures(root, c); len(all) >= q {
		s := spanOf(all)
		if r := (span{oldest: time.Unix(all[q-1].Time, 0), newest: s.median}).check(maxAge, now); r != nil {
			return span{}, r
		}
	}
	return span{}, refuse(NoQuorum, "the checkpoint has fresh cosignatures from %d of the %d witnesses that it needs", len(fresh), q)
}
