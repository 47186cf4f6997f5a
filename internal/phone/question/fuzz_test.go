package question

import (
	"cmp"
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
		if dice.IntN(3) == 0 {
			settings = append(settings, "deadline=5s")
		}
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

	// exposed says that an envelope has been sealed at the seat, and revoked that the view has since revoked its release.
	exposed, revoked bool
	// recalls says that the first seat may hold an earlier call's answer, until the question asks again.
	// missing counts the times that its node has then said that it lacks a part.
	recalls bool
	missing int
}

// present adds the gate to the facts, as package call works it out.
func (c *chaos) present() Facts {
	f := c.world.present()
	switch {
	case !c.exposed:
	case c.revoked:
		f.Gate = Revoked
	case f.View.Age > timing.SealAge:
		f.Gate = Shut
	case f.View.Age > 10*time.Second:
		f.Gate = Closing
	}
	return f
}

func (c *chaos) chance(n int) bool { return c.dice.IntN(n) == 0 }

func (c *chaos) step() (done bool) {
	if !c.call.Deadline.IsZero() && !c.now.Before(c.call.Deadline) {
		return true
	}
	if c.chance(40) {
		c.fetched = c.fetched.Add(-[]time.Duration{11 * time.Second, timing.SealAge}[c.dice.IntN(2)]) // The phone has slept.
	}
	c.revoked = c.revoked || c.exposed && c.chance(100)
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
		c.require(facts.Gate != Revoked, "a seal beside parts that a revoked release can read")
		c.exposed = true
		c.Sealed()
	case Restart:
		c.require(!c.appHasPart, "a restart after delivery")
		c.exposed, c.revoked, c.recalls, c.facts.Paid = c.exposed && !c.revoked, false, false, time.Time{}
	case Settle:
		c.facts.View.Doubtful = false
	case Send:
		c.check(a, facts)
	case Drop:
		delete(c.open, a.ID)
	case Wait:
		c.require(a.Until.After(c.now), "a wait that never ends, or is over")
		for _, s := range c.open {
			c.require(s.Need != Part || facts.Gate < Shut, "an upload goes on behind a shut gate")
		}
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
	c.recalls = !c.hasSeat && c.chance(4)
	c.hasSeat, c.exposed, c.revoked = true, c.recalls, false
	c.facts.View.Bars, c.facts.Paid, c.facts.Failing = false, time.Time{}, time.Time{}
	if c.chance(3) {
		c.facts.Failing = c.now.Add(-time.Duration(c.dice.IntN(12)) * time.Second)
	}
	if c.recalls {
		c.fetched = c.fetched.Add(-time.Duration(c.dice.IntN(2)) * time.Minute)
		c.Seated(Seating{Recalled: true})
		return
	}
	c.Seated(Seating{History: [][]int{nil, nil, {100}, {100, 100}}[c.dice.IntN(4)]})
}

func (c *chaos) check(s Send, f Facts) {
	envelope := s.Need == Message && !s.Bare
	c.require(f.Gate < Shut || !envelope && s.Need != Part, "an envelope or a part left through a shut gate")
	c.require(!c.recalls || c.missing <= maxPartFailures || c.appHasPart, "a recall waits for a part that it does not have")
	if v := f.View; envelope {
		c.facts.Paid = cmp.Or(c.facts.Paid, c.now)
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
		failure := failures[c.dice.IntN(len(failures))]
		if c.recalls && s.Need == Message && (c.missing > 0 || failure == "part-missing") {
			failure = "part-missing" // No part will come, so the node goes on saying it.
			c.missing++
		}
		fault := faultOf(args{failure, []string{"", "spent"}[c.dice.IntN(2)]})
		if !fault.Spent && c.chance(2) {
			c.facts.Paid = time.Time{}
		}
		delete(c.open, s.ID)
		c.Failed(c.now, c.present(), s.ID, fault)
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
