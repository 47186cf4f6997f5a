package question

import (
	"maps"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"larchmere.example/blindlot/internal/wire/timing"
)

// Whatever the servers and the network do, a question keeps its limits, and ends.
func FuzzMachine(f *testing.F) {
	for seed := range uint64(2000) {
		f.Add(seed)
	}
	f.Fuzz(func(t *testing.T, seed uint64) {
		dice := rand.New(rand.NewPCG(seed, 0))
		settings := args{"attempts=4", []string{"size=100", "size=300000"}[dice.IntN(2)], []string{"", "stock"}[dice.IntN(2)]}
		c := &chaos{t: t, world: newWorld(settings), dice: dice, open: map[ID]Send{}}
		began := c.now
		for range 20_000 {
			if c.step() {
				if limit := burst + 2 + int(c.now.Sub(began)/timing.RequestGap); c.sends > limit {
					t.Errorf("it sent %d requests in %v", c.sends, c.now.Sub(began))
				}
				return
			}
		}
		t.Fatalf("it was still going after %v", c.now.Sub(began))
	})
}

// chaos is a driver that answers at random, and checks each action.
type chaos struct {
	*world
	t    *testing.T
	dice *rand.Rand
	open map[ID]Send

	sends, tokensTaken  int
	hasSeat, appHasPart bool
}

func (c *chaos) chance(n int) bool { return c.dice.IntN(n) == 0 }

func (c *chaos) step() (done bool) {
	facts := c.present()
	switch a := c.Next(c.now, facts).(type) {
	case Draw:
		c.require(!c.hasSeat && facts.View.Age <= timing.DrawAge, "a second draw, or one from an old view")
		c.seatAnew()
	case Move:
		c.require(!c.appHasPart && facts.View.Proven && facts.View.Age <= timing.DrawAge, "a move after delivery, or from an old view")
		if c.chance(3) {
			c.Stuck(c.now, facts)
		} else {
			c.seatAnew()
		}
	case TakeToken:
		c.tokensTaken++
		c.require(c.tokensTaken <= maxTokens, "too many tokens")
		c.GotToken()
	case Admit:
		if c.chance(8) {
			c.Failed(c.now, facts, 0, faultOf(args{"seat"}))
		} else if c.chance(8) {
			c.Divided(nil, c.dice.IntN(2)*c.call.PartSize)
			c.Admitted(true)
		} else {
			c.Admitted(false)
		}
	case Seal:
		c.require(!c.appHasPart && c.Attempts() < 4, "a seal after delivery, or one too many")
		c.Sealed()
	case Restart:
		c.require(!c.appHasPart, "a restart after delivery")
	case Settle:
		c.facts.View.Doubtful = false
	case Send:
		c.check(a, facts.View)
	case Drop:
		delete(c.open, a.ID)
	case Wait:
		c.require(a.Until.After(c.now), "a wait that never ends, or is over")
		c.pass(a.Until)
	case Done:
		return true
	}
	return false
}

func (c *chaos) require(ok bool, violation string) {
	if !ok {
		c.t.Fatal(violation)
	}
}

func (c *chaos) seatAnew() {
	c.hasSeat = true
	c.facts.View.Bars = false
	c.Seated(Seating{History: [][]int{nil, nil, {100}, {100, 100}}[c.dice.IntN(4)]})
}

func (c *chaos) check(s Send, v View) {
	if s.Need == Message && !s.Bare {
		c.require(v.Proven && !v.Bars && v.Age <= timing.SealAge, "an envelope left under a view that forbids it")
	}
	c.sends++
	c.open[s.ID] = s
	c.require(len(c.open) <= maxOpen, "too many open requests")
	c.route(s)
}

// pass lets time go by, and may have something happen to an open request first.
func (c *chaos) pass(until time.Time) {
	if len(c.open) == 0 || c.chance(3) {
		c.now = until
		return
	}
	c.now = c.now.Add(time.Duration(c.dice.Int64N(int64(until.Sub(c.now)))) / 4)
	ids := slices.Sorted(maps.Keys(c.open))
	s := c.open[ids[c.dice.IntN(len(ids))]]
	if s.WithView && !c.chance(4) {
		c.setView(args{[]string{"", "", "", "bars", "doubtful"}[c.dice.IntN(5)]})
		c.facts.View.Bars = c.facts.View.Bars && c.hasSeat
		c.Viewed(s.ID, c.facts.View.Doubtful)
	}
	switch {
	case c.chance(5):
		c.Heard(c.now, s.ID)
	case c.chance(5):
		c.Dialed(c.now, s.ID)
	case c.chance(20):
		delete(c.open, s.ID)
		c.Failed(c.now, c.present(), s.ID, Fault{Cause: Outdated, Replaced: true, ByTCP: s.QUIC && c.chance(2)})
	case c.chance(2):
		failures := []string{"offline", "path", "overloaded"}
		if s.Need != ViewOnly && s.Need != Opinion {
			failures = append(failures, "seat", "busy", "old-view", "outdated")
		}
		if s.Need == Message {
			failures = append(failures, "stale-key", "token", "shard", "not-held", "part-missing", "engine")
		}
		delete(c.open, s.ID)
		c.Failed(c.now, c.present(), s.ID, faultOf(args{failures[c.dice.IntN(len(failures))], []string{"", "spent"}[c.dice.IntN(2)]}))
	case s.Need != Message:
		delete(c.open, s.ID)
		c.Replied(c.now, s.ID, []byte("bundle"))
	default:
		c.appHasPart = c.appHasPart || c.chance(3)
		c.Chunk(c.now, s.ID, c.appHasPart)
		if c.chance(10) {
			c.Answered()
		}
	}
}
