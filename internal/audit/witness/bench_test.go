package witness

import (
	"net/http"
	"sync"
	"testing"
	"time"
)

// BenchmarkQuorum times a new checkpoint's way to five cosignatures, on loopback and one disk.
func BenchmarkQuorum(b *testing.B) {
	c := newCluster(b)
	c.want(7, c.Log, everyone...)
	var toQuorum time.Duration
	for b.Loop() {
		old := c.Log.Size()
		body, start := addRequest(grow(c.Log, 1), old), time.Now()
		times := make(chan time.Duration, len(everyone))
		var asking sync.WaitGroup
		for _, i := range everyone {
			asking.Go(func() {
				if status, reply := c.post(i, body); status != http.StatusOK {
					b.Error(reply)
				}
				times <- time.Since(start)
			})
		}
		asking.Wait()
		for range 4 {
			<-times
		}
		toQuorum += <-times
	}
	b.ReportMetric(toQuorum.Seconds()*1000/float64(b.N), "ms/quorum")
}
