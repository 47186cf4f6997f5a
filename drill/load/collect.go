package load

import (
	"context"
	"math"
	"runtime"
	"runtime/debug"
	"runtime/metrics"
	"time"

	"github.com/KimMachineGun/automemlimit/memlimit"

	"larchmere.example/blindlot/drill/timing"
)

const (
	// Between collections a share allocates leastGarbage, or garbageEach for each of its connections,
	// unless its live heap is larger or its memory is short. A collection holds questions up, at
	// each of their trips. With that much it takes about a thousandth of the time, and so stays out of their p99.
	leastGarbage, garbageEach = 512 << 20, 5 << 20
	// A host's shares together allow at most garbageEachCore for each of its cores. In a virtual
	// machine it takes a core some seconds to touch that much, which must be over before warm-up is.
	garbageEachCore = 3 << 29
	// questionBytes is a generous guess at what one question allocates.
	questionBytes = 512 << 10
	// lastOfWarmup is the time over which a host's shares make their collections before the scored time.
	lastOfWarmup = 3 * time.Second
	// recheckFull is how often a share that is full looks whether it still is.
	recheckFull = time.Second
)

// memoryFor returns what each of a host's shares may use. Together they get half of the host's
// memory, which leaves the rest to servers and sockets. GOMEMLIMIT can lower it.
func memoryFor(shares int) (uint64, error) {
	host, err := memlimit.ApplyFallback(memlimit.FromCgroup, memlimit.FromSystem)()
	return min(host/2/uint64(shares), uint64(debug.SetMemoryLimit(-1))), err
}

// allowance returns how much garbage may gather between collections.
func (g *Generator) allowance() uint64 {
	wanted := uint64(Connections(g.Plan) * g.Share.Part() * garbageEach)
	if g.Share.Light() {
		wanted /= 25 // nobody measures the waits that its collections cause
	}
	touchable := uint64(runtime.NumCPU()) * garbageEachCore / uint64(g.OnHost)
	return max(leastGarbage, min(wanted, touchable, g.memory/4*3))
}

// collect takes over the timing of garbage collections, and the number of processors, until ctx ends.
// It keeps g.full true while what is live takes over two thirds of the share's memory, or garbage has
// filled the rest.
//
// The runtime starts each collection as late as it dares, and makes goroutines that allocate
// meanwhile help it, which holds questions up for tens of milliseconds. One that starts far below
// the runtime's goal needs the least help, and a fixed allowance of garbage makes them rare.
func (g *Generator) collect(ctx context.Context) {
	staff := &staff{light: g.Share.Light(), all: runtime.GOMAXPROCS(0), at: time.Now(), used: timing.ProcessCPU()}
	runtime.GOMAXPROCS(min(leastCores, staff.all))
	// At its own limit the runtime collects without pause, so that is only the last defence.
	defer debug.SetMemoryLimit(debug.SetMemoryLimit(int64(g.memory / 2 * 3)))
	defer debug.SetGCPercent(debug.SetGCPercent(-1))
	questions := g.rate() * (g.Plan.WarmupS + g.Plan.DurationS).Duration().Seconds()
	allowance := g.allowance()
	useHugePages(ctx, min(2*allowance+leastGarbage, g.memory), min(uint64(questions*questionBytes), allowance+leastGarbage/2))
	samples := []metrics.Sample{
		{Name: "/gc/cycles/total:gc-cycles"}, {Name: "/gc/heap/allocs:bytes"},
		{Name: "/gc/heap/live:bytes"}, {Name: "/memory/classes/heap/stacks:bytes"},
	}
	var (
		awaited        uint64 // the number of the last collection that was started here
		started, ended uint64 // the bytes allocated by then, and by the start of the last that has ended
		last           = time.Now()
	)
	// Shares fill up alike, and must not collect together. Each does so at a time of its own near the
	// end of warm-up, where it costs nothing, and next after a part of the allowance that is its own too.
	place, shares := uint64(g.Share.Index%g.OnHost), uint64(g.OnHost)
	staggered := allowance - allowance*place/shares/2
	next, freeAt := staggered, -time.Second-time.Duration(place)*lastOfWarmup/time.Duration(shares)
	metrics.Read(samples)
	started = samples[1].Value.Uint64()
	for timing.Sleep(ctx, time.Now().Add(50*time.Millisecond)) == nil {
		metrics.Read(samples)
		cycles, allocated := samples[0].Value.Uint64(), samples[1].Value.Uint64()
		live, stacks := samples[2].Value.Uint64(), samples[3].Value.Uint64()
		if cycles >= awaited {
			ended = started
		}
		garbage, crowded := allocated-ended, live+stacks > g.memory/3*2
		g.full.Store(crowded || live+stacks+garbage > g.memory)
		room := g.memory - min(live+stacks, g.memory/3*2)
		due := garbage > min(max(live, next), room/4*3) || crowded && time.Since(last) > recheckFull
		free := g.now() >= freeAt
		due = due || free
		runtime.GOMAXPROCS(staff.look(time.Now(), timing.ProcessCPU(), len(g.turn)+len(g.preparedTurn) > 0, due || cycles < awaited))
		if due && cycles >= awaited {
			awaited, started, last, next = cycles+1, allocated, time.Now(), allowance
			if free {
				next, freeAt = staggered, math.MaxInt64
			}
			// GC returns only after it has swept, and it yields for each span. In a process that is
			// behind, that takes minutes, so the next collection must not wait for it.
			go runtime.GC()
		}
	}
}
