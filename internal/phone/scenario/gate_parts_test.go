package scenario

import (
	"context"
	"fmt"
	"math/rand/v2"
	"net/http"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"larchmere.example/blindlot"
	"larchmere.example/blindlot/internal/testkit/fabrictest"
	"larchmere.example/blindlot/internal/wire/timing"
)

// The node holds the paid envelope and waits for a part that the next call does not have. By then the gate is shut, or revoked.
func TestARecallOfACutUploadIsAskedAgainWhateverTheGateSays(t *testing.T) {
	for _, part := range []string{"photo", "history"} {
		for _, revoked := range []bool{false, true} {
			t.Run(fmt.Sprint(part, ", revoked: ", revoked), func(t *testing.T) {
				simulateLongChat(t, `{"history_mib": 1}`, func(t *testing.T, c *longChat, f *fabrictest.Fabric) {
					c.name = "chat"
					c.add(noise(rand.New(rand.NewPCG(1, 1)), 300_000))
					if part == "history" {
						c.turn("the first turn", 9)
						c.crowdOut(1)
						c.add("And then?")
					}
					ask := func(limit time.Duration) error {
						ctx, cancel := context.WithTimeout(blindlot.WithAnswer(blindlot.WithChat(t.Context(), c.name), "a"), limit)
						defer cancel()
						req, _ := http.NewRequestWithContext(ctx, http.MethodPost, "/v1/chat/completions", strings.NewReader(string(c.body())))
						return drain(c.RoundTrip(req))
					}
					c.intercept(func(req *http.Request) (*http.Response, error) {
						if req.ContentLength > 100_000 {
							return hang(req)
						}
						return nil, nil
					})
					if spent := f.Spent(); ask(time.Second) == nil || f.Spent() != spent+1 {
						t.Fatal("the upload was not cut behind a paid envelope")
					}
					c.intercept(nil)
					time.Sleep(timing.SealAge + time.Second)
					if c.restart(); revoked {
						giveNextRelease(f, true)
						f.Rekey()
						c.Refresh(t.Context())
					}
					if err := ask(5 * time.Second); err != nil {
						t.Fatal(err)
					}
					if c.wantRedraws(0); c.seals[len(c.seals)-1].Measurement != f.Log.Manifest().Releases[0] {
						t.Error("the question was sealed to the revoked release")
					}
				})
			})
		}
	}
}

// A later turn's envelope has reached its node, and its photo crawls. The relays give no view, and swallow all later messages.
func TestAskingForTheGuardAgainKeepsNoUploadGoing(t *testing.T) {
	for name, idle := range map[string]time.Duration{"the first envelope needs no guard": time.Second, "it is guarded": 30 * time.Second} {
		t.Run(name, func(t *testing.T) {
			simulateChats(t, 20, func(t *testing.T, p *phone, f *fabrictest.Fabric) {
				c := p.chat()
				c.mustSay("one")
				time.Sleep(idle)
				var messages atomic.Int32
				var lastByte atomic.Int64
				began := time.Now()
				p.intercept(func(req *http.Request) (*http.Response, error) {
					if req.ContentLength > 100_000 {
						return nil, crawl(req, func() { lastByte.Store(int64(time.Since(began))) })
					}
					if isMessage(req) && messages.Add(1) == 1 {
						if resp, err := f.Serve(req); err == nil {
							defer resp.Body.Close()
						}
					} else if isMessage(req) && time.Since(began) < 24*time.Second {
						return fabrictest.Reply(http.StatusBadGateway, "text/plain", nil), nil
					}
					return hang(req)
				})
				ctx, cancel := context.WithTimeout(c.context(), 90*time.Second)
				defer cancel()
				req, _ := http.NewRequestWithContext(ctx, http.MethodPost, "/v1/chat/completions", strings.NewReader(string(c.request(strings.Repeat("photo", 140_000)))))
				err := drain(p.RoundTrip(req))
				if last := time.Duration(lastByte.Load()); err == nil || last < 10*time.Second || last > timing.SealAge+time.Second {
					t.Errorf("got %v, and the upload went on for %v", err, last)
				}
			})
		})
	}
}
