package scenario

import (
	"net"
	"net/http"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"larchmere.example/blindlot"
	"larchmere.example/blindlot/internal/phone/device"
	"larchmere.example/blindlot/internal/testkit/fabrictest"
	"larchmere.example/blindlot/internal/wire/refusal"
	"larchmere.example/blindlot/internal/wire/token"
)

func resetByIssuer(*http.Request) (*http.Response, error) {
	return nil, &net.OpError{Op: "dial", Err: syscall.ECONNRESET}
}

// fullIssuers has refuse answer requests for tokens for a time, and counts them.
func fullIssuers(f *fabrictest.Fabric, length time.Duration, refuse transportFunc) *atomic.Int32 {
	count, end := new(atomic.Int32), time.Now().Add(length)
	f.Intercept = func(req *http.Request) (*http.Response, error) {
		if req.URL.Path != token.RequestPath || time.Now().After(end) {
			return nil, nil
		}
		count.Add(1)
		return refuse(req)
	}
	return count
}

func (p *phone) runDry() {
	p.answer("the first question")
	p.settle()
	p.change(func(st *device.State) { st.Wallet.Tokens = nil })
	p.restart()
}

func TestADryPhoneOffersFullIssuersABoundedLoad(t *testing.T) {
	askToWait := func(*http.Request) (*http.Response, error) { return overloaded(1), nil }
	var kept atomic.Bool
	finalThenReset := func(req *http.Request) (*http.Response, error) {
		if !kept.Swap(true) {
			return overloaded(refusal.MaxWait), nil
		}
		return resetByIssuer(req)
	}
	for name, c := range map[string]struct {
		refuse       transportFunc
		firstContact bool
		most         int32
		within       time.Duration
	}{
		"resets end the question":           {resetByIssuer, false, 3, time.Second},
		"so does one after a final refusal": {finalThenReset, false, 2, time.Second},
		"waits grow":                        {askToWait, false, 14, 31 * time.Second},
		// Its seat is drawn, so no server may end it.
		"a first question outlasts resets": {resetByIssuer, true, 30, 31 * time.Second},
	} {
		t.Run(name, func(t *testing.T) {
			simulate(t, func(t *testing.T, p *phone, f *fabrictest.Fabric) {
				if !c.firstContact {
					p.runDry()
				}
				count := fullIssuers(f, 40*time.Second, c.refuse)
				within(t, c.within, func() { _ = p.fail("question", blindlot.Busy) })
				if n := count.Load(); n > c.most {
					t.Errorf("it made %d requests, and may make %d", n, c.most)
				}
				time.Sleep(time.Minute)
				p.answer("question")
			})
		})
	}
}

func TestABurstAtTheIssuersCostsADryPhoneOnlyTime(t *testing.T) {
	simulate(t, func(t *testing.T, p *phone, f *fabrictest.Fabric) {
		p.runDry()
		fullIssuers(f, 10*time.Second, func(*http.Request) (*http.Response, error) { return overloaded(1), nil })
		p.answer("question")
	})
}
