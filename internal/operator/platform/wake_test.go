package platform

import (
	"context"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"
)

func TestAPlatformLooksAtTheLogAtOnceWhenItsMachineWakes(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var hours, logHours, looks atomic.Int64
		ahead := func(by *atomic.Int64) time.Time { return time.Now().Add(time.Duration(by.Load()) * time.Hour) }
		go refreshOnWaking(t.Context(), func() time.Time { return ahead(&hours) }, func(context.Context) time.Time {
			looks.Add(1)
			return ahead(&logHours)
		})
		want := func(when string, after time.Duration, n int64) {
			time.Sleep(after)
			if got := looks.Swap(0); got != n {
				t.Errorf("%s, it looked %d times, want %d", when, got, n)
			}
		}
		want("while awake", time.Minute+time.Millisecond, 0)
		logHours.Add(1)
		hours.Add(1)
		want("after an hour's sleep", time.Second, 1)
		hours.Add(1)
		want("after its clock was set wrong", time.Hour, wakeTries)
	})
}
