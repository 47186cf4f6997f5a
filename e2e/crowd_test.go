package e2e

import (
	"context"
	"crypto/rand"
	"fmt"
	"sync"
	"testing"
	"time"

	"larchmere.example/blindlot"
)

const (
	crowdSize = 200
	// A question begins every askEvery, whatever has become of the others.
	askEvery = 20 * time.Millisecond
	// One question in newcomerEvery comes from a new phone, which has no view and no tokens.
	newcomerEvery = 25
)

// A crowd is many phones with the real client, which ask a fleet at a steady rate and check every answer.
type crowd struct {
	t      testing.TB
	config string
	now    func() time.Time
	// question returns the nth of a stage, and its right answer.
	question func(n int) (question, answer string)
	phones   [crowdSize]*blindlot.Client
	turn     int
}

func (f *fleet) crowd(question func(n int) (question, answer string)) *crowd {
	c := &crowd{t: f.t, config: f.Device(), question: question}
	f.t.Cleanup(func() {
		var closing sync.WaitGroup
		for _, phone := range c.phones {
			if phone != nil {
				closing.Go(func() { phone.Close() })
			}
		}
		closing.Wait()
	})
	return c
}

func forBuiltIn(int) (question, answer string) {
	question = "Is " + rand.Text() + " serious?"
	return question, digest([]byte(question))
}

func forStandIn(int) (question, answer string) {
	question = "Is " + rand.Text() + " serious?"
	return question, "Echo: " + question + " "
}

func (c *crowd) newPhone() *blindlot.Client {
	return must(blindlot.New(must(blindlot.LoadConfig(c.config)), blindlot.Options{Storage: blindlot.MemoryStorage(), Now: c.now}))
}

// A tally says how the questions of one stage ended.
type tally struct {
	asked, right, wrong int
	failed              map[blindlot.Code]int
	lastError           error
	slowest             time.Duration
}

func (t tally) String() string {
	text := fmt.Sprintf("%d of %d right, %d wrong, slowest %s", t.right, t.asked, t.wrong, t.slowest.Round(time.Millisecond))
	if t.lastError != nil {
		text += fmt.Sprintf(", failed %v, the last with %v", t.failed, t.lastError)
	}
	return text
}

// during keeps asking while a stage runs, and returns once every question has ended.
func (c *crowd) during(stage func()) *tally {
	sum := &tally{failed: map[blindlot.Code]int{}}
	var mu sync.Mutex
	ask := func(phone *blindlot.Client, n int) {
		question, want := c.question(n)
		began := time.Now()
		got, err := phone.Ask(context.Background(), []byte(question))
		mu.Lock()
		defer mu.Unlock()
		sum.asked, sum.slowest = sum.asked+1, max(sum.slowest, time.Since(began))
		switch {
		case err != nil:
			sum.failed[blindlot.CodeOf(err)]++
			sum.lastError = err
		case string(got.Body) == want:
			sum.right++
		default:
			sum.wrong++
		}
	}

	ctx, end := context.WithCancel(context.Background())
	var asking sync.WaitGroup
	defer asking.Wait()
	defer end()
	asking.Go(func() {
		for n, began := 1, time.Now(); n == 1 || ctx.Err() == nil; n++ {
			if n%newcomerEvery == 0 {
				asking.Go(func() {
					phone := c.newPhone()
					defer phone.Close()
					ask(phone, n)
				})
			} else {
				phone := c.nextPhone()
				asking.Go(func() { ask(phone, n) })
			}
			time.Sleep(time.Until(began.Add(time.Duration(n) * askEvery)))
		}
	})
	stage()
	return sum
}

func (c *crowd) nextPhone() *blindlot.Client {
	c.turn = (c.turn + 1) % crowdSize
	if c.phones[c.turn] == nil {
		c.phones[c.turn] = c.newPhone()
	}
	return c.phones[c.turn]
}

// wantAllRight fails the test unless every question that begins during a stage gets its right answer.
func (c *crowd) wantAllRight(when string, stage func()) *tally {
	c.t.Helper()
	sum, say := c.during(stage), c.t.Logf
	if sum.right != sum.asked {
		say = c.t.Fatalf
	}
	say("%s: %v", when, sum)
	return sum
}

// lasting returns a stage in which only time passes.
func lasting(d time.Duration) func() { return func() { time.Sleep(d) } }

// oneRound is long enough for every phone of a crowd to ask.
var oneRound = lasting(5 * time.Second)
