package monitor

import (
	"larchmere.example/blindlot/internal/verify/attest"
	"larchmere.example/blindlot/internal/verify/manifest"
)

// A stint is a seat's time on a release under a signed trial. It earns the seat one return, to no older release than it came from.
type stint struct {
	// From and To are the Entry of each release.
	From uint64 `json:"from"`
	To   uint64 `json:"to"`
	// Via, unless it is 0, is that of an earlier trial that the seat went through, and may return through.
	Via uint64 `json:"via,omitempty"`
	// Over says that the seat has returned, or that the pool has followed it. Only a later approval than Serial gives it another stint on that release.
	Over   bool   `json:"over,omitempty"`
	Serial uint32 `json:"serial"`
}

// followStint keeps the record of signed trials, and reports whether a move is a seat's return from one.
func (a *poolAudit) followStint(m *manifest.Manifest, mv move) (returned bool) {
	f := a.Fleet
	switch s, had := f.Stints[mv.seat]; {
	case mv.to.Entry > mv.from && a.isSigned(mv.seat, mv.to):
		a.beginStint(m, mv.seat, mv.from, mv.to)
	case mv.to.Entry > mv.from:
		// The pool follows the trials of this release and earlier ones. A seat that only catches up with the rest ends none.
		for seat, s := range f.Stints {
			if s.To <= mv.to.Entry {
				s.Over, s.Via = true, 0
				f.Stints[seat] = s
			}
		}
	case had:
		returned = mv.to.Entry >= s.From && (mv.from == s.To && !s.Over || mv.from == s.Via)
		if s.Over = true; mv.to.Entry != s.Via {
			s.Via = 0
		}
		f.Stints[mv.seat] = s
	}
	return returned
}

// isSigned reports whether a trial lets a seat run a release. Entries carry no time, so a trial counts if it may still have run.
func (a *poolAudit) isSigned(seat attest.Seat, r *Release) bool {
	return a.trials.Find(r.Measurement, a.logged().After).Seats.Has(seat)
}

func (a *poolAudit) beginStint(m *manifest.Manifest, seat attest.Seat, from uint64, to *Release) {
	f := a.Fleet
	last, had := f.Stints[seat]
	if had && last.To >= to.Entry && last.Serial == m.Approval.Serial {
		return
	}
	next := stint{From: from, To: to.Entry, Serial: m.Approval.Serial}
	if had && (from == last.To && !last.Over || from == last.Via) && from > last.From {
		next.From, next.Via = last.From, from
	}
	if f.Stints == nil {
		f.Stints = map[attest.Seat]stint{}
	}
	f.Stints[seat] = next
}

// adoptStints begins a stint for each seat that runs a signed trial, and that the monitor did not see move under it.
// Such a seat is new, or moved before the trial was signed, or under keys that this monitor does not know.
func (a *poolAudit) adoptStints(m *manifest.Manifest) {
	if len(a.trials) == 0 {
		return
	}
	own := a.ownRelease(m, a.logged().After)
	for release, seats := range a.seatsByRelease(m) {
		if release.Entry <= own {
			continue
		}
		for _, seat := range seats.Seats() {
			if s := a.Fleet.Stints[seat]; a.isSigned(seat, release) && s.To != release.Entry && s.Via != release.Entry {
				a.beginStint(m, seat, own, release)
			}
		}
	}
}
