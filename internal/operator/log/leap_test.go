package log

import (
	"slices"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"larchmere.example/blindlot/internal/testkit/known"
	"larchmere.example/blindlot/internal/testkit/simhost"
)

func TestOnlyALeapThatBothClocksShowIsExcluded(t *testing.T) {
	now := time.Now()
	slow, fast := now.Add(-time.Hour), now.Add(time.Hour)
	for name, c := range map[string]struct {
		horizon
		excludes bool
	}{
		"the witnesses have leapt":        {horizon{slow, slow}, true},
		"the witnesses have leapt back":   {horizon{fast, fast}, true},
		"this machine's clock is fast":    {horizon{fast, now}, false},
		"the witnesses were fast so far":  {horizon{now, fast}, false},
		"this machine's clock is slow":    {horizon{slow, now}, false},
		"the witnesses were slow so far":  {horizon{now, slow}, false},
		"a slow machine has just started": {horizon{Wall: slow}, false},
	} {
		if got := c.horizon.excludes(now); got != c.excludes {
			t.Errorf("%s: excluded is %v", name, got)
		}
	}
}

func TestACheckpointThatAHangHeldBackIsNoLeap(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var c witnessClock
		for range 2 * leapBackAfter {
			cosigned := time.Now()
			c.observe(cosigned)
			time.Sleep(145 * time.Second)
			c.observe(cosigned)
			if (horizon{time.Now().Add(-3 * time.Minute), c.expected()}).excludes(time.Now()) {
				t.Fatal("a replica with a slow clock takes the true time for a leap")
			}
		}
		for range leapBackAfter {
			c.observe(time.Now().Add(-time.Hour))
		}
		if got := time.Until(c.expected()); got != -time.Hour {
			t.Errorf("the witnesses have been set back by an hour, and are expected at %v", got)
		}
	})
}

func TestTheLogWaitsOutALeapOfTheWitnessesClocks(t *testing.T) {
	t.Run("ahead", func(t *testing.T) { waitsOutALeap(t, 72*time.Hour) })
	t.Run("back", func(t *testing.T) { waitsOutALeap(t, -72*time.Hour) })
}

func waitsOutALeap(t *testing.T, leap time.Duration) {
	simhost.Run(t, func(t *testing.T) {
		c, _ := startWithKeepers(t)
		for range 2 { // so that every replica has caught up, and then sees a checkpoint published
			c.add(1)
			c.audit(0, 1, 2)
		}
		c.ahead.Store(int64(leap))
		var adding sync.WaitGroup
		adding.Go(func() { c.add(1) })
		eventually(t, "a quorum has told the leader the wrong time", func() bool {
			_, leader := c.lead()
			right := func(w WitnessStatus) bool { return w.Time.IsZero() || time.Until(w.Time).Abs() < time.Hour }
			return len(slices.DeleteFunc(c.status(leader).Witnesses, right)) == 5
		})
		time.Sleep(stragglerWait) // in which it would have published that
		if term, _ := c.lead(); time.Until(term.Witnessed()).Abs() > time.Hour {
			t.Error("the App, which rotates keys, has been told that it is", term.Witnessed())
		}
		c.ahead.Store(0)
		adding.Wait()
		c.audit(0, 1, 2)
	})
}

// The replicas' own clocks are right throughout.
func TestKnownIssueALogThatRestartsFollowsALeapOfTheWitnessesClocks(t *testing.T) {
	simhost.Run(t, func(t *testing.T) {
		c, _ := startWithKeepers(t)
		c.add(1)
		c.stop(0, 1, 2)
		c.ahead.Store(int64(72 * time.Hour))
		c.start(0, 1, 2)
		c.add(1)
		term, _ := c.lead()
		ahead := time.Until(term.Witnessed())
		known.Issue(t, ahead > 24*time.Hour, "the App, which rotates keys, is told a time that is %v ahead", ahead)
	})
}

// The replicas' clocks are an hour slow, and the witnesses' show that the log was down for another.
func TestALogWithSlowClocksPublishesAfterAnOutage(t *testing.T) {
	simhost.Run(t, func(t *testing.T) {
		c, _ := startWithKeepers(t)
		c.ahead.Store(int64(time.Hour))
		c.add(1)
		c.audit(0, 1, 2)
		c.stop(0, 1, 2)
		c.ahead.Store(int64(2 * time.Hour))
		c.start(0, 1, 2)
		c.add(1)
		c.audit(0, 1, 2)
	})
}
