package log

import (
	"cmp"
	"context"
	"encoding/json"
	"net/http"
	"sync"
	"time"
)

// Keys rotate and quotes expire by the witnesses' time, and neither can be taken back. Phones refuse a checkpoint that is dated far back.
// So if most witnesses' clocks leap either way, as with a shared source of time, the log publishes nothing until they return. Phones use the last checkpoint meanwhile.

const horizonPath = "/v1/peer/horizon"

// A witnessClock carries the witnesses' time forward by this machine's monotonic clock.
type witnessClock struct {
	mu sync.Mutex
	// The witnesses' time was at least witnessed at the local time at.
	witnessed, at time.Time
	// behind counts the latest checkpoints in a row that were a leap behind that.
	behind int
}

// leapBackAfter is more checkpoints than a hung disk or a pause can hold back. Their times are old, though no clock has moved.
const leapBackAfter = 10

// observe takes the time of a checkpoint that has just been published. It follows a step back only if that is a leap, and lasts.
func (c *witnessClock) observe(witnessed time.Time) {
	c.mu.Lock()
	defer c.mu.Unlock()
	ahead := witnessed.Sub(c.witnessed) - time.Since(c.at)
	if c.behind++; ahead >= -clockAgreement {
		c.behind = 0
	}
	if c.witnessed.IsZero() || ahead > 0 || c.behind == leapBackAfter {
		c.witnessed, c.at, c.behind = witnessed, time.Now(), 0
	}
}

// expected returns the witnesses' time now, if it has run evenly. It is zero until one has been observed.
func (c *witnessClock) expected() time.Time {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.witnessed.IsZero() {
		return time.Time{}
	}
	return c.witnessed.Add(time.Since(c.at))
}

// A horizon holds a machine's two ideas of the time.
type horizon struct {
	Wall     time.Time `json:"wall"`
	Expected time.Time `json:"expected,omitzero"`
}

// excludes reports whether t is far ahead by both, or far behind. A wall clock alone may be the wrong one, so it excludes nothing.
func (h horizon) excludes(t time.Time) bool {
	byExpected, byWall := t.Sub(h.Expected), t.Sub(h.Wall)
	return !h.Expected.IsZero() && (min(byExpected, byWall) > clockAgreement || max(byExpected, byWall) < -clockAgreement)
}

func (r *replica) horizon() horizon { return horizon{r.env.Now(), r.clock.expected()} }

func (r *replica) serveHorizon(w http.ResponseWriter, _ *http.Request) error {
	return json.NewEncoder(w).Encode(r.horizon())
}

// clocksLeapt reports whether most replicas exclude the time that the witnesses give.
func (l *leadership) clocksLeapt(ctx context.Context, witnessed time.Time) bool {
	own := l.horizon()
	if witnessed.Sub(cmp.Or(own.Expected, own.Wall)).Abs() <= clockAgreement {
		return false
	}
	verdicts := make(chan bool, len(l.cfg.Peers))
	verdicts <- own.excludes(witnessed)
	for _, peer := range l.links {
		go func() {
			var h horizon
			reply, err := peer.do(ctx, http.MethodGet, horizonPath, nil, 1<<10)
			verdicts <- err == nil && json.Unmarshal(reply, &h) == nil && h.excludes(witnessed)
		}()
	}
	var leapt bool
	for votes := map[bool]int{}; 2*votes[leapt] < len(l.cfg.Peers); votes[leapt]++ {
		leapt = <-verdicts
	}
	if leapt && time.Since(l.leapLogged) > time.Minute {
		l.leapLogged = time.Now()
		l.env.Log.Error("no checkpoint is published, since the witnesses' clocks have leapt away from most replicas'", "witnesses", witnessed, "own", own.Wall)
	}
	return leapt
}
