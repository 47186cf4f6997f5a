package link

import (
	"errors"
	"math/rand/v2"
	"net/netip"
	"slices"
	"time"

	"golang.org/x/sys/unix"

	"larchmere.example/blindlot/internal/relay/quic"
)

// A ResetToken is the end of a QUIC server's stateless reset.
type ResetToken = [16]byte

// A demux reads a loop's shared sockets, and gives each datagram to its flow. Only the loop's goroutine touches it.
type demux struct {
	loop     *Loop
	sockets  []*sharedSocket
	byServer map[netip.AddrPort][]*sharedSocket
	// The low half of a flow's ID is its index in slots. vacant lists the slots that have no flow.
	slots   []slot
	vacant  []uint32
	byReset map[ResetToken]*Flow

	in       datagrams
	lastRead moment
	spare    []*crossing
	// undrained is the flow that had the last datagram, until it is told that no more have come.
	undrained *Flow
}

// A slot has all that is needed to put a datagram on its flow's link, close together.
type slot struct {
	id    uint64
	flow  *Flow
	hold  time.Duration
	ideal bool
	// first and last are the ends of the list of datagrams on their way to the receiver.
	first, last *crossing
}

// A crossing is a datagram that waits for its time. As a task, it is on its way to the phone.
type crossing struct {
	demux *demux
	flow  *Flow // nil once it is delivered
	next  *crossing
	came  moment // to this machine
	held  time.Duration
	size  int
	data  [maxDatagram]byte
}

func newDemux(l *Loop) *demux {
	return &demux{loop: l, byServer: map[netip.AddrPort][]*sharedSocket{}, byReset: map[ResetToken]*Flow{}}
}

func (d *demux) newCrossing(f *Flow, p []byte) (c *crossing) {
	if last := len(d.spare) - 1; last >= 0 {
		c, d.spare = d.spare[last], d.spare[:last]
	} else {
		c = &crossing{demux: d}
	}
	c.flow, c.size = f, copy(c.data[:], p)
	return c
}

func (d *demux) free(c *crossing) {
	c.flow, c.next = nil, nil
	d.spare = append(d.spare, c)
}

// add gives a flow its socket and its ID.
func (d *demux) add(f *Flow, to netip.AddrPort) (err error) {
	known := d.byServer[to]
	if i := slices.IndexFunc(known, func(s *sharedSocket) bool { return s.room > 0 }); i >= 0 {
		f.socket = known[i]
	} else {
		if f.socket, err = newSharedSocket(to); err != nil {
			return err
		}
		d.sockets, d.byServer[to] = append(d.sockets, f.socket), append(known, f.socket)
		d.loop.count(true)
	}
	f.socket.room--
	if len(d.vacant) == 0 {
		d.vacant, d.slots = append(d.vacant, uint32(len(d.slots))), append(d.slots, slot{})
	}
	index := d.vacant[len(d.vacant)-1]
	d.vacant = d.vacant[:len(d.vacant)-1]
	f.id = uint64(rand.Uint32()|1)<<32 | uint64(index)
	d.slots[index] = slot{id: f.id, flow: f, ideal: f.link.ideal}
	return nil
}

func (d *demux) remove(f *Flow) {
	f.socket.room++
	d.slots[uint32(f.id)], d.vacant = slot{}, append(d.vacant, uint32(f.id))
	delete(d.byReset, f.reset)
}

// find returns an open flow's slot, or nil. It is valid until the next flow is opened.
func (d *demux) find(id uint64) *slot {
	if index := uint64(uint32(id)); id != 0 && index < uint64(len(d.slots)) && d.slots[index].id == id {
		return &d.slots[index]
	}
	return nil
}

// read takes all that servers have sent by t.
func (d *demux) read(t moment) {
	// In a loop that is on time this is right on average. One that is late does not add its delay to the link's.
	came := min(d.lastRead+pollEvery/2, t)
	d.lastRead = t
	for _, s := range d.sockets {
		for more := true; more; {
			err := d.in.receive(s.fd)
			for i := range d.in.count {
				d.route(d.in.at(i), came)
			}
			more = d.in.count == burst || errors.Is(err, unix.ECONNREFUSED) // mobile networks seldom pass ICMP
		}
	}
	d.drain()
}

// route puts a server's datagram on its flow's link.
func (d *demux) route(p []byte, came moment) {
	s := d.find(quic.Recipient(p))
	if tokenAt := len(p) - len(ResetToken{}); s == nil && tokenAt > 0 {
		if f := d.byReset[ResetToken(p[tokenAt:])]; f != nil {
			s = d.find(f.id)
		}
	}
	if s == nil || len(p) > maxDatagram {
		return
	}
	arrival := came
	if !s.ideal {
		var ok bool
		if arrival, ok = s.flow.link.carryDown(came, len(p)); !ok {
			return
		}
	}
	c := d.newCrossing(s.flow, p)
	if c.came = came; s.first == nil {
		s.first, s.last, c.held = c, c, s.hold
	} else {
		s.last.next, s.last, c.held = c, c, 0
	}
	if due := d.loop.tickOf(arrival + c.held); due > d.loop.tickOf(d.lastRead) {
		d.loop.schedule(c, due)
	} else {
		d.deliverThrough(c)
		d.free(c)
	}
}

func (l *Link) carryDown(t moment, size int) (arrival moment, ok bool) {
	l.mu.Lock()
	defer l.mu.Unlock()
	return l.carry(&l.down, t, size+udpHeaders)
}

func (c *crossing) run(events) {
	c.demux.deliverThrough(c)
	c.demux.drain()
	c.demux.free(c)
}

// deliverThrough gives a flow's receiver a datagram, after those before it.
func (d *demux) deliverThrough(last *crossing) {
	f := last.flow
	if d.undrained != f {
		d.drain()
	}
	for last.flow != nil && !f.closed {
		s := d.find(f.id)
		c := s.first
		s.first, c.flow = c.next, nil
		f.link.mu.Lock()
		// An ideal link is asked about its pause only now, since its memory is needed now anyway.
		lost := f.cut || s.ideal && c.came < f.link.pausedUntil
		f.link.mu.Unlock()
		if !lost {
			d.undrained = f
			f.receiver.Receive(c.data[:c.size], last.held)
		}
	}
}

func (d *demux) drain() {
	f := d.undrained
	if d.undrained = nil; f != nil && !f.closed {
		f.receiver.Drained()
	}
}

// flush sends all that flows have queued.
func (d *demux) flush() {
	for _, s := range d.sockets {
		s.flush()
	}
}

func (d *demux) close() {
	for _, s := range d.sockets {
		closeSocket(s.fd)
	}
}
