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

// takeOut ends the node, and waits until the first gateway knows that its seat is out.
func takeOut(t *testing.T, f *fabric, p *phone) {
	p.recipient()
	f.fleet.Log.Update(func(m *manifest.Manifest) { m.Seats[0].State = manifest.Out })
	eventually(t, "the gateway had the manifest", func() bool {
		for _, family := range must(f.envs[0].Metrics.Gather()) {
			if family.GetName() == "blindlot_mirror_log_size" {
				return uint64(family.GetMetric()[0].GetGauge().GetValue()) == f.fleet.Log.Size()
			}
		}
		return false
	})
	f.stopNode()
	for refusals := 0; refusals < 3; {
		if _, err := p.send(exchange.BundleRequest(0)); errors.Is(err, problem.SeatUnavailable) {
			refusals++
		}
	}
}

func TestASeatThatGoesLiveAtANewAddressIsNotRefused(t *testing.T) {
	f := newFabric(t, "")
	p := f.phone("stock")
	takeOut(t, f, p)
	f.nodeAddr.Store(new(mtlstest.FreeAddr(t)))
	f.startNode("")
	f.fleet.Log.Update(func(m *manifest.Manifest) { m.Seats[0].State = manifest.Live })
	if _, err := p.send(exchange.BundleRequest(0)); err != nil {
		t.Fatal(err)
	}
}

func TestASeatThatHasJustGoneLiveIsWaitedFor(t *testing.T) {
	f := newFabric(t, "")
	p := f.phone("stock")
	takeOut(t, f, p)
	f.fleet.Log.Update(func(m *manifest.Manifest) { m.Seats[0].State = manifest.Live })
	served := make(chan error)
	go func() {
		_, err := p.send(exchange.BundleRequest(0))
		served <- err
	}()
	time.Sleep(300 * time.Millisecond) // as if the handshake were slow
	f.startNode("")
	if err := <-served; err != nil {
		t.Fatal(err)
	}
}
