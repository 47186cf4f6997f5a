package loop

import (
	"bytes"
	"net"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"larchmere.example/blindlot/internal/relay/quic"
)

func TestDatagramsArriveAsTheyWereSentWhetherOrNotTheRouteCutsUpRuns(t *testing.T) {
	for noChecksums := range 2 { // Linux cuts up nothing for a socket that makes none
		sockets, doors, err := listenSystem(t.Context(), "127.0.0.1:0", 1)
		if err != nil {
			t.Fatal(err)
		}
		s := sockets[0].(*batchSocket)
		t.Cleanup(func() { s.Close(); doors[0].Close() })
		if err := unix.SetsockoptInt(int(s.fd), unix.SOL_SOCKET, unix.SO_NO_CHECK, noChecksums); err != nil {
			t.Fatal(err)
		}
		phone, err := net.ListenPacket("udp", "127.0.0.1:0")
		if err != nil {
			t.Fatal(err)
		}
		t.Cleanup(func() { phone.Close() })
		sizes := []int{1232, 1232, 50, 50, 1200, 1232, 1200, 1232, 1232}
		for i, size := range sizes {
			s.Send(quic.Path{Remote: addrPortOf(phone.LocalAddr())}, bytes.Repeat([]byte{byte(i)}, size))
		}
		if s.out.segments && s.out.used != 5 {
			t.Errorf("%d messages", s.out.used)
		}
		s.flush()
		phone.SetReadDeadline(time.Now().Add(time.Minute))
		for range sizes {
			p := make([]byte, 8<<10)
			n, _, err := phone.ReadFrom(p)
			if err != nil || !bytes.Equal(p[:n], bytes.Repeat(p[:1], sizes[p[0]])) {
				t.Fatalf("datagram %d has %d bytes: %v", p[0], n, err)
			}
			sizes[p[0]] = 0
		}
	}
}
