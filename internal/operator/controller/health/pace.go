package health

import (
	"time"

	"larchmere.example/blindlot/internal/operator/controller/api"
)

const (
	// LeastGap is the least time between two verdicts.
	LeastGap = 100 * time.Millisecond
	// stirredFor is how long verdicts come often after any news. It outlasts newsTime and settleTime.
	stirredFor = 2 * time.Second
)

// restGap is the time between two verdicts on a fleet in which nothing happens: a second for 10,000 seats.
func (t *Table) restGap() time.Duration { return max(LeastGap, Interval(len(t.seats))/10) }

// Stir notes news that the table did not get itself, such as a change of the manifest.
func (t *Table) Stir(now time.Time) { t.stirred = now }

// Due reports whether it is time for the next verdict. That and the planning on it take time in
// proportion to the fleet, so a large fleet is judged often only while something changes.
func (t *Table) Due(now time.Time) bool {
	gap := t.restGap()
	if now.Sub(t.stirred) < stirredFor {
		gap /= 5
	}
	return gap <= LeastGap || now.Sub(t.judged) >= gap-LeastGap/2
}

// isNews reports whether a seat's heartbeat differs from its last in a way that the planner should act on at once.
func isNews(last, next *api.SeatHealth) bool {
	return last.Running != next.Running || last.Ready != next.Ready || last.Crashes != next.Crashes ||
		last.Fetching != next.Fetching || last.Finishing != next.Finishing || last.Standby != next.Standby
}
