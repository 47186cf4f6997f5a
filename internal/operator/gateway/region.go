package gateway

import (
	"sync/atomic"

	"larchmere.example/blindlot/internal/verify/attest"
	"larchmere.example/blindlot/internal/verify/manifest"
	"larchmere.example/blindlot/internal/verify/manifest/amend"
	"larchmere.example/blindlot/internal/verify/manifest/homes"
	"larchmere.example/blindlot/internal/verify/pool"
	"larchmere.example/blindlot/internal/wire/problem"
)

// A gateway serves one region. It spends only the tokens whose home that is, and has no link to a seat of another.

var errOtherHome = problem.New(problem.TokenInvalid, "the token is for another region")

// A region tells a gateway's own seats from those abroad. Only seats.follow may call narrow.
type region struct {
	home         pool.Tag
	abroad       manifest.Roster
	whole, local *manifest.Manifest
	pools        atomic.Pointer[pool.List]
}

// placeOf returns that of a seat's pool in the approval.
func (r *region) placeOf(seat attest.Seat) int {
	if pools := r.pools.Load(); pools != nil {
		return pools.Of(seat)
	}
	return 0
}

// narrow returns m with the seats of other regions out, and notes which those are.
func (r *region) narrow(m *manifest.Manifest) *manifest.Manifest {
	if m == r.whole {
		return r.local
	}
	if r.whole == nil || !amend.SameApproval(m.Approval, r.whole.Approval) {
		r.abroad = homes.Abroad(m, r.home)
		pools, _ := pool.All(m, 0) // A table that cannot be read leaves one pool.
		r.pools.Store(&pools)
	}
	if r.whole, r.local = m, m; r.abroad.Len() > 0 {
		r.local = amend.Clone(m)
	}
	for _, seat := range r.abroad.Seats() {
		if int(seat) < len(m.Seats) {
			r.local.Seats[seat] = manifest.SeatEntry{}
		}
	}
	return r.local
}
