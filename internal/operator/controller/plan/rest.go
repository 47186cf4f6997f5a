package plan

import (
	"cmp"
	"maps"
	"slices"
	"time"

	"larchmere.example/blindlot/internal/operator/controller/health"
	"larchmere.example/blindlot/internal/operator/controller/speed"
	"larchmere.example/blindlot/internal/verify/attest"
	"larchmere.example/blindlot/internal/verify/manifest"
	"larchmere.example/blindlot/internal/verify/pool"
)

// A slow seat rests: manifests list it as draining, so phones draw others, and its open chats go on. To the rest of the planner it is
// still live. So a rest never holds up an eviction, a rollout or an order. It ends instead, in the same manifest.

const (
	// At most restPercent of a pool rests, and only while keepPercent stays live, without which phones stop drawing ahead of their view.
	restPercent, keepPercent = 2, 97
	// Seats are compared once in compareEvery. One rests when it has been slow for confirmAfter, which spans two test questions.
	compareEvery, confirmAfter = 2 * time.Second, 15 * time.Second
	// restRound is the least time between two manifests that only begin or end rests.
	restRound = 15 * time.Second
	// A rest lasts at least firstRest, and twice as long at each relapse, up to longestRest. That long in service forgives them all.
	firstRest, longestRest = time.Minute, time.Hour
	// A seat that has had its rest and is still slow gives its place only to one that is displaceFactor times as slow.
	displaceFactor = 2
)

// A Rest is what is stored of a seat that rests, or did so lately.
type Rest struct {
	Resting bool `json:"resting,omitempty"`
	// Length is the least time of its latest rest.
	Length time.Duration `json:"length"`
	// Left is how much of that is left or, once the seat is back, how long until it is forgiven. It needs no two leaders' clocks to agree.
	Left time.Duration `json:"left,omitempty"`
}

// A comparison is what this leader has seen of the seats' speed. It is not stored, and never changed in place.
type comparison struct {
	at time.Time
	// slow holds the seats that were slow then.
	slow map[attest.Seat]slowSeat
}

type slowSeat struct {
	slowness float64
	since    time.Time
}

// Resting reports whether manifests list a seat as draining because it is slow.
func (f *Fleet) Resting(seat attest.Seat) bool { return f.Rests[seat].Resting }

// RestingSeats returns all of those.
func (f *Fleet) RestingSeats() manifest.Roster {
	return manifest.NewRoster(slices.DeleteFunc(slices.Collect(maps.Keys(f.Rests)), func(seat attest.Seat) bool { return !f.Resting(seat) })...)
}

// Slow returns the seats that have been slow for long enough to rest, whether there is room for that or not.
func (f *Fleet) Slow() (seats []attest.Seat) {
	for seat, s := range f.compared.slow {
		if f.compared.at.Sub(s.since) >= confirmAfter {
			seats = append(seats, seat)
		}
	}
	slices.Sort(seats)
	return seats
}

// RestSlowSeats begins and ends rests. Call it on the whole fleet, after every pool's Step and before the fleet is described.
func (f *Fleet) RestSlowSeats(now time.Time, whole *health.Picture) {
	if now.Sub(f.compared.at) >= compareEvery {
		f.compare(now, whole)
	}
	slow := f.Slow()
	if len(f.Rests) == 0 && slow == nil {
		f.restRound = time.Time{}
		return
	}
	rests, due := map[attest.Seat]Rest{}, now.Sub(f.restRound) >= restRound
	for seat, r := range f.Rests {
		if due && !f.restRound.IsZero() {
			r.Left = max(r.Left-now.Sub(f.restRound), 0)
		}
		if int(seat) < len(f.Seats) && (r.Resting || r.Left > 0) {
			rests[seat] = r
		}
	}
	if f.Rests = rests; due {
		f.restRound = now
	}
	for _, part := range f.Parts() {
		f.restIn(part, part.Picture(whole), slow, due)
	}
}

// compare judges each listed seat that answers beside those of its pool that run the same release.
func (f *Fleet) compare(now time.Time, whole *health.Picture) {
	slow := map[attest.Seat]slowSeat{}
	for _, members := range f.Members() {
		seats, readings := map[ReleaseID][]attest.Seat{}, map[ReleaseID][]speed.Reading{}
		for _, seat := range members {
			if s, h := f.Seats[seat], whole.Seat(int(seat)); s.live() && f.Well(s, h) {
				seats[s.Release] = append(seats[s.Release], seat)
				readings[s.Release] = append(readings[s.Release], speed.Reading{Speed: h.Speed, Open: h.Load * float64(h.Slots)})
			}
		}
		for release, peers := range seats {
			for k, slowness := range speed.Judge(readings[release]) {
				if slowness > 0 {
					slow[peers[k]] = slowSeat{slowness, cmp.Or(f.compared.slow[peers[k]].since, now)}
				}
			}
		}
	}
	f.compared = comparison{now, slow}
}

// restIn decides which seats of one pool rest. Unless a round is due, it only ends the rests that cannot go on.
func (f *Fleet) restIn(part Part, picture *health.Picture, slow []attest.Seat, due bool) {
	// A leader that has not heard the whole pool cannot tell who is slow.
	due = due && !picture.Partial && !picture.Starting
	busy := picture.Demand > callBackLoad*float64(part.Count(manifest.Live))
	// A claim is how much a seat needs to rest. Those of rests that have not had their time come before all others.
	type claim struct {
		owed     bool
		slowness float64
	}
	claims := map[attest.Seat]claim{}
	for i, s := range part.Seats {
		seat := part.number(i)
		r, slowness := f.Rests[seat], f.compared.slow[seat].slowness
		_, confirmed := slices.BinarySearch(slow, seat)
		switch drawn := s.live() && part.Pool.Roster.Has(seat) && !part.Sick(s, picture.Seat(i)); {
		case r.Resting && drawn && (!due || r.Left > 0 || slowness > 0):
			claims[seat] = claim{!due || r.Left > 0, displaceFactor * slowness}
		case r.Resting:
			f.Rests[seat] = r.ended()
		case drawn && due && confirmed && !busy:
			claims[seat] = claim{false, slowness}
		}
	}
	if len(claims) == 0 {
		return
	}
	room := part.restRoom(picture)
	for _, seat := range slices.SortedFunc(maps.Keys(claims), func(a, b attest.Seat) int {
		first, second := claims[a], claims[b]
		switch {
		case first.owed && !second.owed:
			return -1
		case second.owed && !first.owed:
			return 1
		}
		return cmp.Or(cmp.Compare(second.slowness, first.slowness), cmp.Compare(a, b))
	}) {
		switch r, fits := f.Rests[seat], room.take(seat); {
		case fits && !r.Resting:
			length := min(max(2*r.Length, firstRest), longestRest)
			f.Rests[seat] = Rest{Resting: true, Length: length, Left: length}
		case !fits && r.Resting:
			f.Rests[seat] = r.ended()
		}
	}
}

func (r Rest) ended() Rest { return Rest{Length: r.Length, Left: longestRest} }

// A restRoom says how many more seats may rest in each shift that phones may use now.
type restRoom map[manifest.Roster]int

func (p Part) restRoom(picture *health.Picture) restRoom {
	room, shifts := restRoom{}, []pool.Pool{p.Pool}
	if p.smaller != nil {
		shifts = append(shifts, p.smaller.Pool)
	}
	for _, shift := range shifts {
		size, serving := shift.Roster.Len(), 0
		for i, s := range p.Seats {
			if s.live() && shift.Roster.Has(p.number(i)) && !p.Sick(s, picture.Seat(i)) {
				serving++
			}
		}
		limits := step{Limits: Limits{Floor: shift.Floor()}}
		keep := max((size*keepPercent+99)/100, limits.Floor+limits.leastReserve(size))
		room[shift.Roster] = min(size*restPercent/100, serving-keep)
	}
	return room
}

// take reports whether every shift that has a seat can do without it, and then counts it as resting.
func (r restRoom) take(seat attest.Seat) bool {
	for roster, spare := range r {
		if roster.Has(seat) && spare < 1 {
			return false
		}
	}
	for roster := range r {
		if roster.Has(seat) {
			r[roster]--
		}
	}
	return true
}
