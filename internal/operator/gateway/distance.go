package gateway

import (
	"context"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"larchmere.example/blindlot/internal/base/periodic"
	"larchmere.example/blindlot/internal/base/sleep"
	"larchmere.example/blindlot/internal/server/pace"
)

// A relay that knows how long an engine takes could tell a near seat from a far one by the time of an answer's first output.
// So a gateway times the way to each node, and holds a near node's output for as much longer as the far ones' takes.

const (
	// A round trip is the shortest of the last tripSamples pings, and counts towards the fleet's once there are minSamples.
	tripSamples, minSamples = 8, 4
	// A link is pinged every surveyEvery until then, and afterwards if its last sample is as old as sampleLife.
	surveyEvery = time.Second
	sampleLife  = 15 * time.Second
	// One seat in outlierShare may be too far to wait for, and so is any beyond maxTrip, which is in another region.
	// The paced chunks of all nearer seats come in time for the same step.
	outlierShare = 20
	maxTrip      = 2 * pace.GatewayLag
)

// A distance is what is known of the way to one node.
type distance struct {
	ahead atomic.Int64 // by how much its round trip is shorter than the far seats'

	mu       sync.Mutex
	samples  [tripSamples]time.Duration
	taken    int
	newestAt time.Time
}

func (d *distance) lead() time.Duration { return time.Duration(d.ahead.Load()) }

// add is the link's Options.Echo.
func (d *distance) add(trip time.Duration) {
	d.mu.Lock()
	defer d.mu.Unlock()
	d.samples[d.taken%tripSamples], d.newestAt = trip, time.Now()
	d.taken++
}

// trip returns the round trip, whether it can be trusted, and whether it needs another sample.
func (d *distance) trip(now time.Time) (trip time.Duration, sure, stale bool) {
	d.mu.Lock()
	defer d.mu.Unlock()
	if d.taken > 0 {
		trip = slices.Min(d.samples[:min(d.taken, tripSamples)])
	}
	sure = d.taken >= minSamples
	return trip, sure, !sure || now.Sub(d.newestAt) >= sampleLife
}

// evenDistances keeps each link's lead up to date until ctx ends.
func (s *seats) evenDistances(ctx context.Context) {
	var links []*nodeLink
	var trips, counted []time.Duration
	for sleep.For(ctx, surveyEvery) == nil {
		now := time.Now()
		links, trips, counted = links[:0], trips[:0], counted[:0]
		for _, seat := range *s.table.Load() {
			if n := seat.connected(); n != nil {
				trip, sure, stale := n.link.distance.trip(now)
				links, trips = append(links, n.link), append(trips, trip)
				if sure && trip <= maxTrip {
					counted = append(counted, trip)
				}
				if stale { // Pongs that came together would wait for each other.
					periodic.AfterFunc(ctx, rand.N(surveyEvery), func() { n.link.Ping(nil) })
				}
			}
		}
		far := farTrip(counted)
		for i, l := range links {
			l.distance.ahead.Store(int64(max(far-trips[i], 0)))
		}
		clear(links)
	}
}

// meanLead returns the connected seats' mean lead, in seconds.
func (s *seats) meanLead() float64 {
	var sum, count float64
	for _, seat := range *s.table.Load() {
		if n := seat.connected(); n != nil {
			sum, count = sum+n.link.distance.lead().Seconds(), count+1
		}
	}
	return sum / max(count, 1)
}

// farTrip returns the longest round trip that is no outlier.
func farTrip(trips []time.Duration) time.Duration {
	if len(trips) == 0 {
		return 0
	}
	slices.Sort(trips)
	return trips[len(trips)-1-len(trips)/outlierShare]
}
