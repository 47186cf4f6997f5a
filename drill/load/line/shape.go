package line

import (
	"bytes"
	"context"
	"io"
	"net"
	"time"

	"larchmere.example/blindlot/drill/timing"
	"larchmere.example/blindlot/drill/workload"
	"larchmere.example/blindlot/internal/base/sleep/alarm"
)

// shape returns a connection whose bytes reach the socket, and come from it, at the link's speed.
func (c *conn) shape(link workload.Link) net.Conn {
	phone, radio := net.Pipe()
	latency := link.RTTMs.Duration() / 2
	go carry(c.socket, radio, latency, link.Up)
	go func() {
		carry(radio, c.socket, latency, link.Down)
		_ = radio.Close()
	}()
	return phone
}

const (
	packetBytes = 4 << 10
	// inFlight packets may be on their way, and queued may wait for a slow link.
	inFlight = 256
	queued   = 100 * time.Millisecond
)

// carry copies until either end fails. Each packet waits its turn on the link, takes its transfer
// time, and arrives after the latency.
func carry(to io.Writer, from io.Reader, latency time.Duration, transfer func(bytes int) time.Duration) {
	type packet struct {
		data []byte
		due  time.Time
	}
	ctx, cancel := context.WithCancel(context.Background())
	defer cancel()
	packets := make(chan packet, inFlight)
	go func() {
		defer close(packets)
		var free time.Time // when the link will have sent all that it has
		buf := make([]byte, packetBytes)
		for timing.Sleep(ctx, free.Add(-queued)) == nil {
			n, err := from.Read(buf)
			if err != nil {
				return
			}
			if now := time.Now(); free.Before(now) {
				free = now
			}
			free = free.Add(transfer(n))
			select {
			case packets <- packet{bytes.Clone(buf[:n]), free.Add(latency)}:
			case <-ctx.Done():
			}
		}
	}()
	for p := range packets {
		if alarm.Until(context.Background(), p.due) != nil {
			return
		}
		if _, err := to.Write(p.data); err != nil {
			return
		}
	}
}
