package node

import (
	"errors"
	"testing"
	"testing/synctest"
	"time"

	"larchmere.example/blindlot/internal/wire/problem"
)

func TestUploadsThatTrickleGiveWayWhenMemoryIsShort(t *testing.T) {
	const size = 1 << 20
	for step, want := range map[int]error{1: nil, size / 8: problem.Busy} {
		synctest.Test(t, func(t *testing.T) {
			n := newNode("", silent)
			n.memory.limit = 4 * size
			var slow []*gateway
			var rests [][]byte
			for range 3 {
				g, request := open(n), sealed(n, size-100)
				g.Data(nil, request[:size/8], false)
				g.Data(nil, request[size/8:size/4], false) // the node now knows the size, and sets it aside
				slow, rests = append(slow, g), append(rests, request[size/4:])
			}
			for range 4 {
				time.Sleep(3 * time.Second)
				for i, g := range slow {
					g.Data(nil, rests[i][:step], false)
					rests[i] = rests[i][step:]
				}
			}
			if err := <-ask(n, sealed(n, size-100)).ended; !errors.Is(err, want) {
				t.Errorf("beside uploads of %d bytes in 3 s, a photo got %v", step, err)
			}
			synctest.Wait()
			putOut := 0
			for i, g := range slow {
				g.Data(nil, rests[i], true)
				if errors.Is(<-g.ended, problem.Busy) {
					putOut++
				}
			}
			time.Sleep(time.Minute) // for the answers, and the node's wheel, to end
			if putOut > 1 || (putOut == 1) != (want == nil) || n.memory.used.Load() != 0 || n.arrivals.order.Len() != 0 {
				t.Errorf("%d were put out, and %d bytes and %d arrivals are left", putOut, n.memory.used.Load(), n.arrivals.order.Len())
			}
		})
	}
}
