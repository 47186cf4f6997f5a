package datagram

import (
	"crypto/cipher"
	"slices"
	"time"
)

const (
	// A sender without a confirmed probe sends one with a chunk, at gaps that double between these bounds.
	firstProbeGap = time.Second
	lastProbeGap  = 32 * time.Second
	// Each piece that is sent again adds lossCost to the sender's losses, and each that is sent takes one off.
	// At maxLosses the sender falls back to the link: after eight losses in a row, or above one loss in 16.
	lossCost  = 16
	maxLosses = 7 * lossCost
	// restTime is how long a sender that has fallen back waits before its next probe.
	restTime = 10 * time.Second
	// inFlight is the age under which a piece has probably crossed the request for it. The gateway asks again if it has not.
	inFlight = 5 * time.Millisecond
	// maxRun is the most datagrams that leave in one call of send.
	maxRun = 16
)

// A Sender is the node's end of one link's datagrams. It takes pieces only once a probe has got through.
type Sender struct {
	confirmed bool
	losses    int
	entries   []byte // those of the datagram that is being filled
	run       []byte // the sealed datagrams that Flush will send before that one, each of MaxSize
	history   history

	link    uint32
	counter uint64
	key     cipher.AEAD
	send    func(datagrams []byte)

	probed   bool          // a probe has left since the sender last fell back
	probeAt  time.Duration // the earliest time for the next
	probeGap time.Duration

	// buffer holds a datagram's head and its entries.
	buffer [headSize + maxEntries]byte
}

// NewSender accepts an invitation. A link must have only one Sender, or nonces would repeat.
// send gets datagrams end to end, all but the last of MaxSize, so that they can cross the kernel as one. It must not keep them.
func NewSender(export Exporter, v Invitation, send func(datagrams []byte)) (*Sender, error) {
	key, err := linkKey(export)
	if err != nil {
		return nil, err
	}
	s := &Sender{link: v.Link, key: key, send: send, probeAt: -never}
	s.entries = s.buffer[headSize:headSize]
	return s, nil
}

// Add queues a piece until Flush. If it reports false, the caller sends the piece over the link.
func (s *Sender) Add(stream uint32, p Piece, now time.Duration) bool {
	size := entryOverhead + len(p.Data)
	if size > maxEntries {
		return false
	}
	if !s.confirmed {
		s.probe(now)
		return false
	}
	if !s.history.add(stream, p, now) {
		return false
	}
	if len(s.entries)+size > maxEntries {
		s.pad()
		if s.seal(); len(s.run) == maxRun*MaxSize {
			s.Flush()
		}
	}
	s.entries, s.losses = appendEntry(s.entries, stream, p), max(s.losses-1, 0)
	return true
}

// MakeRoom flushes, unless the next two pieces, with so much data together, can share a datagram with those that are queued.
func (s *Sender) MakeRoom(data int) {
	if len(s.entries)+2*entryOverhead+data > maxEntries {
		s.Flush()
	}
}

// Flush sends the queued pieces.
func (s *Sender) Flush() {
	if len(s.entries) > 0 {
		s.seal()
	}
	if len(s.run) > 0 {
		s.send(s.run)
		s.run = s.run[:0]
	}
}

// pad fills the datagram with zeros, at which a gateway stops reading.
func (s *Sender) pad() {
	clear(s.entries[len(s.entries):maxEntries])
	s.entries = s.entries[:maxEntries]
}

// seal moves the entries to the end of the run, as one datagram.
func (s *Sender) seal() {
	s.counter++
	head := be.AppendUint64(be.AppendUint32(s.buffer[:0], s.link), s.counter)
	s.run = s.key.Seal(append(slices.Grow(s.run, MaxSize), head...), head, s.entries, nil)
	s.entries = s.entries[:0]
}

func (s *Sender) probe(now time.Duration) {
	if now < s.probeAt {
		return
	}
	s.probeGap = min(max(2*s.probeGap, firstProbeGap), lastProbeGap)
	s.probed, s.probeAt = true, now+s.probeGap
	s.Flush()
	// A full probe also shows that the path takes the largest datagram.
	s.pad()
	s.Flush()
}

// Confirm takes a FrameConfirm.
func (s *Sender) Confirm() {
	if s.probed {
		s.confirmed, s.probeGap = true, 0
	}
}

// Late takes a FrameLate. A queue is no reason to fall back to the link, whose packets would lengthen it.
func (s *Sender) Late() { s.losses = max(s.losses-lossCost, 0) }

// Resend takes a FrameResend. It calls send with each piece in the range that left as a datagram, and send puts it in a FramePiece.
// The link loses nothing, so no piece is sent again twice.
func (s *Sender) Resend(stream uint32, missing Range, now time.Duration, send func(Piece)) {
	s.history.take(stream, missing, now-inFlight, func(p Piece) {
		send(p)
		if s.confirmed {
			s.losses += lossCost
		}
	})
	if s.losses > maxLosses {
		s.confirmed, s.probed, s.losses, s.probeAt = false, false, 0, now+restTime
	}
}
