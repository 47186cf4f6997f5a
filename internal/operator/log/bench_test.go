package log

import (
	"bytes"
	"flag"
	"fmt"
	"runtime"
	"slices"
	"testing"
	"time"
)

func milliseconds(d time.Duration) float64 { return d.Seconds() * 1000 }

// BenchmarkAppend times a 2 KB manifest from Append to its acknowledgement.
func BenchmarkAppend(b *testing.B) {
	for _, setting := range []struct{ stateKB, hung int }{{20, 0}, {20, 2}, {1000, 0}} {
		b.Run(fmt.Sprintf("state=%dKB/hung-witnesses=%d", setting.stateKB, setting.hung), func(b *testing.B) {
			c := newCluster(b)
			for _, w := range c.witnesses[:setting.hung] {
				w.set(hang)
			}
			c.start(0, 1, 2)
			term, _ := c.lead()
			var waits []time.Duration
			for i := 0; b.Loop(); i++ {
				state, start := bytes.Repeat([]byte{byte(i)}, setting.stateKB*1000), time.Now()
				ok(b, term.Append(b.Context(), [][]byte{state[:2000]}, state))
				waits = append(waits, time.Since(start))
			}
			slices.Sort(waits)
			b.ReportMetric(milliseconds(waits[len(waits)/2]), "p50-ms")
			b.ReportMetric(milliseconds(waits[len(waits)*99/100]), "p99-ms")
		})
	}
}

var logEntries = flag.Uint64("entries", 50_000, "the size of BenchmarkLongLog's log")

// BenchmarkLongLog fills a log with 2 KB entries. It then times a follower's
// restart and its refill from an empty disk, each until it is ready.
func BenchmarkLongLog(b *testing.B) {
	c := newCluster(b)
	c.start(0, 1, 2)
	term, leader := c.lead()
	for ; term.Size() < *logEntries; term, leader = c.lead() {
		term.Append(b.Context(), slices.Repeat([][]byte{fmt.Appendf(nil, "%2000d", term.Size())}, MaxEntries-1), nil)
	}
	follower := (leader + 1) % 3
	comeBack := func(prepare func()) time.Duration {
		c.stop(follower)
		prepare()
		start := time.Now()
		for c.start(follower); ; time.Sleep(2 * time.Millisecond) {
			if s := c.status(follower); s.Problem == "" && s.Cosigned == term.Size() {
				return time.Since(start)
			}
		}
	}
	var restart, refill time.Duration
	for b.Loop() {
		restart += comeBack(func() {})
		refill += comeBack(func() { c.wipe(follower) })
	}
	var memory runtime.MemStats
	runtime.GC()
	runtime.ReadMemStats(&memory)
	b.ReportMetric(milliseconds(restart)/float64(b.N), "restart-ms")
	b.ReportMetric(milliseconds(refill)/float64(b.N), "refill-ms")
	b.ReportMetric(float64(memory.HeapAlloc)/3/1e6, "heap-MB/replica")
}
