package front_test

import (
	"crypto/tls"
	"io"
	"net"
	"strings"
	"testing"

	"larchmere.example/blindlot/internal/testkit/fronttest"
)

// A prefixed connection puts a header before its first write, as a balancer does.
type prefixed struct {
	net.Conn
	header string
}

func (c *prefixed) Write(p []byte) (int, error) {
	_, err := io.WriteString(c.Conn, c.header+string(p))
	c.header = ""
	return len(p), err
}

func TestAConnectionThatIsNotTLSGetsAnAlertAndNoBareReset(t *testing.T) {
	party := fronttest.NewParty(t)
	url := party.Start(t).URL("/")
	socket, err := new(net.Dialer).DialContext(t.Context(), "tcp", url.Host)
	if err != nil {
		t.Fatal(err)
	}
	defer socket.Close()
	phone := tls.Client(&prefixed{socket, "PROXY TCP4 192.0.2.1 192.0.2.2 1 443\r\n"}, &tls.Config{RootCAs: party.Roots, ServerName: url.Hostname()})
	if err := phone.HandshakeContext(t.Context()); err == nil || !strings.Contains(err.Error(), "remote error") {
		t.Errorf("the handshake ended with %v", err)
	}
}
