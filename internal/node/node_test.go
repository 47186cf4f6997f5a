package node

import (
	"context"
	"errors"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"larchmere.example/blindlot/internal/server/link"
	"larchmere.example/blindlot/internal/testkit/v1phone"
	"larchmere.example/blindlot/internal/testkit/viewtest"
	"larchmere.example/blindlot/internal/wire/bhttp"
	"larchmere.example/blindlot/internal/wire/nodestate"
	"larchmere.example/blindlot/internal/wire/problem"
)

type engineFunc func(context.Context, *Question, Answer) error

func (f engineFunc) Answer(ctx context.Context, q *Question, a Answer) error { return f(ctx, q, a) }

func must[T any](v T, err error) T {
	if err != nil {
		panic(err)
	}
	return v
}

func newNode(config string, engine engineFunc) *Node {
	n := New(must(ParseConfig([]byte(config))), 0, engine)
	n.keyring.Store(&keyring{keys: []*key{must(newKey())}})
	return n
}

// sealed returns what a gateway sends for a question of that size.
func sealed(n *Node, size int) []byte {
	var token [32]byte
	to := viewtest.NewFleet(1, time.Now()).Recipient(0, n.keyring.Load().keys[0].Public(), time.Now())
	message := (&bhttp.Request{Method: "POST", Path: "/v1/ask"}).Append(nil, make([]byte, size))
	return must(must(v1phone.Seal(to, token, time.Now())).Append(token[:], message, true))
}

// A gateway notes what a node sends on one stream.
type gateway struct {
	link.Receiver
	start time.Time
	at    []time.Duration
	sizes []int
	got   []byte
	ended chan error
}

func open(n *Node) *gateway {
	g := &gateway{start: time.Now(), ended: make(chan error, 1)}
	g.Receiver = n.Accept(g)
	return g
}

func ask(n *Node, request []byte) *gateway {
	g := open(n)
	g.Data(nil, request, true)
	return g
}

func (g *gateway) Send(_ *link.Batch, p []byte, last bool) bool {
	g.at, g.sizes, g.got = append(g.at, time.Since(g.start)), append(g.sizes, len(p)), append(g.got, p...)
	if last {
		g.ended <- nil
	}
	return false
}
func (g *gateway) Reset(_ *link.Batch, cause *problem.Error) { g.ended <- cause }
func (*gateway) Hold()                                       {}
func (*gateway) Release(*link.Batch)                         {}

func silent(context.Context, *Question, Answer) error { return nil }

func TestAtTwiceCapacityTheExcessIsRefusedAtOnce(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const service, offered = 10 * time.Millisecond, 400
		n := newNode(`{"slots": 2, "queue": 4}`, func(context.Context, *Question, Answer) error {
			time.Sleep(service)
			return nil
		})
		var asked []*gateway
		for range offered {
			if nodestate.Load(n.slots.level.Load()) < nodestate.Full { // as gateways do
				asked = append(asked, ask(n, sealed(n, 0)))
			}
			time.Sleep(service / 4)
		}
		for _, g := range asked {
			if err := <-g.ended; err != nil || g.at[0] > 4*service {
				t.Fatalf("answered after %v, %v", g.at, err)
			}
		}
		if len(asked) < offered/2 {
			t.Errorf("%d of %d were answered", len(asked), offered)
		}

		asked = nil
		for range 20 {
			asked = append(asked, ask(n, sealed(n, 0)))
		}
		synctest.Wait()
		busy := 0
		for _, g := range asked {
			if len(g.ended) > 0 && errors.Is(<-g.ended, problem.Busy) {
				busy++
			}
		}
		if busy != 20-2-6 {
			t.Errorf("%d of a burst were refused at once", busy)
		}
		time.Sleep(time.Second)
	})
}

func TestABadConfigurationNamesItsKey(t *testing.T) {
	for key, config := range map[string]string{"slots": `{"slots": -1}`, "slot": `{"slot": 1}`, "pace": `{"pace": "1h"}`, "upload_mib": `{"upload_mib": 1}`} {
		if _, err := ParseConfig([]byte(config)); err == nil || !strings.Contains(err.Error(), key) {
			t.Errorf("%s: %v", config, err)
		}
	}
}

// Serve calls Vacate with an answer unfinished only after launch.LongestStop.
func TestANodeThatHasGivenUpWaitingStillKeepsItsEngine(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		release := make(chan struct{})
		n := newNode("", func(context.Context, *Question, Answer) error {
			<-release
			return nil
		})
		g := ask(n, sealed(n, 0))
		synctest.Wait()
		if n.Vacate(); n.Health().Vacated || n.Health().Open != 1 {
			t.Errorf("with a question in its engine: %+v", n.Health())
		}
		close(release)
		err := <-g.ended
		time.Sleep(time.Second)
		if n.Vacate(); err != nil || !n.Health().Vacated {
			t.Errorf("once the answer has ended with %v: %+v", err, n.Health())
		}
	})
}
