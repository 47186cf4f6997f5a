package sock

import (
	"bytes"
	"crypto/rand"
	"net"
	"slices"
	"testing"
	"time"
)

func TestASendOnlySocketCutsAWriteIntoDatagrams(t *testing.T) {
	server, err := net.ListenUDP("udp", &net.UDPAddr{IP: net.IPv4(127, 0, 0, 1)})
	if err != nil {
		t.Fatal(err)
	}
	defer server.Close()
	_ = server.SetReadDeadline(time.Now().Add(time.Minute))
	const size = 20
	socket, err := DialSendOnly(t.Context(), server.LocalAddr().(*net.UDPAddr).AddrPort(), size)
	if err != nil {
		t.Fatal(err)
	}
	defer socket.Close()
	// Linux refuses to cut a write into over 128, as it does any on a route that cannot.
	for _, length := range []int{1, size, size + 1, 3 * size, 16*size - 7, 129 * size} {
		sent := make([]byte, length)
		rand.Read(sent)
		if n, err := socket.Write(sent); n != length || err != nil {
			t.Fatalf("wrote %d bytes of %d: %v", n, length, err)
		}
		for want := range slices.Chunk(sent, size) {
			got := make([]byte, length+1)
			if n, err := server.Read(got); err != nil || !bytes.Equal(got[:n], want) {
				t.Fatalf("of %d bytes came %x, and not %x: %v", length, got[:n], want, err)
			}
		}
	}
}
