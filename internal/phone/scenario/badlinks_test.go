package scenario

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"net/http"
	"net/url"
	"slices"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"larchmere.example/blindlot"
	"larchmere.example/blindlot/internal/base/sleep"
	"larchmere.example/blindlot/internal/phone/question"
	"larchmere.example/blindlot/internal/testkit/fabrictest"
	"larchmere.example/blindlot/internal/verify/manifest"
	"larchmere.example/blindlot/internal/wire/problem"
	"larchmere.example/blindlot/internal/wire/token"
)

// withRelays gives the fleet n relays, and starts the phone on the first.
func withRelays(p *phone, f *fabrictest.Fabric, n int) {
	f.AddRelays(max(n-len(f.Relays), 0))
	f.Root.Relays = nil
	for i := range n {
		f.Root.Relays = append(f.Root.Relays, fmt.Sprintf("https://relay%d.invalid", i))
	}
	p.opts.Transport = connectedTo{f, "relay0.invalid"}
	p.restart()
}

func TestOneDeadRelayDoesNotShortenACall(t *testing.T) {
	for name, slow := range map[string]func(*http.Request) bool{
		"paused issuers": func(req *http.Request) bool { return req.URL.Path == token.RequestPath },
		"a slow link":    func(*http.Request) bool { return true },
	} {
		t.Run(name, func(t *testing.T) {
			simulate(t, func(t *testing.T, p *phone, f *fabrictest.Fabric) {
				withRelays(p, f, 3)
				var refused atomic.Bool
				overLink(f, func(req *http.Request) (*http.Response, error) {
					if req.URL.Host == "relay0.invalid" && !refused.Swap(true) {
						return nil, syscall.ECONNREFUSED
					}
					if slow(req) {
						return nil, sleep.For(req.Context(), 3500*time.Millisecond)
					}
					return nil, nil
				})
				if _, err := p.Ask(t.Context(), []byte("q")); err != nil {
					t.Error(err)
				}
			})
		})
	}
}

func TestACallWithNoDeadlineEndsAfter30Seconds(t *testing.T) {
	simulate(t, func(t *testing.T, p *phone, f *fabrictest.Fabric) {
		preparedOverLink(p, f)
		f.Intercept = hang
		within(t, 30*time.Second, func() {
			if _, err := p.Ask(t.Context(), []byte(photo)); blindlot.CodeOf(err) != blindlot.Unavailable || !errors.Is(err, question.ErrNoReply) {
				t.Errorf("got %v", err)
			}
		})
	})
}

func TestOnePauseDoesNotBlindTheHedge(t *testing.T) {
	for name, before := range map[string]int{"on a measured link": 3, "in the first question": 0} {
		t.Run(name, func(t *testing.T) {
			simulate(t, func(t *testing.T, p *phone, f *fabrictest.Fabric) {
				overLink(f, nil)
				for range before {
					p.answer("before")
				}
				time.Sleep(10 * time.Second)
				back := time.Now().Add(8 * time.Second)
				overLink(f, func(req *http.Request) (*http.Response, error) {
					err := sleep.For(req.Context(), time.Until(back))
					fabrictest.Heartbeat(req)
					return nil, err
				})
				p.answer("during")
				time.Sleep(time.Minute)
				p.Prepare()
				time.Sleep(time.Second)
				p.settle()
				var silent atomic.Bool
				overLink(f, func(req *http.Request) (*http.Response, error) {
					if isMessage(req) && !silent.Swap(true) {
						return hang(req)
					}
					return nil, nil
				})
				within(t, 1500*time.Millisecond, func() { p.answer("after") })
			})
		})
	}
}

// keptConnections is a transport that stays connected to each server that it has used.
type keptConnections struct {
	connectedTo
	used *sync.Map
}

func (k keptConnections) Connected(u *url.URL) bool {
	_, used := k.used.Load(u.Host)
	return used
}

func (k keptConnections) RoundTrip(req *http.Request) (*http.Response, error) {
	k.used.Store(req.URL.Host, true)
	return k.connectedTo.RoundTrip(req)
}

func TestAQuestionThatKeepsItsSeatTriesEveryRelay(t *testing.T) {
	simulate(t, func(t *testing.T, p *phone, f *fabrictest.Fabric) {
		withRelays(p, f, 8)
		f.Gateway = func(r fabrictest.Request) error {
			if r.Relay != "relay7.invalid" {
				return problem.SeatUnavailable
			}
			return nil
		}
		for i := range 6 {
			p.opts.Transport = keptConnections{connectedTo{f, ""}, new(sync.Map)}
			p.restart()
			p.emptyBudget()
			p.answer(fmt.Sprint(i))
		}
	})
}

// streamThrough strikes an answer once it has run for a second, and wants it whole.
func streamThrough(t *testing.T, p *phone, f *fabrictest.Fabric, strike func()) {
	want := count(f)
	s, err := p.Stream(t.Context(), []byte("q"))
	if err != nil {
		t.Fatal(err)
	}
	time.Sleep(time.Second)
	strike()
	if got, _, err := read(s); err != nil || got != want {
		t.Errorf("got %d of %d bytes: %v", len(got), len(want), err)
	}
}

// cutOlder resets the connections that were made before the time that is stored in the result.
func cutOlder(f *fabrictest.Fabric) *atomic.Pointer[time.Time] {
	cut := new(atomic.Pointer[time.Time])
	line(func(_ *http.Request, born time.Time) error {
		if at := cut.Load(); at != nil && born.Before(*at) {
			return syscall.ECONNRESET
		}
		return nil
	}).attach(f)
	return cut
}

func TestAnAnswerOutlivesAPauseOfItsNode(t *testing.T) {
	simulate(t, func(t *testing.T, p *phone, f *fabrictest.Fabric) {
		cut := cutOlder(f)
		f.Gateway = func(fabrictest.Request) error {
			if at := cut.Load(); at != nil && time.Since(*at) < 6900*time.Millisecond {
				return problem.SeatUnavailable
			}
			return nil
		}
		streamThrough(t, p, f, func() {
			f.SetSeats(manifest.Out, p.seals[0].Seat)
			cut.Store(new(time.Now()))
		})
	})
}

// Gateways that have just started do not know the node that has vacated the seat.
func TestAnAnswerIsSoughtThroughEveryRelay(t *testing.T) {
	simulate(t, func(t *testing.T, p *phone, f *fabrictest.Fabric) {
		withRelays(p, f, 7)
		cut := cutOlder(f)
		var refusals atomic.Int32
		f.Gateway = func(r fabrictest.Request) error {
			if r.Resume && refusals.Add(1) < 7 {
				return problem.NotHeld
			}
			return nil
		}
		streamThrough(t, p, f, func() { cut.Store(new(time.Now())) })
	})
}

// The answer begins before the gateway has acknowledged the photo, and the network then goes for 2 s.
func TestAPhotosAnswerOutlivesAShortOutage(t *testing.T) {
	simulate(t, func(t *testing.T, p *phone, f *fabrictest.Fabric) {
		want := count(f)
		var back atomic.Pointer[time.Time]
		var uploads atomic.Int32
		line(func(req *http.Request, born time.Time) error {
			if req.ContentLength > 100_000 && time.Since(born) == 0 {
				uploads.Add(1)
			} else if req.ContentLength > 100_000 {
				_ = sleep.For(req.Context(), 400*time.Millisecond)
			}
			if at := back.Load(); at != nil && born.Before(*at) {
				return syscall.ENETUNREACH
			}
			return nil
		}).attach(f)
		s, err := p.Stream(t.Context(), []byte(photo))
		if err != nil {
			t.Fatal(err)
		}
		before := uploads.Load()
		back.Store(new(time.Now().Add(2 * time.Second)))
		if got, _, err := read(s); err != nil || got != want || uploads.Load() != before {
			t.Errorf("got %d of %d bytes, with %d more uploads: %v", len(got), len(want), uploads.Load()-before, err)
		}
	})
}

func TestAnAnswerOnASlowDownlinkIsFetchedOnce(t *testing.T) {
	simulate(t, func(t *testing.T, p *phone, f *fabrictest.Fabric) {
		p.answer("before")
		want := talk(f, 10, 30<<10, 0)
		f.Intercept = func(req *http.Request) (*http.Response, error) {
			resp, err := f.Serve(req)
			if err == nil {
				body := resp.Body
				replaceBody(resp, readerFunc(func(p []byte) (int, error) {
					time.Sleep(175 * time.Millisecond) // a packet at 64 kbit/s
					return body.Read(p[:min(len(p), 1400)])
				}))
			}
			return resp, err
		}
		a, err := p.Ask(t.Context(), []byte("q"))
		if err != nil || !bytes.Equal(a.Body, want) || len(p.messages) != 2 {
			t.Errorf("after %d messages: %v", len(p.messages)-1, err)
		}
	})
}

func TestAnAnswerThatAdvancesHasNoTimeLimit(t *testing.T) {
	simulate(t, func(t *testing.T, p *phone, f *fabrictest.Fabric) {
		want := talk(f, 35, 10, time.Minute)
		s, err := p.Stream(t.Context(), []byte("q"))
		if err != nil {
			t.Fatal(err)
		}
		defer s.Close()
		time.Sleep(2 * time.Hour)
		if got, err := io.ReadAll(s); err != nil || !bytes.Equal(got, want) {
			t.Errorf("got %d of %d bytes: %v", len(got), len(want), err)
		}
	})
}

func TestHeartbeatsAloneDoNotKeepACallForEver(t *testing.T) {
	simulate(t, func(t *testing.T, p *phone, f *fabrictest.Fabric) {
		f.Engine = func(ctx context.Context, _ *fabrictest.Question, _ fabrictest.Writer) error {
			return sleep.For(ctx, 2*time.Hour)
		}
		within(t, 30*time.Minute+time.Second, func() {
			if _, err := p.Ask(t.Context(), []byte("q")); blindlot.CodeOf(err) != blindlot.Unavailable {
				t.Errorf("got %v", err)
			}
		})
	})
}

func TestAnEarlyPhotoIsNotSentAgainAfter20Seconds(t *testing.T) {
	simulate(t, func(t *testing.T, p *phone, f *fabrictest.Fabric) {
		preparedOverLink(p, f)
		time.Sleep(time.Minute)
		overUplink(f, int64(len(photo))/24)
		p.PrepareAsk([]byte(photo))
		time.Sleep(3 * time.Second)
		p.answer(photo)
		uploads := slices.DeleteFunc(p.requests, func(req *http.Request) bool { return req.ContentLength < 100_000 })
		if len(uploads) != 1 {
			t.Errorf("it went up %d times", len(uploads))
		}
	})
}

func TestAnEarlyPhotoDoesNotStarveASecond(t *testing.T) {
	simulate(t, func(t *testing.T, p *phone, f *fabrictest.Fabric) {
		preparedOverLink(p, f)
		time.Sleep(time.Minute)
		overUplink(f, int64(len(photo))/10)
		p.PrepareAsk([]byte(photo[:100_000]))
		time.Sleep(5 * time.Second)
		before := len(p.messages)
		if p.answer(photo); len(p.messages) != before+1 {
			t.Errorf("the rest went up %d times", len(p.messages)-before)
		}
	})
}

// A relay's first heartbeat is late when the first record of an upload is slow to reach it.
func TestAnUploadThatWasDoubtedInErrorDoesNotShareItsLink(t *testing.T) {
	simulate(t, func(t *testing.T, p *phone, f *fabrictest.Fabric) {
		preparedOverLink(p, f)
		var sharing atomic.Int64
		overLink(f, func(req *http.Request) (*http.Response, error) {
			if req.ContentLength < 100_000 {
				return nil, nil
			}
			sharing.Add(1)
			defer sharing.Add(-1)
			time.Sleep(400 * time.Millisecond)
			for left := req.ContentLength; left > 0 && req.Context().Err() == nil; left -= 15_000 / sharing.Load() {
				time.Sleep(250 * time.Millisecond)
				fabrictest.Heartbeat(req)
			}
			return nil, req.Context().Err()
		})
		within(t, 24*time.Second, func() { p.answer(photo) }) // One copy alone takes 18 s.
	})
}
