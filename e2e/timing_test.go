package e2e

import (
	"fmt"
	"io"
	"math"
	"math/rand/v2"
	"net/http"
	"strings"
	"sync"
	"testing"
	"time"

	"larchmere.example/blindlot"
)

const defaultPace = 150 * time.Millisecond

// A timedAnswer is what a relay can learn of one answer, and the seat that it must not learn.
type timedAnswer struct {
	seat uint32
	// own says that one of the relay's own phones asked, so that it knows the seat.
	own bool
	// at is when the least delayed of the paced chunks came.
	at time.Duration
}

func phaseDistance(a, b time.Duration) time.Duration {
	d := ((a-b)%defaultPace + defaultPace) % defaultPace
	return min(d, defaultPace-d)
}

// timeAnswer reports false for an answer that failed, or was too short to have a phase.
func timeAnswer(c *blindlot.Client, text string, start time.Time) (timedAnswer, bool) {
	body := fmt.Sprintf(`{"stream":true,"messages":[{"role":"user","content":%q}]}`, text)
	req := must(http.NewRequest(http.MethodPost, "/v1/chat/completions", strings.NewReader(body)))
	req.Header.Set(blindlot.ChatHeader, text) // so that each question draws a seat
	resp, err := c.RoundTrip(req)
	if err != nil {
		return timedAnswer{}, false
	}
	defer resp.Body.Close()
	var times []time.Duration
	for buf := make([]byte, 64<<10); err == nil; {
		var n int
		n, err = resp.Body.Read(buf)
		if n > 0 {
			times = append(times, time.Since(start))
		}
	}
	if err != io.EOF || len(times) < 3 { //nolint:errorlint // Only a bare io.EOF is a whole answer.
		return timedAnswer{}, false
	}
	best := times[len(times)-1]
	for _, at := range times[1:] {
		earlier := ((best-at)%defaultPace+defaultPace)%defaultPace < defaultPace/2
		if earlier && phaseDistance(at, best) < 20*time.Millisecond {
			best = at
		}
	}
	return timedAnswer{seat: resp.Body.(*blindlot.Stream).Seat, at: best}, true
}

// A relay with phones of its own names each other answer's seat as that of its own answer,
// at about the same time, whose phase is nearest. It must do no better than chance.
func TestChunkTimesDoNotShowTheSeat(t *testing.T) {
	const seats, phones, each = 8, 96, 10
	f := startFleet(t, seats)
	var (
		mu      sync.Mutex
		answers []timedAnswer
		group   sync.WaitGroup
	)
	start := time.Now()
	for p := range phones {
		c := f.client()
		group.Go(func() {
			for i := range each {
				time.Sleep(rand.N(defaultPace))
				if a, ok := timeAnswer(c, fmt.Sprint(p, " ", i), start); ok {
					a.own = p%4 == 0
					mu.Lock()
					answers = append(answers, a)
					mu.Unlock()
				}
			}
		})
	}
	group.Wait()

	right, total := 0, 0
	for _, victim := range answers {
		if victim.own {
			continue
		}
		guess, least := uint32(0), time.Duration(math.MaxInt64)
		for _, probe := range answers {
			d := phaseDistance(probe.at, victim.at)
			if probe.own && (probe.at-victim.at).Abs() < 2*time.Second && d < least {
				guess, least = probe.seat, d
			}
		}
		total++
		if guess == victim.seat {
			right++
		}
	}
	t.Logf("the seat was named for %d of %d answers, where chance is 1 in %d", right, total, seats)
	if total < phones*each/4 || right > 2*total/seats {
		t.Fail()
	}
}
