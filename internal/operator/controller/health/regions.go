package health

import (
	"slices"
	"time"

	"larchmere.example/blindlot/internal/verify/attest"
)

// An Atlas gives the region of each zone and each pool, by name. It leaves out those of the first region.
// A gateway reaches only the seats of its own region, and so has no say on any other.
type Atlas struct{ Zones, Pools map[string]string }

func (t *Table) regionOf(seat attest.Seat) string { return t.Atlas.Zones[t.seats[seat].zone] }

// juryFor returns the jury of a seat's pool, unless the seat stands elsewhere. One that is in no roster counts toward the first pool.
func (t *Table) juryFor(now time.Time, seat attest.Seat, ofPool jury) jury {
	if region := t.regionOf(seat); region != ofPool.region && !t.seats[seat].heardAt.IsZero() {
		return t.convene(now, region, nil, nil, ofPool.deaf)
	}
	return ofPool
}

// timeGateways reports whether a pool's region has lost all its gateways, or they their ledger. The leader must have heard its platforms,
// and other regions' gateways, all the while, and no less than its peers: a region that is only cut off from the leader goes on answering.
func (t *Table) timeGateways(pool *trend, j jury, elapsed time.Duration) (lost bool) {
	if pool.unreported += elapsed; j.deaf || slices.ContainsFunc(j.reporting, func(r report) bool { return r.spends }) || !j.othersReport {
		pool.unreported = 0
	}
	return pool.unreported >= gatewayMemory
}
