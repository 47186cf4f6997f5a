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
	// A link is pinged every surveyEvery until then, and afterwards if its last sample is as old as sampleLife,
	// which grows with the number of links as their idle probes do.
	surveyEvery = time.Second
	sampleLife  = 15 * time.Second
	// One seat in outlierShare may be too far to wait for, and so is any beyond maxTrip, which is in another region.
	// The paced chunks of all nearer seats come in time for the same step.
	outlierShare = 20
	maxTrip      = 2 * pace.GatewayLag
	// The far seats' round trip is known to within tripStep.
	tripStep = 10 * time.Microsecond
	// A round trip of queuedTrip has waited in a queue.
	queuedTrip    = 100 * time.Millisecond
	worstHalfLife = 5 * time.Second
)

// distances is what is known of the ways to all nodes.
type distances struct {
	far   atomic.Int64                       // the longest round trip that is no outlier
	trips [maxTrip/tripStep + 1]atomic.Int32 // how many links have each

	mu    sync.Mutex
	round int
	due   map[int][]*nodeLink // by the round in which they may need another sample
}

// A distance is what is known of the way to one node.
type distance struct {
	fleet *distances
	trip  atomic.Int64 // 0 before the first sample
	worst atomic.Pointer[slowTrip]

	mu       sync.Mutex
	samples  [tripSamples]time.Duration
	taken    int
	newestAt time.Time
	counted  *atomic.Int32 // the fleet's count that has this link, or nil
	vacated  bool          // the node is no longer its seat's, or the link has ended
}

// lead returns by how much the node's round trip is shorter than the far seats'.
func (d *distance) lead() time.Duration {
	return time.Duration(max(d.fleet.far.Load()-d.trip.Load(), 0))
}

// A slowTrip is a round trip that is worth remembering, and its time.
type slowTrip struct {
	took time.Duration
	at   time.Time
}

// worstTrip returns the longest recent round trip, queues included. It halves in each worstHalfLife.
func (d *distance) worstTrip() time.Duration {
	w := d.worst.Load()
	if w == nil {
		return 0
	}
	return w.took >> (time.Since(w.at) / worstHalfLife)
}

func (d *distance) noteTrip(took time.Duration) {
	if took > maxTrip && took > d.worstTrip() {
		d.worst.Store(&slowTrip{took, time.Now()})
	}
}

// queued is the link's Options.Queued.
func (d *distance) queued() bool { return d.worstTrip() >= queuedTrip }

// add is the link's Options.Echo.
func (d *distance) add(sample time.Duration) {
	d.mu.Lock()
	defer d.mu.Unlock()
	d.samples[d.taken%tripSamples], d.newestAt = sample, time.Now()
	d.taken++
	trip := slices.Min(d.samples[:min(d.taken, tripSamples)])
	d.trip.Store(int64(trip))
	if d.uncount(); d.taken >= minSamples && trip <= maxTrip && !d.vacated {
		d.counted = &d.fleet.trips[trip/tripStep]
		d.counted.Add(1)
	}
}

// end takes the link out of the fleet's counts and surveys.
func (d *distance) end() {
	d.mu.Lock()
	defer d.mu.Unlock()
	d.vacated = true
	d.uncount()
}

func (d *distance) uncount() {
	if d.counted != nil {
		d.counted.Add(-1)
		d.counted = nil
	}
}

// lifeLeft returns how long the link needs no other sample, and whether it ever will.
func (d *distance) lifeLeft(life time.Duration) (left time.Duration, wanted bool) {
	d.mu.Lock()
	defer d.mu.Unlock()
	if d.taken >= minSamples {
		left = life - time.Since(d.newestAt)
	}
	return left, !d.vacated
}

// follow has a link surveyed in the next round.
func (f *distances) follow(l *nodeLink) { f.surveyIn(l, 0) }

func (f *distances) surveyIn(l *nodeLink, d time.Duration) {
	f.mu.Lock()
	defer f.mu.Unlock()
	if f.due == nil {
		f.due = map[int][]*nodeLink{}
	}
	at := f.round + 1 + int(max(d, 0)/surveyEvery)
	f.due[at] = append(f.due[at], l)
}

func (f *distances) nextRound() []*nodeLink {
	f.mu.Lock()
	defer f.mu.Unlock()
	f.round++
	defer delete(f.due, f.round)
	return f.due[f.round]
}

// evenDistances keeps the links' samples and the far seats' round trip up to date until ctx ends.
func (s *seats) evenDistances(ctx context.Context) {
	f := &s.distances
	for sleep.For(ctx, surveyEvery) == nil {
		taken := 0
		for _, l := range f.nextRound() {
			left, wanted := l.distance.lifeLeft(time.Duration(s.watcher.Load().Crowding() * float64(sampleLife)))
			if !wanted {
				continue
			}
			// Behind a queue, a sample would say nothing of the way. Pongs that came together would wait for each other.
			if left <= 0 && !l.Silent() && (s.lag() == 0 && s.upkeep.allowsSample(taken) || l.distance.trip.Load() == 0) {
				taken++
				periodic.AfterFunc(ctx, rand.N(surveyEvery), func() { l.KeepPinging() })
			}
			f.surveyIn(l, left)
		}
		f.far.Store(int64(f.farTrip()))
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
func (f *distances) farTrip() time.Duration {
	var links int32
	for i := range f.trips {
		links += f.trips[i].Load()
	}
	outliers := links / outlierShare
	for i := len(f.trips) - 1; i > 0; i-- {
		if outliers -= f.trips[i].Load(); outliers < 0 {
			return time.Duration(i) * tripStep
		}
	}
	return 0
}
