package fleet_test

import (
	"context"
	"fmt"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"larchmere.example/blindlot/internal/deploy/topology"
	"larchmere.example/blindlot/internal/node"
	"larchmere.example/blindlot/internal/phone/client"
	"larchmere.example/blindlot/internal/server/mtls"
	"larchmere.example/blindlot/internal/testkit/fleet"
	"larchmere.example/blindlot/internal/testkit/simnet"
	"larchmere.example/blindlot/internal/wire/launch"
)

// The only gateway's network passes too few packets for ten seconds. Real relays spend its credit, and real phones wait their turns.
func TestAGatewayThatIsShortOfPacketsCostsOnlyTime(t *testing.T) {
	opts := fleet.Options{
		Size:       topology.Size{Seats: 12, Gateways: 1},
		NodeConfig: func(string) []byte { return []byte(`{"slots": 100}`) },
		Engine:     func(node.Config, launch.Boot) (node.Engine, error) { return slowEngine{}, nil },
	}
	fleet.Run(t, opts, func(f *fleet.Fleet) {
		gateway, phones := f.Machines(mtls.Gateway)[0], make([]*fleet.Phone, 40)
		for i := range phones {
			phones[i] = f.NewPhone(fleet.PhoneOptions{})
		}
		var packets atomic.Int64
		f.Net.Watch(func(p simnet.Packet) {
			if p.From == gateway.Name || p.To == gateway.Name {
				packets.Add(1)
			}
		})
		var asking sync.WaitGroup
		var asked int
		var paired, allowed float64
		askFor := func(length time.Duration) {
			for end := time.Now().Add(length); time.Now().Before(end); time.Sleep(50 * time.Millisecond) {
				asked++
				p, question := phones[asked%len(phones)], fmt.Appendf(nil, "%040d", asked) // Its answer takes 6 s.
				asking.Go(func() {
					ctx, cancel := context.WithTimeout(context.Background(), time.Minute)
					defer cancel()
					if a, err := p.Ask(ctx, client.Question{Body: question, Raw: true}); err != nil || string(a.Body) != string(question) {
						t.Errorf("question %s failed or got another answer: %v", question, err)
					}
				})
				if asked%10 == 0 {
					paired, allowed = max(paired, gateway.Metric("blindlot_gateway_paired_ratio")), max(allowed, gateway.Metric("blindlot_gateway_requests_allowed"))
				}
			}
		}
		askFor(7 * time.Second)
		packets.Store(0)
		askFor(time.Second)
		f.Net.LimitPackets(gateway.Name, int(packets.Load())*75/100)
		askFor(10 * time.Second)
		f.Net.LimitPackets(gateway.Name, 1e6)
		asking.Wait()

		if paired == 0 || allowed == 0 {
			t.Errorf("the gateway asked for a share of %v in pairs, and allowed %v requests", paired, allowed)
		}
		for _, log := range f.Machines(mtls.Log) {
			if evicted := log.Metric("blindlot_controller_evictions_total"); evicted > 0 {
				t.Errorf("%v seats were evicted", evicted)
			}
		}
	})
}
