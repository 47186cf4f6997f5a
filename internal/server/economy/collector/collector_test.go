package collector

import (
	"runtime"
	"runtime/debug"
	"runtime/metrics"
	"testing"
)

func TestGarbageFollowsWhatIsScannedUpToABound(t *testing.T) {
	const mb = 1 << 20
	for _, c := range []struct {
		what                 string
		live, scanned, bound uint64
		want                 int
	}{
		{"a small server", 2 * mb, mb, maxGarbage, 400},
		{"many links", 64 * mb, 16 * mb, maxGarbage, 400},
		{"very many", 256 * mb, 200 * mb, maxGarbage, 200},
		{"many links in a small container", 64 * mb, 16 * mb, 16 * mb, 100},
		{"large uploads", 300 * mb, 4 * mb, maxGarbage, 100},
	} {
		if got := percent(c.live, c.scanned, c.bound); got != c.want {
			t.Errorf("%s: GOGC is %d, want %d", c.what, got, c.want)
		}
	}
}

func TestThePaceIsSetAgainAfterEachCollection(t *testing.T) {
	pointers := make([]*int, 1<<20)
	defer runtime.KeepAlive(pointers)
	adjust(t.Context(), func(live, scanned uint64) int { return percent(live, scanned, maxGarbage) })
	setting := []metrics.Sample{{Name: "/gc/gogc:percent"}}
	for range 3 {
		debug.SetGCPercent(defaultPercent)
		for metrics.Read(setting); setting[0].Value.Uint64() == defaultPercent; metrics.Read(setting) {
			runtime.GC() // The test times out if no collection ever changes the setting.
		}
	}
}
