package scenario

import (
	"bytes"
	"encoding/json"
	"flag"
	"fmt"
	"math/rand/v2"
	"net/http"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"larchmere.example/blindlot"
	"larchmere.example/blindlot/internal/phone/client"
	"larchmere.example/blindlot/internal/testkit/fabrictest"
	"larchmere.example/blindlot/internal/testkit/phototest"
	"larchmere.example/blindlot/internal/wire/chat"
	"larchmere.example/blindlot/internal/wire/envelope"
	"larchmere.example/blindlot/internal/wire/problem"
	"larchmere.example/blindlot/internal/wire/timing"
)

var historySeeds = flag.Uint64("history-seeds", 4, "how many long chats meet random mishaps")

// longTrip is so long that counting round trips is not upset by the gateway's holds, and too short for a hedge.
const longTrip = 100 * time.Millisecond

// A longChat is one chat on a fleet of one seat, and what its turns cost.
type longChat struct {
	*phone
	name     string
	layout   string // of the request, with a place for the messages
	messages []message
	in       *inbox
	sent     atomic.Int64
}

func simulateLongChat(t *testing.T, nodeConfig string, test func(*testing.T, *longChat, *fabrictest.Fabric)) {
	simulateFleet(t, 1, func(t *testing.T, p *phone, f *fabrictest.Fabric) {
		f.ConfigureNodes(nodeConfig)
		f.Engine = fabrictest.AtOnce(sayOK)
		c := &longChat{phone: p, layout: `{"messages": %s}`, in: watchEngine(f)}
		f.Intercept = func(req *http.Request) (*http.Response, error) {
			if isMessage(req) {
				c.sent.Add(req.ContentLength)
				time.Sleep(longTrip)
			}
			return nil, nil
		}
		test(t, c, f)
	})
}

func (c *longChat) add(content any) {
	if len(c.messages) > 0 {
		c.messages = append(c.messages, says("assistant", "Very well."))
	}
	c.messages = append(c.messages, message{"role": "user", "content": content})
}

func (c *longChat) body() []byte {
	list, _ := json.MarshalIndent(c.messages, "", " ")
	return fmt.Appendf(nil, c.layout, list)
}

// turn asks the chat as it stands. That must take one token and one inference, of the very bytes that the phone would send
// if nothing were kept, and at most that many round trips of messages. It returns how many bytes those carried.
func (c *longChat) turn(what string, trips int) int {
	t, f := c.t, c.fabric
	t.Helper()
	c.in.take()
	c.sent.Store(0)
	body, spent, began := c.body(), f.Spent(), time.Now()
	if err := c.postChat(c.name, body); err != nil {
		t.Fatalf("%s: %v", what, err)
	}
	took := time.Since(began)
	time.Sleep(time.Second)
	request, _ := chat.Parse(body)
	want, _ := request.EncodeTurn()
	if asked := c.in.take(); len(asked) != 1 || !bytes.Equal(asked[0].Body, want) {
		t.Fatalf("%s: the model was asked %d times, or was asked something else", what, len(asked))
	}
	if f.Spent() != spent+1 || c.count(client.Paid) > 0 || int(took/longTrip) > trips {
		t.Fatalf("%s: took %d tokens, %d redraws and %v", what, f.Spent()-spent, c.count(client.Paid), took)
	}
	return int(c.sent.Load())
}

// hit is turn, for one that must take one round trip, and send only its new bytes and their padding.
func (c *longChat) hit(what string, newBytes int) {
	c.t.Helper()
	if sent := c.turn(what, 1); sent < 1<<10 || sent > 5<<10+newBytes*5/4 {
		c.t.Fatalf("%s: sent %d bytes for %d new ones", what, sent, newBytes)
	}
}

// crowdOut has another phone's chat take all of the room of a node that has that many MiB for histories.
// It waits until each history's promise has ended, since no chat can push one out before that.
func (c *longChat) crowdOut(mib int) {
	time.Sleep(timing.GuardedAge)
	other := newPhone(c.t, c.fabric, blindlot.MemoryStorage())
	for _, letter := range []string{"a", "b"} {
		if err := other.postChat("", chatOf("", strings.Repeat(letter, mib<<20*51/100))); err != nil {
			c.t.Fatal(err)
		}
		time.Sleep(timing.GuardedAge + time.Second)
	}
}

func noise(dice *rand.Rand, size int) string {
	text := make([]byte, size)
	for i := range text {
		text[i] = 'a' + byte(dice.IntN(26))
	}
	return string(text)
}

// taggedPhoto returns the content of a message with a photo, which has metadata for the phone to remove.
func taggedPhoto(pixels string) []message {
	jpeg := phototest.JPEG(pixels, "\xff\xe1\x00\x1cExif\x00\x00GPS 51.5007N 0.1246W")
	return []message{{"type": "image_url", "image_url": message{"url": phototest.URL(jpeg)}}}
}

func TestWhateverBefallsAChatTheModelIsAskedTheSameForOneToken(t *testing.T) {
	const small = `{"history_mib": 1}`
	tools := `"tools": [{"type": "function", "function": {"name": "f", "description": "` + strings.Repeat("long ", 3000) + `"}}]`
	layouts := []string{`{"messages": %s, "model": "m", ` + tools + `}`, `{"stream": true, ` + tools + `, "max_tokens": 99, "messages": %s}`}
	type mishap struct {
		name   string
		trips  int // zero if the history is unharmed
		strike func(*longChat, *fabrictest.Fabric)
	}
	restartAs := func(f *fabrictest.Fabric, config string) {
		f.ConfigureNodes(config)
		f.Restart()
	}
	mishaps := []mishap{
		{"nine idle minutes", 0, func(*longChat, *fabrictest.Fabric) { time.Sleep(9 * time.Minute) }},
		{"eleven idle minutes", 1, func(*longChat, *fabrictest.Fabric) { time.Sleep(11 * time.Minute) }},
		// These two orphan a history, beside which so small a node has no room for the next until its promise has ended.
		{"an edit", 1, func(c *longChat, _ *fabrictest.Fabric) {
			time.Sleep(timing.GuardedAge)
			c.messages[1] = says("assistant", time.Now().String())
		}},
		{"the app's restart", 1, func(c *longChat, _ *fabrictest.Fabric) {
			time.Sleep(timing.GuardedAge)
			c.restart()
		}},
		{"a full node", 2, func(c *longChat, _ *fabrictest.Fabric) { c.crowdOut(1) }},
		{"the node's restart", 2, func(_ *longChat, f *fabrictest.Fabric) { f.Restart() }},
		{"a restart that looks like a new key", 2, func(c *longChat, f *fabrictest.Fabric) {
			f.Restart()
			c.refreshBundle()
		}},
		{"a new key", 0, func(c *longChat, f *fabrictest.Fabric) {
			f.Rekey()
			c.refreshBundle()
		}},
		{"a node that keeps nothing", 2, func(c *longChat, f *fabrictest.Fabric) {
			restartAs(f, `{"history_mib": 0}`)
			c.refreshBundle()
			c.turn("its first turn", 2)
			c.turn("its second", 1)
			restartAs(f, small)
		}},
	}
	for seed := range *historySeeds {
		t.Run(fmt.Sprint("seed ", seed), func(t *testing.T) {
			simulateLongChat(t, small, func(t *testing.T, c *longChat, f *fabrictest.Fabric) {
				dice := rand.New(rand.NewPCG(seed, 0))
				c.name, c.layout = []string{"", "named"}[seed%2], layouts[0]
				// grow returns the size of what it adds to the chat.
				grow := func() int {
					c.layout = layouts[dice.IntN(len(layouts))]
					size := []int{0, 20, 20, 500, 20_000, 90_000}[dice.IntN(6)]
					switch {
					case size == 0 || len(c.body()) > 700_000: // The user asks for another answer.
					case size < 90_000:
						c.add("\"é\"\n" + noise(dice, size))
					default:
						c.add(taggedPhoto(noise(dice, size*3/4)))
					}
					return size
				}
				c.add("I feel dizzy")
				c.turn("the first turn", 1)
				// With fewer turns, the draw would take an unnamed chat that is edited for a new one.
				for _, text := range []string{"since Monday", "mostly at night"} {
					c.add(text)
					c.hit(text, 0)
				}
				for _, i := range dice.Perm(len(mishaps)) {
					m := mishaps[i]
					if m.strike(c, f); m.trips == 0 {
						c.hit(m.name, grow())
					} else {
						grow()
						c.turn(m.name, m.trips)
					}
					c.hit("the turn after "+m.name, grow())
				}
			})
		})
	}
}

func TestAChatThatIsEditedOrRestartedAtOnceIsAskedTheSameAndKeptAgain(t *testing.T) {
	for _, name := range []string{"", "named"} {
		t.Run(name, func(t *testing.T) {
			simulateLongChat(t, `{}`, func(t *testing.T, c *longChat, _ *fabrictest.Fabric) {
				c.name = name
				c.add(noise(rand.New(rand.NewPCG(1, 0)), 20_000))
				c.turn("the first turn", 1)
				for _, text := range []string{"since Monday", "mostly at night"} {
					c.add(text)
					c.hit(text, 0)
				}
				for _, strike := range []func(){func() { c.messages[1] = says("assistant", "edited") }, c.restart} {
					strike()
					c.add("and now?")
					c.turn("the turn that misses", 1)
					c.add("and then?")
					c.hit("the turn after it", 0)
				}
			})
		})
	}
}

// refreshBundle has the phone learn its seat's key before it next asks.
func (c *longChat) refreshBundle() {
	time.Sleep(time.Minute)
	c.Prepare()
	time.Sleep(time.Second)
}

func TestAHistoryOfMoreThanOnePartIsKeptAndSentAgain(t *testing.T) {
	simulateLongChat(t, "", func(t *testing.T, c *longChat, f *fabrictest.Fabric) {
		c.add(taggedPhoto(strings.Repeat("p", envelope.MaxPart*3/4+1000)))
		const upload = 9 // round trips, since the servers' flow control takes simulated time too
		c.turn("the first turn", upload)
		c.add("What is it?")
		c.hit("the second", 0)
		f.Restart()
		c.refreshBundle()
		c.add("And now?")
		if sent := c.turn("the third", upload); sent < envelope.MaxPart || sent > envelope.MaxPart*11/10 {
			t.Errorf("the third turn sent %d bytes", sent)
		}
	})
}

func TestAMissTakesOneMoreTripThroughAStockRelayToo(t *testing.T) {
	simulateLongChat(t, `{"history_mib": 1}`, func(t *testing.T, c *longChat, f *fabrictest.Fabric) {
		f.Stock = true
		c.add(strings.Repeat("my record ", 10_000))
		c.turn("the first turn", 1)
		c.add("Well?")
		c.hit("the second", 0)
		c.crowdOut(1)
		c.add("And?")
		c.turn("the third", 2)
	})
}

func TestADraftSendsAheadOnlyThePhotoThatTheNodeLacks(t *testing.T) {
	simulateLongChat(t, "", func(t *testing.T, c *longChat, _ *fabrictest.Fabric) {
		c.add(taggedPhoto(strings.Repeat("a", 300_000)))
		c.turn("the first turn", 1)
		c.add(taggedPhoto(strings.Repeat("b", 90_000)))
		c.sent.Store(0)
		c.PrepareChat(c.body())
		time.Sleep(time.Second)
		if sent := c.sent.Load(); sent < 120_000 || sent > 140_000 {
			t.Errorf("the draft sent %d bytes", sent)
		}
		c.hit("the second", 0)
	})
}

func TestALostHistoryCostsNoTokenHoweverOftenItsUploadIsRefused(t *testing.T) {
	for _, refusal := range []problem.Code{problem.Overloaded, problem.Busy, problem.Unavailable, problem.SeatUnavailable} {
		for _, lasts := range []time.Duration{2 * time.Second, 9 * time.Second, 18 * time.Second} {
			t.Run(fmt.Sprint(refusal, " ", lasts), func(t *testing.T) {
				simulateLongChat(t, `{"history_mib": 1}`, func(t *testing.T, c *longChat, f *fabrictest.Fabric) {
					c.add(strings.Repeat("my record ", 1000))
					c.turn("the first turn", 1)
					c.crowdOut(1)
					c.settle()
					until := time.Now().Add(lasts)
					var refused atomic.Int64
					f.Gateway = func(r fabrictest.Request) error {
						if r.Part && time.Now().Before(until) {
							refused.Add(1)
							return refusal
						}
						return nil
					}
					c.add("Well?")
					c.turn("the refused turn", int((lasts+4*time.Second)/longTrip))
					if most := 8 + int64(lasts/time.Second); refused.Load() < 4 || refused.Load() > most {
						t.Errorf("%d uploads were refused", refused.Load())
					}
				})
			})
		}
	}
}

func TestAHistoryThatCannotBeUploadedGoesInTheEnvelope(t *testing.T) {
	simulateLongChat(t, `{"history_mib": 1}`, func(t *testing.T, c *longChat, f *fabrictest.Fabric) {
		c.add(strings.Repeat("my record ", 1000))
		c.turn("the first turn", 1)
		c.crowdOut(1)
		c.settle()
		f.Gateway = func(r fabrictest.Request) error {
			if r.Part {
				return problem.Overloaded
			}
			return nil
		}
		c.add("Well?")
		c.in.take()
		err := c.postChat("", c.body())
		if asked := c.in.take(); err != nil || len(asked) != 1 || bytes.Count(asked[0].Body, []byte("my record")) != 1000 {
			t.Errorf("the model was asked %d times: %v", len(asked), err)
		}
	})
}

func TestAnIdleChatsHistoryEndsAtTheNodeWhateverThePhoneBelieves(t *testing.T) {
	simulateLongChat(t, `{"history_life": "30s"}`, func(t *testing.T, c *longChat, _ *fabrictest.Fabric) {
		var behind atomic.Int64
		c.opts.Now = func() time.Time { return time.Now().Add(-time.Duration(behind.Load())) }
		c.restart()
		c.add(strings.Repeat("my record ", 10_000))
		c.turn("the first turn", 1)
		time.Sleep(40 * time.Second)
		behind.Store(int64(20 * time.Second))
		c.add("Well?")
		if sent := c.turn("the second", 2); sent < 100_000 || len(c.phone.messages) != 3 {
			t.Errorf("sent %d bytes, and %d messages in all", sent, len(c.phone.messages))
		}
	})
}
