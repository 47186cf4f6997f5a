package e2e

import (
	"bytes"
	"os"
	"strings"
	"testing"

	"larchmere.example/blindlot/internal/deploy/provision"
	"larchmere.example/blindlot/internal/server/mtls"
)

func TestReplacingAPublicMachineNeverTakesItsAddressFromPhones(t *testing.T) {
	f := prepareFleet(t, 1)
	for _, c := range []struct {
		machine, host string
		refused       bool
	}{{"issuer-1", "127.0.0.2", true}, {"relay-1", "127.0.0.2", true}, {"issuer-2", "", false}, {"gateway-1", "127.0.0.2", false}} {
		before, _ := os.ReadFile(f.Topology())
		r := run("topology", "replace", "--topology", f.Topology(), "--host", c.host, c.machine)
		after, _ := os.ReadFile(f.Topology())
		if (r.code != 0) != c.refused || bytes.Equal(before, after) != c.refused || strings.Contains(r.stderr, "public_url") != c.refused {
			t.Errorf("%+v: exit %d: %s", c, r.code, r.stderr)
		}
	}
}

func TestTheAppTeamReachesRelaysUnderANewAuthority(t *testing.T) {
	takeTurn(t)
	f := startFleet(t, 1)
	f.provision("rotate", "--party", "relays", "--key", "tls")
	f.provision("all")
	proposal := f.Path("proposal.json")
	succeed(t, "trust-root", "draft", "--config", f.Device(), "--from", f.Path("trust-root.proposed.json"), "--out", proposal)
	for n := 1; n <= 2; n++ {
		succeed(t, "trust-root", "sign", "--key", string(f.Secret(provision.App, provision.RootKeyFile(n))), proposal)
	}
	succeed(t, "trust-root", "publish", "--dir", f.dir, proposal)
	// The relays show the new root a moment later. Device.json still has the first, which names only the old authority.
	awaitResult(t, 0, "", "provision", "activate", "--topology", f.Topology(), "--dir", f.dir, "--party", "relays", "--key", "tls")
	for _, relay := range f.processes(mtls.Relay) {
		f.kill(relay.Name)
		argv := relay.Argv
		spawn(t, command(t.Context(), argv[1:]...), f.Path("logs", relay.Name+".log"))
	}
	eventually(t, func() error {
		r := run("trust-root", "show", "--config", f.Device())
		return unless(r.code == 0, "trust-root show: %s", r.stderr)
	})
}
