package polled

import (
	"fmt"
	"net"
	"testing"
	"time"
)

func TestATickOfManyNodesFitsUnderLinuxsDefaultLimit(t *testing.T) {
	const defaultLimit, nodes = 212992, 800
	s, err := listen(t.Context(), "127.0.0.1:0", defaultLimit)
	if err != nil {
		t.Fatal(err)
	}
	defer s.Close()
	addr := fmt.Sprint("127.0.0.1:", s.Port)
	if other, err := Listen(t.Context(), addr); err == nil {
		other.Close()
		t.Fatal("a second gateway got a share of the port")
	}
	for range nodes {
		node, err := net.Dial("udp", addr)
		if err != nil {
			t.Fatal(err)
		}
		node.Write(make([]byte, 1200))
		node.Close()
	}
	for got, deadline := 0, time.Now().Add(time.Minute); got < nodes; time.Sleep(time.Millisecond) {
		if time.Now().After(deadline) {
			t.Fatalf("%d of %d datagrams came", got, nodes)
		}
		s.Receive(100, func([]byte) { got++ })
	}
}
