package issuer

import (
	"errors"
	"fmt"
	"net/http"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"larchmere.example/blindlot/internal/operator/issuer/account"
	"larchmere.example/blindlot/internal/server/serve"
	"larchmere.example/blindlot/internal/wire/problem"
	"larchmere.example/blindlot/internal/wire/token"
	"larchmere.example/blindlot/internal/wire/token/issuing"
)

// A busyFleet has nine issuers, whose other requests keep them in touch with all peers that they can reach.
type busyFleet struct {
	*fleet
	calls atomic.Int32
	// away has the issuers that can neither call nor be called, and mute those that cannot call.
	away, mute sync.Map
	// order has the issuers as ada's day ranks them.
	order []int
}

type busyLink struct {
	*busyFleet
	from int
}

func (l busyLink) RoundTrip(r *http.Request) (*http.Response, error) {
	l.calls.Add(1)
	if _, mute := l.mute.Load(l.from); mute {
		return nil, errors.New("no way out")
	}
	for _, end := range []int{l.from, int(r.URL.Port()[0] - '0')} {
		if _, away := l.away.Load(end); away {
			return nil, errors.New("cut off")
		}
	}
	return l.fleet.RoundTrip(r)
}

func newBusyFleet(t *testing.T, quota int) *busyFleet {
	f := &busyFleet{fleet: newFleetOf(t, 9, quota)}
	for i, s := range f.issuers {
		s.peers.client = &http.Client{Transport: busyLink{f, i}}
		go s.repeatQueries(t.Context())
	}
	all, today := append(f.issuers[0].peers.list(), serve.Endpoint{Name: "0", Zone: zoneOf(0)}), must(quotaEpoch(f.latest(), time.Now()))
	for _, issuer := range new(contacts).toAsk(all, dayOf(ada.ID, today.Number)) {
		f.order = append(f.order, int(issuer.Name[0]-'0'))
	}
	f.pass(0)
	return f
}

// pass lets time go by, and has each issuer serve another account.
func (f *busyFleet) pass(d time.Duration) {
	time.Sleep(d)
	for i := range f.issuers {
		must(f.sign(i, account.Account{ID: account.ID(fmt.Sprint(i, time.Now()))}, f.request(1)))
	}
	f.calls.Store(0)
}

// crash has the issuer of a rank forget its books.
func (f *busyFleet) crash(rank int) {
	q := f.issuers[f.order[rank]].quota
	q.mu.Lock()
	defer q.mu.Unlock()
	clear(q.books)
}

func (f *busyFleet) request(tokens int) []byte {
	return must(token.NewRequest(dailyKeys()[f.latest().Token.Epoch].Public(), tokens)).Body()
}

// sign returns what the issuer says is left.
func (f *busyFleet) sign(issuer int, who account.Account, request []byte) (int, error) {
	s := f.issuers[issuer]
	o := must(s.resolveNow(must(issuing.ParseRuns(request, true))))
	o.who, o.counts = who, true
	_, balance, err := s.sign(f.t.Context(), o)
	return int(balance.Left), err
}

// expect has the issuer of a rank sign a request of ada's.
func (f *busyFleet) expect(rank int, request []byte, left int) {
	f.t.Helper()
	if got, err := f.sign(f.order[rank], ada, request); got != left || err != nil {
		f.t.Errorf("the issuer of rank %d says that %d are left, want %d: %v", rank, got, left, err)
	}
}

func TestARequestCostsFourCallsAmongNineIssuersAndCountsThemAll(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := newBusyFleet(t, 1000)
		for i := range 18 {
			if f.expect(i%9, f.request(2), 998-2*i); f.calls.Swap(0) != 2*keepers {
				t.Errorf("request %d did not make %d calls", i, 2*keepers)
			}
		}
	})
}

func TestARepeatIsFreeAfterItsSignerAndAKeeperAreLost(t *testing.T) {
	for signer := range 9 {
		for keeper := range keepers {
			synctest.Test(t, func(t *testing.T) {
				f := newBusyFleet(t, 100)
				request := f.request(8)
				f.expect(signer, request, 92)
				f.away.Store(f.order[signer], true)
				f.away.Store(f.order[keeper], true)
				second := 3 + (signer+1)%6
				if signer < keepers && signer != keeper {
					f.pass(inTouchFor) // both keepers are lost, and the third issuer has heard
				}
				f.expect(second, request, 92)
			})
		}
	}
}

func TestARepeatWaitsForTheIssuerThatIsAtWorkOnIt(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := newBusyFleet(t, 100)
		f.delay = 300 * time.Millisecond
		request := f.request(8)
		var first sync.WaitGroup
		first.Go(func() { f.expect(7, request, 92) })
		time.Sleep(100 * time.Millisecond)
		f.expect(8, request, 92)
		first.Wait()
		f.expect(6, f.request(1), 91)
	})
}

func TestARepeatIsFreeAtAnIssuerThatIsCutOffFromAllOthers(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := newBusyFleet(t, 100)
		f.away.Store(f.order[8], true)
		f.pass(inTouchFor)
		request := f.request(8)
		f.expect(7, request, 92)
		must(f.sign(f.order[8], ada, request))
		f.away.Clear()
		f.pass(inTouchFor)
		f.expect(8, f.request(1), 91)
	})
}

func TestKeepersLearnWhatAnIssuerSignedWhileCutOff(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := newBusyFleet(t, 100)
		f.away.Store(f.order[8], true)
		f.expect(8, f.request(8), 92)
		synctest.Wait()
		f.away.Clear()
		f.pass(inTouchFor)
		f.expect(7, f.request(1), 91)
	})
}

func TestCountsOutliveBothKeepersInTurn(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := newBusyFleet(t, 100)
		f.expect(8, f.request(8), 92)
		for keeper := range keepers {
			f.crash(keeper)
			f.expect(7-keeper, f.request(1), 91-keeper)
		}
	})
}

func TestABequestThatAnotherIssuerTakesOverIsCountedOnce(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f, dir := newBusyFleet(t, 16), t.TempDir()
		for i := range 4 {
			f.expect(8, f.request(2), 14-2*i)
		}
		must(0, f.issuers[f.order[8]].quota.bequeath(dir))
		f.issuers[f.order[7]].quota.inherit(dir)
		for i := range 4 {
			f.expect(7, f.request(2), 6-2*i)
		}
		if _, err := f.sign(f.order[6], ada, f.request(2)); !errors.Is(err, problem.QuotaExceeded) {
			t.Errorf("got %v", err)
		}
	})
}

func TestARepeatIsFreeAfterTheLossOfAnyZone(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := newBusyFleet(t, 100)
		for n := range 27 {
			who, request, signer := account.Account{ID: account.ID(fmt.Sprint("user ", n))}, f.request(1), n%9
			must(f.sign(signer, who, request))
			for i := range f.issuers {
				if zoneOf(i) == zoneOf(signer) {
					f.away.Store(i, true)
				}
			}
			must(f.sign((signer+1)%9, who, request))
			f.away.Clear()
			if left := must(f.sign((signer+1)%9, who, f.request(1))); left != 98 {
				t.Errorf("%s has %d left", who.ID, left)
			}
		}
	})
}

// Its config may have old addresses, or a firewall may work one way.
func TestARepeatIsFreeIfItsSignerCanBeCalledButCannotCall(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := newBusyFleet(t, 100)
		f.mute.Store(f.order[8], true)
		f.pass(inTouchFor)
		f.pass(inTouchFor)
		request := f.request(8)
		f.expect(8, request, 92)
		f.expect(7, request, 92)
		f.mute.Clear()
		f.pass(2 * inTouchFor)
		f.expect(6, request, 92)
		f.pass(aloneFor)
		f.pass(0)
		if f.expect(5, f.request(1), 91); f.calls.Load() != 2*keepers {
			t.Errorf("a request still makes %d calls", f.calls.Load())
		}
	})
}

func TestAnIssuerThatHasCrashedCountsOnFromWhatItsKeepersKnow(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := newBusyFleet(t, 100)
		f.expect(8, f.request(8), 92)
		f.crash(8)
		f.expect(8, f.request(3), 89)
		f.expect(8, f.request(3), 86)
		f.expect(7, f.request(1), 85)
	})
}

func TestAnIssuerThatHasYetToWinItsBequestIsCountedOnce(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f, dir := newBusyFleet(t, 100), t.TempDir()
		f.expect(8, f.request(8), 92)
		s := f.issuers[f.order[8]]
		must(0, s.quota.bequeath(dir))
		s.quota.mu.Lock()
		s.quota.stopped = false
		s.quota.mu.Unlock()
		f.crash(8)
		s.quota.inherit(dir)
		must(s.survey(t.Context(), s.quota.tally(s.quota.inherited.Day, ada), requestID{})) // as when the ledger has not answered
		f.expect(8, f.request(1), 91)
	})
}
