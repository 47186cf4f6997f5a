package plan

import (
	"slices"

	"larchmere.example/blindlot/internal/verify/attest"
	"larchmere.example/blindlot/internal/verify/manifest"
	"larchmere.example/blindlot/internal/verify/manifest/memo"
)

// infer converts the archive of an earlier release, which logged only unfinished orders.
// That does not say why a seat is out, so each such seat is held out, unless it may be asleep.
func (h *History) infer(f *Fleet) (orders memo.Orders) {
	unfinished := memo.UnfinishedOf(h.last, func(m attest.Measurement) memo.Release { return memo.Release(f.Find(m)) })
	if unfinished.At != h.lastIndex {
		unfinished = memo.Unfinished{}
	}
	orders.Held = unfinished.Leaving
	for place, part := range f.Parts() {
		p := memo.PoolOrders{Release: memo.Release(h.commonest(part)), Unsettled: true, Rollout: unfinished.Rollouts[place]}
		target, from := ReleaseID(p.Rollout.Target), ReleaseID(p.Rollout.From)
		var held []attest.Seat
		origins := make([][]attest.Seat, len(f.Releases)+1) // the listed seats, by the release that they ran before the rollout
		for i := range part.Seats {
			seat, past := part.number(i), h.seats[part.number(i)]
			origin := f.Find(past.ran)
			if past.listedIn < h.manifests {
				if part.Pool.Shifts == nil {
					held = append(held, seat)
				}
				continue
			}
			if origin == target {
				// A rollout makes its release the pool's only once it is done, however many seats it has moved.
				if origin = f.Find(past.left); origin == from && from != 0 {
					p.Release = memo.Release(from)
				}
			}
			origins[origin] = append(origins[origin], seat)
			// Some of those releases guessed the way back. It stands only if every seat in service came from it.
			if origin != from && !p.Rollout.Back && !unfinished.Leaving.Has(seat) {
				p.Rollout.From = 0
			}
		}
		for id, seats := range origins[1:] {
			p.Exceptions = append(p.Exceptions, memo.Exception{Release: memo.Release(id + 1), Seats: manifest.NewRoster(seats...)})
		}
		orders.Held, orders.Pools = orders.Held.With(manifest.NewRoster(held...)), append(orders.Pools, p)
	}
	return orders
}

// commonest returns the release that most of a pool's seats ran when they were last listed together.
// A seat that is asleep, or has been out since many releases ago, has no say. In a pool without shifts all have one
// if most are out, which only a revocation can have caused.
func (h *History) commonest(part Part) ReleaseID {
	retired, latest := memo.Retired(h.last), 0
	var voters []seatHistory
	for i := range part.Seats {
		if past := h.seats[part.number(i)]; past.listedIn > 0 && part.InRoster(i) && !retired.Has(part.number(i)) {
			voters, latest = append(voters, past), max(latest, past.listedIn)
		}
	}
	if voters == nil && (part.numbers != nil || len(part.Releases) == 0) {
		return 0
	}
	last := slices.DeleteFunc(slices.Clone(voters), func(past seatHistory) bool { return past.listedIn < latest })
	if part.Pool.Shifts != nil || 2*len(last) > len(voters) {
		voters = last
	}
	votes := make([]int, len(part.Releases)+1) // by ReleaseID
	for _, past := range voters {
		votes[part.Find(past.ran)]++
	}
	return ReleaseID(1 + slices.Index(votes[1:], slices.Max(votes[1:])))
}
