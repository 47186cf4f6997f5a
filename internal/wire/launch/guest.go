package launch

import (
	"io"

	"larchmere.example/blindlot/internal/server/mtls"
)

// A Guest is a node, as its platform sees it. Writes block while the node is
// frozen and its pipe is full.
type Guest struct {
	conn *conn
	// Refusal is why the node would not start, if it said so. It may be read once Serve has returned.
	Refusal string
}

// Start sends a node its Boot message.
func Start(fromNode io.Reader, toNode io.Writer, boot Boot) (*Guest, error) {
	g := &Guest{conn: newConn(fromNode, toNode)}
	return g, g.conn.send(message{Boot: &boot})
}

// Poll asks for the node's health, which arrives through Serve. With requote, it
// also tells the node that its bundle is out of date. former has the Health.Handles of the seat's former node.
// yield has the servers that the node should stop using.
func (g *Guest) Poll(requote bool, former []byte, yield Servers) error {
	return g.conn.send(message{Poll: true, Requote: requote, Former: former, Yield: yield})
}

// SetFormers tells the node of the seat's former nodes. Its health follows.
func (g *Guest) SetFormers(f Formers) error { return g.conn.send(message{Formers: &f}) }

// TakeSeat tells a node that has loaded that the address is free.
func (g *Guest) TakeSeat() error { return g.conn.send(message{TakeSeat: true}) }

// HandOver asks a node that is about to be stopped to give up its address before it finishes its answers.
func (g *Guest) HandOver() error { return g.conn.send(message{HandOver: true}) }

// Renew hands the node a renewed certificate.
func (g *Guest) Renew(m mtls.Material) error { return g.conn.send(message{Renew: &m}) }

// ServerKilled tells the node that its model server did not crash, but was killed, and whether for lack of memory.
func (g *Guest) ServerKilled(forMemory bool) error {
	return g.conn.send(message{Killed: true, ForMemory: forMemory})
}

// Serve handles the node's messages until it exits or breaks the protocol.
func (g *Guest) Serve(quote func(key []byte) ([]byte, error), health func(Health)) error {
	for {
		m, err := g.conn.receive()
		switch {
		case err != nil:
			return err
		case m.Refusal != "":
			g.Refusal = m.Refusal
		case m.Health != nil:
			health(*m.Health)
		case m.Quote != nil:
			reply := quoted{ID: m.Quote.ID}
			if reply.Bundle, err = quote(m.Quote.Key); err != nil {
				reply.Error = err.Error()
			}
			if err := g.conn.send(message{Quoted: &reply}); err != nil {
				return err
			}
		}
	}
}
