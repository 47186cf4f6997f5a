package e2e

import (
	"os"
	"strings"
	"testing"

	"larchmere.example/blindlot/internal/operator/controller/api"
	"larchmere.example/blindlot/internal/server/mtls"
)

func (f *fleet) namesOf(role mtls.Role) (names []string) {
	for _, p := range f.processes(role) {
		names = append(names, p.Name)
	}
	return names
}

func TestStatusFailsOnceARoleHasNoReadyServer(t *testing.T) {
	takeTurn(t)
	f := startFleet(t, 1)
	want := func(code int, complaint string) {
		t.Helper()
		eventually(t, func() error {
			r := run("status", "--dir", f.dir)
			return unless(r.code == code && strings.Contains(r.stderr, complaint) && !strings.Contains(r.stdout, "cannot tell"), "want exit %d and %q: %+v", code, complaint, r)
		})
	}
	for _, role := range []mtls.Role{mtls.Issuer, mtls.Relay, mtls.Gateway} {
		names := f.namesOf(role)
		f.kill(names[1:]...)
		want(0, "")
		f.kill(names[0])
		want(1, "no "+string(role)+" answers")
		if role == mtls.Gateway {
			want(1, "no relay is ready")
		}
		if out := succeed(t, "status", "--dir", f.dir, "--json"); !strings.Contains(out, "no "+string(role)+" answers") {
			t.Errorf("the JSON names no problem: %s", out)
		}
		f.restart(names...)
		want(0, "")
	}
	ok(t, os.Remove(f.Path(api.ServersFile)))
	if out := succeed(t, "status", "--dir", f.dir); !strings.Contains(out, "cannot tell whether relays, gateways and issuers are ready") {
		t.Errorf("in a folder of an earlier release:\n%s", out)
	}
}
