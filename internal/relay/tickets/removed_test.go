package tickets

import (
	"context"
	"net/http/httptest"
	"os"
	"path/filepath"
	"testing"
	"testing/synctest"

	"larchmere.example/blindlot/internal/server/mtls"
	"larchmere.example/blindlot/internal/server/serve"
	"larchmere.example/blindlot/internal/testkit/mtlstest"
)

// relays makes the relays of one party. Every folder lists all that are running as peers, as an old backup's would.
type relays struct {
	t         *testing.T
	authority *mtlstest.Party
	clock     clock
}

type testRelay struct {
	*Party
	endpoint serve.Endpoint
}

// identity returns that of a folder which lists the removals.
func (rs *relays) identity(name string, generation uint32, removed ...string) *mtls.Identity {
	m, err := rs.authority.FilesOf(mtls.Holder{Peer: mtls.Peer{Role: mtls.Relay, Name: name}, Generation: generation}).Read()
	if err != nil {
		rs.t.Fatal(err)
	}
	list := mtls.Removed{}
	for _, name := range removed {
		list[mtls.Peer{Role: mtls.Relay, Name: name}] = 1
	}
	m.Authorities[0].Cert = append(m.Authorities[0].Cert, list.PEM()...)
	id, err := mtls.New(m)
	if err != nil {
		rs.t.Fatal(err)
	}
	return id
}

func (rs *relays) start(id *mtls.Identity, dir string) testRelay {
	name := id.Self().Name
	p := NewParty(New(rs.clock.now), id, []serve.Endpoint{{Name: "a"}, {Name: "b"}, {Name: "stolen"}}, dir, serve.NewEnv(name))
	p.keys.Rotate()
	server := httptest.NewUnstartedServer(p.Handler())
	server.TLS = id.ServerConfig()
	server.StartTLS()
	rs.t.Cleanup(server.Close)
	return testRelay{p, serve.Endpoint{Name: name, Addr: server.Listener.Addr().String()}}
}

// expect has each relay call the other.
func (rs *relays) expect(share bool, a, b testRelay) {
	rs.t.Helper()
	for _, err := range []error{a.exchange(rs.t.Context(), b.endpoint), b.exchange(rs.t.Context(), a.endpoint)} {
		if (err == nil) != share {
			rs.t.Errorf("an exchange of %s and %s gave %v", a.endpoint.Name, b.endpoint.Name, err)
		}
	}
	if takes(a.keys, issued(rs.t, b.keys)) != share || takes(b.keys, issued(rs.t, a.keys)) != share {
		rs.t.Errorf("%s and %s sharing keys is not %v", a.endpoint.Name, b.endpoint.Name, share)
	}
}

func TestFoldersFromAnOldBackupLetNoRemovedRelayBackIn(t *testing.T) {
	rs, dir := &relays{t: t, authority: mtlstest.New(t)}, t.TempDir()
	before := openMemory(rs.identity("a", 0, "stolen"), dir, serve.NewEnv("a").Log)
	synctest.Test(t, func(t *testing.T) {
		ctx, stop := context.WithCancel(t.Context())
		go before.keep(ctx)
		synctest.Wait()
		stop()
	})

	// The first relay has kept its disk, and the second has a new one.
	a, b, stolen := rs.start(rs.identity("a", 0), dir), rs.start(rs.identity("b", 0), t.TempDir()), rs.start(rs.identity("stolen", 0), t.TempDir())
	rs.expect(false, a, stolen)
	rs.expect(true, a, b)
	rs.expect(false, b, stolen)
	successor := rs.start(rs.identity("stolen", 1), t.TempDir())
	rs.expect(true, a, successor)
	rs.expect(true, b, successor)
}

func TestAStolenRelayPartsTheOthersOnlyUntilItIsRemoved(t *testing.T) {
	rs := &relays{t: t, authority: mtlstest.New(t)}
	a, b := rs.start(rs.identity("a", 0), t.TempDir()), rs.start(rs.identity("b", 0), t.TempDir())
	rs.expect(true, a, rs.start(rs.identity("stolen", 0, "b"), t.TempDir()))
	rs.expect(false, a, b)
	a.removed.id = rs.identity("a", 0, "stolen")
	rs.expect(true, a, b)
}

func TestTheFirstFormatOfRemovedRelaysIsStillRead(t *testing.T) {
	rs := &relays{t: t, authority: mtlstest.New(t)}
	m := openMemory(rs.identity("a", 0), "testdata/v1", serve.NewEnv("a").Log)
	if got := m.listed(); len(got) != 1 || got["relay-3"] != 2 {
		t.Errorf("the stored removals read as %v", got)
	}
	dir := t.TempDir()
	if err := os.WriteFile(filepath.Join(dir, removedFile), []byte("damaged"), 0o600); err != nil {
		t.Fatal(err)
	}
	if got := openMemory(rs.identity("a", 0, "b"), dir, m.log).listed(); len(got) != 1 || got["b"] != 1 {
		t.Errorf("beside a damaged file, the folder's removals read as %v", got)
	}
}
