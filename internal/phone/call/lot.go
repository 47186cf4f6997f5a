package call

import (
	"cmp"
	"crypto/rand"
	"math/big"
	"slices"
	"strings"

	"larchmere.example/blindlot/internal/phone/draw"
	"larchmere.example/blindlot/internal/phone/question"
	"larchmere.example/blindlot/internal/verify/attest/attested"
	"larchmere.example/blindlot/internal/verify/manifest"
	"larchmere.example/blindlot/internal/verify/pool"
	"larchmere.example/blindlot/internal/verify/trustroot"
	"larchmere.example/blindlot/internal/verify/view"
)

// Scarce implements draw.Manifest.
func (s *Snapshot) Scarce(p draw.Pick) bool {
	in, running := s.drawable.Of(attested.Seat(p.Seat)), 0
	for seat := range in.Pool().LiveSeats(in.Manifest()) {
		if _, its := in.Seat(seat); its == p.Release {
			running++
		}
	}
	return 2*running < in.LiveSeats()
}

// follow is draw.Manifest's Follow, for a seat in any pool.
func (s *Snapshot) follow(p draw.Pick) (draw.Pick, bool) {
	in, next := s.drawable.Of(attested.Seat(p.Seat)), p
	state, release := in.Seat(attested.Seat(p.Seat))
	next.Release = release
	// A tie from a state of version 1 has no release.
	changed := p.Release != [32]byte{} && p.Release != release
	if state == manifest.Out || !in.MeetsFloor() || changed && (!in.Follows(p.Release, release) || slices.Contains(s.keepsRelease, p.Account()) && s.Scarce(next)) {
		return p, false
	}
	return next, true
}

// A lot is a snapshot that has a drawable, as the requests for one model see it. It implements draw.Lot.
type lot struct {
	*Snapshot
	device *Device
	// serving holds the places of the pools that may answer, best first.
	serving []int
	// from is the first of those that meets its floor, in a region that is not lost if there is one. If it is nil, nothing can be drawn.
	from *view.Drawable
}

func (c *Call) lot(s *Snapshot) lot {
	rs, pools := &c.device.regions, s.drawable.Pools()
	l := lot{Snapshot: s, device: c.device, serving: rs.serving(s.root, pools, c.question.Model)}
	for _, place := range l.serving {
		better := l.from == nil || c.isLost(l.from.Pool().Region) && !c.isLost(pools[place].Region)
		if better && s.drawable.In(place).MeetsFloor() {
			l.from = s.drawable.In(place)
		}
	}
	return l
}

// models returns the names that the pools of the device's regions answer to.
func (d *Device) models(root *trustroot.Root, pools pool.List) []string {
	return slices.DeleteFunc(pools.Models(), func(model string) bool { return len(d.regions.serving(root, pools, model)) == 0 })
}

// firstChoice returns the pool that a model's ties belong to, given the last pools that the device has verified.
func (d *Device) firstChoice(pools pool.List, model string) (_ draw.PoolID, known bool) {
	if serving := d.regions.serving(d.latest.root, pools, model); len(serving) > 0 {
		return poolID(pools, serving[0]), true
	}
	return 0, false
}

func poolID(pools pool.List, place int) draw.PoolID {
	if place == 0 {
		return 0
	}
	return draw.PoolNamed(pools[place].Name)
}

// refusal says why nothing can be drawn.
func (l lot) refusal() question.Fault {
	switch served := l.device.models(l.root, l.drawable.Pools()); {
	case len(l.serving) > 0:
	case len(served) == 0:
		return Final(Errorf(UntrustedLog, "the approval has no pool in the regions that this app allows"))
	default:
		return Final(UnknownModelError(served))
	}
	// A pool that is restarting will come back, as a later view will show.
	return fault(question.OldView, FleetTooSmall, l.drawable.In(l.serving[0]).BelowFloor())
}

// UnknownModelError refuses a request for a model that is not among those which are served.
func UnknownModelError(served []string) *Error {
	return Errorf(UnknownModel, "no pool serves the request's model: name one of %s", strings.Join(served, ", "))
}

func (l lot) Pool() draw.PoolID { return poolID(l.drawable.Pools(), l.serving[0]) }

func (l lot) Live() int { return l.from.LiveSeats() }

func (l lot) Roster() int {
	return max(l.from.Pool().Size(), l.drawable.In(l.serving[0]).Pool().Size())
}

func (l lot) Pick() draw.Pick {
	n, _ := rand.Int(rand.Reader, big.NewInt(int64(l.Live()))) // The system's generator never fails.
	seat := l.from.LiveSeat(int(n.Int64()))
	_, release := l.from.Seat(seat)
	rostered := cmp.Or(l.from.Pool().Rostered, l.from.Time()) // A pool with no shifts may be given some later.
	return draw.Pick{Seat: uint32(seat), Live: uint32(l.Live()), Release: release, Pool: l.Pool(), Rostered: rostered}
}

// Follow also bars a seat whose pool does not serve the model, as after the app team has moved either.
func (l lot) Follow(p draw.Pick) (draw.Pick, bool) {
	if !slices.Contains(l.serving, l.drawable.Pools().Of(attested.Seat(p.Seat))) {
		return p, false
	}
	return l.follow(p)
}

// An eachLot is a snapshot as all of a device's draws see it. It implements draw.Manifest.
type eachLot struct {
	*Snapshot
	device *Device
}

// Follow bars a seat whose pool serves none of the models that it may have been drawn for.
func (e eachLot) Follow(p draw.Pick) (draw.Pick, bool) {
	pools := e.drawable.Pools()
	if len(pools) > 1 && !slices.ContainsFunc(pools.Models(), func(model string) bool {
		serving := e.device.regions.serving(e.root, pools, model)
		return slices.Contains(serving, pools.Of(attested.Seat(p.Seat))) && poolID(pools, serving[0]) == p.Pool
	}) {
		return p, false
	}
	return e.follow(p)
}
