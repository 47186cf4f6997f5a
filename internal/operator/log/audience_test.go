package log

import (
	"fmt"
	"testing"
	"time"

	"larchmere.example/blindlot/internal/server/mtls"
	"larchmere.example/blindlot/internal/testkit/simhost"
)

func TestTheFollowerThatHearsTheFleetLeadsNext(t *testing.T) {
	for name, fault := range map[string]func(*testing.T, *replica){
		"a leader that resigns": func(t *testing.T, r *replica) { r.resign(simhost.Context(t)) },
		"a leader that hangs":   func(t *testing.T, r *replica) { stall(t, r) },
	} {
		for round := range 6 {
			t.Run(fmt.Sprint(name, " ", round), func(t *testing.T) {
				simhost.Run(t, func(t *testing.T) {
					c := startCluster(t)
					c.add(1)
					old, first := c.lead()
					hearing := (first + 1 + round%2) % 3
					for n := range 12 {
						transport := c.party.Identity(mtls.Platform, fmt.Sprint("platform-", n)).Transport(mtls.Peer{Role: mtls.Log})
						transport.DialContext, c.client.Transport = simhost.Dialer(t), transport
						c.get(first, "/v1/control/heartbeat")
						c.get(hearing, "/v1/control/heartbeat")
						c.client.CloseIdleConnections()
					}
					time.Sleep(2 * compareEvery)
					fault(t, old.(*term).replica)
					time.Sleep(2 * time.Second)
					if _, next := c.lead(); next != hearing {
						t.Errorf("replica %d leads, where %d hears the platforms", next, hearing)
					}
				})
			})
		}
	}
}
