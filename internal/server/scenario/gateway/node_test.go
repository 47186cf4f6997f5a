package gateway

import (
	"bytes"
	"context"
	"errors"
	"slices"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"larchmere.example/blindlot/internal/node"
	"larchmere.example/blindlot/internal/server/mtls"
	"larchmere.example/blindlot/internal/testkit/simnet"
	"larchmere.example/blindlot/internal/testkit/v1phone"
	"larchmere.example/blindlot/internal/testkit/world"
	"larchmere.example/blindlot/internal/wire/bhttp"
	"larchmere.example/blindlot/internal/wire/problem"
	"larchmere.example/blindlot/internal/wire/timing"
	"larchmere.example/blindlot/internal/wire/timing/servertiming"
)

// In these tests the node's gateway is the test, which spends no token and holds back nothing.

// A direct is a bed, and a link to its node.
type direct struct {
	*bed
	link *rawLink
}

func simulateNode(t *testing.T, config string, story func(*testing.T, direct)) {
	new(bed).play(t, world.Config{Node: config}, func(w *bed) {
		w.engine = func(context.Context, *node.Question, node.Answer) error { return nil }
		story(w.t, direct{w, w.dial(mtls.Gateway, mtls.Node, w.Node(0).Addr())})
	})
}

// sealed returns what a gateway sends for a question of that size, in version 1.
func (n direct) sealed(size int) []byte {
	request, _ := n.seal(size)
	return request
}

// seal also returns the opener of the question's answer.
func (n direct) seal(size int) ([]byte, *v1phone.ResponseOpener) {
	var token [32]byte
	now := time.Now()
	to := must(n.Verified(now).Admit(0, n.Node(0).Bundle(), now))
	message := (&bhttp.Request{Method: "POST", Path: "/v1/ask"}).Append(nil, make([]byte, size))
	sealer := must(v1phone.Seal(to, token, now))
	return must(sealer.Append(token[:], message, true)), sealer.Response()
}

// A nodeCall notes what the node sends on one stream. Read it once it has ended.
type nodeCall struct {
	*rawStream
	at    []time.Duration
	sizes []int
	got   []byte
	ended chan error
}

func (n direct) open() *nodeCall {
	c, start := &nodeCall{ended: make(chan error, 1)}, time.Now()
	c.rawStream = n.link.open(func(f frame) {
		switch f.kind {
		case dataFrame:
			c.at, c.sizes, c.got = append(c.at, time.Since(start)), append(c.sizes, len(f.payload)), append(c.got, f.payload...)
			if f.last {
				c.ended <- nil
			}
		case resetFrame:
			code, detail, _ := strings.Cut(string(f.payload), " ")
			c.ended <- problem.Received(code, detail)
		default:
		}
	})
	return c
}

func (n direct) ask(request []byte) *nodeCall {
	c := n.open()
	c.send(request, true)
	return c
}

func TestASealedQuestionIsOpenedOnce(t *testing.T) {
	simulateNode(t, "", func(t *testing.T, n direct) {
		request := n.sealed(100)
		if err := <-n.ask(request).ended; err != nil {
			t.Fatal(err)
		}
		if err := <-n.ask(request).ended; !errors.Is(err, problem.Replayed) {
			t.Errorf("a replay got %v", err)
		}
	})
}

func TestChunksKeepThePaceWhateverTheEngineDoes(t *testing.T) {
	simulateNode(t, "", func(t *testing.T, n direct) {
		const pace = 150 * time.Millisecond
		n.engine = func(_ context.Context, _ *node.Question, a node.Answer) error {
			for i, gap := range []time.Duration{20, 1, 7, 400, 3, 310} {
				time.Sleep(gap * time.Millisecond)
				a.Write([]byte(strings.Repeat("x", 1+9*i)))
			}
			return nil
		}
		first := n.ask(n.sealed(0))
		time.Sleep(70 * time.Millisecond)
		for _, g := range []*nodeCall{first, n.ask(n.sealed(0))} {
			if err := <-g.ended; err != nil || len(g.at) < 6 || g.at[0] != 20*time.Millisecond || g.at[1]-g.at[0] > pace+10*time.Millisecond {
				t.Fatalf("chunks left at %v, %v", g.at, err)
			}
			for i := 2; i < len(g.at); i++ {
				if g.at[i]-g.at[i-1] != pace || (i < len(g.at)-1 && g.sizes[i] != g.sizes[1]) {
					t.Errorf("chunks of %v bytes left at %v", g.sizes, g.at)
				}
			}
		}
	})
}

func TestAnEnginesWeightsAloneDecideTheSizesOfItsChunks(t *testing.T) {
	weights := []int{200, 0, 256, 400, 0, 513, 0, 0, 0, 0}
	var want []int
	simulateNode(t, "", func(t *testing.T, n direct) {
		for _, letters := range [][]int{{1, 0, 9, 9, 0, 9, 0, 0, 0, 0}, {600, 0, 1000, 9, 0, 3000, 0, 0, 0, 200}} {
			var said []byte
			n.engine = func(_ context.Context, q *node.Question, a node.Answer) error {
				for i, weight := range weights {
					q.Pad(weight, 0)
					text := bytes.Repeat([]byte{'a' + byte(i)}, letters[i])
					said = append(said, text...)
					a.Write(text)
					time.Sleep(time.Until(q.NextTick(time.Now())) + time.Millisecond)
				}
				return nil
			}
			request, opener := n.seal(0)
			g := n.ask(request)
			if err := <-g.ended; err != nil || len(g.sizes) != len(weights)+2 {
				t.Fatalf("got chunks of %v bytes, and %v", g.sizes, err)
			}
			if want == nil {
				want = g.sizes
			}
			// The room grows once, for a weight that two flushes would not hold, and never shrinks.
			if s := g.sizes; !slices.Equal(s, want) || s[5] != s[1] || s[6] != s[1]+768 || s[10] != s[6] {
				t.Errorf("got chunks of %v bytes, and with other letters %v", s, want)
			}
			if _, body, err := bhttp.ParseResponse(must(opener.Append(nil, g.got, true))); err != nil || !bytes.Equal(body, said) {
				t.Errorf("the phone has read %q and %v, want %q", body, err, said)
			}
		}
	})
}

func TestAPhoneHearsFromASlowEngineAtEveryHeartbeat(t *testing.T) {
	simulateNode(t, "", func(t *testing.T, n direct) {
		n.engine = thinks(5 * time.Second)
		g := n.ask(n.sealed(0))
		if err := <-g.ended; err != nil || len(g.at) > 20 {
			t.Fatalf("chunks left at %v, %v", g.at, err)
		}
		var before time.Duration
		for _, at := range g.at {
			if at-before > timing.NodeHeartbeat {
				t.Errorf("chunks left at %v", g.at)
			}
			before = at
		}
	})
}

func TestLargeUploadsLeaveRoomForText(t *testing.T) {
	simulateNode(t, `{"upload_mib": 64}`, func(t *testing.T, n direct) {
		// fill returns how many unfinished uploads the node takes before it is busy.
		fill := func() int {
			var uploads []*nodeCall
			for refused := false; !refused; {
				g, request := n.open(), n.sealed(6<<20)
				g.send(request[:len(request)-1], false)
				synctest.Wait()
				if refused = len(g.ended) > 0; refused && !errors.Is(<-g.ended, problem.Busy) {
					t.Fatal("an upload was refused for another cause")
				}
				if uploads = append(uploads, g); len(uploads) > 11 {
					t.Fatal("uploads took more than the budget")
				}
			}
			if err := <-n.ask(n.sealed(50_000)).ended; err != nil {
				t.Errorf("text got %v", err)
			}
			for _, g := range uploads {
				g.reset()
			}
			return len(uploads) - 1
		}
		if first, again := fill(), fill(); first == 0 || again != first {
			t.Errorf("the node took %d uploads, and %d once those had gone", first, again)
		}
	})
}

func TestAStoppingNodeFinishesALongAnswer(t *testing.T) {
	simulateNode(t, `{"pace": "2s"}`, func(t *testing.T, n direct) {
		const length = 10 * time.Minute
		n.engine = func(_ context.Context, _ *node.Question, a node.Answer) error {
			for range length / time.Second {
				a.Write([]byte("word "))
				time.Sleep(time.Second)
			}
			return nil
		}
		n.Relays[0].Crash() // Its ticks would be most of the work.
		g, began := n.ask(n.sealed(0)), time.Now()
		synctest.Wait()
		n.vacateWithin(2 * length)
		if took := time.Since(began); len(g.ended) == 0 || took > length+5*time.Second {
			t.Fatalf("the node vacated its seat after %v, and %d answers had ended", took, len(g.ended))
		}
		if err := <-g.ended; err != nil {
			t.Error(err)
		}
	})
}

func (n direct) vacateWithin(limit time.Duration) {
	n.Node(0).Stop()
	for began := time.Now(); !n.Node(0).Health().Vacated && time.Since(began) < limit; {
		time.Sleep(100 * time.Millisecond)
	}
}

func TestAStoppingNodeWaitsForTheReadersOfItsLastAnswer(t *testing.T) {
	for name, c := range map[string]struct {
		asked, reachable bool
		wait             time.Duration
	}{
		"idle":                       {reachable: true},
		"with no gateway":            {asked: true, wait: servertiming.LateReaderWait - 3*time.Second},
		"its last answer is 3 s old": {asked: true, reachable: true, wait: servertiming.LateReaderWait - 3*time.Second},
	} {
		t.Run(name, func(t *testing.T) {
			simulateUntapped(t, func(w *bed) {
				if w.engine = echo; c.asked {
					w.phone("q").ask()
				}
				if !c.reachable {
					w.Net.SetPath(w.gateway.Name, w.Node(0).Name, simnet.Path{Cut: true})
					w.Net.Reset(w.gateway.Name, w.Node(0).Name)
				}
				time.Sleep(3 * time.Second)
				began := time.Now()
				<-w.Node(0).Stop()
				// Every stop first gives gateways 100 ms to hear of it.
				if took := time.Since(began); took < c.wait-time.Millisecond || took > c.wait+100*time.Millisecond {
					w.t.Errorf("it stopped after %v, want %v", took, c.wait)
				}
			})
		})
	}
}
