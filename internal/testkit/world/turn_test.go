package world_test

import (
	"bytes"
	"context"
	"crypto/sha256"
	"fmt"
	"io"
	"net/http"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"larchmere.example/blindlot/internal/node"
	"larchmere.example/blindlot/internal/testkit/simnet"
	"larchmere.example/blindlot/internal/testkit/world"
	"larchmere.example/blindlot/internal/verify/attest"
	"larchmere.example/blindlot/internal/verify/manifest"
	"larchmere.example/blindlot/internal/wire/timing"
)

const trip = 60 * time.Millisecond

const completion = `{"choices":[{"message":{"role":"assistant","content":"%x"},"finish_reason":"stop"}]}`

// A chatter holds chats with a node that has 1 MiB for histories, and answers each request with its digest.
type chatter struct {
	t    *testing.T
	app  http.Client
	sent atomic.Int64
}

func simulateChatter(t *testing.T, config world.Config, path simnet.Path, test func(*chatter, *world.World)) {
	config.Node = `{"history_mib": 1}`
	world.Simulate(t, config, func(t *testing.T, w *world.World) {
		c := &chatter{t: t, app: http.Client{Transport: newClient(t, w)}}
		w.Net.SetPath("phone", simnet.Any, path)
		w.AnswerWith(func(_ context.Context, _ attest.Seat, q *node.Question, a node.Answer) error {
			return a.Finish(fmt.Appendf(nil, completion, sha256.Sum256(q.Body)))
		})
		w.Net.Watch(func(p simnet.Packet) {
			if p.From == "phone" && p.To == w.Relays[0].Name {
				c.sent.Add(int64(p.Size))
			}
		})
		test(c, w)
	})
}

// open asks a chat's first turn, and returns a function that asks the next one and says how long its answer took to begin.
func (c *chatter) open(first string) (turn func() time.Duration) {
	prompt := `{"messages":[{"content":"` + first + `","role":"user"}`
	turn = func() time.Duration {
		c.sent.Store(0)
		began, body := time.Now(), prompt+"]}"
		resp, err := c.app.Post("https://any.invalid/v1/chat/completions", "application/json", strings.NewReader(body))
		if err != nil {
			c.t.Fatal(err)
		}
		defer resp.Body.Close()
		took := time.Since(began)
		answer, err := io.ReadAll(resp.Body)
		digest := sha256.Sum256([]byte(body))
		if string(answer) != fmt.Sprintf(completion, digest) {
			c.t.Fatalf("the engine was asked something else: %v", err)
		}
		prompt += fmt.Sprintf(`,{"content":"%x","role":"assistant"},{"content":"And?","role":"user"}`, digest)
		return took
	}
	turn()
	return turn
}

// crowdOut has other chats take all of the node's room. It waits until each history's promise has ended, since no chat can push one out before that.
func (c *chatter) crowdOut() {
	for _, letter := range []string{"a", "b"} {
		time.Sleep(timing.GuardedAge + time.Second)
		c.open(strings.Repeat(letter, 530_000))
	}
}

func TestALaterTurnFitsInTheFirstFlightOfANewConnection(t *testing.T) {
	for _, size := range []int{3000, 80_000, 1_000_000} {
		t.Run(fmt.Sprint(size), func(t *testing.T) {
			simulateChatter(t, world.Config{}, simnet.Path{Delay: trip / 2}, func(c *chatter, _ *world.World) {
				turn := c.open(strings.Repeat("q", size))
				time.Sleep(time.Minute) // which closes the connection
				if took := turn(); took >= 2*trip || c.sent.Load() > 16<<10 {
					c.t.Errorf("the later turn took %v, and the phone sent %d bytes", took, c.sent.Load())
				}
			})
		})
	}
}

func TestALostHistoryCostsNoTokenOverBadNetworks(t *testing.T) {
	for name, path := range map[string]simnet.Path{
		"sound":      {Delay: trip / 2},
		"lossy":      {Delay: trip / 2, Loss: 0.03},
		"reordering": {Delay: trip / 2, Jitter: trip / 2, Duplicate: 0.1},
		"no UDP":     {Delay: trip / 2, NoUDP: true},
	} {
		t.Run(name, func(t *testing.T) {
			simulateChatter(t, world.Config{Seed: 1}, path, func(c *chatter, w *world.World) {
				turn := c.open(strings.Repeat("q", 20_000))
				c.crowdOut()
				started, spent := w.Started(), w.Ledger.Spent()
				took := turn()
				if w.Started() != started+1 || w.Ledger.Spent() != spent+1 || c.sent.Load() < 20_000 || name == "sound" && took >= 3*trip {
					c.t.Errorf("took %d inferences, %d tokens, %d bytes and %v", w.Started()-started, w.Ledger.Spent()-spent, c.sent.Load(), took)
				}
			})
		})
	}
}

// The phone learns of the new node from the refusal of its envelope, and of the new release from the view beside that.
func TestANewReleaseAtAChatsSeatCostsOneRoundTrip(t *testing.T) {
	simulateChatter(t, world.Config{}, simnet.Path{Delay: trip / 2}, func(c *chatter, w *world.World) {
		turn, next := c.open(strings.Repeat("q", 20_000)), w.NewRelease("next")
		w.Log.Append(next, w.Log.Manifest())
		w.Log.Update(func(m *manifest.Manifest) {
			m.Releases, m.Seats[0].Release = append(m.Releases, next.Measurement()), 1
			w.Approve(m)
		})
		w.SpreadLog()
		w.Node(0).Rekey()
		time.Sleep(10 * time.Second)
		took := turn()
		if took >= 3*trip || w.Ledger.Spent() != 2 {
			t.Errorf("the turn took %v, and the chat %d tokens", took, w.Ledger.Spent())
		}
	})
}

func TestAGatewaySeesNothingThatTwoTurnsShare(t *testing.T) {
	var (
		mu     sync.Mutex
		passed [][]byte
	)
	tap := func(e *world.Exchange) {
		request, _ := e.Request(world.Whole)
		mu.Lock()
		passed = append(passed, bytes.Clone(request))
		mu.Unlock()
		e.Pass()
	}
	simulateChatter(t, world.Config{NodeTap: tap}, simnet.Path{}, func(c *chatter, _ *world.World) {
		turn, turnOf := c.open(strings.Repeat("q", 5000)), map[[32]byte]int{}
		for i, misses := range []bool{false, false, true, true} {
			if misses {
				c.crowdOut()
			}
			mu.Lock()
			passed = nil
			mu.Unlock()
			turn()
			mu.Lock()
			if len(passed) > 1 != misses {
				t.Errorf("turn %d made %d requests", i, len(passed))
			}
			for _, request := range passed {
				for at := range len(request) - 31 {
					// The fields that all questions share are mostly zeros.
					stretch := [32]byte(request[at:])
					if earlier, seen := turnOf[stretch]; seen && earlier != i && bytes.Count(stretch[:], []byte{0}) < 16 {
						t.Errorf("turns %d and %d share %x", earlier, i, stretch)
					}
					turnOf[stretch] = i
				}
			}
			mu.Unlock()
		}
	})
}
