package transport

import (
	"bytes"
	"net"
	"sync"
	"time"
)

// Until it has heard from a phone twice, a relay may send only three times the bytes that it has received. So a first
// flight is padded to these sizes, which leave room for a view and a bundle, or without a ticket for a view and a
// public certificate chain. Address tokens would do that too, but only while the phone's address stays the same.
const (
	flightWithTicket = 3600
	flightWithout    = 4800
	// padDelay lets the requests of the first flight leave before it is measured.
	padDelay = time.Millisecond
)

// datagrams makes a connected UDP socket into the [net.PacketConn] of one QUIC connection.
// It pads the first flight with copies of its first datagram, which also make up for the loss of that one.
type datagrams struct {
	net.Conn
	heard     chan struct{}
	hasHeard  bool // only the reader touches it
	minFlight int

	mu    sync.Mutex
	first []byte
	sent  int
}

func newDatagrams(socket net.Conn, hasTicket bool, heard chan struct{}) *datagrams {
	d := &datagrams{Conn: socket, heard: heard, minFlight: flightWithout}
	if hasTicket {
		d.minFlight = flightWithTicket
	}
	return d
}

func (d *datagrams) ReadFrom(p []byte) (int, net.Addr, error) {
	n, err := d.Read(p)
	if err == nil && !d.hasHeard {
		d.hasHeard = true
		close(d.heard)
	}
	return n, serverAddr{}, err
}

func (d *datagrams) WriteTo(p []byte, _ net.Addr) (int, error) {
	d.mu.Lock()
	if d.sent == 0 {
		d.first = bytes.Clone(p)
		time.AfterFunc(padDelay, d.pad)
	}
	d.sent += len(p)
	d.mu.Unlock()
	return d.Write(p)
}

func (d *datagrams) pad() {
	d.mu.Lock()
	defer d.mu.Unlock()
	for d.sent < d.minFlight && !isDone(d.heard) {
		d.sent += len(d.first)
		if _, err := d.Write(d.first); err != nil {
			_ = d.Close() // the reader must learn of it, since a socket reports an error only once
			break
		}
	}
	d.first = nil
}

// SetReadDeadline closes the socket, since quic-go sets a deadline only to stop reading for good.
func (d *datagrams) SetReadDeadline(time.Time) error { return d.Close() }

// SetReadBuffer and SetWriteBuffer keep quic-go from warning that it cannot enlarge buffers, which answers do not need.
func (*datagrams) SetReadBuffer(int) error  { return nil }
func (*datagrams) SetWriteBuffer(int) error { return nil }

// serverAddr stands for the one address that a connected socket talks to.
type serverAddr struct{}

func (serverAddr) Network() string { return "udp" }
func (serverAddr) String() string  { return "relay" }
