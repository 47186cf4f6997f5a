package world_test

import (
	"flag"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"larchmere.example/blindlot"
	"larchmere.example/blindlot/internal/testkit/simnet"
	"larchmere.example/blindlot/internal/testkit/world"
)

var regionQuestions = flag.Int("region-questions", 12, "the questions of each phone in the stories of regions")

var threeRegions = world.Config{Relays: 2, Gateways: 2, Regions: []world.Region{{"eu", 2}, {"us", 2}, {"asia", 2}}}

const phoneDelay, oceanDelay = 30 * time.Millisecond, 40 * time.Millisecond

// A globe knows the region of each machine. The log is in the last.
type globe struct {
	*world.World
	regionOf map[string]int
}

func newGlobe(w *world.World) globe {
	g := globe{w, map[string]int{}}
	for region := range w.Ledgers {
		for _, name := range w.Machines(region) {
			g.place(name, region, 0)
		}
	}
	g.place(world.LogName, len(w.Ledgers)-1, 0)
	return g
}

func (g globe) place(machine string, region int, delay time.Duration) {
	for other, its := range g.regionOf {
		path := simnet.Path{Delay: delay}
		if its != region {
			path.Delay += oceanDelay
		}
		g.Net.SetPath(machine, other, path)
	}
	g.regionOf[machine] = region
}

// cutOff leaves a region's servers only each other.
func (g globe) cutOff(region int) {
	for other := range g.regionOf {
		if inside := g.Machines(region); !slices.Contains(inside, other) {
			for _, machine := range inside {
				g.Net.SetPath(machine, other, simnet.Path{Cut: true})
			}
		}
	}
}

// askAll has a phone ask questions at gaps that make some warm and some cold, and returns their waits.
func askAll(t *testing.T, c *blindlot.Client, pool string) (waits []time.Duration) {
	for n := range *regionQuestions {
		time.Sleep([]time.Duration{100, 700, 6000}[n%3] * time.Millisecond)
		began := time.Now()
		if a, err := c.Ask(t.Context(), fmt.Append(nil, n)); err != nil || a.Pool != pool || a.Draws != 1 || a.Attempts != 1 {
			t.Errorf("question %d for %s: %+v, %v", n, pool, a, err)
		}
		waits = append(waits, time.Since(began))
	}
	return waits
}

func TestAQuestionNeitherTouchesNorWaitsForAnotherRegion(t *testing.T) {
	t.Parallel()
	world.TokenKey()
	p99 := func(config world.Config) (worst time.Duration) {
		synctest.Test(t, func(t *testing.T) {
			g := newGlobe(world.New(t, config))
			for region, r := range config.Regions {
				g.place("phone-"+r.Name, region, phoneDelay)
			}
			var crossed atomic.Pointer[simnet.Packet]
			g.Net.Watch(func(p simnet.Packet) {
				if g.regionOf[p.From] != g.regionOf[p.To] && p.From != world.LogName && p.To != world.LogName {
					crossed.Store(&p)
				}
			})
			waits := make([][]time.Duration, len(config.Regions))
			var asking sync.WaitGroup
			for region, r := range config.Regions {
				c := newClientOn(t, g.World, "phone-"+r.Name, r.Name)
				asking.Go(func() { waits[region] = askAll(t, c, r.Name) })
			}
			asking.Wait()
			for region, own := range waits {
				slices.Sort(own)
				worst = max(worst, own[len(own)*99/100])
				if spent := g.Ledgers[region].Spent(); spent != len(own) {
					t.Errorf("region %d spent %d tokens on %d questions", region, spent, len(own))
				}
			}
			if p := crossed.Load(); p != nil {
				t.Errorf("%s sent to %s", p.From, p.To)
			}
		})
		return worst
	}
	one := threeRegions
	one.Regions = one.Regions[:1]
	alone, apart := p99(one), p99(threeRegions)
	if t.Logf("p99: %v in one region, and %v in the worst of three", alone, apart); apart > alone+5*time.Millisecond {
		t.Error("that is over 5 ms more")
	}
}

func TestCuttingARegionOffFailsNoQuestionOfTheOthers(t *testing.T) {
	for lost, r := range threeRegions.Regions[:2] {
		t.Run(r.Name, func(t *testing.T) {
			world.Simulate(t, threeRegions, func(t *testing.T, w *world.World) {
				g := newGlobe(w)
				var asking sync.WaitGroup
				for region, other := range threeRegions.Regions {
					if g.place("phone-"+other.Name, region, phoneDelay); region != lost {
						c := newClientOn(t, w, "phone-"+other.Name, other.Name, r.Name)
						asking.Go(func() { askAll(t, c, other.Name) })
					}
				}
				g.place("roamer", lost, phoneDelay)
				roamer, confined := newClientOn(t, w, "roamer", r.Name, "asia"), newClientOn(t, w, "phone-"+r.Name, r.Name)
				if a, err := roamer.Ask(t.Context(), []byte("before")); err != nil || a.Pool != r.Name {
					t.Errorf("before the cut: %+v, %v", a, err)
				}
				g.cutOff(lost)
				var left atomic.Bool
				w.Net.Watch(func(p simnet.Packet) {
					if p.From == "phone-"+r.Name && g.regionOf[p.To] != lost {
						left.Store(true)
					}
				})

				began := time.Now()
				a, err := roamer.Ask(t.Context(), []byte("after"))
				if t.Logf("the first question after the cut took %v", time.Since(began)); err != nil || a.Pool != "asia" || a.Draws != 2 {
					t.Errorf("after the cut: %+v, %v", a, err)
				}
				asking.Go(func() { askAll(t, roamer, "asia") })
				if _, err := confined.Ask(t.Context(), []byte("only here")); err == nil || left.Load() {
					t.Errorf("an app that allows only that region got %v; left it: %v", err, left.Load())
				}
				asking.Wait()
			})
		})
	}
}

func TestABadLinkOrALostZoneLosesNoRegion(t *testing.T) {
	const ms = time.Millisecond
	config := world.Config{Relays: 3, Gateways: 3, Regions: threeRegions.Regions[:2]}
	for name, path := range map[string]simnet.Path{
		"far":    {Delay: 400 * ms},
		"lossy":  {Delay: 30 * ms, Loss: 0.03},
		"no UDP": {Delay: 30 * ms, NoUDP: true},
	} {
		t.Run(name, func(t *testing.T) {
			world.Simulate(t, config, func(t *testing.T, w *world.World) {
				w.Net.SetPath("phone", simnet.Any, path)
				w.Net.SetPath("phone", w.Relays[0].Name, simnet.Path{Cut: true})
				askAll(t, newClient(t, w), "eu")
			})
		})
	}
}
