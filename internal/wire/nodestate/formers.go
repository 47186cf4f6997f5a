package nodestate

import (
	"encoding/binary"
	"errors"
	"slices"
)

// The ALPN names that a gateway may offer at a seat's address, beside that of a plain link.
const (
	// SeatProtocol is a link on which the node also sends FrameFormers.
	SeatProtocol = "blindlot-seat/1"
	// TunnelProtocol asks for a former node. The gateway sends that node's Port, and gets one byte if the node is there.
	// Both then drop this TLS session, and the connection carries the gateway's own with the former node.
	TunnelProtocol = "blindlot-tunnel/1"
)

// FrameFormers is the type of the link frame that holds a Formers. It comes before the first State, and at each change.
const FrameFormers = 10

// MaxFormers is how many of a seat's former nodes can be reached, newest first.
const MaxFormers = 8

// A Port is where a node that has left its seat listens, on its machine's loopback address. It is also that node's name.
type Port uint16

// Formers is what a node tells gateways of the nodes that have left its seat, and still hold answers.
type Formers struct {
	// Own is zero unless the node is one of them itself.
	Own Port
	// HasAddress says that such a node listens at the seat's address too, since no other needs that yet.
	HasAddress bool
	// Ports are those that its platform has named, which may include Own.
	Ports []Port
}

// Append appends the encoding of f: a byte for HasAddress, Own, and the Ports.
func (f Formers) Append(dst []byte) []byte {
	dst = append(dst, 0)
	if f.HasAddress {
		dst[len(dst)-1] = 1
	}
	dst = binary.BigEndian.AppendUint16(dst, uint16(f.Own))
	for _, port := range f.Ports[:min(len(f.Ports), MaxFormers)] {
		dst = binary.BigEndian.AppendUint16(dst, uint16(port))
	}
	return dst
}

var errFormers = errors.New("nodestate: malformed list of former nodes")

// ParseFormers decodes the payload of a FrameFormers.
func ParseFormers(data []byte) (Formers, error) {
	const head = 3
	if len(data) < head || len(data) > head+2*MaxFormers || len(data)%2 == 0 || data[0] > 1 {
		return Formers{}, errFormers
	}
	f := Formers{HasAddress: data[0] == 1, Own: Port(binary.BigEndian.Uint16(data[1:]))}
	for port := range slices.Chunk(data[head:], 2) {
		f.Ports = append(f.Ports, Port(binary.BigEndian.Uint16(port)))
	}
	return f, nil
}
