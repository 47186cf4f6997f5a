package front

import (
	"time"

	"larchmere.example/blindlot/internal/relay/quic"
	"larchmere.example/blindlot/internal/server/link"
)

// A Timer is a [time.Timer], or the like on a QUIC loop. The results of its methods mean nothing.
type Timer interface {
	Reset(time.Duration) bool
	Stop() bool
}

// AfterFunc is [time.AfterFunc] for the receiver of phone's request. It and its timer are only for f, and for that receiver's Data and Closed.
// Over QUIC the timer is the loop's, since setting one of Go's may wake a thread, and its firing starts a goroutine.
func AfterFunc(phone link.Stream, d time.Duration, f func()) Timer {
	if s, onLoop := phone.(*stream); onLoop {
		return (&loopTimer{endpoint: s.loop.Endpoint()}).start(d, f)
	}
	return time.AfterFunc(d, f)
}

func (*conn) afterFunc(d time.Duration, f func()) Timer     { return time.AfterFunc(d, f) }
func (s *stream) afterFunc(d time.Duration, f func()) Timer { return s.beats.start(d, f) }

type loopTimer struct {
	timer    quic.Timer
	endpoint *quic.Endpoint
}

func (t *loopTimer) start(d time.Duration, f func()) Timer {
	t.timer.Fire = f
	t.Reset(d)
	return t
}

func (t *loopTimer) Reset(d time.Duration) bool {
	t.endpoint.SetTimer(&t.timer, t.endpoint.Now().Add(d))
	return true
}

func (t *loopTimer) Stop() bool {
	t.endpoint.StopTimer(&t.timer)
	return true
}
