package node

import (
	"slices"
	"time"

	"larchmere.example/blindlot/internal/wire/envelope"
	"larchmere.example/blindlot/internal/wire/launch"
	"larchmere.example/blindlot/internal/wire/timing/servertiming"
)

// handOverGrace lets in the questions whose tokens gateways were spending when they heard that the node is stopping.
const handOverGrace = 50 * time.Millisecond

// HandOver has a stopping node give up its address without waiting for its answers, since the seat's next node is ready.
// It finishes them with its own engine.
func (n *Node) HandOver() { n.handOver.set() }

// Yield has the engine stop using some of its servers, so that the seat's next node can load on their devices.
func (n *Node) Yield(servers launch.Servers) {
	if r, ok := n.engine.(Replicated); ok {
		r.Yield(servers)
	}
}

// leaveSeat makes the node refuse new questions for good, and tells gateways to look for the seat's next node.
func (n *Node) leaveSeat() {
	n.left.set()
	n.gateways.Announce()
}

// claimParts tells gateways which parts a node that has left its seat still waits for, since they would go to the seat's next node.
func (n *Node) claimParts() {
	if n.left.isSet() {
		n.gateways.Announce()
	}
}

// recentHandles returns, end to end, the handles of the questions that the seat's next node must leave to this one.
func (n *Node) recentHandles() (handles []byte) {
	for _, h := range n.answers.Handles(time.Now().Add(-servertiming.LateReaderWait), launch.MaxHandles) {
		handles = append(handles, h[:]...)
	}
	return handles
}

// SetHandles takes the Health.Handles of the seat's former node. This node starts none of those questions, so that none runs twice.
func (n *Node) SetHandles(handles []byte) {
	if len(handles) == 0 {
		n.former.Store(nil)
	} else {
		n.former.Store(&handles)
	}
}

func (n *Node) formerHolds(h envelope.Handle) bool {
	if handles := n.former.Load(); handles != nil {
		for held := range slices.Chunk(*handles, len(h)) {
			if string(held) == string(h[:]) {
				return true
			}
		}
	}
	return false
}
