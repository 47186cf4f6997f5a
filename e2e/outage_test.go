package e2e

import (
	"encoding/json"
	"fmt"
	"strings"
	"syscall"
	"testing"
	"time"

	"larchmere.example/blindlot/internal/deploy/topology"
	"larchmere.example/blindlot/internal/server/mtls"
)

// startOnCalendar is startFleet for a fleet whose clocks the test can put forward.
func startOnCalendar(t *testing.T, nodes int) *year {
	c := newCalendar(t)
	f := prepareFleet(t, nodes, func(top *topology.Topology) { top.CertificateLife = 0 })
	f.provision("all", "--renew")
	f.startWith(c.command("up", "--dir", f.dir, "--no-restart"))
	f.awaitLive(nodes)
	return &year{appTeam{fleet: f}, c, t}
}

// awaitDeputies waits until every issuer could stand in for the log.
func (y *year) awaitDeputies() {
	for _, issuer := range y.processes(mtls.Issuer) {
		eventually(y.t, func() error {
			metrics, _ := y.admin(issuer.Name, "/metrics")
			return unless(strings.Contains(string(metrics), "blindlot_deputy_left_seconds 86400"), "%s has not heard the log", issuer.Name)
		})
	}
}

func (y *year) startServers(names ...string) {
	for _, name := range names {
		y.started[name] = spawn(y.t, y.command(y.process(name).Argv[1:]...), y.Path("logs", name+".log"))
	}
}

// The whole log is dead for over a day of the calendar, while nodes and servers restart.
func TestADayWithoutTheLog(t *testing.T) {
	if testing.Short() {
		t.Skip("builds the product again")
	}
	takeTurn(t)
	y, phone := startOnCalendar(t, 3), t.TempDir()
	f, c := y.fleet, y.calendar
	y.ask(phone)
	y.awaitDeputies()

	f.kill("log-1", "log-2", "log-3")
	for i, hour := range []time.Duration{1, 6, 23} {
		c.advance(hour*time.Hour - c.ahead)
		y.ask(phone)
		for _, role := range []string{"issuer", "gateway", "relay", "platform"} {
			name := fmt.Sprint(role, "-", i+1)
			f.kill(name)
			y.startServers(name)
			eventually(t, func() error { _, err := f.admin(name, "/healthz"); return err })
		}
		y.ask(t.TempDir()) // a new phone, which needs tokens
	}

	c.advance(2 * time.Hour)
	time.Sleep(15 * time.Second) // in which a deputy would have acted
	if _, err := y.try("ask", "--config", f.Device(), "--state", phone, "Too late"); err == nil || !strings.Contains(err.Error(), "stale-log") {
		t.Errorf("after 25 hours: %v", err)
	}
	y.startServers("log-1", "log-2", "log-3")
	y.ask(phone)
	f.up.stop(syscall.SIGTERM)
}

func TestProductionGetsFiveReplicasOfTheLogAndOfEachShard(t *testing.T) {
	for flags, want := range map[string]int{"": 5, "--development": 3, "--development --logs 5 --shard-replicas 5": 5, "--logs 3 --shard-replicas 3": 3} {
		var top topology.Topology
		ok(t, json.Unmarshal([]byte(succeed(t, append([]string{"topology", "--fleet", "f"}, strings.Fields(flags)...)...)), &top))
		if got := len(top.With(mtls.Log)); got != want {
			t.Errorf("with %q the log has %d replicas, not %d", flags, got, want)
		}
		for _, shard := range top.Shards() {
			if got := len(top.Replicas(shard)); got != want {
				t.Errorf("with %q shard %d has %d replicas, not %d", flags, shard, got, want)
			}
		}
	}
}
