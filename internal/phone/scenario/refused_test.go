package scenario

import (
	"bytes"
	"fmt"
	"io"
	"net"
	"net/http"
	"slices"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"larchmere.example/blindlot"
	"larchmere.example/blindlot/internal/phone/device"
	"larchmere.example/blindlot/internal/testkit/fabrictest"
	"larchmere.example/blindlot/internal/testkit/known"
	"larchmere.example/blindlot/internal/wire/chat"
	"larchmere.example/blindlot/internal/wire/token"
)

// This file is about calls with no deadline, which soon give up if their connections fail.

var (
	errNoRoute = &net.OpError{Op: "dial", Err: syscall.ENETUNREACH}
	errNoName  = &net.DNSError{Err: "no such host"}
)

// simulateLaterTurn gives a test a chat that has had one turn in the first of two regions.
func simulateLaterTurn(t *testing.T, test func(*testing.T, *conversation, *fabrictest.Fabric)) {
	simulateRegions(t, euAndUS, nil, func(t *testing.T, p *phone, f *fabrictest.Fabric) {
		f.Engine = fabrictest.AtOnce(sayOK)
		c := p.chat()
		c.mustSay("one")
		test(t, c, f)
	})
}

func (c *conversation) sayWithoutDeadline(content string) (took time.Duration, err error) {
	began := time.Now()
	req, _ := http.NewRequestWithContext(c.context(), http.MethodPost, chat.Path, bytes.NewReader(c.request(content)))
	resp, err := c.phone.RoundTrip(req)
	if err == nil {
		defer resp.Body.Close()
		_, err = io.Copy(io.Discard, resp.Body)
	}
	return time.Since(began), err
}

// A refusal takes 275 ms where QUIC has its head start. The message is doubted by then, and its part is not.
func TestALargeTurnLeavesARegionThatRefusesConnections(t *testing.T) {
	for _, delay := range []time.Duration{25 * time.Millisecond, 275 * time.Millisecond} {
		t.Run(fmt.Sprint(delay), func(t *testing.T) {
			simulateLaterTurn(t, func(t *testing.T, c *conversation, _ *fabrictest.Fabric) {
				c.phone.failRegion(0, func(req *http.Request) (*http.Response, error) {
					time.Sleep(delay)
					return refuseConnection(req)
				})
				if took, err := c.sayWithoutDeadline(strings.Repeat("x", 70<<10)); err != nil {
					t.Fatalf("after %v: %v", took, err)
				}
				c.phone.wantRedraws(1)
			})
		})
	}
}

// The phone has no token for the second region, and is cut off as it asks for one.
func TestATurnThatGoesOfflineAsItChangesRegionsSoonGivesUp(t *testing.T) {
	simulateLaterTurn(t, func(t *testing.T, c *conversation, f *fabrictest.Fabric) {
		var cut atomic.Pointer[time.Time]
		c.phone.intercept(func(req *http.Request) (*http.Response, error) {
			if slices.Contains(f.Machines(0), req.URL.Host) {
				return refuseConnection(req)
			}
			if req.URL.Path == token.RequestPath {
				cut.CompareAndSwap(nil, new(time.Now()))
			}
			if cut.Load() != nil {
				return nil, errNoRoute
			}
			return nil, nil
		})
		if _, err := c.sayWithoutDeadline("two"); err == nil || time.Since(*cut.Load()) > 3500*time.Millisecond {
			t.Errorf("after %v offline: %v", time.Since(*cut.Load()), err)
		}
		c.phone.intercept(nil)
		if details := c.mustSay("two"); details.Pool != "us" {
			t.Errorf("the retry went to %+v", details)
		}
		c.phone.wantRedraws(1)
	})
}

func TestAnOfflinePhoneWithARecentViewAndNoTokenSaysSo(t *testing.T) {
	simulateChats(t, 20, func(t *testing.T, p *phone, _ *fabrictest.Fabric) {
		p.chat().mustSay("one")
		p.intercept(func(*http.Request) (*http.Response, error) { return nil, errNoRoute })
		p.change(func(st *device.State) { st.Wallet.Tokens = nil })
		if took, err := p.chat().sayWithoutDeadline("two"); blindlot.CodeOf(err) != blindlot.Offline || took > 4*time.Second {
			t.Errorf("after %v: %v", took, err)
		}
	})
}

// askBesideAKeptConnection has a turn's first request wait for some time, and each other fail at once.
func askBesideAKeptConnection(p *phone, wait time.Duration, others error) (time.Duration, error) {
	c := p.chat()
	c.mustSay("one")
	var used atomic.Bool
	p.intercept(func(*http.Request) (*http.Response, error) {
		if used.Swap(true) {
			return nil, others
		}
		time.Sleep(wait)
		return nil, nil
	})
	return c.sayWithoutDeadline("two")
}

func TestAKeptConnectionDoesNotHideThatThePhoneHasNoRoute(t *testing.T) {
	// The interface is down or has lost its address, the router is gone, or the system keeps the app off the network.
	for _, errno := range []syscall.Errno{syscall.ENETUNREACH, syscall.ENETDOWN, syscall.EADDRNOTAVAIL, syscall.EHOSTUNREACH, syscall.EPERM, syscall.EACCES} {
		t.Run(errno.Error(), func(t *testing.T) {
			simulateChats(t, 20, func(t *testing.T, p *phone, _ *fabrictest.Fabric) {
				took, err := askBesideAKeptConnection(p, time.Minute, &net.OpError{Op: "dial", Err: errno})
				if blindlot.CodeOf(err) != blindlot.Offline || took > 3500*time.Millisecond {
					t.Errorf("after %v: %v", took, err)
				}
			})
		})
	}
}

func TestAPausedRelayIsAwaitedWhileOthersRefuse(t *testing.T) {
	simulateChats(t, 20, func(t *testing.T, p *phone, _ *fabrictest.Fabric) {
		if took, err := askBesideAKeptConnection(p, 6*time.Second, syscall.ECONNREFUSED); err != nil {
			t.Errorf("after %v: %v", took, err)
		}
	})
}

func TestAPausedRelayIsAwaitedWhileThereIsNoRouteToOthers(t *testing.T) {
	simulateChats(t, 20, func(t *testing.T, p *phone, f *fabrictest.Fabric) {
		withRelays(p, f, 9)
		c := p.chat()
		c.mustSay("one")
		var routable atomic.Pointer[string]
		back := time.Now().Add(20 * time.Second)
		p.intercept(func(req *http.Request) (*http.Response, error) {
			if routable.CompareAndSwap(nil, &req.URL.Host); req.URL.Host != *routable.Load() {
				return nil, errNoRoute
			}
			time.Sleep(time.Until(back))
			return nil, nil
		})
		if took, err := c.sayWithoutDeadline("two"); err != nil {
			t.Errorf("after %v: %v", took, err)
		}
	})
}

func TestAKeptConnectionDoesNotHideThatNoNameCanBeLookedUp(t *testing.T) {
	simulateChats(t, 20, func(t *testing.T, p *phone, _ *fabrictest.Fabric) {
		if took, err := askBesideAKeptConnection(p, time.Minute, errNoName); blindlot.CodeOf(err) != blindlot.Offline || took > 3500*time.Millisecond {
			t.Errorf("after %v: %v", took, err)
		}
	})
}

// The second region answers both requests of one probe, and then the phone is cut off.
func TestKnownIssueAMoveStartsAnOfflinePhonesWaitAfresh(t *testing.T) {
	simulateLaterTurn(t, func(t *testing.T, c *conversation, f *fabrictest.Fabric) {
		var cut atomic.Pointer[time.Time]
		var probes atomic.Int32
		c.phone.intercept(func(req *http.Request) (*http.Response, error) {
			if slices.Contains(f.Machines(1), req.URL.Host) && probes.Add(1) <= 2 {
				cut.Store(new(time.Now()))
				return nil, nil
			}
			return nil, errNoRoute
		})
		_, err := c.sayWithoutDeadline("two")
		known.Issue(t, time.Since(*cut.Load()) > 4*time.Second, "after %v offline: %v", time.Since(*cut.Load()), err)
	})
}
