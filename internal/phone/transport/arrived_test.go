package transport

import (
	"bytes"
	"sync/atomic"
	"testing"

	"larchmere.example/blindlot/internal/testkit/simhost"
)

func TestARequestIsToldOfItsOwnBytesBelowTLS(t *testing.T) {
	simhost.Run(t, func(t *testing.T) {
		_, p, u := stock(t, nil, echo)
		var arrived [2]atomic.Int64
		for i, size := range []int{100_000, 100} {
			body := random(size)
			p.try(post(t.Context(), u, bytes.NewReader(body), Options{Arrived: func(n int) { arrived[i].Add(int64(n)) }})).want(t, body)
		}
		// The first bytes of a response may come before its request begins to wait for them.
		if first, second := arrived[0].Load(), arrived[1].Load(); first < 50_000 || first > 110_000 || second > 1000 {
			t.Errorf("they were told of %d and %d bytes", first, second)
		}
	})
}
