package gateway

import (
	"sync"
	"sync/atomic"

	"larchmere.example/blindlot/internal/server/datagram"
	"larchmere.example/blindlot/internal/server/pace"
)

// Nodes tick once in each stride of the grid. The step at which a node's chunks come would show its clock, and so its seat.
// So the gateway holds them until the start of its own next stride. Only a chunk that has missed the stride for which it was
// announced leaves in between. A relay sees each miss, and cannot see a hold. So the gateway has a node tick earlier after
// a few misses, and later only once that would cause none. journal/strides.md has the measurements.

const (
	stride = tick(pace.Stride / pace.FineStep)
	// A tick of a node that comes for a stride's second step is late, and one that comes for its third is early for the next.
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
	if !came.paced {
		return came
	}
	gap := came.at - s.pacedAt
	if s.pacedAt = came.at; 0 < gap && gap < stride {
		return came // A pace that is shorter than a stride uses every step alike.
	}
	l := s.loop
	past := (came.at + l.strideOffset) % stride
	// A gateway that is behind cannot tell when the bytes came.
	if l.now <= came.at && s.link.invited.Load() && s.link.alignment.needsShift(s.shifts, came.at, past) {
		s.link.SendFrame(l.b, datagram.FrameShift, 0, datagram.AppendShift(l.spare(), (stride-past).duration()))
	}
	if start := came.at - past; past > 0 && (s.announced == 0 || s.announced > start+stride/2) {
		came.at = start + stride
	}
	return came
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
