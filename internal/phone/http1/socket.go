package http1

import (
	"net"
	"os"
)

// errDry is a time-out, the only failure to read that a TLS connection survives.
var errDry = os.ErrDeadlineExceeded

// A corked socket holds back what a handshake writes until it next reads. So the handshake's last
// flight shares a packet with the first request, and the server wakes once for the two.
type corked struct {
	net.Conn
	holding bool // only during the handshake
	held    []byte
	dry     bool // reads fail with errDry
}

func (c *corked) Read(p []byte) (int, error) {
	if c.dry {
		return 0, errDry
	}
	if c.holding {
		if err := c.flush(); err != nil {
			return 0, err
		}
	}
	return c.Conn.Read(p)
}

func (c *corked) Write(p []byte) (int, error) {
	if !c.holding && c.held == nil {
		return c.Conn.Write(p)
	}
	if c.held = append(c.held, p...); !c.holding {
		if err := c.flush(); err != nil {
			return 0, err
		}
	}
	return len(p), nil
}

func (c *corked) flush() (err error) {
	if c.held != nil {
		_, err = c.Conn.Write(c.held)
		c.held = nil
	}
	return err
}
