package log

import (
	"sync/atomic"
	"time"
)

const (
	tick = 50 * time.Millisecond
	// slowestTick keeps a slow leader's heartbeats within a prompt follower's patience.
	slowestTick = 5 * tick
	// paceMemory is the number of prompt ticks in which a longer period shrinks by 1/e.
	paceMemory = 100
)

// A pace is the period of a replica's clock, which all its time-outs are counted in.
// It lengthens while the replica's own disk or processor keeps ticks waiting.
// Otherwise replicas that each need longer to vote than a candidate waits would
// never elect anyone. The zero pace is that of a prompt replica.
type pace struct{ extra atomic.Int64 }

func (p *pace) period() time.Duration { return tick + time.Duration(p.extra.Load()) }

// stretch returns a time-out, which is given for a prompt replica, at this pace.
func (p *pace) stretch(d time.Duration) time.Duration { return d / tick * p.period() }

// observe takes how long a tick waited. One pause, however long, only doubles the period.
func (p *pace) observe(late time.Duration) {
	period := p.period()
	if late > 2*period {
		period = min(2*period, slowestTick)
	} else {
		period = max(period-period/paceMemory, tick)
	}
	p.extra.Store(int64(period - tick))
}
