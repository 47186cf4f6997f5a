package fleet_test

import (
	"regexp"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"larchmere.example/blindlot/internal/deploy/topology"
	"larchmere.example/blindlot/internal/testkit/fleet"
	"larchmere.example/blindlot/internal/testkit/simnet"
)

func TestANewLeaderKnowsEverySeatAndNoPlatformReconnects(t *testing.T) {
	for name, fault := range map[string]func(*fleet.Machine){
		"killed":    (*fleet.Machine).Kill,
		"power off": (*fleet.Machine).PowerOff,
		"stopped":   (*fleet.Machine).Stop,
		"cut off":   func(m *fleet.Machine) { m.Isolate() },
	} {
		t.Run(name, func(t *testing.T) {
			fleet.Run(t, fleet.Options{Size: topology.Size{Seats: 8, Platforms: 8}}, func(f *fleet.Fleet) {
				time.Sleep(5 * time.Second)
				old, logged, size := f.Leader(), len(f.Log()), f.Status().LogSize
				// Only a handshake makes a platform send so much at once.
				const hello = 1000
				var handshakes atomic.Int64
				f.Net.Watch(func(p simnet.Packet) {
					if strings.HasPrefix(p.From, "platform") && strings.HasPrefix(p.To, "log") && p.To != old.Name && p.Size > hello {
						handshakes.Add(1)
					}
				})
				fault(old)
				time.Sleep(2 * time.Second)
				if !regexp.MustCompile(`taken over the fleet.* seats=8 known=8`).Match(f.Log()[logged:]) {
					f.T.Errorf("no new leader knew every seat:\n%s", f.Log()[logged:])
				}
				time.Sleep(30 * time.Second)
				if s := f.Status(); s.Live != 8 || s.LogSize != size+1 || handshakes.Load() > 0 {
					f.T.Errorf("%d seats are live, after %d manifests and %d handshakes", s.Live, s.LogSize-size, handshakes.Load())
				}
			})
		})
	}
}
