package gateway

import (
	"sync"
	"sync/atomic"

	"larchmere.example/blindlot/internal/server/datagram"
	"larchmere.example/blindlot/internal/server/pace"
)

// Nodes tick once in each stride of the grid. The step at which a node's chunks come would show its clock, and so its seat.
// So the gateway holds them until the start of its own next stride, and tells a node whose chunks keep waiting to shift its ticks.
// Only a chunk that has missed the stride for which it was announced leaves in between. journal/strides.md has the measurements.

const (
	stride = tick(pace.Stride / pace.FineStep)
	// A node is told to shift once its chunks have come at the same wrong step so many times in a row.
	shiftAfter = 5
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
	past    tick // how far into their strides the latest steps lay
	run     int  // how many in a row did
}

// needsShift notes a chunk that came for a step so far into its stride, on a stream that was opened after so many shifts.
func (a *alignment) needsShift(shifts uint32, step, past tick) bool {
	a.mu.Lock()
	defer a.mu.Unlock()
	if step <= a.counted || shifts != a.shifts.Load() {
		return false
	}
	if past != a.past {
		a.run = 0
	}
	a.counted, a.past, a.run = step, past, a.run+1
	if past == 0 || a.run < shiftAfter {
		return false
	}
	a.run = 0
	a.shifts.Add(1)
	return true
}
