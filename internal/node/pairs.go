package node

import (
	"time"

	"larchmere.example/blindlot/internal/server/datagram"
	"larchmere.example/blindlot/internal/server/link"
	"larchmere.example/blindlot/internal/server/pace"
	"larchmere.example/blindlot/internal/wire/timing"
)

// A pairing halves an answer's datagrams, for a gateway that is short of packets. The node seals the same chunks at the same ticks,
// and keeps every second one for the next tick's datagram. The gateway then passes them on a pace apart.
type pairing struct {
	wanted bool
	// underWay says that the gateway expects the next datagram only after two ticks.
	underWay bool
	kept     datagram.Piece // has no data unless it waits for the next tick
}

// pairing returns that of the gateway's next answer. p may be nil.
// Pairs need a pace whose ticks are evenly spaced, and two of which make no longer a silence than phones expect.
func (p *peer) pairing() pairing {
	if p == nil || !p.pairs.Load() {
		return pairing{}
	}
	every := time.Duration(p.node.config.Pace)
	return pairing{wanted: every%pace.Stride == 0 && 2*every <= timing.NodeHeartbeat}
}

// sendPaired sends the piece that was kept, if there is one. It reports whether it has also sent or kept this one.
func (r *reader) sendPaired(b *link.Batch, t tick, piece datagram.Piece) bool {
	p, every := &r.pairing, time.Duration(r.node.config.Pace)
	fits := t.untilNext > 0 && !piece.Last && len(piece.Data) <= datagram.MaxPaired
	switch {
	case len(p.kept.Data) > 0:
		r.peer.makeRoom(len(p.kept.Data) + len(piece.Data))
		r.sendPiece(b, t, p.kept)
		p.kept.Data = p.kept.Data[:0]
		p.underWay = fits && r.sendAsDatagram(t, piece)
	case !fits:
		p.underWay = false
	case p.underWay:
		p.kept = datagram.Piece{Offset: piece.Offset, Next: every, Data: append(p.kept.Data, piece.Data...)}
	default:
		piece.Next += every
		p.underWay = r.sendAsDatagram(t, piece)
	}
	return p.underWay
}

// makeRoom lets the next two pieces share a datagram.
func (p *peer) makeRoom(data int) {
	p.mu.Lock()
	defer p.mu.Unlock()
	if p.sender != nil {
		p.sender.MakeRoom(data)
	}
}
