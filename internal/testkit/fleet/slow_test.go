package fleet_test

import (
	"context"
	"fmt"
	"io"
	"slices"
	"testing"
	"time"

	"larchmere.example/blindlot/internal/deploy/topology"
	"larchmere.example/blindlot/internal/node"
	"larchmere.example/blindlot/internal/operator/controller/api"
	"larchmere.example/blindlot/internal/phone/client"
	"larchmere.example/blindlot/internal/server/mtls"
	"larchmere.example/blindlot/internal/testkit/fleet"
	"larchmere.example/blindlot/internal/verify/attest"
	"larchmere.example/blindlot/internal/wire/launch"
)

// A talker writes at each tick for 40 s.
type talker struct{}

func (talker) Answer(_ context.Context, _ *node.Question, a node.Answer) error {
	began := time.Now()
	return a.Pull(func(dst []byte) ([]byte, bool) { return append(dst, "word "...), time.Since(began) > 40*time.Second })
}

func TestAMachineThatStuttersRestsInPublicAndReturns(t *testing.T) {
	if testing.Short() {
		t.Skip("it needs 50 seats")
	}
	opts := fleet.Options{
		Size: topology.Size{Seats: 50, Platforms: 13},
		// At the usual pace, every tick of one answer could fall between the pauses.
		NodeConfig: func(string) []byte { return []byte(`{"pace": "90ms"}`) },
		Engine:     func(node.Config, launch.Boot) (node.Engine, error) { return talker{}, nil },
	}
	fleet.Run(t, opts, func(f *fleet.Fleet) {
		begin := func() *client.Stream {
			stream, err := f.NewPhone(fleet.PhoneOptions{}).Stream(context.Background(), client.Question{Body: []byte("talk")})
			f.Must(err)
			return stream
		}
		// Only the seat that has an answer open has a pace to measure.
		open := begin()
		defer open.Close()
		seat, platforms := attest.Seat(open.Seat), f.Topology.With(mtls.Platform)
		slow := platforms[slices.IndexFunc(platforms, func(m topology.Machine) bool { return slices.Contains(m.Seats, open.Seat) })]
		resting := func(want ...attest.Seat) func() error {
			return func() error {
				time.Sleep(time.Second)
				if s := f.Status(); !slices.Equal(s.Absent(api.Resting), want) || s.Live != 50-len(want) {
					return fmt.Errorf("%d seats are live, and the others are %v", s.Live, s.NotLive)
				}
				return nil
			}
		}
		stop := f.Machine(slow.Name).Stutter()
		defer stop()
		f.Must(fleet.Await(35*time.Second, resting(seat)))
		if s := f.Status(); s.Slow[seat].Late < 10*time.Millisecond || f.Leader().Metric("blindlot_controller_resting_seats") != 1 {
			t.Errorf("the status has %v as slow, or the metric lacks the seat", s.Slow)
		}
		if _, err := io.ReadAll(open); err != nil {
			t.Errorf("the open answer broke: %v", err)
		}

		// The seat is now idle and has had its minute, but is as slow as before.
		f.Leader().Kill()
		time.Sleep(70 * time.Second)
		f.Must(resting(seat)())
		other := begin()
		if other.Close(); other.LiveSeats != 49 || other.Draws != 1 {
			t.Errorf("a phone drew %d times from %d seats", other.Draws, other.LiveSeats)
		}
		stop()
		f.Must(fleet.Await(30*time.Second, resting()))
	})
}
