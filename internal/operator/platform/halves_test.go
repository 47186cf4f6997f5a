package platform

import (
	"context"
	"testing"
	"testing/synctest"
	"time"
)

func TestAStandbyIsGivenUpOnlyIfTheLastNodeGoesOnNeedingItsServers(t *testing.T) {
	for neededFor, getsRoom := range map[time.Duration]bool{0: true, yieldGrace / 2: true, time.Hour: false} {
		synctest.Test(t, func(t *testing.T) {
			ctx, cancel := context.WithTimeout(t.Context(), time.Hour)
			defer cancel()
			b, began := &standby{yielded: 0b10, wanted: make(chan struct{})}, time.Now()
			got := b.await(ctx, func() bool { return time.Since(began) > neededFor+time.Minute }, func() bool { return time.Since(began) < neededFor })
			if took := time.Since(began); got != getsRoom || !got && took > 2*yieldGrace {
				t.Errorf("with servers that are needed for %v, it had room: %t, after %v", neededFor, got, took)
			}
		})
	}
}
