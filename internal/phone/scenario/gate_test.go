package scenario

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"larchmere.example/blindlot"
	"larchmere.example/blindlot/internal/base/sleep"
	"larchmere.example/blindlot/internal/testkit/fabrictest"
	"larchmere.example/blindlot/internal/verify/attest"
	"larchmere.example/blindlot/internal/verify/manifest"
	"larchmere.example/blindlot/internal/wire/bhttp"
	"larchmere.example/blindlot/internal/wire/envelope/layout"
)

// giveNextRelease has the manifest give every seat a later release, and revokes the first if asked to. No node restarts.
func giveNextRelease(f *fabrictest.Fabric, revoke bool) attest.Measurement {
	next := f.NewRelease("next")
	f.Log.Append(next, f.Log.Manifest())
	f.Log.Update(func(m *manifest.Manifest) {
		m.Releases = append(m.Releases, next.Measurement())
		f.Approve(m)
		if revoke {
			m.Releases = m.Releases[1:]
			return
		}
		for seat := range m.Seats {
			m.Seats[seat].Release = 1
		}
	})
	return next.Measurement()
}

// A hookedStorage calls a function before it saves the list of named answers.
type hookedStorage struct {
	blindlot.Storage
	before func() error
}

func (s hookedStorage) Save(name string, data []byte) error {
	if name == "answers" {
		if err := s.before(); err != nil {
			return err
		}
	}
	return s.Storage.Save(name, data)
}

// The app is suspended between the seal and the send, and its node's release is revoked meanwhile.
func TestNoEnvelopeLeavesForAReleaseThatWasRevokedAfterTheSeal(t *testing.T) {
	simulate(t, func(t *testing.T, p *phone, f *fabrictest.Fabric) {
		var next attest.Measurement
		p.opts.Storage = hookedStorage{p.opts.Storage, sync.OnceValue(func() error {
			next = giveNextRelease(f, true)
			f.Rekey()
			time.Sleep(40 * time.Second)
			return nil
		})}
		p.restart()
		f.Gateway = func(r fabrictest.Request) error {
			p.mu.Lock()
			defer p.mu.Unlock()
			if r.Sealed && p.seals[len(p.seals)-1].Measurement != next {
				t.Error("an envelope left for the revoked release")
			}
			return nil
		}
		ctx, cancel := context.WithTimeout(blindlot.WithAnswer(t.Context(), "a"), 2*time.Minute)
		defer cancel()
		if a, err := p.Ask(ctx, []byte("q")); err != nil || a.Measurement != next.String() || f.Spent() != 1 {
			t.Errorf("got %+v and %v, for %d tokens", a, err, f.Spent())
		}
	})
}

// crawl reads a request's body at 10 KB a second, with a relay's heartbeats. It calls read after each piece.
func crawl(req *http.Request, read func()) error {
	var body bytes.Buffer
	for int64(body.Len()) < req.ContentLength {
		if _, err := io.CopyN(&body, req.Body, min(2000, req.ContentLength-int64(body.Len()))); err != nil {
			return err
		}
		read()
		fabrictest.Heartbeat(req)
		if err := sleep.For(req.Context(), 200*time.Millisecond); err != nil {
			return err
		}
	}
	req.Body = io.NopCloser(&body)
	return nil
}

// The photo takes 70 s to go up, which is longer than a view lasts.
func TestASlowUploadGoesOnOnlyUnderYoungViewsThatListItsRelease(t *testing.T) {
	for name, tc := range map[string]struct{ revoked, hidden, readAtOnce bool }{
		"all is well":                          {},
		"revoked":                              {revoked: true},
		"revoked, and the relays give no view": {revoked: true, hidden: true},
		"revoked, and a browser has read all at once": {revoked: true, readAtOnce: true},
		"no view, and a browser has read all at once": {revoked: true, hidden: true, readAtOnce: true},
	} {
		t.Run(name, func(t *testing.T) {
			simulateDefault(t, 20, func(t *testing.T, p *phone, f *fabrictest.Fabric) {
				p.answer("first")
				p.prepare()
				var uploads atomic.Int32
				var lastByte atomic.Int64
				began := time.Now()
				p.intercept(func(req *http.Request) (*http.Response, error) {
					if tc.hidden && time.Since(began) < 40*time.Second {
						if req.Header.Del("Blindlot-View"); req.Method == http.MethodGet {
							return hang(req)
						}
					}
					if req.ContentLength < 100_000 || uploads.Add(1) > 1 {
						return nil, nil
					}
					if tc.readAtOnce {
						body, _ := io.ReadAll(req.Body)
						req.Body = io.NopCloser(bytes.NewReader(body))
					}
					return nil, crawl(req, func() { lastByte.Store(int64(time.Since(began))) })
				})
				if tc.revoked {
					time.AfterFunc(2*time.Second, func() {
						giveNextRelease(f, true)
						f.Rekey() // The nodes keep the questions that they have opened.
					})
				}
				ctx, cancel := context.WithTimeout(t.Context(), 3*time.Minute)
				defer cancel()
				a, err := p.Ask(ctx, []byte(strings.Repeat("photo", 140_000)))
				if err != nil {
					t.Fatal(err)
				}
				if last := time.Duration(lastByte.Load()); !tc.revoked && (uploads.Load() != 1 || a.Attempts != 1) || tc.revoked && last > 28*time.Second {
					t.Errorf("the first of %d uploads went on for %v, in %d attempts", uploads.Load(), last, a.Attempts)
				}
				if listed := f.Log.Manifest().Releases[0]; a.Measurement != listed.String() {
					t.Errorf("the release %s answered", a.Measurement)
				}
			})
		})
	}
}

func TestEachReleaseGetsAnotherSecretOfAChat(t *testing.T) {
	simulateChats(t, 20, func(t *testing.T, p *phone, f *fabrictest.Fabric) {
		in, c := watchEngine(f), p.chat()
		c.mustSay("one")
		c.mustSay("two")
		giveNextRelease(f, true)
		f.Restart()
		time.Sleep(3 * time.Minute)
		c.mustSay("three")
		c.mustSay("four")
		if q := in.take(); q[0].Chat != q[1].Chat || q[1].Chat == q[2].Chat || q[2].Chat != q[3].Chat {
			t.Errorf("the turns had the secrets %x, %x, %x and %x", q[0].Chat, q[1].Chat, q[2].Chat, q[3].Chat)
		}
	})
}

// The first envelope is opened and its reply is lost. The phone seals again to the seat's next release, and the first node answers.
func TestAnAnswerNamesTheReleaseThatWroteIt(t *testing.T) {
	for _, saysKey := range []bool{true, false} {
		t.Run(fmt.Sprint("the node names its key: ", saysKey), func(t *testing.T) {
			simulate(t, func(t *testing.T, p *phone, f *fabrictest.Fabric) {
				f.Engine = func(ctx context.Context, q *fabrictest.Question, write fabrictest.Writer) error {
					if !saysKey { // This hides the node's own field, which v0.7 lacks.
						q.Reply.Header = bhttp.Fields{{Name: layout.KeyField, Value: "-"}}
					}
					releases := f.Log.Manifest().Releases
					return errors.Join(sleep.For(ctx, time.Second), write(releases[len(releases)-1].String()))
				}
				p.prepare()
				var messages atomic.Int32
				p.intercept(func(req *http.Request) (*http.Response, error) {
					if !isMessage(req) || messages.Add(1) > 1 {
						return nil, nil
					}
					fabrictest.Heartbeat(req)
					go func() {
						if resp, err := f.Serve(req.WithContext(t.Context())); err == nil {
							resp.Body.Close()
						}
					}()
					time.Sleep(100 * time.Millisecond)
					giveNextRelease(f, false)
					f.Rekey()
					return nil, errors.Join(p.Refresh(t.Context()), io.ErrUnexpectedEOF)
				})
				cfg, _ := blindlot.ParseConfig(f.Config())
				for range 2 { // The second call reads the answer again.
					a, err := p.Ask(blindlot.WithAnswer(t.Context(), "a"), []byte("q"))
					if err != nil {
						t.Fatal(err)
					}
					if err := a.Receipt.Verify(cfg); err != nil || string(a.Body) != a.Measurement || a.Receipt.Measurement != a.Measurement {
						t.Errorf("the release %s wrote the answer %+v, whose receipt has the verdict %v", a.Body, a.Details, err)
					}
				}
				if p.wantRedraws(0); len(p.seals) < 2 || saysKey && f.Started() != 1 {
					t.Errorf("it was sealed %d times, and ran %d times", len(p.seals), f.Started())
				}
			})
		})
	}
}

func TestATokenGoesBackToTheWalletOnlyIfNoByteOfItLeft(t *testing.T) {
	noRoute := &net.OpError{Op: "dial", Err: syscall.ENETUNREACH}
	for name, tc := range map[string]struct {
		link transportFunc
		disk error
		lost int
	}{
		"no route":        {link: func(*http.Request) (*http.Response, error) { return nil, noRoute }},
		"dials that hang": {link: hang},
		"a full disk":     {disk: syscall.ENOSPC},
		// An HTTP/2 transport dials again after a GOAWAY, and reports only that dial's failure.
		"a dial that follows a write": {lost: 1, link: func(req *http.Request) (*http.Response, error) {
			if req.Body != nil {
				_, _ = req.Body.Read(make([]byte, 1))
			}
			return nil, noRoute
		}},
	} {
		t.Run(name, func(t *testing.T) {
			simulateChats(t, 20, func(t *testing.T, p *phone, _ *fabrictest.Fabric) {
				p.opts.Storage = hookedStorage{p.opts.Storage, func() error { return tc.disk }}
				p.restart()
				c := p.chat()
				c.mustSay("one")
				p.settle()
				before := len(p.state().Wallet.Tokens)
				var late atomic.Pointer[http.Request]
				p.intercept(func(req *http.Request) (*http.Response, error) {
					if isMessage(req) {
						late.CompareAndSwap(nil, req)
					}
					if tc.link == nil {
						return nil, nil
					}
					return tc.link(req)
				})
				ctx, cancel := context.WithTimeout(blindlot.WithAnswer(c.context(), "a"), 10*time.Second)
				defer cancel()
				req, _ := http.NewRequestWithContext(ctx, http.MethodPost, "/v1/chat/completions", bytes.NewReader(c.request("two")))
				err := drain(p.RoundTrip(req))
				if p.settle(); err == nil || len(p.seals) != 2 || before-len(p.state().Wallet.Tokens) != tc.lost {
					t.Errorf("got %v after %d seals, and the wallet went from %d tokens to %d", err, len(p.seals), before, len(p.state().Wallet.Tokens))
				}
				if req := late.Load(); req != nil {
					if n, _ := req.Body.Read(make([]byte, 1)); n > 0 {
						t.Error("a transport could still read an envelope after its call had ended")
					}
				}
			})
		})
	}
}
