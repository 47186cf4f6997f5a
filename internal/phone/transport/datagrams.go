package transport

import (
	"crypto/tls"
	"net"
	"slices"
	"strings"
	"sync"
	"time"
)

// Until it has heard from a phone twice, a relay may send only three times the bytes that it has received. So a first
// flight is padded to leave room for a view and a bundle, or without a ticket for a view and a public certificate chain.
// Address tokens would do that too, but only while the phone's address stays the same.
//
// The padding is copies of the first datagram, which also make up for its loss. quic-go counts a copy, but sends nothing
// in answer to one. So the hello is made to fill two datagrams, and the copies go before the second.
const (
	copiesWithTicket = 1
	copiesWithout    = 2
	// An early request of selfPadding bytes needs none.
	selfPadding = 2400
)

// helloPadding is protocol names that no server picks.
var helloPadding = slices.Repeat([]string{strings.Repeat("-", 250)}, 4)

// pad returns how many copies the first flight needs, and if any makes room for them in config's hello.
func pad(config *tls.Config, hasTicket bool, requestSize int64) (copies int) {
	switch {
	case !hasTicket:
		copies = copiesWithout
	case requestSize < selfPadding:
		copies = copiesWithTicket
	default:
		return 0
	}
	config.NextProtos = append(config.NextProtos, helloPadding...)
	return copies
}

// datagrams makes a connected UDP socket into the [net.PacketConn] of one QUIC connection.
type datagrams struct {
	net.Conn
	heard  chan struct{} // closed at the first datagram from the server
	copies int
	first  sync.Once
}

func (d *datagrams) ReadFrom(p []byte) (int, net.Addr, error) {
	n, err := d.Read(p)
	if err == nil && !isDone(d.heard) {
		close(d.heard)
	}
	return n, serverAddr{}, err
}

func (d *datagrams) WriteTo(p []byte, _ net.Addr) (int, error) {
	copies := 0
	d.first.Do(func() { copies = d.copies })
	for range copies {
		if _, err := d.Write(p); err != nil {
			return 0, err
		}
	}
	return d.Write(p)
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
