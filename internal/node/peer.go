package node

import (
	"context"
	"crypto/tls"
	"io"
	"net"
	"net/netip"
	"sync"
	"sync/atomic"
	"time"

	"larchmere.example/blindlot/internal/server/datagram"
	"larchmere.example/blindlot/internal/server/link"
	"larchmere.example/blindlot/internal/server/link/sock"
	"larchmere.example/blindlot/internal/server/pace"
	"larchmere.example/blindlot/internal/wire/nodestate"
)

// A peer is one gateway's link, and the datagrams that the gateway has invited beside it.
// Its lock is taken after a reader's.
type peer struct {
	mu     sync.Mutex
	sender *datagram.Sender // nil without an invitation, and once the link has ended
	queued bool             // the wheel will call Flush
	began  time.Time        // the sender's times count from here
	node   *Node
	link   *link.Link

	socket io.WriteCloser // nil without an invitation

	invited atomic.Bool
	shift   atomic.Int64 // the sum of the gateway's shifts, modulo a stride
	pairs   atomic.Bool  // the gateway wants its next answers in pairs
}

// grid returns the instants at which the gateway wants its next answers ticked. p may be nil.
// A gateway that invites no datagrams knows no strides, and would pass on to relays where the node's clock has them.
func (p *peer) grid() pace.Grid {
	if p == nil || !p.invited.Load() || time.Duration(p.node.config.Pace) < pace.Stride {
		return pace.Grid{Every: pace.Step}
	}
	return pace.Grid{Every: pace.Stride, Shift: time.Duration(p.shift.Load())}
}

// serveGateway runs a gateway's link until it ends.
func (n *Node) serveGateway(ctx context.Context, conn *tls.Conn, watcher *link.Watcher) {
	p := &peer{node: n, began: time.Now()}
	remote := conn.RemoteAddr().String()
	if conn.LocalAddr().(*net.TCPAddr).Port == int(n.ports.ownPort()) {
		remote = "" // A tunnel hides the gateway's host.
	}
	p.link = link.New(conn, link.Options{
		Accept:  func(s link.Stream) link.Receiver { return n.accept(s, p) },
		Notice:  func(_ *link.Batch, notice []byte) { p.takeInvitation(ctx, remote, notice) },
		Frame:   p.takeFrame,
		Watcher: watcher,
		Sparse:  true,
	})
	if p.link.Name() == nodestate.SeatProtocol {
		defer n.ports.keepTold(p.link)()
	}
	n.gateways.Run(p.link)

	p.mu.Lock()
	defer p.mu.Unlock()
	if p.socket != nil {
		p.socket.Close()
	}
	p.sender = nil
}

// takeInvitation prepares to send datagrams to the host at the link's other end, so that a gateway can aim them at nobody else.
// If anything fails, the link carries every chunk.
func (p *peer) takeInvitation(ctx context.Context, remote string, notice []byte) {
	p.mu.Lock()
	defer p.mu.Unlock()
	invitation, err := datagram.ParseInvitation(notice)
	if err != nil || p.socket != nil {
		return
	}
	p.invited.Store(true)
	gateway, err := netip.ParseAddrPort(remote)
	if err != nil {
		return
	}
	socket, err := sock.DialSendOnly(ctx, netip.AddrPortFrom(gateway.Addr(), invitation.Port), datagram.MaxSize)
	if err != nil {
		return
	}
	p.socket = socket
	p.sender, _ = datagram.NewSender(p.link.Export, invitation, func(sealed []byte) {
		_, _ = socket.Write(sealed) // The gateway asks again for what is lost.
	})
}

func (p *peer) takeFrame(b *link.Batch, kind byte, stream uint32, payload []byte) error {
	p.mu.Lock()
	defer p.mu.Unlock()
	switch {
	case kind == datagram.FrameShift:
		later, err := datagram.ParseShift(payload)
		p.shift.Store((p.shift.Load() + int64(later.Round(pace.Step))) % int64(pace.Stride))
		return err
	case kind == datagram.FramePairs:
		wanted, err := datagram.ParsePairs(payload)
		p.pairs.Store(wanted)
		return err
	case p.sender == nil:
	case kind == datagram.FrameConfirm:
		p.sender.Confirm()
	case kind == datagram.FrameLate:
		p.sender.Late()
	case kind == datagram.FrameResend:
		missing, err := datagram.ParseRange(payload)
		if err != nil {
			return err
		}
		b.Paced = true // A tick made these pieces.
		p.sender.Resend(stream, missing, time.Since(p.began), func(piece datagram.Piece) { p.sendOverLink(b, stream, piece) })
	}
	return nil
}

// sendAsDatagram reports whether the piece will leave as a datagram at the end of this tick. Only the wheel's goroutine may call it.
func (p *peer) sendAsDatagram(stream uint32, piece datagram.Piece, now time.Time) bool {
	p.mu.Lock()
	defer p.mu.Unlock()
	if p.sender == nil || !p.sender.Add(stream, piece, now.Sub(p.began)) {
		return false
	}
	if !p.queued {
		p.queued = true
		p.node.wheel.FlushAfterTick(p)
	}
	return true
}

// Flush implements pace.Flusher.
func (p *peer) Flush() {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.queued = false
	if p.sender != nil {
		p.sender.Flush()
	}
}

// sendOverLink cuts a piece into as many frames as it needs.
func (p *peer) sendOverLink(b *link.Batch, stream uint32, rest datagram.Piece) {
	buf := link.GetBuffer(0)
	defer buf.Free()
	for len(rest.Data) > 0 {
		piece, size := rest, min(len(rest.Data), link.MaxFrame-datagram.PieceOverhead)
		piece.Data, piece.Last = rest.Data[:size], rest.Last && size == len(rest.Data)
		rest.Data, rest.Offset = rest.Data[size:], rest.Offset+uint32(size)
		buf.B = piece.Append(buf.B[:0])
		p.link.SendFrame(b, datagram.FramePiece, stream, buf.B)
	}
}
