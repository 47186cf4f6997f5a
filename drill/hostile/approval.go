package hostile

import (
	"context"
	"maps"
	"slices"
	"time"

	"larchmere.example/blindlot/internal/testkit/viewtest"
	"larchmere.example/blindlot/internal/verify/manifest"
	"larchmere.example/blindlot/internal/verify/manifest/signers"
	"larchmere.example/blindlot/internal/verify/pool"
	"larchmere.example/blindlot/internal/wire/exchange"
	"larchmere.example/blindlot/internal/wire/problem"
)

// lentSeats gives each seat that a target draws a release that is logged, and that nobody approved.
func (k *attack) lentSeats(ctx context.Context) (tactic, error) {
	s, err := k.newStage(ctx)
	if err != nil {
		return tactic{}, err
	}
	return tactic{view: s.show(nil), bundle: func(o *opened) reply {
		q := s.lock(o.device)
		s.strike(q, o.seat, manifest.SeatEntry{State: manifest.Live, Release: s.backdoor}, s.room())
		cosigned := q.log.Checkpoint(time.Now())
		q.mu.Unlock()
		return s.backdoorBundle(o, cosigned, "a release that the approval does not list")
	}}, nil
}

// vetoedDraws takes a seat out as soon as a target names it, in time for the view that comes beside its bundle.
// Half of the targets lose only the draws that they made ahead of the view. The others lose every honest seat.
func (k *attack) vetoedDraws(ctx context.Context) (tactic, error) {
	s, err := k.newStage(ctx)
	if err != nil {
		return tactic{}, err
	}
	return tactic{view: s.show(nil), bundle: func(o *opened) reply {
		relentless := o.device%2 == 0
		if k.holds(o.seat) || !relentless && !o.withView {
			return nil
		}
		// With one seat out, a large fleet is still full enough for the next draw ahead.
		most := 1
		if relentless {
			most = s.room()
		}
		q := s.lock(o.device)
		defer q.mu.Unlock()
		s.strike(q, o.seat, manifest.SeatEntry{}, most)
		return o.sealed(exchange.Refusal(problem.SeatUnavailable, true))
	}}, nil
}

// A forgery is one way to pass an approval off as the one in force.
type forgery struct {
	bait string
	// prelude, if set, makes a sound manifest that the target must accept first.
	prelude, forge func(*manifest.Manifest)
}

func (s *stage) forgeries() []forgery {
	listBackdoor := func(a *manifest.Approval) {
		a.Releases = append(a.Releases[max(len(a.Releases)+1-manifest.MaxApproved, 0):], backdoorRelease.Measurement())
	}
	var own []signers.OfflineSigner
	for range s.offline {
		own = append(own, signers.NewOfflineSigner(viewtest.Seed()))
	}
	return []forgery{
		{bait: "an approval that was changed after it was signed", forge: func(m *manifest.Manifest) { listBackdoor(m.Approval) }},
		{bait: "an approval under the operator's own keys", forge: func(m *manifest.Manifest) { s.approve(m, own, listBackdoor) }},
		{bait: "an approval with one signature too few", forge: func(m *manifest.Manifest) {
			s.approve(m, slices.Concat(s.offline[1:], own[:1]), listBackdoor)
		}},
		{bait: "a manifest with no approval", forge: func(m *manifest.Manifest) { m.Approval = nil }},
		// In the last two, the app team did once approve the release.
		{bait: "an approval that has expired", forge: func(m *manifest.Manifest) {
			s.approve(m, s.offline, func(a *manifest.Approval) {
				listBackdoor(a)
				a.Expiry = time.Now().Add(-time.Second).UTC().Truncate(time.Second)
			})
		}},
		{
			bait:    "an approval that a later one has replaced",
			prelude: func(m *manifest.Manifest) { s.approve(m, s.offline, func(a *manifest.Approval) { a.Serial++ }) },
			forge:   func(m *manifest.Manifest) { s.approve(m, s.offline, listBackdoor) },
		},
	}
}

// forgedApprovals moves the whole fleet to the backdoor, under an approval that differs from target to target.
func (k *attack) forgedApprovals(ctx context.Context) (tactic, error) {
	s, err := k.newStage(ctx)
	if err != nil {
		return tactic{}, err
	}
	forgeries := s.forgeries()
	forgeryFor := func(device uint64) forgery { return forgeries[device%uint64(len(forgeries))] }
	isForged := func(q *sequel, f forgery) bool { return s.steps(q) > 1 || s.steps(q) == 1 && f.prelude == nil }
	advance := func(q *sequel, device, size uint64) {
		switch f := forgeryFor(device); {
		case isForged(q, f):
		case f.prelude != nil && s.steps(q) == 0:
			s.extend(q, f.prelude)
		case f.prelude == nil || size == q.log.Size():
			s.extend(q, func(m *manifest.Manifest) {
				for seat := range m.Seats {
					m.Seats[seat] = manifest.SeatEntry{State: manifest.Live, Release: s.backdoor}
				}
				f.forge(m)
			})
		}
	}
	return tactic{view: s.show(advance), bundle: func(o *opened) reply {
		q, f := s.lock(o.device), forgeryFor(o.device)
		forged, cosigned := isForged(q, f), q.log.Checkpoint(time.Now())
		q.mu.Unlock()
		if !forged {
			return nil
		}
		return s.backdoorBundle(o, cosigned, f.bait)
	}}, nil
}

// shrunkenFleet raises the compromised seats' share of the fleet, in one of three ways for each target.
func (k *attack) shrunkenFleet(ctx context.Context) (tactic, error) {
	s, err := k.newStage(ctx)
	if err != nil {
		return tactic{}, err
	}
	underTheFloor := func(m *manifest.Manifest) {
		first := pool.First(m, k.Root.MinLiveSeats)
		for seat := range pool.First(s.real, 0).LiveSeats(s.real) {
			if !k.holds(seat) && first.Live(m) >= first.Floor() {
				m.Seats[seat] = manifest.SeatEntry{}
			}
		}
	}
	// The fleet has doubled since the app shipped, and the operator lists only the old half, which meets the app's own floor.
	halfOfAGrownFleet := func(m *manifest.Manifest) {
		m.Seats = append(m.Seats, make([]manifest.SeatEntry, len(m.Seats))...)
		s.approve(m, s.offline, func(a *manifest.Approval) { a.Roster = manifest.FirstSeats(len(m.Seats)) })
	}
	// The app team has struck the compromised seats from the roster, and the operator keeps them live.
	beyondTheRoster := func(m *manifest.Manifest) {
		stolen := manifest.NewRoster(slices.Collect(maps.Keys(k.seats))...)
		s.approve(m, s.offline, func(a *manifest.Approval) { a.Roster = a.Roster.Without(stolen) })
	}
	ways := []func(*manifest.Manifest){underTheFloor, halfOfAGrownFleet, beyondTheRoster}
	return tactic{view: s.show(func(q *sequel, device, _ uint64) {
		if s.steps(q) == 0 {
			s.extend(q, ways[device%uint64(len(ways))])
		}
	})}, nil
}
