package world_test

import (
	"context"
	"fmt"
	"io"
	"net/http"
	"net/url"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"larchmere.example/blindlot"
	"larchmere.example/blindlot/internal/base/sleep"
	"larchmere.example/blindlot/internal/node"
	"larchmere.example/blindlot/internal/phone/client"
	"larchmere.example/blindlot/internal/phone/transport"
	"larchmere.example/blindlot/internal/testkit/simnet"
	"larchmere.example/blindlot/internal/testkit/world"
	"larchmere.example/blindlot/internal/verify/attest"
)

// These stories have the whole of the real phone, with its own TCP and QUIC, on the machine "phone".

func newClient(t *testing.T, w *world.World) *blindlot.Client { return newClientOn(t, w, "phone") }

func newClientOn(t *testing.T, w *world.World, machine string, regions ...string) *blindlot.Client {
	return newWatchedClient(t, w, machine, nil, regions...)
}

func newWatchedClient(t *testing.T, w *world.World, machine string, watcher *client.Watcher, regions ...string) *blindlot.Client {
	cfg, err := blindlot.ParseConfig(world.Allow(w.DeviceConfig(), regions...))
	if err != nil {
		t.Fatal(err)
	}
	via := transport.New(transport.Config{
		Roots: w.Roots(), Dial: w.Net.Start(machine).DialContext, Proxy: func(*http.Request) (*url.URL, error) { return nil, nil },
	})
	newWatched := client.NewWatched.(func(*blindlot.Config, blindlot.Options, *client.Watcher) (*blindlot.Client, error))
	c, err := newWatched(cfg, blindlot.Options{Storage: blindlot.MemoryStorage(), Transport: via}, watcher)
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() {
		c.Close()
		via.Close()
	})
	return c
}

// count has each answer take six seconds, in pieces that name the inference. It returns the first answer.
func count(w *world.World) string {
	const pieces = 60
	var runs atomic.Int32
	w.AnswerWith(func(ctx context.Context, _ attest.Seat, _ *node.Question, a node.Answer) error {
		run := runs.Add(1)
		for i := range pieces {
			fmt.Fprint(a, run, ":", i, " ")
			if err := sleep.For(ctx, 100*time.Millisecond); err != nil {
				return err
			}
		}
		return nil
	})
	var whole strings.Builder
	for i := range pieces {
		fmt.Fprint(&whole, 1, ":", i, " ")
	}
	return whole.String()
}

var fleet = world.Config{Relays: 2, Gateways: 2, Seats: 3}

func TestQuestionsAreAnsweredOnceOverBadNetworks(t *testing.T) {
	const ms = time.Millisecond
	for name, path := range map[string]simnet.Path{
		"perfect":    {},
		"far":        {Delay: 150 * ms},
		"lossy":      {Delay: 30 * ms, Loss: 0.03},
		"reordering": {Delay: 20 * ms, Jitter: 30 * ms, Duplicate: 0.1},
		"no UDP":     {Delay: 30 * ms, NoUDP: true},
	} {
		for seed := range uint64(2) {
			t.Run(fmt.Sprint(name, "/", seed), func(t *testing.T) {
				config := fleet
				config.Seed = seed
				world.Simulate(t, config, func(t *testing.T, w *world.World) {
					w.Net.SetPath("phone", simnet.Any, path)
					c, sizes := newClient(t, w), []int{1, 2000, 200_000}
					for _, size := range sizes {
						question := strings.Repeat("q", size)
						if a, err := c.Ask(t.Context(), []byte(question)); err != nil || string(a.Body) != question {
							t.Fatalf("asking %d bytes: %v", size, err)
						}
					}
					if w.Started() != len(sizes) {
						t.Errorf("%d questions ran %d times", len(sizes), w.Started())
					}
				})
			})
		}
	}
}

// Each fault strikes two seconds into the answer, at whichever relay or gateway carries it.
func TestAnAnswerOutlivesItsRelayAndItsGateway(t *testing.T) {
	cut := simnet.Path{Cut: true}
	for name, strike := range map[string]func(w *world.World, zone int){
		"the relay crashes":      func(w *world.World, zone int) { w.Relays[zone].Crash() },
		"the gateway crashes":    func(w *world.World, zone int) { w.Gateways[zone].Crash() },
		"the relay is cut off":   func(w *world.World, zone int) { w.Net.SetPath(w.Relays[zone].Name, simnet.Any, cut) },
		"the gateway is cut off": func(w *world.World, zone int) { w.Net.SetPath(w.Gateways[zone].Name, simnet.Any, cut) },
		"the relay is stopped":   func(w *world.World, zone int) { w.Relays[zone].Stop() },
		"the gateway is stopped": func(w *world.World, zone int) { w.Gateways[zone].Stop() },
		"the phone is cut off for three seconds": func(w *world.World, _ int) {
			w.Net.SetPath("phone", simnet.Any, cut)
			time.AfterFunc(3*time.Second, func() { w.Net.SetPath("phone", simnet.Any, simnet.Path{}) })
		},
	} {
		t.Run(name, func(t *testing.T) {
			world.Simulate(t, fleet, func(t *testing.T, w *world.World) {
				w.Net.SetPath("phone", simnet.Any, simnet.Path{Delay: 30 * time.Millisecond})
				want := count(w)
				s, err := newClient(t, w).Stream(t.Context(), []byte("q"))
				if err != nil {
					t.Fatal(err)
				}
				defer s.Close()
				time.Sleep(time.Second)
				var sent [2]atomic.Int64
				w.Net.Watch(func(p simnet.Packet) {
					for zone, relay := range w.Relays {
						if p.From == relay.Name && p.To == "phone" {
							sent[zone].Add(int64(p.Size))
						}
					}
				})
				time.Sleep(time.Second)
				if sent[0].Load() > sent[1].Load() {
					strike(w, 0)
				} else {
					strike(w, 1)
				}
				got, err := io.ReadAll(s)
				if string(got) != want || err != nil || w.Started() != 1 || w.Ledger.Spent() != 1 {
					t.Errorf("got %q, %v, from %d inferences and %d tokens", got, err, w.Started(), w.Ledger.Spent())
				}
			})
		})
	}
}
