// Package collector makes a server's garbage collections rare, for a bounded amount of memory.
//
// A collection takes time in proportion to the stacks and pointers that it must scan, and requests
// wait meanwhile. So the garbage that may gather follows that amount, and not the live heap:
// thousands of links earn a server more room, and the bytes of large uploads earn it none.
// journal/collector.md has the measurements.
package collector

import (
	"context"
	"os"
	"runtime"
	"runtime/debug"
	"runtime/metrics"

	"github.com/KimMachineGun/automemlimit/memlimit"
)

const (
	// garbagePerScanned is how many bytes of garbage may gather for each byte that a collection scans.
	garbagePerScanned = 16
	// That garbage stays under maxGarbage, and under 1/memoryShare of the machine's or the container's memory.
	maxGarbage  = 512 << 20
	memoryShare = 16

	leanGarbage, leanPercent = 40 << 20, 20

	// The runtime's defaults: garbage may grow to the size of the live heap, or of minHeap.
	defaultPercent = 100
	minHeap        = 4 << 20
)

// Tune sets the collector's pace after each collection, until ctx ends. It does nothing if GOGC is set.
// The setting is the whole process's, so it suits one that runs a single role.
func Tune(ctx context.Context) {
	if os.Getenv("GOGC") != "" {
		return
	}
	memory, err := memlimit.ApplyFallback(memlimit.FromCgroup, memlimit.FromSystem)()
	if err != nil {
		return // With no known bound, the runtime's default is the safe one.
	}
	bound := min(memory/memoryShare, maxGarbage)
	adjust(ctx, func(live, scanned uint64) int { return percent(live, scanned, bound) })
}

// TuneForMemory is Tune for a server that no question waits for, and whose memory is mostly idle connections.
// It lets leanGarbage gather, or a fifth of the live memory if that is more.
func TuneForMemory(ctx context.Context) {
	if os.Getenv("GOGC") == "" {
		adjust(ctx, func(live, _ uint64) int { return max(leanPercent, int(100*leanGarbage/max(live, minHeap))) })
	}
}

// A policy returns the value for GOGC.
type policy func(live, scanned uint64) int

func adjust(ctx context.Context, p policy) {
	if ctx.Err() != nil {
		debug.SetGCPercent(defaultPercent)
		return
	}
	s := []metrics.Sample{{Name: "/gc/heap/live:bytes"}, {Name: "/gc/scan/total:bytes"}, {Name: "/gc/scan/stack:bytes"}, {Name: "/gc/scan/globals:bytes"}}
	metrics.Read(s)
	live, scanned := s[0].Value.Uint64()+s[2].Value.Uint64()+s[3].Value.Uint64(), s[1].Value.Uint64()
	debug.SetGCPercent(p(live, scanned))
	// The next collection finds this object unreachable.
	runtime.AddCleanup(new(*byte), func(p policy) { adjust(ctx, p) }, p)
}

// percent returns the value for GOGC. The runtime counts stacks and globals as live.
func percent(live, scanned, bound uint64) int {
	garbage := min(garbagePerScanned*scanned, bound)
	return max(defaultPercent, int(100*garbage/max(live, minHeap)))
}
