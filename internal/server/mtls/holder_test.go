package mtls_test

import (
	"crypto/tls"
	"errors"
	"fmt"
	"net"
	"net/http"
	"os"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"larchmere.example/blindlot/internal/server/mtls"
	"larchmere.example/blindlot/internal/server/serve"
	"larchmere.example/blindlot/internal/testkit/mtlstest"
)

// connect returns the server's end of a connection, and the error of its handshake.
func connect(t *testing.T, server *tls.Config, client *mtls.Identity) (*tls.Conn, error) {
	near, far := net.Pipe()
	t.Cleanup(func() { near.Close(); far.Close() })
	go tls.Client(far, client.ClientConfig(mtls.Peer{Role: mtls.Log})).Read(make([]byte, 1))
	conn := tls.Server(near, server)
	return conn, conn.Handshake()
}

func withRemoved(t *testing.T, files mtls.Files, removed mtls.Removed) mtls.Material {
	m, err := files.Read()
	if err != nil {
		t.Fatal(err)
	}
	m.Authorities[0].Cert = slices.Concat(m.Authorities[0].Cert, removed.PEM())
	return m
}

func TestAPlatformSpeaksOnlyForItsSeats(t *testing.T) {
	party := mtlstest.New(t)
	conn, err := connect(t, party.Identity(mtls.Log, "log-1").ServerConfig(), party.Platform("p", 12, 0, 7))
	if err != nil {
		t.Fatal(err)
	}
	speaksFor := mtls.Seats(&http.Request{TLS: new(conn.ConnectionState())})
	for seat := range uint32(20) {
		if speaksFor(seat) != (seat == 0 || seat == 7 || seat == 12) || mtls.Seats(new(http.Request))(seat) {
			t.Errorf("wrong about seat %d", seat)
		}
	}
}

func TestARemovedMachineIsRefusedAndCutOff(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		party := mtlstest.New(t)
		files, issuer := party.Files(mtls.Log, "log-1"), mtls.Peer{Role: mtls.Issuer, Name: "issuer-1"}
		server, _ := mtls.Load(files)
		old, config := party.Identity(issuer.Role, issuer.Name), server.ServerConfig()
		successor, _ := mtls.Load(party.FilesOf(mtls.Holder{Peer: issuer, Generation: 1}))
		conn, err := connect(t, config, old)
		if err != nil {
			t.Fatal(err)
		}
		defer mtls.Recheck(t.Context(), conn, config)()
		time.Sleep(time.Minute + time.Second)

		m := withRemoved(t, files, mtls.Removed{issuer: 1})
		if err := os.WriteFile(string(files.Authorities[0].Cert), m.Authorities[0].Cert, 0o600); err != nil {
			t.Fatal(err)
		}
		began := time.Now()
		conn.SetReadDeadline(began.Add(time.Hour))
		if _, err := conn.Read(make([]byte, 1)); err == nil || time.Since(began) == 0 || time.Since(began) > 30*time.Second {
			t.Errorf("the open connection ended after %s: %v", time.Since(began), err)
		}
		if _, err := connect(t, config, old); err == nil {
			t.Error("the removed machine connected again")
		}
		for _, id := range []*mtls.Identity{successor, party.Identity(mtls.Issuer, "issuer-2")} {
			if _, err := connect(t, config, id); err != nil {
				t.Errorf("%v: %v", id.Self(), err)
			}
		}
	})
}

func TestARemovedMachinesNextCallIsRefused(t *testing.T) {
	party := mtlstest.New(t)
	files, caller := party.Files(mtls.Log, "log-1"), party.Identity(mtls.Platform, "p")
	server, _ := mtls.New(withRemoved(t, files, nil))
	at, client := serve.Endpoint{Addr: mtlstest.FreeAddr(t)}, caller.HTTPClient(mtls.Log)
	go serve.HTTP(t.Context(), at.Addr, server.ServerConfig(), http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) { fmt.Fprint(w, "ok") }))
	for tries := 0; ; tries++ {
		if _, err := serve.Get(t.Context(), client, at.URL("/")); err == nil {
			break
		} else if tries == 3000 {
			t.Fatal(err)
		}
		time.Sleep(10 * time.Millisecond)
	}
	if err := server.Renew(withRemoved(t, files, mtls.Removed{caller.Self(): 1})); err != nil {
		t.Fatal(err)
	}
	if _, err := serve.Get(t.Context(), client, at.URL("/")); err == nil {
		t.Error("it was answered")
	}
}

func FuzzAuthorityFile(f *testing.F) {
	m, _ := mtlstest.New(f).Files(mtls.Log, "log-1").Read()
	f.Add(slices.Concat(m.Authorities[0].Cert, mtls.Removed{{Role: mtls.Relay, Name: "r"}: 2}.PEM()))
	f.Fuzz(func(t *testing.T, data []byte) {
		id, err := mtls.New(mtls.Material{Cert: m.Cert, Key: m.Key, Authorities: []mtls.Trusted{{Cert: data}}})
		if err == nil && id.AuthorityExpiry().IsZero() {
			t.Fatal("a file with no authority was accepted")
		}
	})
}

// All gateways link to a node as it starts. If they all lost it at once too, its seat would be evicted.
func TestConnectionsThatBeganTogetherAreNotCutOffTogether(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		party := mtlstest.New(t)
		server, gateway := party.Identity(mtls.Log, "log-1").ServerConfig(), party.Identity(mtls.Gateway, "gateway-1")
		refusing := &tls.Config{VerifyConnection: func(tls.ConnectionState) error { return errors.New("retired") }}
		began, ends := time.Now(), make(chan time.Duration, 16)
		for range cap(ends) {
			conn, err := connect(t, server, gateway)
			if err != nil {
				t.Fatal(err)
			}
			mtls.Recheck(t.Context(), conn, refusing)
			go func() {
				conn.Read(make([]byte, 1))
				ends <- time.Since(began)
			}()
		}
		first, last := <-ends, time.Duration(0)
		for range cap(ends) - 1 {
			last = <-ends
		}
		if last-first < time.Second {
			t.Errorf("all ended between %v and %v", first, last)
		}
	})
}

func TestAShrunkConnectionStillKnowsItsCallerAndCanRemoveIt(t *testing.T) {
	party := mtlstest.New(t)
	files := party.Files(mtls.Log, "log")
	server, err := mtls.New(withRemoved(t, files, nil))
	if err != nil {
		t.Fatal(err)
	}
	config, platform := server.ServerConfig(), mtls.Peer{Role: mtls.Platform, Name: "platform"}
	conn, err := connect(t, config, party.Identity(platform.Role, platform.Name))
	if err != nil {
		t.Fatal(err)
	}
	mtls.Shrink(conn.ConnectionState())
	state := conn.ConnectionState()
	if state.PeerCertificates[0].Raw != nil || mtls.PeerOf(state) != platform || config.VerifyConnection(state) != nil {
		t.Errorf("it knows %+v", state.PeerCertificates[0])
	}
	if server.Renew(withRemoved(t, files, mtls.Removed{platform: 1})); config.VerifyConnection(state) == nil {
		t.Error("a removed machine is admitted")
	}
}
