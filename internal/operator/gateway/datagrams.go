package gateway

import (
	"context"
	"net"
	"sync"

	"github.com/prometheus/client_golang/prometheus"

	"larchmere.example/blindlot/internal/server/datagram"
	"larchmere.example/blindlot/internal/server/link"
	"larchmere.example/blindlot/internal/server/link/polled"
	"larchmere.example/blindlot/internal/server/pace"
	"larchmere.example/blindlot/internal/server/serve"
)

// One call of collect takes at most maxCollected datagrams, and about maxFromOne pieces from any node, so that no flood can stop
// the clock. A probe counts as probeCost pieces. What is dropped is asked for again, over its link.
const (
	maxCollected = 4096
	maxFromOne   = 1024
	probeCost    = maxFromOne / 4
)

// datagrams is the gateway's end of package datagram. It has one port for all nodes and loops.
type datagrams struct {
	socket            *polled.Socket
	received, resends prometheus.Counter

	round uint64 // counts the calls of collect

	mu     sync.Mutex
	links  map[uint32]*nodeLink
	lastID uint32
	// answers has the streams that may get datagrams. One table costs a chunk fewer cache misses than its link's own would.
	answers map[streamName]route
}

type streamName struct{ link, stream uint32 }

type route struct {
	stream *nodeStream
	loop   *loop
}

// listenForDatagrams takes the UDP port of the gateway's own address. If a gateway that is stopping
// still has that, it takes any other, since each invitation names the port.
func listenForDatagrams(ctx context.Context, addr string, env serve.Env) (*datagrams, error) {
	socket, err := polled.Listen(ctx, addr)
	if host, _, bad := net.SplitHostPort(addr); err != nil && bad == nil {
		env.Log.Warn("nodes' datagrams will come to another port", "error", err)
		socket, err = polled.Listen(ctx, net.JoinHostPort(host, "0"))
	}
	if err != nil {
		return nil, err
	}
	d := &datagrams{
		socket: socket, links: map[uint32]*nodeLink{}, answers: map[streamName]route{},
		received: prometheus.NewCounter(prometheus.CounterOpts{Name: "blindlot_gateway_datagrams_total", Help: "Datagrams from nodes that opened."}),
		resends:  prometheus.NewCounter(prometheus.CounterOpts{Name: "blindlot_gateway_resends_total", Help: "Requests to nodes for a chunk that was lost or late."}),
	}
	env.Metrics.MustRegister(d.received, d.resends)
	return d, nil
}

// invite accepts a node's offer of datagrams.
func (d *datagrams) invite(b *link.Batch, l *nodeLink) {
	opener, err := datagram.NewOpener(l.Export)
	if err != nil {
		return // TLS 1.3 always exports. The link would carry everything.
	}
	d.mu.Lock()
	for d.lastID++; d.links[d.lastID] != nil; {
		d.lastID++
	}
	l.id, l.opener, d.links[d.lastID] = d.lastID, *opener, l
	d.mu.Unlock()
	l.invited.Store(true)
	l.Notify(b, datagram.Invitation{Link: l.id, Port: d.socket.Port}.Append(nil))
	l.tickEarlier(b, margin)
}

// forget is for a link that has ended.
func (d *datagrams) forget(l *nodeLink) {
	if l.invited.Load() {
		d.mu.Lock()
		defer d.mu.Unlock()
		delete(d.links, l.id)
	}
}

// expect has a stream's datagrams posted to its loop, until ignore is called.
func (d *datagrams) expect(s *nodeStream) {
	d.mu.Lock()
	defer d.mu.Unlock()
	d.answers[streamName{s.link.id, link.NumberOf(s.stream)}] = route{s, s.loop}
}

func (d *datagrams) ignore(s *nodeStream) {
	d.mu.Lock()
	defer d.mu.Unlock()
	delete(d.answers, streamName{s.link.id, link.NumberOf(s.stream)})
}

// collect posts the pieces that wait in the socket to their loops. Only the clock calls it.
func (d *datagrams) collect() {
	opened := 0
	d.round++
	d.socket.Receive(maxCollected, func(p []byte) {
		id, _ := datagram.LinkOf(p)
		d.mu.Lock()
		l := d.links[id]
		d.mu.Unlock()
		if l == nil || l.round == d.round && l.taken >= maxFromOne {
			return
		}
		entries, ok := l.opener.Open(p)
		if !ok {
			return
		}
		if opened++; l.round != d.round {
			l.round, l.taken = d.round, 0
		}
		l.HeardBeside()
		if entries.IsProbe() {
			l.taken += probeCost
			l.SendFrame(nil, datagram.FrameConfirm, 0, nil)
			return
		}
		var before uint32 // the stream of the last entry
		var gap tick
		for stream, piece, ok := entries.Next(); ok; stream, piece, ok = entries.Next() {
			l.taken++
			var later tick
			if stream == before && !piece.Last { // The second of a pair counts as having come a pace after the first.
				later = gap
			}
			before, gap = stream, ticks(piece.Next.Truncate(pace.Step))
			d.mu.Lock()
			to, open := d.answers[streamName{id, stream}]
			d.mu.Unlock()
			if open && !to.loop.in.crowded() {
				to.loop.postPiece(to.stream, gotDatagram, piece, departure{to.loop.clock.nextGrid(0) + later, true})
			}
		}
	})
	d.received.Add(float64(opened))
}
