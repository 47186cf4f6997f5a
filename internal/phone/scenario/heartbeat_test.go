package scenario

import (
	"bytes"
	"context"
	"io"
	"net"
	"net/http"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"larchmere.example/blindlot/internal/base/sleep"
	"larchmere.example/blindlot/internal/testkit/fabrictest"
	"larchmere.example/blindlot/internal/testkit/known"
	"larchmere.example/blindlot/internal/wire/timing"
)

var photo = strings.Repeat("photo", 200_000)

// heartbeat plays a relay that has a question, for so many heartbeats.
func heartbeat(req *http.Request, count int) {
	fabrictest.Heartbeat(req)
	for range count {
		if sleep.For(req.Context(), timing.RelayHeartbeat) == nil {
			fabrictest.Heartbeat(req)
		}
	}
}

func TestARelayThatDiesHoldingAQuestionIsSoonLeft(t *testing.T) {
	for name, tc := range map[string]struct {
		question   string
		heartbeats int
		restarts   bool // it answers other requests
		limit      time.Duration
	}{
		"text":                        {"text", 0, false, 1200 * time.Millisecond},
		"text, after heartbeats":      {"text", 2, false, 1700 * time.Millisecond},
		"photo":                       {photo, 0, false, 1200 * time.Millisecond},
		"photo, after heartbeats":     {photo, 2, false, 1700 * time.Millisecond},
		"photo, at a restarted relay": {photo, 1, true, 2500 * time.Millisecond},
	} {
		t.Run(name, func(t *testing.T) {
			simulate(t, func(t *testing.T, p *phone, f *fabrictest.Fabric) {
				dead := preparedOverLink(p, f)
				overLink(f, func(req *http.Request) (*http.Response, error) {
					if req.URL.Host != dead || tc.restarts && !isMessage(req) {
						return nil, nil
					}
					if isMessage(req) {
						time.Sleep(linkTrip)
						heartbeat(req, tc.heartbeats)
					}
					return hang(req)
				})
				within(t, tc.limit, func() {
					if a := p.answer(tc.question); a.Attempts != 1 || f.Spent() != 2 {
						t.Errorf("made %d attempts", a.Attempts)
					}
				})
				p.wantRedraws(0)
			})
		})
	}
}

func TestAnUploadThatTheRelayIsStillReadingIsNotSilence(t *testing.T) {
	simulate(t, func(t *testing.T, p *phone, f *fabrictest.Fabric) {
		var uploads atomic.Int32
		preparedOverLink(p, f)
		overLink(f, func(req *http.Request) (*http.Response, error) {
			if req.ContentLength > 40_000 {
				uploads.Add(1)
				heartbeat(req, 100) // 40 KB in 25 s
			}
			return nil, nil
		})
		if a := p.answer(photo[:40_000]); a.Attempts != 1 || uploads.Load() != 1 {
			t.Errorf("made %d attempts, and %d uploads", a.Attempts, uploads.Load())
		}
	})
}

func TestAHeartbeatDoesNotSpeakForTheSeat(t *testing.T) {
	for name, tc := range map[string]struct {
		question string
		limit    time.Duration
	}{
		"text":  {"text", 4700 * time.Millisecond},
		"photo": {photo, 4700 * time.Millisecond},
		// Nothing tells this relay from a very slow link, until the call's time is nearly over.
		"a photo that travels in its message": {photo[:60_000], 28 * time.Second},
	} {
		t.Run(name, func(t *testing.T) {
			simulate(t, func(t *testing.T, p *phone, f *fabrictest.Fabric) {
				idle := preparedOverLink(p, f)
				overLink(f, func(req *http.Request) (*http.Response, error) {
					if req.URL.Host == idle && isMessage(req) {
						heartbeat(req, 1000)
					}
					return nil, nil
				})
				within(t, tc.limit, func() { p.answer(tc.question) })
				p.wantRedraws(0)
			})
		})
	}
}

func TestALinkThatStallsCostsNoToken(t *testing.T) {
	for _, stall := range []time.Duration{300, 600, 1200, 1800, 3000} {
		t.Run((stall * time.Millisecond).String(), func(t *testing.T) {
			simulate(t, func(t *testing.T, p *phone, f *fabrictest.Fabric) {
				preparedOverLink(p, f)
				back := time.Now().Add(linkTrip + stall*time.Millisecond)
				overLink(f, func(req *http.Request) (*http.Response, error) {
					if isMessage(req) {
						time.Sleep(linkTrip)
						fabrictest.Heartbeat(req)
					}
					return nil, sleep.For(req.Context(), time.Until(back))
				})
				if a := p.answer("during"); a.Attempts != 1 {
					t.Errorf("made %d attempts", a.Attempts)
				}
			})
		})
	}
}

func TestARelayWithoutHeartbeatsIsKept(t *testing.T) {
	simulate(t, func(t *testing.T, p *phone, f *fabrictest.Fabric) {
		f.Stock = true
		preparedOverLink(p, f)
		f.Engine = func(ctx context.Context, q *fabrictest.Question, write fabrictest.Writer) error {
			time.Sleep(10 * time.Second)
			return fabrictest.Echo(ctx, q, write)
		}
		if a, paths := p.answer("during"), p.paths(); a.Attempts != 1 || len(paths) != 1 {
			t.Errorf("made %d attempts, and requested %v", a.Attempts, paths)
		}
	})
}

// preparedAtStockRelay has the phone draw ahead once, which shows it that its relay sends no view beside a reply.
func preparedAtStockRelay(p *phone, f *fabrictest.Fabric) {
	f.Stock = true
	p.answer("first")
	time.Sleep(10 * time.Second)
	preparedOverLink(p, f)
}

func TestAPhotoThatIsStuckBehindAStockRelayGoesAnotherWay(t *testing.T) {
	for name, messageToo := range map[string]bool{"alone": false, "with its message": true} {
		t.Run(name, func(t *testing.T) {
			simulate(t, func(t *testing.T, p *phone, f *fabrictest.Fabric) {
				preparedAtStockRelay(p, f)
				var partStuck, messageStuck atomic.Bool
				overLink(f, func(req *http.Request) (*http.Response, error) {
					isPart := req.ContentLength > 100_000
					if isPart && !partStuck.Swap(true) || !isPart && messageToo && isMessage(req) && !messageStuck.Swap(true) {
						_, _ = io.Copy(io.Discard, req.Body)
						return hang(req)
					}
					return nil, nil
				})
				within(t, 10*time.Second, func() { p.answer(photo) })
				if f.Spent() != 3 {
					t.Errorf("three questions spent %d tokens", f.Spent())
				}
			})
		})
	}
}

func TestAPreparedPhotoThatIsStuckBehindAStockRelayGoesAnotherWay(t *testing.T) {
	simulateChats(t, 20, func(t *testing.T, p *phone, f *fabrictest.Fabric) {
		f.Stock = true
		p.chat().mustSay("first")
		time.Sleep(10 * time.Second)
		p.chat().mustSay("after a draw ahead")
		p.settle()
		var uploads atomic.Int32
		overLink(f, func(req *http.Request) (*http.Response, error) {
			if req.ContentLength > 100_000 && uploads.Add(1) == 1 {
				_, _ = io.Copy(io.Discard, req.Body)
				return hang(req)
			}
			return nil, nil
		})
		content := []message{{"type": "image_url", "image_url": message{"url": "data:image/png;base64," + noisyPNG(300)}}, {"type": "text", "text": "What?"}}
		c := p.chat()
		p.PrepareChatContext(c.context(), c.request(content))
		time.Sleep(time.Second)
		if uploads.Load() != 1 {
			t.Fatal("the photo was not sent ahead")
		}
		within(t, 10*time.Second, func() { c.mustSay(content) })
	})
}

// The node says all along that the part is missing.
func TestASlowUploadToARelayThatBuffersItIsSentOnce(t *testing.T) {
	simulate(t, func(t *testing.T, p *phone, f *fabrictest.Fabric) {
		preparedAtStockRelay(p, f)
		var uploads atomic.Int32
		overLink(f, func(req *http.Request) (*http.Response, error) {
			if req.ContentLength > 100_000 {
				uploads.Add(1)
				var body bytes.Buffer
				for err := error(nil); err == nil; time.Sleep(2 * time.Second) {
					_, err = io.CopyN(&body, req.Body, 100_000)
				}
				req.Body = io.NopCloser(&body)
			}
			return nil, nil
		})
		if p.answer(photo); uploads.Load() != 1 {
			t.Errorf("it made %d uploads", uploads.Load())
		}
	})
}

// uploadsAtUnknownStockRelay counts those of a photo of which each 100 KB takes pace to go up, and times its answer.
// Only a request for a view beside its reply shows what a relay is, and a phone whose view is fresh makes none.
// before sees each request first, with its number if it is an upload.
func uploadsAtUnknownStockRelay(p *phone, f *fabrictest.Fabric, pace time.Duration, before func(req *http.Request, upload int32)) (int32, time.Duration) {
	f.Stock = true
	overLink(f, nil)
	p.answer("first")
	p.restart()
	var uploads atomic.Int32
	overLink(f, func(req *http.Request) (*http.Response, error) {
		if req.ContentLength < 100_000 {
			if before(req, 0); req.Header.Get("Expect") != "" {
				fabrictest.Heartbeat(req) // nginx gives the ack itself
			}
			return nil, nil
		}
		fabrictest.Heartbeat(req) // the handshake
		before(req, uploads.Add(1))
		var body bytes.Buffer
		for err := error(nil); err == nil; {
			_, err = io.CopyN(&body, req.Body, 100_000)
			if err := sleep.For(req.Context(), pace); err != nil {
				return nil, err
			}
		}
		req.Body = io.NopCloser(&body)
		return nil, nil
	})
	began := time.Now()
	p.answer(photo)
	return uploads.Load(), time.Since(began)
}

func TestASlowUploadToARelayThatIsNotKnownToBeStockIsSentOnce(t *testing.T) {
	simulate(t, func(t *testing.T, p *phone, f *fabrictest.Fabric) {
		if uploads, _ := uploadsAtUnknownStockRelay(p, f, 2*time.Second, func(*http.Request, int32) {}); uploads != 1 {
			t.Errorf("it made %d uploads", uploads)
		}
	})
}

func TestAnUploadThatIsStuckAtARelayThatIsNotKnownToBeStockGoesAnotherWay(t *testing.T) {
	simulate(t, func(t *testing.T, p *phone, f *fabrictest.Fabric) {
		uploads, took := uploadsAtUnknownStockRelay(p, f, time.Millisecond, func(req *http.Request, upload int32) {
			if upload == 1 {
				<-req.Context().Done()
			}
		})
		if uploads != 2 || took > 10*time.Second {
			t.Errorf("it made %d uploads in %v", uploads, took)
		}
	})
}

// Until the node's first chunk has come, nothing tells such a relay from a paused one.
func TestKnownIssueASlowUploadIsCopiedUntilItsNodeIsHeard(t *testing.T) {
	simulate(t, func(t *testing.T, p *phone, f *fabrictest.Fabric) {
		uploads, _ := uploadsAtUnknownStockRelay(p, f, 2*time.Second, func(req *http.Request, upload int32) {
			if upload == 0 && isMessage(req) {
				_ = sleep.For(req.Context(), time.Second)
			}
		})
		known.Issue(t, uploads > 1, "it made %d uploads", uploads)
	})
}

func TestTheLastAttemptOutwaitsAShortPause(t *testing.T) {
	simulate(t, func(t *testing.T, p *phone, f *fabrictest.Fabric) {
		p.opts.MaxAttempts = 1
		p.restart()
		paused := preparedOverLink(p, f)
		var asked atomic.Bool
		back := time.Now().Add(1500 * time.Millisecond)
		overLink(f, func(req *http.Request) (*http.Response, error) {
			if req.URL.Host != paused {
				return nil, nil
			}
			if !asked.Swap(true) {
				fabrictest.Heartbeat(req)
			}
			return nil, sleep.For(req.Context(), time.Until(back))
		})
		p.answer("during")
	})
}

func TestARelayThatRefusesTheConnectionCostsNoAttempt(t *testing.T) {
	for name, question := range map[string]string{"text": "text", "photo": photo} {
		t.Run(name, func(t *testing.T) {
			simulate(t, func(t *testing.T, p *phone, f *fabrictest.Fabric) {
				crashed := preparedOverLink(p, f)
				overLink(f, func(req *http.Request) (*http.Response, error) {
					if req.URL.Host == crashed {
						return nil, &net.OpError{Op: "dial", Err: syscall.ECONNREFUSED}
					}
					return nil, nil
				})
				within(t, linkTrip+gatewayHold, func() {
					if a := p.answer(question); a.Attempts != 1 || f.Spent() != 2 {
						t.Errorf("made %d attempts, and two answers spent %d tokens", a.Attempts, f.Spent())
					}
				})
				if p.answer("the next"); p.relay() == crashed {
					t.Error("went back to that relay")
				}
			})
		})
	}
}
