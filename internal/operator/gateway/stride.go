package gateway

import (
	"sync"
	"sync/atomic"

	"larchmere.example/blindlot/internal/server/datagram"
	"larchmere.example/blindlot/internal/server/link"
	"larchmere.example/blindlot/internal/server/pace"
	"larchmere.example/blindlot/internal/wire/timing"
)

// Nodes tick once in each stride of the grid. The step at which a node's chunks come would show its clock, and so its seat,
// and chunks that were late together would show that their answers share a node. So chunks leave only at the start of the
// gateway's own strides, and each answer waits long enough that its later chunks can come a step late and still leave in time.
// Shifting a node's ticks only shortens that wait. journal/strides.md has the measurements.

const (
	stride = tick(pace.Stride / pace.FineStep)
	// margin is the least wait of an answer's first paced chunk.
	margin = tick(pace.Step / pace.FineStep)
	// A tick of a node is in time if its margin ends as a stride starts. One step after that it is late, and two steps after it is early for the next stride.
	lateStep, earlyStep = stride / 3, 2 * stride / 3

	// Each late tick adds missCost to a node's misses, and each that is in time takes one off. Above maxMisses the node
	// is shifted earlier: after eight late ticks in a row, and soon if more than one in 80 is late.
	missCost  = 80
	maxMisses = 7 * missCost
	// A node is shifted later after so many early ticks in a row. It takes the longer run once any has been in time,
	// since its ticks may then be falling on both sides of a step.
	shortRun, longRun = 5, 256
)

// onStride returns when paced bytes may leave that have come in time for a step of the grid.
func (s *nodeStream) onStride(came departure) departure {
	if !came.paced || s.playout.isFast(came.at) {
		return came
	}
	l := s.loop
	past := (came.at + margin + l.strideOffset) % stride
	// A gateway that is behind cannot tell when the bytes came.
	if l.now <= came.at && s.link.invited.Load() && s.link.alignment.needsShift(s.shifts, came.at, past) {
		s.link.tickEarlier(l.b, past)
	}
	// The wait must not make a silence longer than phones expect. The relay knows when that silence began, and so learns nothing from its end.
	heartbeatDue := max(s.silentFrom, s.request.timedFrom) + ticks(timing.NodeHeartbeat)
	came.at = max(came.at, min(came.at+s.playout.wait(past), heartbeatDue))
	return came
}

// tickEarlier shifts the node's ticks, for the streams that are opened from now on.
func (l *nodeLink) tickEarlier(b *link.Batch, by tick) {
	l.SendFrame(b, datagram.FrameShift, 0, datagram.AppendShift(nil, (stride-by).duration()))
}

// A playout is the schedule on which one stream's paced chunks leave.
type playout struct {
	first, last tick // the steps for which the first and the latest paced bytes came
	gaps        tick // how many lie between those
	// usual is how far into a stride the first chunk's margin ended, once fixed is set.
	usual tick
	fixed bool
}

// isFast notes bytes that came for a step, and reports whether the stream's pace is shorter than a stride. Such a pace uses every step alike.
func (p *playout) isFast(step tick) bool {
	if p.first == 0 {
		p.first, p.last = step, step
	} else if step > p.last {
		p.last, p.gaps = step, p.gaps+1
	}
	return p.last-p.first+margin < p.gaps*stride
}

// wait returns how long a chunk waits whose margin ends so far into a stride. One that comes a step
// before or after the stream's usual time gets the stride that it would have had at that time.
func (p *playout) wait(past tick) tick {
	if !p.fixed {
		p.usual, p.fixed = past, true
	}
	late := (past-p.usual+stride+stride/2)%stride - stride/2
	return margin + (stride-p.usual)%stride - late
}

// An alignment follows the steps at which one node's paced chunks come. Every loop uses it.
type alignment struct {
	// shifts counts those that the node has been sent. Each holds only for later streams, since open
	// answers that changed their phase together would show that they share a seat.
	shifts atomic.Uint32

	mu      sync.Mutex
	counted tick // the latest step; each counts once
	misses  int
	early   int  // ticks in a row
	inTime  bool // some tick has been
}

// needsShift notes a chunk that came for a step so far into its stride, on a stream that was opened after so many shifts.
func (a *alignment) needsShift(shifts uint32, step, past tick) bool {
	a.mu.Lock()
	defer a.mu.Unlock()
	if step <= a.counted || shifts != a.shifts.Load() {
		return false
	}
	a.counted = step
	switch past {
	case lateStep:
		a.misses, a.early = a.misses+missCost, 0
	case earlyStep:
		a.misses, a.early = max(a.misses-missCost, 0), a.early+1 // No shift helps a node whose ticks are spread over the whole stride.
	default:
		a.misses, a.early, a.inTime = max(a.misses-1, 0), 0, true
	}
	run := shortRun
	if a.inTime {
		run = longRun
	}
	if a.misses <= maxMisses && a.early < run {
		return false
	}
	a.misses, a.early = 0, 0
	a.shifts.Add(1)
	return true
}
