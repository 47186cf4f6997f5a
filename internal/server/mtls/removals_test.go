package mtls_test

import (
	"crypto/tls"
	"net"
	"testing"

	"larchmere.example/blindlot/internal/server/mtls"
	"larchmere.example/blindlot/internal/testkit/mtlstest"
)

func TestARemovedMachineCanTell(t *testing.T) {
	party := mtlstest.New(t)
	removed := party.Identity(mtls.Ledger, "ledger-0b")
	server, _ := mtls.New(withRemoved(t, party.Files(mtls.Ledger, "ledger-0a"), mtls.Removed{removed.Self(): 1}))
	l, err := tls.Listen("tcp", "127.0.0.1:0", server.ServerConfig())
	if err != nil {
		t.Fatal(err)
	}
	defer l.Close()
	for id, want := range map[*mtls.Identity]bool{removed: true, mtlstest.New(t).Identity(mtls.Ledger, "ledger-0c"): false} {
		config := removed.ClientConfig(server.Self())
		config.GetClientCertificate = id.ClientConfig(server.Self()).GetClientCertificate
		socket, err := net.Dial("tcp", l.Addr().String())
		if err != nil {
			t.Fatal(err)
		}
		defer socket.Close()
		accepted, _ := l.Accept()
		defer accepted.Close()
		go accepted.(*tls.Conn).Handshake()
		if _, err := tls.Client(socket, config).Read(make([]byte, 1)); err == nil || mtls.Disowned(err) != want {
			t.Errorf("%v got %v", id.Self(), err)
		}
	}
}
