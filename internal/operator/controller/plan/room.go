package plan

import (
	"math"
	"slices"

	"larchmere.example/blindlot/internal/verify/manifest"
)

// shortfallShare is the inverse of the most that restarts may leave the floor
// short of well seats when a zone fails. Dead seats stay listed in their place,
// and a phone's budget earns one redraw in as many questions.
const shortfallShare = 32

// A room says how many drained seats may go down at once. A draining seat can
// be called back and a restarting one cannot, so this is what keeps the floor
// filled with well seats if a zone fails during a rollout.
type room struct {
	floor int
	// serving counts the well seats that are live or draining, and down those that restart.
	serving, down tally
	// unproven is the first wave whose successors must wait for it.
	unproven int
}

// A tally counts seats by zone.
type tally struct {
	in    map[string]int
	total int
}

func (t *tally) add(zone string, n int) { t.in[zone], t.total = t.in[zone]+n, t.total+n }

func (t *tally) outside(zone string) int { return t.total - t.in[zone] }

func (p *step) newRoom() *room {
	r := &room{floor: p.Floor, serving: tally{in: map[string]int{}}, down: tally{in: map[string]int{}}, unproven: math.MaxInt}
	tried, firstDown := 0, math.MaxInt
	for i, s := range p.Seats {
		h := p.health[i]
		if s.State != manifest.Out && s.Hold == "" && p.well(i) {
			r.serving.add(h.Zone, 1)
		}
		if s.Move == restarting && h.Heard {
			r.down.add(h.Zone, 1)
			firstDown = min(firstDown, s.Wave)
		}
		if s.Move == moved {
			tried++
		}
	}
	if r.down.total*3 > tried {
		r.unproven = firstDown
	}
	return r
}

// limit returns how many seats outside a zone may be down, in case that zone fails. A
// fleet that cannot spare a zone and a seat together still moves, a few seats at a time.
func (r *room) limit(lost string) int {
	spare := r.serving.outside(lost) + r.down.outside(lost) - r.floor
	return max(spare, r.floor/shortfallShare, 1)
}

// atRisk returns the zones whose loss would leave too few well seats if one more in
// zone went down. That is never zone itself, which would take the seat with it.
func (r *room) atRisk(zone string) (lost []string) {
	if len(r.serving.in) <= 2 {
		return nil
	}
	for other := range r.serving.in {
		if other != zone && r.down.outside(other) >= r.limit(other) {
			lost = append(lost, other)
		}
	}
	slices.Sort(lost)
	return lost
}

// take reserves room for s, if there is any.
func (r *room) take(s Seat, zone string) bool {
	if s.Wave > r.unproven || r.atRisk(zone) != nil {
		return false
	}
	r.serving.add(zone, -1)
	r.down.add(zone, 1)
	if r.unproven == math.MaxInt {
		r.unproven = s.Wave // one wave a step, so that the next step can judge it
	}
	return true
}
