package mtls_test

import (
	"errors"
	"fmt"
	"net/http"
	"testing"
	"time"

	"larchmere.example/blindlot/internal/server/mtls"
	"larchmere.example/blindlot/internal/server/serve"
	"larchmere.example/blindlot/internal/testkit/mtlstest"
	"larchmere.example/blindlot/internal/wire/problem"
)

func TestWhoMayCall(t *testing.T) {
	operator, relays, stranger := mtlstest.New(t), mtlstest.New(t), mtlstest.New(t)
	identity := func(party *mtlstest.Party, role mtls.Role, name string) *mtls.Identity {
		cert, key, err := party.Issue(mtls.Peer{Role: role, Name: name}, time.Hour)
		id, newErr := mtls.New(mtls.Material{Cert: cert, Key: key, Authorities: []mtls.Trusted{
			{Cert: operator.CertPEM, Roles: []mtls.Role{mtls.Gateway, mtls.Issuer, mtls.Ledger}},
			{Cert: relays.CertPEM, Roles: []mtls.Role{mtls.Relay}},
		}})
		if err := errors.Join(err, newErr); err != nil {
			t.Fatal(err)
		}
		return id
	}
	server, at := identity(operator, mtls.Ledger, "l1"), serve.Endpoint{Addr: mtlstest.FreeAddr(t)}
	go serve.HTTP(t.Context(), at.Addr, server.ServerConfig(), mtls.Allow(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		fmt.Fprint(w, mtls.Caller(r).Name)
	}), mtls.Gateway))
	call := func(id *mtls.Identity, want mtls.Peer) (string, error) {
		transport := id.Transport(want)
		defer transport.CloseIdleConnections()
		body, err := serve.Get(t.Context(), &http.Client{Transport: transport}, at.URL("/"))
		return string(body), err
	}

	gateway, anyLedger := identity(operator, mtls.Gateway, "g1"), mtls.Peer{Role: mtls.Ledger}
	for tries := 0; ; tries++ {
		if name, err := call(gateway, server.Self()); name == "g1" {
			break
		} else if tries == 500 {
			t.Fatalf("a gateway got %q, %v", name, err)
		}
		time.Sleep(10 * time.Millisecond)
	}
	if _, err := call(identity(relays, mtls.Relay, "r1"), anyLedger); !errors.Is(err, problem.Forbidden) {
		t.Errorf("a relay got %v", err)
	}
	for name, try := range map[string]struct {
		id   *mtls.Identity
		want mtls.Peer
	}{
		"a gateway minted by the relays' party": {identity(relays, mtls.Gateway, "g1"), anyLedger},
		"a gateway of an unknown party":         {identity(stranger, mtls.Gateway, "g1"), anyLedger},
		"a server of another name":              {gateway, mtls.Peer{Role: mtls.Ledger, Name: "l2"}},
		"a server of another role":              {gateway, mtls.Peer{Role: mtls.Issuer}},
	} {
		if _, err := call(try.id, try.want); err == nil {
			t.Errorf("%s was accepted", name)
		}
	}
	if _, _, err := operator.Issue(mtls.Peer{Role: mtls.Relay, Name: "x.gateway"}, time.Hour); err == nil {
		t.Error("a name with a dot was certified")
	}
}
