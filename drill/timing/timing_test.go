package timing

import (
	"context"
	"errors"
	"slices"
	"testing"
	"time"

	"larchmere.example/blindlot/internal/testkit/alarm"
)

var sleeps = map[string]func(context.Context, time.Time) error{"runtime": Sleep, "exact": alarm.Until}

func TestSleepsAreNeverShortUnlessCancelled(t *testing.T) {
	for name, sleep := range sleeps {
		for _, d := range []time.Duration{-time.Second, time.Nanosecond, 300 * time.Microsecond} {
			until := time.Now().Add(d)
			if err := sleep(t.Context(), until); err != nil || time.Now().Before(until) {
				t.Errorf("%s for %v ended early: %v", name, d, err)
			}
		}
		ctx, cancel := context.WithTimeout(t.Context(), time.Millisecond)
		if err := sleep(ctx, time.Now().Add(time.Hour)); !errors.Is(err, context.DeadlineExceeded) {
			t.Errorf("%s: %v", name, err)
		}
		cancel()
	}
}

func BenchmarkLateness(b *testing.B) {
	for name, sleep := range sleeps {
		b.Run(name, func(b *testing.B) {
			var late []time.Duration
			for b.Loop() {
				until := time.Now().Add(time.Duration(30+len(late)*37%2000) * time.Microsecond)
				sleep(b.Context(), until)
				late = append(late, time.Since(until))
			}
			slices.Sort(late)
			b.ReportMetric(float64(late[len(late)/2].Microseconds()), "p50-µs")
			b.ReportMetric(float64(late[len(late)*99/100].Microseconds()), "p99-µs")
		})
	}
}
