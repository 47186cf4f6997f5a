package link

import (
	"net"
	"slices"
	"time"
)

// A FlowReceiver is told what reaches the phone's end of a Flow. Its methods run on the loop.
type FlowReceiver interface {
	// Receive takes a datagram that reached the phone so long ago. It may change p, but not keep it.
	Receive(p []byte, ago time.Duration)
	// Drained says that nothing more has come for now.
	Drained()
	// End says that the phone's network has changed.
	End(error)
}

// A Flow is the datagrams of one QUIC connection. They cross their link as those of a socket would,
// and then share one with other flows. Its methods must be called on the loop, which must be Coarse.
type Flow struct {
	link     *Link
	socket   *sharedSocket
	receiver FlowReceiver
	id       uint64
	closed   bool
	// cut says that the phone has left the network that the flow was on. The link's lock guards it.
	cut   bool
	reset ResetToken
}

// OpenFlow returns a flow to a server, at once.
func (l *Link) OpenFlow(addr string, r FlowReceiver) (*Flow, error) {
	f := &Flow{link: l, receiver: r}
	to, err := l.loop.resolve(addr)
	l.mu.Lock()
	defer l.mu.Unlock()
	switch {
	case err != nil:
	case now() < l.offlineUntil:
		err = errUnreachable
	default:
		err = l.loop.flows.add(f, to)
	}
	if err != nil {
		return nil, &net.OpError{Op: "dial", Net: "udp", Err: err}
	}
	l.flows = append(l.flows, f)
	return f, nil
}

// ID returns the connection ID that the server must send to.
func (f *Flow) ID() uint64 { return f.id }

// SetResetToken also gives the flow the datagrams that end with token, whatever their ID.
func (f *Flow) SetResetToken(token ResetToken) {
	if !f.closed {
		f.reset, f.link.loop.flows.byReset[token] = token, f
	}
}

// Hold keeps each datagram from the receiver for d, or until the next one comes. Zero ends that.
//
// A receiver that delays its acknowledgements by d thus reads and acknowledges in one step, at the time
// that the server expects. Each step is dear, since no cache holds the connection by then.
func (f *Flow) Hold(d time.Duration) {
	if s := f.link.loop.flows.find(f.id); s != nil {
		s.hold = d
	}
}

// Send implements [Port].
func (f *Flow) Send(p []byte) {
	l := f.link
	l.mu.Lock()
	defer l.mu.Unlock()
	switch arrival, ok := l.carry(&l.up, l.loop.clock.began, len(p)+udpHeaders); {
	case !ok || f.closed || len(p) > maxDatagram:
	case l.ideal:
		f.transmit(p)
	default:
		l.loop.schedule((*outbound)(l.loop.flows.newCrossing(f, p)), l.loop.tickOf(arrival))
	}
}

// An outbound is a datagram on its way from the phone.
type outbound crossing

func (o *outbound) run(events) {
	l := o.flow.link
	l.mu.Lock()
	defer l.mu.Unlock()
	o.flow.transmit(o.data[:o.size])
	l.loop.flows.free((*crossing)(o))
}

// transmit gives the server a datagram that has crossed the link, unless the link's trap springs first.
func (f *Flow) transmit(p []byte) {
	switch t := f.link.trap; {
	case f.cut:
	case t == nil:
		f.socket.send(p)
	case t.bytes >= len(p):
		t.bytes -= len(p)
		f.socket.send(p)
	default:
		f.link.trap, f.cut = nil, true
		go t.sprung()
	}
}

// Close implements [Port]. What has been sent still arrives.
func (f *Flow) Close() {
	if f.closed {
		return
	}
	l := f.link
	f.closed = true
	l.loop.flows.remove(f)
	l.mu.Lock()
	defer l.mu.Unlock()
	l.flows = slices.DeleteFunc(l.flows, func(other *Flow) bool { return other == f })
}

// lose cuts the flow off from its phone. Any goroutine that holds the link's lock may call it.
func (f *Flow) lose(silently bool) {
	if f.cut = true; silently {
		return
	}
	f.link.loop.Post(func() {
		if !f.closed {
			f.receiver.End(errAborted)
		}
	})
}
