package loop

import (
	"bytes"
	"crypto/tls"
	"testing"
	"testing/synctest"
	"time"

	"larchmere.example/blindlot/internal/relay/quic"
	"larchmere.example/blindlot/internal/testkit/mtlstest"
)

const readTime = 100 * time.Microsecond

// A floodedSocket always has more datagrams waiting, and each read takes readTime.
type floodedSocket struct {
	socket
	sent [][]byte
}

func (*floodedSocket) read() ([]datagram, bool, error) {
	time.Sleep(readTime)
	return []datagram{{data: nil}, {data: []byte{0x40}}, {data: bytes.Repeat([]byte{0x40}, 9)}}, true, nil
}

func (s *floodedSocket) Send(_ quic.Path, p []byte) { s.sent = append(s.sent, bytes.Clone(p)) }
func (*floodedSocket) flush()                       {}

type silentHandler struct{ quic.ConnHandler }

func (silentHandler) Ready()                  {}
func (silentHandler) Closed(*quic.CloseError) {}

// flood gives test a loop with one connection, on the simulated clock. Only test takes its turns.
func flood(t *testing.T, test func(*testing.T, *Loop, *floodedSocket, *quic.Conn)) {
	synctest.Test(t, func(t *testing.T) {
		serverTLS, clientTLS := mtlstest.PublicTLS(t)
		var conn *quic.Conn
		s, phone := new(floodedSocket), new(floodedSocket)
		l := &Loop{socket: s, start: time.Now()}
		l.endpoint = quic.NewServer(0, quic.ServerConfig{TLS: serverTLS, Accept: func(c *quic.Conn) quic.ConnHandler {
			conn = c
			return silentHandler{}
		}}, s)
		client := quic.Dial(0, quic.Path{}, quic.ClientConfig{TLS: tls.QUICClient(&tls.QUICConfig{TLSConfig: clientTLS})}, phone, silentHandler{})
		client.Endpoint().Flush()
		for _, hello := range phone.sent {
			l.endpoint.Receive(quic.Path{}, hello)
		}
		test(t, l, s, conn)
		for _, c := range []*quic.Conn{client, conn} {
			c.Close(0, "")
			c.Endpoint().Resume(1)
			c.Endpoint().Flush()
		}
	})
}

func TestABurstStandsAsideForDatagramsButNotForEver(t *testing.T) {
	flood(t, func(t *testing.T, l *Loop, _ *floodedSocket, conn *quic.Conn) {
		time.Sleep(time.Second)
		for range burstSlice + 1 {
			l.Post(task(func() { conn.Close(0, "") }), 0, nil)
		}
		began := time.Now()
		l.readable.Store(true)
		for l.turn(); l.endpoint.Postponed() && time.Since(began) < time.Second; {
			l.turn()
		}
		if took := time.Since(began); took < burstPatience || took > burstPatience+2*readTime {
			t.Errorf("the burst left after %v", took)
		}
	})
}

// A slowDoor always has hellos waiting, and each read takes ten times readTime.
type slowDoor struct {
	socket
	spent time.Duration
}

func (d *slowDoor) read() ([]datagram, bool, error) {
	time.Sleep(10 * readTime)
	d.spent += 10 * readTime
	return nil, true, nil
}

func TestHellosAndOpenConnectionsEachGetHalfOfAFullLoop(t *testing.T) {
	flood(t, func(t *testing.T, l *Loop, _ *floodedSocket, _ *quic.Conn) {
		door := new(slowDoor)
		l.door = door
		l.readable.Store(true)
		l.knocked.Store(true)
		for began := time.Now(); time.Since(began) < time.Second; {
			l.turn()
		}
		if share := door.spent.Seconds(); share < 0.45 || share > 0.55 {
			t.Errorf("hellos took %.2f of the time", share)
		}
	})
}
