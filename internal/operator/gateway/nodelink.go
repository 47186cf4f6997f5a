package gateway

import (
	"sync/atomic"

	"larchmere.example/blindlot/internal/server/datagram"
	"larchmere.example/blindlot/internal/server/link"
	"larchmere.example/blindlot/internal/wire/nodestate"
)

// A nodeLink is one connection to a node. Every loop writes to it, and its own goroutine reads it.
type nodeLink struct {
	*link.Link
	distance  distance
	alignment alignment
	pairs     pairsOrder
	// formers is what the node last said of its seat's former nodes. It is never nil.
	formers atomic.Pointer[nodestate.Formers]
	// invited is set before the link's first stream is opened, if the node may send datagrams.
	invited atomic.Bool
	id      uint32 // by which its datagrams name it

	// Only datagrams.collect uses these.
	opener datagram.Opener
	round  uint64
	taken  int // pieces in that round
}

// frame takes the frames of package datagram.
func (l *nodeLink) frame(b *link.Batch, kind byte, stream uint32, p []byte) error {
	if kind != datagram.FramePiece || !l.invited.Load() {
		return nil
	}
	piece, err := datagram.ParsePiece(p)
	if err != nil {
		return err
	}
	if s, open := l.CountReceived(stream, len(piece.Data)).(*nodeStream); open {
		s.loop.postPiece(s, gotPiece, piece, s.departure(b.IsPaced()))
	}
	return nil
}

// anyLink returns the link of a seat that is drawn at random, or nil if a few draws find none in reach.
func (s *seats) anyLink() *nodeLink {
	draws := 32
	for _, seat := range *s.table.Load() {
		if n := seat.connected(); n != nil {
			return n.link
		}
		if draws--; draws == 0 {
			break
		}
	}
	return nil
}
