package node

import (
	"context"
	"crypto/tls"
	"encoding/binary"
	"fmt"
	"io"
	"net"
	"slices"
	"sync"
	"time"

	"larchmere.example/blindlot/internal/server/link"
	"larchmere.example/blindlot/internal/server/link/sock"
	"larchmere.example/blindlot/internal/wire/launch"
	"larchmere.example/blindlot/internal/wire/nodestate"
)

// ports are the ways by which gateways reach a node. A seat has one address, which the platform gives to one node at a time.
// A node that has left the seat listens on loopback, and whichever node has the address passes gateways' connections on to it.
type ports struct {
	mu sync.Mutex
	// listen is nil except while the node serves.
	listen    func(addr string) (*listener, error)
	addr      string
	seat, own *listener // nil while the node does not listen there
	left      bool
	told      launch.Formers
	links     map[*link.Link]struct{} // of the gateways that read nodestate.FrameFormers
}

// A listener serves gateways at one address.
type listener struct {
	net.Listener
	ended chan struct{}
}

// close returns once the address is free. l may be nil.
func (l *listener) close() {
	if l != nil {
		l.Close()
		<-l.ended
	}
}

func loopback(port nodestate.Port) string { return fmt.Sprint("127.0.0.1:", port) }

// open starts to serve at the seat's address.
func (p *ports) open(ctx context.Context, addr string, config *tls.Config, handle func(*tls.Conn)) (err error) {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.addr, p.links = addr, map[*link.Link]struct{}{}
	p.listen = func(addr string) (*listener, error) {
		socket, err := sock.Listen(ctx, addr)
		if err != nil {
			return nil, err
		}
		l := &listener{socket, make(chan struct{})}
		go func() {
			defer close(l.ended)
			sock.Serve(ctx, socket, config, handle)
		}()
		return l, nil
	}
	p.seat, err = p.listen(addr)
	return err
}

// leave gives up the seat's address for a port of the node's own. The channel is closed if that port is ever lost.
func (p *ports) leave() (lost <-chan struct{}) {
	p.mu.Lock()
	defer p.mu.Unlock()
	// A node that can open no port still has its links.
	if p.own, _ = p.listen(loopback(0)); p.own != nil {
		lost = p.own.ended
	}
	p.seat.close()
	p.seat, p.left = nil, true
	p.announce()
	return lost
}

func (p *ports) close() {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.seat.close()
	p.own.close()
	p.listen, p.seat = nil, nil
}

// SetFormers takes the platform's word on the seat's former nodes. If this is one, it has taken or freed the address on return.
func (n *Node) SetFormers(told launch.Formers) {
	p := &n.ports
	p.mu.Lock()
	defer p.mu.Unlock()
	switch p.told = told; {
	case !p.left || p.listen == nil:
	case !told.Lent:
		p.seat.close()
		p.seat = nil
	case p.seat == nil:
		p.seat, _ = p.listen(p.addr) // If another program has the port, the seat's next node will report that.
	}
	p.announce()
}

// ownPort returns zero until the node has left its seat.
func (p *ports) ownPort() nodestate.Port {
	p.mu.Lock()
	defer p.mu.Unlock()
	return p.formers().Own
}

// formers and announce need p.mu.
func (p *ports) formers() nodestate.Formers {
	f := nodestate.Formers{HasAddress: p.left && p.seat != nil, Ports: p.told.Ports}
	if p.own != nil {
		f.Own = nodestate.Port(p.own.Addr().(*net.TCPAddr).Port)
	}
	return f
}

func (p *ports) announce() {
	for l := range p.links {
		p.announceTo(l)
	}
}

func (p *ports) announceTo(l *link.Link) {
	l.SendFrame(nil, nodestate.FrameFormers, 0, p.formers().Append(nil))
}

// keepTold tells a gateway of the seat's former nodes, now and at each change until stop is called.
func (p *ports) keepTold(l *link.Link) (stop func()) {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.links[l] = struct{}{}
	p.announceTo(l)
	return func() {
		p.mu.Lock()
		defer p.mu.Unlock()
		delete(p.links, l)
	}
}

func (p *ports) isFormer(port nodestate.Port) bool {
	p.mu.Lock()
	defer p.mu.Unlock()
	return slices.Contains(p.told.Ports, port)
}

// tunnel joins a gateway's connection to the former node that it names, until either ends it. Their TLS runs from end to end.
func (p *ports) tunnel(ctx context.Context, c *tls.Conn) {
	gateway := sock.Under(c)
	defer gateway.Close()
	var port nodestate.Port
	if binary.Read(c, binary.BigEndian, &port) != nil || !p.isFormer(port) {
		return
	}
	former, err := sock.Connect(ctx, loopback(port))
	if err != nil {
		return
	}
	defer former.Close()
	if _, err := c.Write([]byte{0}); err != nil || gateway.SetReadDeadline(time.Time{}) != nil {
		return
	}
	ended := make(chan struct{}, 2)
	pass := func(to, from *sock.Conn) {
		_, _ = io.Copy(to, from) // It is for the gateway to dial again.
		ended <- struct{}{}
	}
	go pass(former, gateway)
	go pass(gateway, former)
	<-ended
}
