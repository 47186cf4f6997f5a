package admit

import (
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"larchmere.example/blindlot/internal/wire/refusal"
)

// sharedCores carry a relay and all the roles behind it. Half of a question's work comes over the next seconds.
// Waits for a core grow with their use, and vary from tick to tick, as they did in traces of knee.json.
type sharedCores struct {
	*rig
	dice               *rand.Rand
	streaming, backlog float64 // in ticks of all the cores
}

// play offers a multiple of the capacity. It returns the share of that which was admitted, and the lag that one tick in twenty exceeds.
func (c *sharedCores) play(load float64, length time.Duration) (goodput float64, long time.Duration) {
	const capacity, streamTicks = 20, 50
	var lags []time.Duration
	for range length / Tick {
		c.turn = c.lag * 2 / 3
		admitted := float64(c.ask(int(load*capacity), refusal.New, c.lag).admitted) / capacity
		c.streaming += (admitted - c.streaming) / streamTicks
		work := (admitted + c.streaming) / 2
		c.backlog = max(c.backlog+work-1, 0)
		mean := 0.3/max(1-work, 0.05)*float64(time.Millisecond) + c.backlog*float64(Tick)/4
		c.lag = time.Duration(mean * (0.5 + c.dice.ExpFloat64()/2))
		goodput, lags = goodput+admitted/float64(length/Tick), append(lags, c.lag)
	}
	slices.Sort(lags)
	return goodput, lags[len(lags)*19/20]
}

func TestALastingOverloadOfSharedCoresStaysUnderTheirKnee(t *testing.T) {
	for _, load := range []float64{2, 3} {
		simulate(t, func(t *testing.T, r *rig) {
			c := &sharedCores{rig: r, dice: rand.New(rand.NewPCG(1, 2))}
			c.play(0.8, 10*time.Second)
			c.play(load, 30*time.Second)
			for range 5 {
				if goodput, lag := c.play(load, 10*time.Second); goodput < 0.8 || lag > 10*time.Millisecond {
					t.Errorf("at %v times the capacity, a goodput of %.2f and lags of %v", load, goodput, lag)
				}
				c.backlog += 10 // The host takes the cores away for a moment.
				c.play(load, 5*time.Second)
			}
		})
	}
}
