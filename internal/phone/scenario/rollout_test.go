package scenario

import (
	"bytes"
	"context"
	"encoding/json"
	"fmt"
	"net"
	"net/http"
	"net/http/httptest"
	"testing"
	"time"

	"larchmere.example/blindlot"
	"larchmere.example/blindlot/internal/phone/client"
	"larchmere.example/blindlot/internal/phone/proxy"
	"larchmere.example/blindlot/internal/testkit/fabrictest"
	"larchmere.example/blindlot/internal/testkit/known"
	"larchmere.example/blindlot/internal/verify/attest"
	"larchmere.example/blindlot/internal/verify/manifest"
	"larchmere.example/blindlot/internal/verify/manifest/amend"
	"larchmere.example/blindlot/internal/wire/chat"
	"larchmere.example/blindlot/internal/wire/problem"
	"larchmere.example/blindlot/internal/wire/timing"
)

// restartSeat takes a seat out for a while, and gives it a later release, as a rollout does.
func restartSeat(f *fabrictest.Fabric, seat uint32, takes time.Duration) {
	next := f.NewRelease("next")
	f.Log.Append(next, f.Log.Manifest())
	f.Log.Update(func(m *manifest.Manifest) {
		m.Releases = append(m.Releases, next.Measurement())
		f.Approve(m)
		m.Seats[seat].State = manifest.Out
		amend.SetRestarting(m, attest.Seat(seat))
	})
	back := time.Now().Add(takes)
	f.Gateway = func(r fabrictest.Request) error {
		if r.Seat == seat && time.Now().Before(back) {
			return problem.SeatUnavailable
		}
		return nil
	}
	time.AfterFunc(takes, func() {
		f.Rekey()
		f.Log.Update(func(m *manifest.Manifest) {
			m.Seats[seat] = manifest.SeatEntry{State: manifest.Live, Release: 1}
			amend.SetRestarting(m)
		})
	})
}

// The proxy's clients bring their own limits. Any other call without a deadline has 30 s.
func TestATurnWaitsForItsSeatsPlannedRestart(t *testing.T) {
	for _, tc := range []struct {
		proxied         bool
		restart, within time.Duration
		moves           int
	}{
		{true, 3 * time.Second, 5 * time.Second, 0}, {true, 40 * time.Second, 42 * time.Second, 0}, {true, 170 * time.Second, 122 * time.Second, 1},
		{false, 3 * time.Second, 5 * time.Second, 0}, {false, 18 * time.Second, 20 * time.Second, 0}, {false, 170 * time.Second, 22 * time.Second, 1},
	} {
		for _, name := range []string{"", "named"} {
			t.Run(fmt.Sprint(tc.proxied, tc.restart, name), func(t *testing.T) {
				simulateChats(t, 20, func(t *testing.T, p *phone, f *fabrictest.Fabric) {
					c := p.chat()
					c.name = name
					seat := c.mustSay("before").Seat
					p.settle()
					restartSeat(f, seat, tc.restart)
					messages := append(c.messages, says("user", "after"))
					within(t, tc.within, func() {
						if tc.proxied {
							p.sendThroughProxy(t, c.name, messages)
						} else if err := p.sendAs(c.name, messages...); err != nil {
							t.Fatal(err)
						}
					})
					p.wantRedraws(tc.moves)
				})
			})
		}
	}
}

// A topology's "restart" may allow a seat that long, and phones do not learn of it.
func TestKnownIssueARestartOfOverTwoMinutesCostsARedraw(t *testing.T) {
	paid := 0
	simulateChats(t, 20, func(t *testing.T, p *phone, f *fabrictest.Fabric) {
		c := p.chat()
		seat := c.mustSay("before").Seat
		p.settle()
		restartSeat(f, seat, timing.Restart+time.Minute)
		p.sendThroughProxy(t, c.name, append(c.messages, says("user", "after")))
		paid = p.count(client.Paid)
	})
	known.Issue(t, paid > 0, "a turn with no deadline paid %d redraws for a planned restart", paid)
}

func (p *phone) sendThroughProxy(t *testing.T, name string, messages []message) {
	p.fillWallet()
	body, _ := json.Marshal(message{"messages": messages})
	req, reply := httptest.NewRequest(http.MethodPost, "http://localhost"+chat.Path, bytes.NewReader(body)), httptest.NewRecorder()
	req = req.WithContext(context.WithValue(t.Context(), http.LocalAddrContextKey, new(net.UnixAddr)))
	req.Header.Set(blindlot.ChatHeader, name)
	proxy.Handler(p.Client, proxy.Options{}).ServeHTTP(reply, req)
	if reply.Code != http.StatusOK {
		t.Fatal(reply.Body)
	}
}

func TestATurnWithADeadlineLeavesASlowRestartInTime(t *testing.T) {
	simulateChats(t, 20, func(t *testing.T, p *phone, f *fabrictest.Fabric) {
		c := p.chat()
		seat := c.mustSay("before").Seat
		p.settle()
		restartSeat(f, seat, 40*time.Second)
		within(t, 16*time.Second, func() { c.mustSay("after") })
		if p.count(client.Paid) != 1 {
			t.Errorf("it moved %d times", p.count(client.Paid))
		}
	})
}

func TestANewQuestionWaitsForASwitchAndForNoLongerRestart(t *testing.T) {
	for _, tc := range []struct {
		switching     bool
		takes, within time.Duration
		moves         int
	}{
		{true, 800 * time.Millisecond, 3 * time.Second, 0},
		{true, time.Minute, timing.Switch + time.Second, 1},
		{false, time.Minute, time.Second, 1},
	} {
		t.Run(fmt.Sprint(tc.switching, tc.takes), func(t *testing.T) {
			simulateChats(t, 20, func(t *testing.T, p *phone, f *fabrictest.Fabric) {
				p.Prepare()
				time.Sleep(time.Second)
				seat := p.state().Draws.Held.Seat
				restartSeat(f, seat, tc.takes)
				if tc.switching {
					f.Log.Update(func(m *manifest.Manifest) { amend.SetSwitching(m, attest.Seat(seat)) })
				}
				within(t, tc.within, func() { p.chat().mustSay("hello") })
				p.wantRedraws(tc.moves)
			})
		})
	}
}
