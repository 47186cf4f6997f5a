package admit

import (
	"net"
	"time"

	"larchmere.example/blindlot/internal/wire/refusal"
)

const (
	// helloSize is more than a ClientHello's. Closing with one unread would send a reset.
	helloSize = 4 << 10
	helloTime = time.Second
)

// Door returns a listener that takes each of l's connections as new work. A refused one gets an alert
// in answer to its ClientHello. On Linux, l must defer each connection until it has sent something.
func (g *Gate) Door(l net.Listener) net.Listener { return door{l, g} }

type door struct {
	net.Listener
	gate *Gate
}

func (d door) Accept() (net.Conn, error) {
	for {
		if d.gate.fresh.engaged.Load() && d.clear() {
			return d.Listener.Accept()
		}
		conn, err := d.Listener.Accept()
		if err != nil {
			return nil, err
		}
		wait, ok := d.gate.fresh.take()
		if ok {
			return conn, nil
		}
		d.gate.connections.Inc()
		go turnAway(conn, wait)
	}
}

// turnAway ignores errors, which mean that the phone has gone.
func turnAway(conn net.Conn, wait int) {
	defer conn.Close()
	_ = conn.SetDeadline(time.Now().Add(helloTime))
	_, _ = conn.Read(make([]byte, helloSize))
	_, _ = conn.Write(refusal.Alert(wait))
}
