package fleet_test

import (
	"bytes"
	"context"
	"testing"
	"time"

	"larchmere.example/blindlot/internal/node"
	"larchmere.example/blindlot/internal/phone/client"
	"larchmere.example/blindlot/internal/testkit/fleet"
	"larchmere.example/blindlot/internal/testkit/simnet"
	"larchmere.example/blindlot/internal/wire/launch"
)

func TestANetworkWithoutUDPCostsOnlyTCPsHandshakes(t *testing.T) {
	const trip, servers = 60 * time.Millisecond, 10 * time.Millisecond
	fleet.Run(t, fleet.Options{}, func(f *fleet.Fleet) {
		p := f.NewPhone(fleet.PhoneOptions{})
		for _, m := range f.Machines() {
			f.Net.SetPath(p.Name, m.Name, simnet.Path{Delay: trip / 2, NoUDP: true})
		}
		prepare := func() {
			p.Prepare(context.Background())
			time.Sleep(2 * time.Second)
		}
		// The half trip is what QUIC gets on a network where it has not been tried.
		for n, c := range []struct {
			what   string
			before func()
			size   int
			most   time.Duration
		}{
			{"a device's first question", func() {}, 100, 11 * trip / 2},
			{"a question on a kept connection", func() {}, 100, 2 * trip},
			{"the first on a network", p.NetworkChanged, 100, 9 * trip / 2},
			{"a prepared question of 20 KB", prepare, 20_000, trip},
			{"a question after its connections have closed", func() { time.Sleep(31 * time.Second) }, 100, 4 * trip},
		} {
			c.before()
			began := time.Now()
			_, err := p.Ask(context.Background(), client.Question{Body: bytes.Repeat([]byte{'a' + byte(n)}, c.size)})
			f.Must(err)
			if took := time.Since(began); took > c.most+servers {
				t.Errorf("%s took %v", c.what, took)
			}
			time.Sleep(time.Second)
		}
	})
}

type briefEngine struct{}

func (briefEngine) Answer(_ context.Context, _ *node.Question, a node.Answer) error {
	return a.Finish([]byte("yes"))
}

// Of the added wait, 18 ms is the rest of the round trip once the first window has left, and 13 is padding and headers.
func TestAnUploadWaitsForNothingButItsFirstAcknowledgement(t *testing.T) {
	const trip, rate, size, mostAdded = 60 * time.Millisecond, 1_000_000, 60_000, 40 * time.Millisecond
	opts := fleet.Options{Engine: func(node.Config, launch.Boot) (node.Engine, error) { return briefEngine{}, nil }}
	fleet.Run(t, opts, func(f *fleet.Fleet) {
		p := f.NewPhone(fleet.PhoneOptions{})
		for _, m := range f.Machines() {
			f.Net.SetPath(p.Name, m.Name, simnet.Path{Delay: trip / 2, Rate: rate})
		}
		p.MustAsk()
		p.Prepare(context.Background())
		time.Sleep(2 * time.Second)
		began := time.Now()
		_, err := p.Ask(context.Background(), client.Question{Body: bytes.Repeat([]byte("a"), size)})
		f.Must(err)
		if added := time.Since(began) - trip - size*time.Second/rate; added > mostAdded {
			t.Errorf("it waited %v more than its link needs", added)
		}
	})
}
