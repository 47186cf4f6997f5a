package lean

import (
	"context"
	"crypto/tls"
	"encoding/binary"
	"errors"
	"net"
	"slices"
	"sync"

	"larchmere.example/blindlot/drill/link"
	"larchmere.example/blindlot/internal/wire/refusal"
)

// The types of TLS records.
const changeCipherSpec, handshakeRecord, applicationData = 20, 22, 23

const recordHeader, recordSize = 5, 16 << 10

var errRecord = errors.New("a TLS record is wrong, or an alert")

// A tcpConn speaks HTTP/1.1 over TLS. Its exchanges are in the order of their responses.
type tcpConn struct {
	connection
	port     link.Port // nil until it is dialled
	stopDial context.CancelFunc
	group    tls.CurveID
	begun    bool
	// rival is the QUIC connection that it stands by for, if it does. Its hello then waits to be called for.
	rival            *quicConn
	greeted, secured bool

	in, out        trafficKey
	received, sent uint64 // records, under those keys
	partial        []byte // of a record
	// finished is the handshake's last flight, which leaves with the first request.
	finished []byte
}

func (t *Transport) startTCP(x *Exchange) *tcpConn {
	c := &tcpConn{group: tls.X25519, begun: x.Priority == refusal.Begun}
	if x.ForRelay && len(t.tickets) > 0 {
		c.group = tls.CurveP256
	}
	t.add(c, x.Addr)
	ctx, cancel := context.WithCancel(context.Background())
	c.stopDial = cancel
	t.link.Open(ctx, x.Addr, c, func(port link.Port, err error) {
		c.port = port
		switch {
		case err != nil:
			c.close(err)
		case c.closed:
			port.Close()
		default:
			c.opened()
		}
	})
	return c
}

// takesTurn reports whether a request would leave at once. That is so if c is idle, or its one request is brief.
func (c *tcpConn) takesTurn() bool {
	return c.secured && (len(c.exchanges) == 0 || len(c.exchanges) == 1 && c.exchanges[0].Brief && c.issued)
}

func (c *tcpConn) opened() {
	if c.rival != nil {
		c.rival.standbyOpened()
		return
	}
	c.greet()
	c.exchanges[0].reader.Dialed()
}

func (c *tcpConn) greet() {
	if c.greeted || c.port == nil {
		return
	}
	c.greeted = true
	hello, _ := c.session.hello(greeting{group: c.group, begun: c.begun})
	c.port.Send(appendSized([]byte{handshakeRecord, 3, 1}, hello))
}

func (c *tcpConn) setKeys(_ level, phone, server *secret, reply []byte) {
	if reply != nil {
		c.finished = c.seal(nil, handshakeRecord, reply, nil)
	}
	c.out, c.in = newTrafficKey(phone, "key", "iv"), newTrafficKey(server, "key", "iv")
	c.sent, c.received = 0, 0
}

// seal appends one record, whose content has two pieces.
func (c *tcpConn) seal(b []byte, kind byte, first, second []byte) []byte {
	size := len(first) + len(second) + 1 + tagSize
	b = binary.BigEndian.AppendUint16(append(slices.Grow(b, recordHeader+size), applicationData, 3, 3), uint16(size))
	start := len(b)
	content := append(append(append(b[start:], first...), second...), kind)
	c.sent++
	return c.out.aead.Seal(b, c.out.nonceOf(c.sent-1), content, b[start-recordHeader:start])
}

// scratch holds buffers that are in use only during one call.
var scratch = sync.Pool{New: func() any { return new([recordSize + 1024]byte) }}

func (c *tcpConn) carry(x *Exchange) {
	if !c.secured {
		return
	}
	c.expiry.Stop()
	x.left = true
	buf := scratch.Get().(*[recordSize + 1024]byte)
	defer scratch.Put(buf)
	head, body := x.appendHead(make([]byte, 0, 512)), x.Body
	for len(head)+len(body) > 0 {
		n := min(len(body), recordSize-len(head))
		c.port.Send(c.seal(append(buf[:0], c.finished...), applicationData, head, body[:n]))
		c.finished, head, body = nil, nil, body[n:]
	}
}

// Receive implements [link.Receiver].
func (c *tcpConn) Receive(p []byte) {
	if len(c.partial) > 0 {
		p = append(c.partial, p...)
	}
	for !c.closed && len(p) >= recordHeader {
		size := recordHeader + int(binary.BigEndian.Uint16(p[3:]))
		if len(p) < size {
			break
		}
		if err := c.takeRecord(p[:recordHeader], p[recordHeader:size]); err != nil {
			c.close(err)
		}
		p = p[size:]
	}
	c.partial = append([]byte(nil), p...)
	if !c.closed && !c.secured && c.session.level == applicationLevel {
		c.secure()
	}
}

func (c *tcpConn) takeRecord(header, content []byte) error {
	switch kind := header[0]; {
	case !c.greeted:
		return errRecord
	case kind == changeCipherSpec:
		return nil
	case kind == handshakeRecord && c.session.level == initialLevel:
		return c.session.take(content, c)
	case kind != applicationData || c.session.level == initialLevel:
		return errRecord
	}
	c.received++
	content, err := c.in.aead.Open(content[:0], c.in.nonceOf(c.received-1), content, header)
	if err != nil || len(content) == 0 {
		return errRecord
	}
	switch kind, content := content[len(content)-1], content[:len(content)-1]; kind {
	case handshakeRecord:
		return c.session.take(content, c)
	case applicationData:
		for len(content) > 0 && !c.closed {
			if len(c.exchanges) == 0 {
				return errResponse
			}
			content = c.exchanges[0].take(content)
		}
		return nil
	default:
		return errRecord
	}
}

// secure sends the request that the connection was made for, or takes over from its rival.
func (c *tcpConn) secure() {
	c.secured = true
	if c.rival != nil {
		c.transport.udpWorks, c.transport.udpFails = false, true
		c.rival.close(errQUICSilent)
		if len(c.exchanges) == 0 {
			c.close(net.ErrClosed)
		}
		return
	}
	x := c.exchanges[0]
	c.carry(x)
	x.heard()
}

// End implements [link.Receiver].
func (c *tcpConn) End(err error) { c.close(err) }

func (c *tcpConn) release(x *Exchange, whole bool) {
	first := c.exchanges[0] == x
	c.exchanges = slices.DeleteFunc(c.exchanges, func(other *Exchange) bool { return other == x })
	if !whole && first {
		c.close(net.ErrClosed)
		return
	}
	c.retired = c.retired || !whole // the request before it may still finish
	rest(c, tcpIdleTime)
}

func (c *tcpConn) close(err error) {
	if c.closed {
		return
	}
	c.stopDial()
	if c.port != nil {
		c.port.Close()
	}
	orphans := c.shut()
	if c.rival != nil {
		c.rival.standbyFailed(err)
	}
	c.transport.abandon(orphans, err)
}
