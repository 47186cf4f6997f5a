package hop

import (
	"net"
	"testing"
	"testing/synctest"
	"time"

	"larchmere.example/blindlot/internal/server/link"
	"larchmere.example/blindlot/internal/wire/problem"
)

type sink struct{}

func (sink) Data(*link.Batch, []byte, bool)     {}
func (sink) Drained(*link.Batch)                {}
func (sink) Closed(*link.Batch, *problem.Error) {}

func TestASlowUploadEndsAndATrickleIsDropped(t *testing.T) {
	const gap, pieces = 5 * time.Second, 100
	for perSecond, whole := range map[int]bool{1: false, 1 << 10: false, 3 << 10: true} {
		synctest.Test(t, func(t *testing.T) {
			phone, server := net.Pipe()
			go func() {
				defer phone.Close()
				for range pieces {
					phone.Write(make([]byte, perSecond*int(gap/time.Second)))
					time.Sleep(gap)
				}
			}()
			u, began := Upload{Body: server, To: sink{}, SetDeadline: server.SetReadDeadline}, time.Now()
			var last bool
			var failure *problem.Error
			for !last && failure == nil {
				last, failure = u.Next(nil)
			}
			if took := time.Since(began); last != whole || (!whole && took > 3*uploadGrace) {
				t.Errorf("at %d bytes a second: %v after %v", perSecond, failure, took)
			}
			server.Close()
			time.Sleep(gap * pieces)
		})
	}
}
