package relay

import (
	"slices"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"larchmere.example/blindlot/internal/server/hop"
	"larchmere.example/blindlot/internal/server/link"
	"larchmere.example/blindlot/internal/wire/outer"
	"larchmere.example/blindlot/internal/wire/problem"
)

// pieces records the sizes that it is given, with a last one as negative.
type pieces struct {
	link.Receiver
	mu    sync.Mutex
	sizes []int
}

func (p *pieces) Data(_ *link.Batch, data []byte, last bool) {
	p.mu.Lock()
	defer p.mu.Unlock()
	if last {
		p.sizes = append(p.sizes, -len(data))
	} else {
		p.sizes = append(p.sizes, len(data))
	}
}

func (*pieces) Closed(*link.Batch, *problem.Error) {}

func TestARequestGoesOnInLargePieces(t *testing.T) {
	packets := func(to link.Receiver, n int) {
		for range n {
			to.Data(nil, make([]byte, 1024), false)
		}
	}
	for name, c := range map[string]struct {
		size int64
		send func(link.Receiver)
		want []int
	}{
		"text":           {4000, func(to link.Receiver) { packets(to, 3); to.Data(nil, make([]byte, 928), true) }, []int{-4000}},
		"a photo":        {68 << 10, func(to link.Receiver) { packets(to, 68); to.Data(nil, nil, true) }, []int{33 << 10, 33 << 10, -2 << 10}},
		"a pause":        {4000, func(to link.Receiver) { packets(to, 2) }, []int{2048}},
		"a phone gone":   {4000, func(to link.Receiver) { packets(to, 2); to.Closed(nil, hop.ErrGone) }, nil},
		"unknown length": {-1, func(to link.Receiver) { packets(to, 2) }, []int{1024, 1024}},
	} {
		synctest.Test(t, func(t *testing.T) {
			got := new(pieces)
			c.send(gathered(func(link.Stream, outer.Mode, int64) link.Receiver { return got })(nil, outer.Chunked, c.size))
			time.Sleep(gatherTime)
			synctest.Wait()
			if !slices.Equal(got.sizes, c.want) {
				t.Errorf("%s: the gateway got %v, want %v", name, got.sizes, c.want)
			}
		})
	}
}
