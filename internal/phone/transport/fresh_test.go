package transport

import (
	"testing"

	"larchmere.example/blindlot/internal/testkit/simhost"
)

func TestAFreshRequestClosesTheIdleConnectionsToEveryServer(t *testing.T) {
	simhost.Run(t, func(t *testing.T) {
		_, p, first := stock(t, nil, echo)
		_, _, second := stock(t, nil, echo)
		p.try(get(t.Context(), first, Options{})).want(t, nil)
		if !p.Connected(first) {
			t.Fatal("no connection was kept")
		}
		p.try(get(t.Context(), second, Options{Fresh: true})).want(t, nil)
		if p.Connected(first) {
			t.Error("a connection that is in doubt is still kept")
		}
	})
}

func TestOnlyTheNewestIdleConnectionsAreKept(t *testing.T) {
	simhost.Run(t, func(t *testing.T) {
		_, p, oldest := stock(t, nil, echo)
		p.try(get(t.Context(), oldest, Options{})).want(t, nil)
		newest := oldest
		for range maxIdle + 1 {
			_, _, newest = stock(t, nil, echo)
			p.try(get(t.Context(), newest, Options{})).want(t, nil)
		}
		if p.Connected(oldest) || !p.Connected(newest) {
			t.Error("the oldest connection is kept, or the newest is not")
		}
		p.try(get(t.Context(), oldest, Options{})).want(t, nil)
	})
}
