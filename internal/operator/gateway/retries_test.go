package gateway

import (
	"context"
	"testing"
	"testing/synctest"
	"time"
)

func TestOnlyTheRetriesThatNobodyNeedsWaitForTheirHost(t *testing.T) {
	wanted := func(to *seat) {
		to.listed.Store(true)
		to.hasten()
	}
	for name, c := range map[string]struct {
		prepare      func(*seat)
		moves, waits bool
	}{
		"any seat":                        {func(*seat) {}, false, true},
		"wanted and not listed":           {(*seat).hasten, false, true},
		"wanted, in a line that moves":    {wanted, true, true},
		"wanted, in a line that does not": {wanted, false, false},
		"lost just now":                   {func(to *seat) { to.lost.Store(new(time.Now())) }, false, false},
		"on another host":                 {func(to *seat) { to.addr = "other:1" }, false, false},
	} {
		synctest.Test(t, func(t *testing.T) {
			var r retries
			var ends []func(bool)
			for range maxRetries {
				ends = append(ends, r.turn(t.Context(), &seat{addr: "host:1"}))
			}
			ends[0](c.moves)
			ends[0] = r.turn(t.Context(), &seat{addr: "host:1"})

			to := &seat{addr: "host:2", wanted: make(chan struct{}, 1)}
			c.prepare(to)
			ctx, cancel := context.WithTimeout(t.Context(), time.Second)
			defer cancel()
			if r.turn(ctx, to)(false); (ctx.Err() != nil) != c.waits {
				t.Errorf("%s: it waits is %v", name, !c.waits)
			}
			for _, end := range ends {
				end(false)
			}
			if len(r.lines) > 0 {
				t.Errorf("%s: %d lines are left with no dial", name, len(r.lines))
			}
		})
	}
}
