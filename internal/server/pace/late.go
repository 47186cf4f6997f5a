package pace

import (
	"math/rand/v2"
	"slices"
	"sync/atomic"
	"time"

	"larchmere.example/blindlot/internal/server/link"
	"larchmere.example/blindlot/internal/wire/timing/servertiming"
)

const (
	// A round lasts for roundTime, and until it has had roundTicks. The wheel's lateness is the median of the worst ticks
	// of the last keptRounds, so one stall does not move it, however long.
	roundTime, roundTicks, keptRounds = time.Second, 16, 9
	// The reported lateness stays as it is until the measured one is changeFactor times more or less.
	changeFactor = 1.5
	// probeGap is the mean time between the ticks of a wheel that is late and has nothing else to call.
	probeGap = 50 * time.Millisecond
)

// A meter measures how late a wheel's ticks begin. Only the wheel's goroutine may use it, but for reported and timed.
type meter struct {
	reported atomic.Int64
	timed    atomic.Bool

	// cpu is the process's CPU time as it was at cpuAt.
	cpu   time.Duration
	cpuAt time.Time

	began time.Time
	ticks int
	worst time.Duration
	// rounds is a ring, whose oldest entry is at next.
	rounds [keptRounds]time.Duration
	next   int
}

// Late returns how late the worst tick of most seconds is, or zero if that is under servertiming.LeastLate.
// It leaves out the process's own work, which its users choose. What is left is time in which the machine did not run the process.
func (w *Wheel) Late() time.Duration { return time.Duration(w.late.reported.Load()) }

// Timed reports whether the wheel has had enough ticks for Late to be above zero.
func (w *Wheel) Timed() bool { return w.late.timed.Load() }

// note takes a tick that was due at a time. cpu may be nil.
func (l *meter) note(due, now time.Time, cpu func() time.Duration) {
	late := now.Sub(due)
	if cpu != nil && (late >= servertiming.LeastLate || now.Sub(l.cpuAt) >= Step) {
		used := cpu()
		late -= used - l.cpu
		l.cpu, l.cpuAt = used, now
	}
	if l.ticks++; l.ticks == 1 {
		l.began = now
	}
	if l.worst = max(l.worst, late); l.ticks < roundTicks || now.Sub(l.began) < roundTime {
		return
	}
	l.rounds[l.next], l.next = l.worst, (l.next+1)%keptRounds
	l.ticks, l.worst = 0, 0
	if l.next > keptRounds/2 {
		l.timed.Store(true)
	}

	rounds := l.rounds
	slices.Sort(rounds[:])
	median := rounds[keptRounds/2].Round(100 * time.Microsecond)
	is, was := float64(median), float64(l.reported.Load())
	switch least := float64(servertiming.LeastLate); {
	case is < least:
		l.reported.Store(0)
	case is > changeFactor*max(was, least), was > changeFactor*is:
		l.reported.Store(int64(median))
	}
}

// A probe is a tick that only measures. Without it a seat that rests would have no ticks, and could not tell when its machine had recovered.
type probe struct{}

func (probe) Tick(*link.Batch, time.Time, time.Time) {}

// probeIfLate needs the wheel's lock. A wheel that is on time gets no probes, so a sound node that is idle never wakes for them.
func (w *Wheel) probeIfLate() {
	if len(w.slots) == 0 && w.Late() >= servertiming.SlowLate {
		at := Grid{Every: Step}.next(time.Now().Add(1 + rand.N(2*probeGap)))
		w.slots = append(w.slots, slot{at: at, tickers: append(w.takeSpare(), probe{})})
	}
}
