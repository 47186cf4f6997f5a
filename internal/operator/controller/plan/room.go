package plan

import "larchmere.example/blindlot/internal/verify/manifest"

// shifts returns p, and in a change of shift also p as the smaller shift sees it: with its roster, its floor and its load.
// They share their seats. Only p may change them.
func (p *step) shifts() []*step {
	if p.smaller == nil {
		return []*step{p}
	}
	smaller := *p
	smaller.Fleet, smaller.Floor = p.Smaller(), p.smaller.Floor()
	if !p.smaller.drawn {
		smaller.picture = new(*p.picture)
		smaller.picture.Demand = 0
	}
	return []*step{p, &smaller}
}

// A room says how many seats each shift can spare. A seat may leave only if every shift that has it can spare one.
type room []shiftRoom

type shiftRoom struct {
	*step
	spare int
}

func (p *step) room(spare func(shift *step) int) (r room) {
	for _, shift := range p.shifts() {
		r = append(r, shiftRoom{shift, spare(shift)})
	}
	return r
}

// under returns a shift that has seat i, and fewer than n seats to spare. It is nil if there is none.
func (r room) under(n, i int) *step {
	for _, shift := range r {
		if shift.spare < n && shift.InRoster(i) {
			return shift.step
		}
	}
	return nil
}

func (r room) spares(i int) bool { return r.under(1, i) == nil }
func (r room) lacks(i int) bool  { return r.under(0, i) != nil }

// take notes that seat i has left.
func (r room) take(i int) {
	for k := range r {
		if r[k].InRoster(i) {
			r[k].spare--
		}
	}
}

// serving counts the seats that phones draw and that are not known to fail them.
func (p *step) serving() (n int) {
	for i, s := range p.Seats {
		if s.State == manifest.Live && p.InRoster(i) && !p.sick(i) {
			n++
		}
	}
	return n
}

func (p *step) servingOverFloor() int { return p.serving() - p.Floor }

func (p *step) liveOverFloor() int { return p.inRoster(Seat.live) - p.Floor }

func (s Seat) live() bool { return s.State == manifest.Live }

// inRoster counts the seats of the roster that match.
func (f *Fleet) inRoster(match func(Seat) bool) (n int) {
	for i, s := range f.Seats {
		if match(s) && f.InRoster(i) {
			n++
		}
	}
	return n
}
