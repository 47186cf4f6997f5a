package gateway

import (
	"context"
	"math"
	"sync"
	"sync/atomic"
	"time"

	"larchmere.example/blindlot/internal/server/economy"
	"larchmere.example/blindlot/internal/server/pace"
)

// A tick is an instant of the fine grid, counted from the gateway's start. No instant is 0.
type tick int64

const never tick = math.MaxInt64

func ticks(d time.Duration) tick { return tick(d / pace.FineStep) }

func (t tick) duration() time.Duration { return time.Duration(t) * pace.FineStep }

// A clock gives every loop its ticks, from one timer. It sleeps through the ticks that no loop has asked for.
type clock struct {
	origin time.Time
	timer  pace.Timer
	loops  []*loop
	// grid is the tick of the pace's grid that has been asked for, or 0. If the gateway is behind, that tick
	// is overdue, and a chunk that is read late does not wait a whole step more.
	grid atomic.Int64
	// collectFirst says that a piece has come over a link, and may have overtaken a datagram that waits in the socket.
	collectFirst atomic.Bool

	mu    sync.Mutex // also held to change a loop's due
	alarm tick       // what the timer is set to, or 0 while the clock is awake
}

func newClock(timer pace.Timer) *clock {
	now := time.Now()
	if timer == nil {
		timer = runtimeTimer{time.NewTimer(0)}
	}
	return &clock{origin: now.Add(-time.Duration(now.UnixNano())%pace.FineStep - pace.FineStep), timer: timer}
}

type runtimeTimer struct{ *time.Timer }

func (t runtimeTimer) Set(at time.Time) { t.Reset(time.Until(at)) }
func (t runtimeTimer) Wait()            { <-t.C }

// in returns the first tick that is at least d away.
func (c *clock) in(d time.Duration) tick { return ticks(time.Since(c.origin) + d + pace.FineStep - 1) }

// onGrid returns the first tick of the pace's grid that is not before from. The wall clock sets that grid, so that it follows
// the nodes'. All waits are on the monotonic clock, so a step of the wall clock stalls nothing.
func (c *clock) onGrid(from tick) tick {
	step := ticks(pace.Step)
	return from + (step-(from+c.strideOffset())%step)%step
}

// strideOffset returns how far into a stride of the pace's grid the tick 0 lies.
func (c *clock) strideOffset() tick {
	now := time.Now()
	origin := time.Duration(now.UnixNano()) - now.Sub(c.origin)
	return ticks(origin-pace.GatewayLag+pace.FineStep/2) % stride
}

// nextGrid returns the grid's next tick, for which the caller must then wake a loop. A tick that nobody has asked for yet comes after done.
func (c *clock) nextGrid(done tick) tick {
	for {
		if at := c.grid.Load(); at != 0 {
			return tick(at)
		}
		c.grid.CompareAndSwap(0, int64(c.onGrid(max(done+1, c.in(0)))))
	}
}

// wake gives a loop a tick no later than at. The loop must ask again after each tick.
func (c *clock) wake(l *loop, at tick) {
	if tick(l.due.Load()) <= at {
		return
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	l.due.Store(min(l.due.Load(), int64(at)))
	if at < c.alarm {
		c.setAlarm(at)
	}
}

// setAlarm needs c.mu.
func (c *clock) setAlarm(at tick) {
	const century = 100 * 365 * 24 * time.Hour
	c.alarm = at
	c.timer.Set(c.origin.Add(min(at, ticks(century)).duration()))
}

// run ticks until ctx ends. collect posts the datagrams that have come.
func (c *clock) run(ctx context.Context, collect func()) {
	context.AfterFunc(ctx, func() {
		c.mu.Lock()
		defer c.mu.Unlock()
		c.setAlarm(1)
	})
	var due []*loop
	for c.sleep(ctx) {
		economy.GiveWay() // What came before the instant, and has not been read yet, joins this tick.
		now, grid := ticks(time.Since(c.origin)), tick(c.grid.Load())
		paced := grid != 0 && grid <= now
		collected := c.collectFirst.Swap(false) || paced
		if collected {
			collect()
		}
		if paced {
			c.grid.Store(0)
		}
		due = c.takeDue(due[:0], now)
		for i, l := range due {
			l.in.ring(now, paced)
			if i == len(due)-1 || economy.InUse() == 1 {
				l.attend()
			} else {
				l.attendElsewhere()
			}
		}
		if !collected && grid != 0 && grid-now < ticks(pace.GatewayLag) {
			collect() // The nodes have ticked, so this shortens the grid's own tick.
		}
	}
}

// sleep waits for the earliest tick that is wanted, and reports false once ctx has ended.
func (c *clock) sleep(ctx context.Context) bool {
	c.mu.Lock()
	at := never
	if grid := tick(c.grid.Load()); grid != 0 {
		at = grid
	}
	for _, l := range c.loops {
		at = min(at, tick(l.due.Load()))
	}
	c.setAlarm(at)
	c.mu.Unlock()
	if ctx.Err() != nil {
		return false
	}
	c.timer.Wait()
	return true
}

func (c *clock) takeDue(due []*loop, now tick) []*loop {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.alarm = 0
	for _, l := range c.loops {
		if tick(l.due.Load()) <= now {
			l.due.Store(int64(never))
			due = append(due, l)
		}
	}
	return due
}
