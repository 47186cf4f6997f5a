package hop_test

import (
	"errors"
	"testing"
	"time"

	"larchmere.example/blindlot/internal/testkit/mtlstest"
	"larchmere.example/blindlot/internal/verify/manifest"
	"larchmere.example/blindlot/internal/wire/exchange"
	"larchmere.example/blindlot/internal/wire/problem"
)

// gauge reads one of the first gateway's.
func (f *fabric) gauge(name string) float64 {
	for _, family := range must(f.envs[0].Metrics.Gather()) {
		if family.GetName() == name {
			return family.GetMetric()[0].GetGauge().GetValue()
		}
	}
	return 0
}

// takeOut ends the node, and waits until the first gateway knows that its seat is out.
func takeOut(t *testing.T, f *fabric, p *phone) {
	p.recipient()
	f.fleet.Log.Update(func(m *manifest.Manifest) { m.Seats[0].State = manifest.Out })
	eventually(t, "the gateway had the manifest", func() bool { return uint64(f.gauge("blindlot_mirror_log_size")) == f.fleet.Log.Size() })
	f.stopNode()
	for refusals := 0; refusals < 3; {
		if _, err := p.send(exchange.BundleRequest(0)); errors.Is(err, problem.SeatUnavailable) {
			refusals++
		}
	}
}

// A request cannot wait for a seat without showing the relay that it is down, so the gateway must find the seat by itself.
func TestASeatThatGoesLiveIsReachedUnasked(t *testing.T) {
	for name, change := range map[string]func(*fabric, func()){
		"at a new address": func(f *fabric, goLive func()) {
			f.nodeAddr.Store(new(mtlstest.FreeAddr(f.t)))
			f.startNode("")
			goLive()
		},
		"before it listens": func(f *fabric, goLive func()) {
			goLive()
			time.Sleep(300 * time.Millisecond) // as if the handshake were slow
			f.startNode("")
		},
	} {
		t.Run(name, func(t *testing.T) {
			f := newFabric(t, "")
			p := f.phone("stock")
			takeOut(t, f, p)
			change(f, func() { f.fleet.Log.Update(func(m *manifest.Manifest) { m.Seats[0].State = manifest.Live }) })
			eventually(t, "the gateway reached the seat", func() bool { return f.gauge("blindlot_gateway_seats_connected") == 1 })
			if _, err := p.send(exchange.BundleRequest(0)); err != nil {
				t.Fatal(err)
			}
		})
	}
}
