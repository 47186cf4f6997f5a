package drill

import (
	"bufio"
	"context"
	"fmt"
	"io"
	"net/http"
	"slices"
	"sync"
	"time"

	"larchmere.example/blindlot/drill/rig"
	"larchmere.example/blindlot/drill/workload"
)

// meter returns the function that samples this host's roles.
//
// Servers let garbage pile up to save CPU, so their resident memory grows even when they hold
// nothing more. If a pass row is about live memory, each is made to collect before it is sampled,
// and the free part of its heap is left out. That costs CPU, so other runs do without. Nodes have
// no such interface, and count in full.
func (h *host) meter(ctx context.Context) func() map[string]rig.Usage {
	if !slices.ContainsFunc(h.plan.Pass, func(r workload.Row) bool { return r.Metric == workload.MemoryRatio }) {
		return h.rig.Usage
	}
	machines := h.machines()
	free := make([]int64, len(machines))
	return func() map[string]rig.Usage {
		ctx, cancel := context.WithTimeout(ctx, 800*time.Millisecond)
		defer cancel()
		baseline := slices.ContainsFunc(h.plan.Pass, func(r workload.Row) bool { return r.BaselineS.Contains(h.clock.now()) })
		var asking sync.WaitGroup
		for i, m := range machines {
			asking.Go(func() { free[i] = askFreeHeap(ctx, peer(m.AdminAddr()), free[i], baseline) })
		}
		asking.Wait()
		usage := h.rig.Usage()
		for i, m := range machines {
			u := usage[string(m.Role)]
			u.Memory = max(u.Memory-free[i], 0)
			usage[string(m.Role)] = u
		}
		return usage
	}
}

// askFreeHeap returns a server's free heap. One that does not answer may have filled it meanwhile, so
// the doubt goes against the run: its last figure stands in a baseline, and elsewhere nothing is free.
func askFreeHeap(ctx context.Context, server peer, last int64, baseline bool) (free int64) {
	err := server.call(ctx, http.MethodGet, "/debug/pprof/heap?gc=1&debug=1", func(r io.Reader) (err error) {
		free, err = freeHeap(r)
		return err
	})
	switch {
	case err == nil:
		return free
	case baseline:
		return last
	}
	return 0
}

// freeHeap reads, from a heap profile in text, the bytes that are resident but hold no object.
func freeHeap(profile io.Reader) (int64, error) {
	stats := map[string]int64{}
	lines := bufio.NewScanner(profile)
	for lines.Scan() {
		var name string
		var bytes int64
		if _, err := fmt.Sscanf(lines.Text(), "# %s = %d", &name, &bytes); err == nil {
			stats[name] = bytes
		}
	}
	return stats["HeapSys"] - stats["HeapReleased"] - stats["HeapAlloc"], lines.Err()
}
