package question

import (
	"math/bits"
	"time"
)

// historyState is about the start of the body that the seat's node has kept from the chat's last turn.
// An envelope names it as parts, and those are sent only if the node says that it lacks one.
type historyState struct {
	sizes []int // of those parts, or nil
	// missed says that the node has said so of the present envelope. Bit n-1 of owed is set while part n must be sent.
	missed bool
	owed   uint
	// uploadUntil is how long failed uploads are tried again, once one has failed.
	uploadUntil time.Time
}

// Divided reports that the body is divided anew, as when the seat has another node than the one that kept the history.
// history is as in Seating. partSize, if it is not zero, is that of a stretch of the body which takes the place of any part so far.
func (m *Machine) Divided(history []int, partSize int) {
	m.seat.history = historyState{sizes: history}
	m.drop(func(r *request) bool { return r.need == Part && (r.history > 0 || partSize > 0) })
	if partSize > 0 {
		m.call.PartSize, m.seat.part = partSize, partState{}
	}
}

// leavesOutHistory reports whether an envelope counts on the node's copy. None does once uploads have kept failing.
func (m *Machine) leavesOutHistory() bool {
	return m.seat.history.sizes != nil && m.seat.part.failures <= maxPartFailures
}

// CountsOnHistory reports whether the question has had no reason so far to send its history.
func (m *Machine) CountsOnHistory() bool { return m.leavesOutHistory() && !m.seat.history.missed }

// owedPart returns which part must be sent next, as Send.History does, and whether any must.
func (m *Machine) owedPart() (history int, owed bool) {
	if m.seat.part.used && !m.seat.part.stored {
		return 0, true
	}
	return bits.TrailingZeros(m.seat.history.owed) + 1, m.seat.history.owed != 0
}

// missHistory takes the node's word that it lacks a part, and reports whether the unsent history explains that.
// It is then nobody's failure, and costs no pause.
func (m *Machine) missHistory() bool {
	if !m.leavesOutHistory() {
		return false
	}
	h := &m.seat.history
	unsent := !h.missed || h.owed != 0 && !m.requests.has(Part)
	h.missed, h.owed = true, 1<<len(h.sizes)-1
	if !unsent && m.seat.part.stored {
		// The node is not waiting for this upload. It may have the history, and have lost the other part.
		m.drop(func(r *request) bool { return r.history > 0 })
	}
	return unsent
}

// insistsOnHistory reports whether a lost history's upload is tried again, however often it has failed. The envelope that names it
// is paid for. Only a call that would otherwise fail, and so lose that token too, sends the history in another.
func (m *Machine) insistsOnHistory(now time.Time) bool {
	h := &m.seat.history
	if h.missed && h.uploadUntil.IsZero() {
		left := m.Limit().Sub(now)
		h.uploadUntil = now.Add(left - min(left/3, moveTime))
	}
	return h.missed && now.Before(h.uploadUntil)
}
