package issuer

import (
	"errors"
	"net/http"
	"testing"
	"testing/synctest"
	"time"

	phonewallet "larchmere.example/blindlot/internal/phone/wallet"
	"larchmere.example/blindlot/internal/server/serve"
	"larchmere.example/blindlot/internal/testkit/known"
	"larchmere.example/blindlot/internal/verify/manifest"
	"larchmere.example/blindlot/internal/wire/problem"
	"larchmere.example/blindlot/internal/wire/token"
	"larchmere.example/blindlot/internal/wire/token/issuing"
)

// takeAll is a changed client. It takes all that it can get under each coming key, and then under the key in use.
// reserve is what it says in token.ReserveField, if anything.
func (f *fleet) takeAll(reserve string) (signed int) {
	for ahead := range uint32(manifest.MaxComingKeys + 1) {
		key := dailyKeys()[f.latest().Token.Epoch+manifest.MaxComingKeys-ahead].Public()
		for err := error(nil); !errors.Is(err, problem.QuotaExceeded); {
			request := must(token.NewRequest(key, 20))
			err = f.exchange(phonewallet.Request{
				Path: token.RequestPath, Body: request.Body(),
				Header: http.Header{"Content-Type": {token.BatchRequestType}, "Authorization": {"Bearer " + f.jwt}, token.ReserveField: {reserve}},
				Accept: func(_ http.Header, reply []byte) error { signed += len(must(request.Finalize(reply))); return nil },
			})
		}
	}
	return signed
}

// The one quota more is that of the day before the account's first.
func TestEveryTokenComesOutOfSomeDaysQuota(t *testing.T) {
	for name, c := range map[string]struct {
		reserve string
		young   bool
	}{"it names no reserve": {"", false}, "it names a false one": {"1", false}, "the fleet is new": {"0", true}} {
		t.Run(name, func(t *testing.T) {
			simulate(t, func(f *fleet, quota int) {
				f.young, f.lag = c.young, time.Minute
				signed := 0
				for days := range 4 {
					f.await(days, 6)
					signed += f.takeAll(c.reserve)
					// The log has closed the day before, and the witnesses' day has yet to end.
					f.await(days+1, 0)
					if signed += f.takeAll(c.reserve); signed > (days+2)*quota {
						f.t.Fatalf("%d tokens in %d days", signed, days+1)
					}
				}
			})
		})
	}
}

func TestANewFleetGivesAReserveAndTheWholeQuota(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := newFleet(t, 50)
		f.young = true
		p := f.newPhone()
		if got := p.askAll(); got != 50 {
			t.Errorf("%d answers", got)
		}
		f.await(manifest.MaxComingKeys, 6)
		if _, waited := p.ask(); waited {
			t.Error("it had no reserve")
		}
	})
}

// The issuers' day ends a little after the phone's. What they say meanwhile is about the old day.
func TestWhatIssuersSayAroundMidnightDoesNotCountForTheNewDay(t *testing.T) {
	for name, before := range map[string]int{"a refusal": 50, "the day's last batches": 40} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				f := newFleet(t, 50)
				f.lag = 5 * time.Minute
				p := f.newPhone()
				f.await(0, 16)
				for range before {
					p.ask()
				}
				f.await(1, 0)
				p.askAll()
				f.await(1, 6)
				if told, got := p.count().Left, p.askAll(); told != 50 || got != 50 {
					t.Errorf("it said that %d were left, and then had %d answers", told, got)
				}
			})
		})
	}
}

func TestARefusalJustAfterMidnightCountsForTheNewDay(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := newFleet(t, 10)
		p := f.newPhone()
		f.await(0, 16)
		p.askAll()
		f.await(1, 0)
		must(f.takeAt(0, 10)) // another device
		if got, told := p.askAll(), p.count().Left; got != 0 || told != 0 {
			t.Errorf("it had %d answers, and then said that %d were left", got, told)
		}
	})
}

func TestAReserveThatComesDuePaysForTheNext(t *testing.T) {
	simulate(t, func(f *fleet, quota int) {
		p := f.newPhone()
		for days := range 3 {
			f.await(days, 6)
			p.askAll()
		}
		f.await(2+min(quota, manifest.MaxComingKeys), 6)
		if _, waited := p.ask(); waited {
			f.t.Error("it had no reserve")
		}
	})
}

func TestWhatASmallQuotaLeavesUnusedFillsTheReserve(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := newFleet(t, 10)
		p := f.newPhone()
		for days := range 2 {
			f.await(days, 6)
			p.ask()
			time.Sleep(5 * time.Minute)
		}
		f.await(1+manifest.MaxComingKeys, 6)
		if _, waited := p.ask(); waited {
			t.Error("it had no reserve")
		}
	})
}

// takeAt has an issuer charge the account for up to n of today's tokens.
func (f *fleet) takeAt(issuer, n int) (int, error) {
	s, o := f.issuers[issuer], order{who: ada, today: must(quotaEpoch(f.latest(), time.Now()))}
	got, err := s.take(f.t.Context(), o.today, s.quota.tally(o.today.Number, ada), n)
	s.settle(o, bill{charged: got})
	return got, err
}

// The log tells an issuer of its peers once a second.
func TestAnIssuerThatHasJustStartedStillGetsItsPeersCredit(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := newFleet(t, 10)
		began, started := time.Now(), f.issuers[1]
		list := started.peers.list
		started.peers.list = func() []serve.Endpoint {
			if time.Since(began) < time.Second {
				return nil
			}
			return list()
		}
		for i := range 2 {
			if n, err := f.takeAt(i, 5); n != 5 {
				t.Errorf("issuer %d gave %d: %v", i, n, err)
			}
		}
	})
}

func TestCreditIsHadAgainAsSoonAsItsIssuerIsBack(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := newFleet(t, 10)
		must(f.takeAt(0, 5))
		f.peersCut = true
		if n, _ := f.takeAt(1, 5); n != 0 {
			t.Fatalf("%d tokens while the peers are away", n)
		}
		f.peersCut = false
		if n, err := f.takeAt(1, 5); n != 5 {
			t.Errorf("%d tokens once they are back: %v", n, err)
		}
	})
}

func TestAnAbsentIssuersCreditDoesNotCountAsUsed(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := newFleet(t, 10)
		must(f.takeAt(0, 2))
		f.await(0, 6)
		holder, p := f.issuers[0], f.newPhone()
		f.issuers[0], f.peersCut = f.issuers[1], true
		if _, err := p.Await(t.Context(), false); !errors.Is(err, problem.Unavailable) {
			t.Errorf("while the credit's issuer is away: %v", err)
		}
		f.issuers[0], f.peersCut = holder, false
		if told, back := p.count().Left, p.askAll(); told == 0 || back != 8 {
			t.Errorf("%d said to be left, then %d answers", told, back)
		}
	})
}

func TestAQuotaThatHasEndedIsRefusedWhileOtherIssuersAreDown(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := newFleet(t, 10)
		p := f.newPhone()
		p.askAll()
		time.Sleep(time.Minute)
		f.peersCut = true
		for _, alone := range f.issuers {
			f.issuers = []*server{alone}
			if _, err := p.Await(t.Context(), false); !errors.Is(err, problem.QuotaExceeded) {
				t.Errorf("got %v", err)
			}
		}
	})
}

func TestAQuotaThatTwoIssuersEndedTogetherIsKnownWhileOneIsDown(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := newFleet(t, 10)
		must(f.takeAt(0, 5))
		must(f.takeAt(1, 5))
		f.takeAll("")
		time.Sleep(time.Minute)
		f.peersCut = true
		for _, alone := range f.issuers {
			f.issuers = []*server{alone}
			if _, err := f.newPhone().Await(t.Context(), false); !errors.Is(err, problem.QuotaExceeded) {
				t.Errorf("got %v", err)
			}
		}
	})
}

// journal/bugs/reserves-were-free.md says why this is left.
func TestKnownIssueAPhoneThatNamesNoReserveGetsNoneAfterAFullDay(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := newFleet(t, 50)
		p := f.newPhone()
		p.silent = true
		for days := range 2 {
			f.await(days, 6)
			p.askAll()
		}
		f.await(1+manifest.MaxComingKeys, 6)
		if _, waited := p.ask(); !waited {
			t.Fatal("the known issue did not show")
		}
	})
	t.Skip("expected to fail: the reserve is a day short")
}

// signTwice has two issuers in turn sign one request for 32 tokens, and so many of them crash.
func (f *fleet) signTwice(crashes int) {
	request := must(token.NewRequest(dailyKeys()[f.latest().Token.Epoch].Public(), 32))
	for i := range 2 {
		s := f.issuers[i]
		o := must(s.resolveNow(must(issuing.ParseRuns(request.Body(), true))))
		o.who, o.counts = ada, true
		if _, _, err := s.sign(f.t.Context(), o); err != nil {
			f.t.Fatal(err)
		}
		if synctest.Wait(); i < crashes {
			s.quota = newQuota(f, 256) // it crashes, and its reply is lost
		}
	}
}

// leftAt takes what one issuer can still give of the quota.
func (f *fleet) leftAt(issuer int) (left int) {
	for n := 1; n > 0; left += n {
		n, _ = f.issuers[issuer].quota.takeFor(f.t.Context(), must(quotaEpoch(f.latest(), f.witnessed())), ada, slotSize)
	}
	return left
}

func TestARepeatIsFreeAfterTheIssuerThatSignedItHasGone(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := newFleet(t, 256)
		f.signTwice(2)
		if left := f.leftAt(2); left != 256-32 {
			t.Errorf("one batch of 32 left %d tokens of 256", left)
		}
	})
}

func TestARepeatIsFreeThoughNoPeerHeardThatItWasSigned(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := newFleet(t, 256)
		f.peersCut = true
		f.signTwice(1)
		if left := f.leftAt(1); left != 256-32 {
			t.Errorf("one batch of 32 left %d tokens of 256", left)
		}
	})
}

func TestARepeatStaysFreeIfTheIssuerThatUndidItsChargeCrashesLater(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f, dir := newFleet(t, 256), t.TempDir()
		f.peersCut = true
		q, crash := runOn(t, f, dir)
		f.issuers[1].quota = q
		f.signTwice(1)
		time.Sleep(3 * sweepEvery)
		crash()
		f.issuers[1].quota, _ = runOn(t, f, dir)
		if left := f.leftAt(1); left != 256-32 {
			t.Errorf("one batch of 32 left %d tokens of 256", left)
		}
	})
}

// The charge that is undone is credit, which reaches the disk only a second later.
func TestKnownIssueARepeatIsChargedIfNoPeerHeardAndBothIssuersCrashAtOnce(t *testing.T) {
	known.Simulate(t, func(t *testing.T) {
		f := newFleet(t, 256)
		f.peersCut = true
		f.signTwice(2)
		left := f.leftAt(2)
		known.Issue(t, left == 256-2*32, "one batch of 32 left %d tokens of 256", left)
	})
}
