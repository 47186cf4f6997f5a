package issuer

import (
	"bytes"
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"net/http"
	"net/http/httptest"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"larchmere.example/blindlot/internal/operator/issuer/account"
	"larchmere.example/blindlot/internal/operator/keys"
	"larchmere.example/blindlot/internal/operator/ledger"
	"larchmere.example/blindlot/internal/operator/signer"
	"larchmere.example/blindlot/internal/phone/device"
	phonewallet "larchmere.example/blindlot/internal/phone/wallet"
	"larchmere.example/blindlot/internal/server/serve"
	"larchmere.example/blindlot/internal/verify/manifest"
	"larchmere.example/blindlot/internal/verify/manifest/amend"
	"larchmere.example/blindlot/internal/verify/manifest/lives"
	"larchmere.example/blindlot/internal/verify/pool"
	"larchmere.example/blindlot/internal/wire/problem"
	"larchmere.example/blindlot/internal/wire/problem/outgoing"
	"larchmere.example/blindlot/internal/wire/token"
)

// These tests join real wallets to three real issuers, on a simulated clock.

var quotas = []int{1, 10, 20, 30, 50, 100, 1000}

// rotation is the time of day at which the token key changes. It has nothing to do with the quota's day.
const rotation = 15 * time.Hour

// dailyKeys has a key for each epoch of three weeks and its coming keys, no two with one truncated ID.
var dailyKeys = sync.OnceValue(func() (all []*signer.Key) {
	for i := uint32(0); len(all) < 38; i++ {
		key := must(signer.Derive([32]byte{3}, i))
		if !slices.ContainsFunc(all, func(k *signer.Key) bool { return k.Public().ID().Truncated() == key.Public().ID().Truncated() }) {
			all = append(all, key)
		}
	}
	return all
})

// A fleet is issuers, their ledger and their log, with one account.
type fleet struct {
	t       *testing.T
	began   time.Time
	issuers []*server
	jwt     string
	epochs  sync.Map // of *memoryLedger, by number
	// manifests holds each *manifest.Manifest by its day and its token key's epoch.
	manifests sync.Map
	// peersCut keeps issuers from one another, as when the others are of a release that has no tallyPath.
	peersCut bool
	// delay is how long each spend takes.
	delay time.Duration
	// lag is how far the witnesses' and the issuers' time is behind the phones'.
	lag time.Duration
	// young has the log list no day before the first, like that of a new fleet.
	young bool
	// breaks is how many stand-in keys the first day has had.
	breaks atomic.Uint32
	// broken has the shards, of 0 and 1, that lost their spends in the last of those.
	broken []uint16
}

func simulate(t *testing.T, test func(f *fleet, quota int)) {
	dailyKeys()
	for _, quota := range quotas {
		t.Run(fmt.Sprint(quota), func(t *testing.T) {
			t.Parallel()
			synctest.Test(t, func(t *testing.T) { test(newFleet(t, quota), quota) })
		})
	}
}

func newFleet(t *testing.T, quota int) *fleet { return newFleetOf(t, 3, quota) }

func zoneOf(issuer int) string { return fmt.Sprint("zone-", issuer%3) }

func newFleetOf(t *testing.T, issuers, quota int) *fleet {
	f := &fleet{t: t, began: time.Now(), jwt: must(account.NewMinter([32]byte{2}).Mint("ada", time.Now().Add(100*day)))}
	var all []serve.Endpoint
	for i := range issuers {
		all = append(all, serve.Endpoint{Name: fmt.Sprint(i), Zone: zoneOf(i), Addr: fmt.Sprint("issuer:", i)})
	}
	for i := range issuers {
		others := func() []serve.Endpoint { return slices.Concat(all[i+1:], all[:i]) }
		f.issuers = append(f.issuers, newServer(serve.NewEnv("issuer"), f, newFixture(t, 1).accounts, newQuota(f, uint32(quota)), peers{client: &http.Client{Transport: f}, list: others}))
		f.issuers[i].env.Now, f.issuers[i].quota.name = f.witnessed, fmt.Sprint(i)
	}
	return f
}

// RoundTrip takes one issuer's call to another.
func (f *fleet) RoundTrip(r *http.Request) (*http.Response, error) {
	w := httptest.NewRecorder()
	if f.peersCut {
		http.NotFound(w, r)
	} else {
		f.issuers[r.URL.Port()[0]-'0'].serveTally(w, r)
	}
	resp := w.Result()
	resp.TLS = new(tls.ConnectionState)
	return resp, nil
}

// Claim keeps each epoch's spends apart, and refuses one that is not open.
func (f *fleet) Claim(ctx context.Context, e manifest.LedgerEpoch, signed [32]byte, owners []ledger.Owner) error {
	if _, open := f.latest().LedgerEpoch(e.Kind, e.Number); !open {
		return problem.TokenExpired
	}
	time.Sleep(f.delay)
	l, _ := f.epochs.LoadOrStore(e.Number, new(memoryLedger))
	return l.(*memoryLedger).Claim(ctx, e, signed, owners)
}

func (f *fleet) witnessed() time.Time          { return time.Now().Add(-f.lag) }
func (f *fleet) refresh(context.Context) error { return nil }

func (f *fleet) private(name keys.Name) (*signer.Key, bool) { return dailyKeys()[name.Epoch], true }

func (f *fleet) latest() *manifest.Manifest {
	today, epoch := uint32(time.Now().Unix()/86400), uint32((time.Since(f.began)+2*day-rotation)/day)+f.breaks.Load()
	if m, ok := f.manifests.Load([2]uint32{today, epoch}); ok {
		return m.(*manifest.Manifest)
	}
	listed := func(e uint32) manifest.TokenKey {
		return manifest.TokenKey{Epoch: e, Key: dailyKeys()[e].Public().Bytes()}
	}
	m := &manifest.Manifest{Token: listed(epoch), TokenAccepted: []manifest.TokenKey{listed(epoch - 1)}}
	for number := today - 1; number <= today+1; number++ {
		if !f.young || int64(number) >= f.began.Unix()/86400 {
			m.Ledger = append(m.Ledger, manifest.LedgerEpoch{Kind: manifest.Quota, Number: number})
		}
	}
	var plan amend.KeyPlan
	for e := epoch + 1; e <= epoch+manifest.MaxComingKeys; e++ {
		plan.Coming = append(plan.Coming, manifest.ComingKey{Epoch: e, Tag: manifest.TagOf(listed(e).Key)})
	}
	amend.SetKeyPlan(m, plan)
	if n := f.breaks.Load(); n > 0 {
		m.StandIn = time.Since(f.began) < rotation
		record := lives.Record{Breaks: []lives.Breaks{{Day: uint32(f.began.Unix() / 86400), Count: uint8(n)}}}
		for _, shard := range f.broken {
			record.Put(lives.Life{Shard: shard, Number: 2, Origin: lives.Broken, First: epoch, Last: epoch})
		}
		lives.Set(m, record)
		m.Ledger = append(m.Ledger, manifest.LedgerEpoch{Kind: manifest.Tokens, Number: epoch - 1, Shards: []uint16{0, 1}})
	}
	f.manifests.Store([2]uint32{today, epoch}, m)
	return m
}

// await sleeps until an hour of a day, where the first day is 0.
func (f *fleet) await(days int, hour time.Duration) {
	time.Sleep(time.Until(f.began.Add(time.Duration(days)*day + hour*time.Hour)))
}

// exchange sends a request to any one issuer, and takes its refusal as final.
func (f *fleet) exchange(r phonewallet.Request) error {
	method := http.MethodPost
	if r.Body == nil {
		method = http.MethodGet
	}
	w, req := httptest.NewRecorder(), httptest.NewRequest(method, r.Path, bytes.NewReader(r.Body))
	req.Header = r.Header
	f.issuers[rand.N(len(f.issuers))].publicHandler().ServeHTTP(w, req)
	if w.Code == http.StatusTooManyRequests {
		return phonewallet.QuotaError{Err: problem.Read(w.Result()), RetryAfter: w.Header().Get("Retry-After")}
	} else if w.Code/100 != 2 {
		return problem.Read(w.Result())
	}
	return r.Accept(w.Header(), must(io.ReadAll(w.Body)))
}

type phone struct {
	*phonewallet.Refiller
	*fleet
	// silent has it send no token.ReserveField, like a phone of a release that has none.
	silent bool
	// repeatAfter has it send each request twice, that far apart, and take only the second reply.
	repeatAfter time.Duration
	visits      atomic.Int32
}

func (f *fleet) newPhone() *phone {
	p := &phone{fleet: f}
	p.Refiller = phonewallet.NewRefiller(phonewallet.Config{
		Storage:      new(device.Memory),
		AccountToken: func(context.Context) (string, error) { return f.jwt, nil },
		Exchange: func(_ context.Context, r phonewallet.Request) error {
			p.visits.Add(1)
			if p.silent {
				r.Header.Del(token.ReserveField)
			}
			if p.repeatAfter > 0 {
				lost := r
				lost.Accept = func(http.Header, []byte) error { return nil }
				go f.exchange(lost)
				time.Sleep(p.repeatAfter)
			}
			err := f.exchange(r)
			// The client sends the same request again after a 503, which only a slow ledger may cause here.
			for tries := 0; tries < 3 && f.delay > 0 && err != nil && outgoing.Problem(err).Code.Status() == http.StatusServiceUnavailable; tries++ {
				err = f.exchange(r)
			}
			return err
		},
		Manifest: f.latest,
		Now:      time.Now,
	})
	f.t.Cleanup(func() {
		p.Close()
		time.Sleep(time.Minute) // for spends that have outlived their requests
	})
	return p
}

// ask gets a token as the client does, and then takes a user's time over the answer.
func (p *phone) ask() (answered, waited bool) {
	var need phonewallet.Need
	update := func(change func(*device.Wallet)) {
		must(0, device.Update(p.t.Context(), p.Storage, func(st *device.State) error {
			change(&st.Wallet)
			need = phonewallet.NeedOf(&st.Wallet, p.latest(), pool.Tag{})
			return nil
		}))
	}
	update(func(w *device.Wallet) {
		_, taken := phonewallet.Take(w, p.latest(), pool.Tag{})
		waited = !taken
	})
	if waited {
		if _, err := p.Await(p.t.Context(), false); errors.Is(err, problem.QuotaExceeded) {
			return false, true
		} else if err != nil {
			p.t.Fatal(err)
		}
		update(func(*device.Wallet) {})
	}
	p.Asked(p.t.Context(), need)
	time.Sleep(20 * time.Second)
	return true, waited
}

// askAll asks until the quota is used up.
func (p *phone) askAll() (answered int) {
	for ok, _ := p.ask(); ok; ok, _ = p.ask() {
		answered++
	}
	return answered
}

func (p *phone) count() phonewallet.Count {
	return must(p.CountOf(p.t.Context(), &must(device.Read(p.t.Context(), p.Storage)).Wallet))
}

func TestAQuotaGivesThatManyQuestionsEachDay(t *testing.T) {
	simulate(t, func(f *fleet, quota int) {
		p := f.newPhone()
		if count := p.count(); count.Left != -1 || count.Quota != 0 {
			f.t.Errorf("a new device counts %+v", count)
		}
		for _, days := range []int{0, 1, 2, 9} {
			f.await(days, 6)
			for n := range quota {
				if count := p.count(); days+n > 0 && (count.Left != quota-n || count.Quota != quota) {
					f.t.Fatalf("day %d: after %d questions it counts %+v", days, n, count)
				}
				// A quota of 1 pays for one day's reserve.
				if answered, waited := p.ask(); !answered || waited != (days+n == 0 || quota == 1 && days == 9) {
					f.t.Fatalf("day %d, question %d: answered is %v, and waited %v", days, n+1, answered, waited)
				}
			}
			if more, count := p.askAll(), p.count(); more > 0 || count.Left != 0 {
				f.t.Errorf("day %d: %d more questions were answered, and it counts %+v", days, more, count)
			}
		}
	})
}

// A reserve whose key comes into use after the quota has ended is still spent, and costs the next day nothing.
func TestAUserWhoAsksAllDayGetsAtMostOneReserveMore(t *testing.T) {
	simulate(t, func(f *fleet, quota int) {
		p := f.newPhone()
		for days := range 3 {
			f.await(days, 6)
			morning := p.askAll()
			f.await(days, 20)
			if evening := p.askAll(); morning != quota || evening > token.Quota(quota).NearReserve() {
				f.t.Errorf("day %d: %d answers before the key changed, and %d after", days, morning, evening)
			}
		}
	})
}

func TestASecondDeviceLacksOnlyWhatTheFirstHolds(t *testing.T) {
	simulate(t, func(f *fleet, quota int) {
		first, second, few := f.newPhone(), f.newPhone(), token.Quota(quota).NearReserve()
		for days := range 3 {
			f.await(days, 6)
			early := (quota + 1) / 2
			for range early {
				first.ask()
			}
			time.Sleep(5 * time.Minute)
			held := first.count().Tokens
			if held > max(3, quota*3/16) {
				f.t.Errorf("day %d: the first device holds %d tokens", days, held)
			}
			var other int
			if answered, _ := second.ask(); answered {
				other++
			}
			time.Sleep(5 * time.Minute)
			told := second.count().Left
			other += second.askAll()
			if told != max(other-1, 0) {
				f.t.Errorf("day %d: the second device said that %d were left after the first of its %d", days, told, other)
			}
			late := first.askAll()
			if total := early + other + late; late != held || total < quota || total > quota+min(days, 1)*few {
				f.t.Errorf("day %d: %d and %d answers on the first device, which held %d, and %d on the second", days, early, late, held, other)
			}
			first, second = second, first
		}
	})
}

// What a first day's quota cannot pay for, the next days' do, unless the questions leave nothing of it.
func TestTwoDevicesOfASmallQuotaComeToHoldTwoWeeksOfTokens(t *testing.T) {
	for _, quota := range []int{10, 20} {
		synctest.Test(t, func(t *testing.T) {
			f := newFleet(t, quota)
			phones := []*phone{f.newPhone(), f.newPhone()}
			const used = 7
			for days := range used {
				f.await(days, 6)
				for _, p := range phones {
					p.ask()
					time.Sleep(5 * time.Minute)
				}
			}
			f.await(used-1+manifest.MaxComingKeys, 6)
			for i, p := range phones {
				if answered, waited := p.ask(); !answered || waited {
					t.Errorf("at a quota of %d, device %d: answered is %v, and waited %v", quota, i+1, answered, waited)
				}
			}
		})
	}
}

// A first day's reserves are paid for by the day before, so a quota under 28 covers fewer days.
func TestTwoDevicesThatReturnWithinTwoWeeksHaveTokens(t *testing.T) {
	covered := map[int][]int{1: {1}, 10: {10}, 20: {14, 6}}
	simulate(t, func(f *fleet, quota int) {
		days, small := covered[quota]
		if !small {
			days = []int{manifest.MaxComingKeys, manifest.MaxComingKeys}
		}
		var phones []*phone
		for range days {
			p := f.newPhone()
			p.ask()
			time.Sleep(5 * time.Minute)
			phones = append(phones, p)
		}
		for i, p := range slices.Backward(phones) {
			f.await(days[i], 6)
			if _, waited := p.ask(); waited {
				f.t.Errorf("device %d waited for an issuer after %d days", i+1, days[i])
			}
		}
	})
}

func TestADeviceThatGetsNoReserveDoesNotAskWithEachQuestion(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := newFleet(t, 200)
		var p *phone
		for range 3 {
			p = f.newPhone()
			p.ask()
			time.Sleep(5 * time.Minute)
		}
		before := p.visits.Load()
		p.ask()
		time.Sleep(5 * time.Minute)
		if err := p.Refill(t.Context()); err != nil || p.count().Left < 100 {
			t.Errorf("it counts %+v after a refill: %v", p.count(), err)
		}
		if visits := p.visits.Load() - before; visits > 2 { // the refill's keys and its batch
			t.Errorf("%d requests", visits)
		}
	})
}

func TestAPhoneThatNamesNoReserveGetsItsQuotaAndAFewMore(t *testing.T) {
	simulate(t, func(f *fleet, quota int) {
		p := f.newPhone()
		p.silent = true
		for days := range 3 {
			f.await(days, 6)
			if got := p.askAll(); got < quota || got > quota+min(days, 1)*(4+2*token.Quota(quota).NearReserve()) {
				f.t.Errorf("day %d: %d answers", days, got)
			}
		}
	})
}

func TestARequestThatIsSentAgainIsChargedOnce(t *testing.T) {
	for name, delay := range map[string]time.Duration{"the reply is lost": 0, "the ledger is slow": 150 * time.Millisecond} {
		t.Run(name, func(t *testing.T) {
			simulate(t, func(f *fleet, quota int) {
				p := f.newPhone()
				f.delay, p.repeatAfter = delay, 100*time.Millisecond
				for days := range 2 {
					f.await(days, 6)
					if got := p.askAll(); got != quota {
						f.t.Errorf("day %d: %d answers", days, got)
					}
				}
			})
		})
	}
}

func TestLostRepliesCostTheDefaultQuotaNothing(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := newFleet(t, DefaultDailyQuota)
		var answers atomic.Int64
		var devices sync.WaitGroup
		for range 2 {
			p := f.newPhone()
			p.repeatAfter = 100 * time.Millisecond
			devices.Go(func() { answers.Add(int64(p.askAll())) })
		}
		if devices.Wait(); answers.Load() != DefaultDailyQuota {
			t.Errorf("%d answers", answers.Load())
		}
	})
}

func TestARepeatOutwaitsTheFirstRequest(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := newFleet(t, 32)
		p := f.newPhone()
		f.delay, p.repeatAfter = 4*time.Second, time.Second
		if got := p.askAll(); got != 32 {
			t.Errorf("%d answers", got)
		}
	})
}

func TestASlowLedgerStillGivesABatchAndItsReserve(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := newFleet(t, DefaultDailyQuota)
		p := f.newPhone()
		f.delay = 8 * time.Second
		if err := p.Refill(t.Context()); err != nil || p.count().Tokens == 0 {
			t.Fatalf("it counts %+v: %v", p.count(), err)
		}
		f.await(manifest.MaxComingKeys, 6)
		if _, waited := p.ask(); waited {
			t.Error("it had no reserve")
		}
	})
}

func TestRepeatsGiveNoNewTokenAndSoonCostQuota(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f, replies := newFleet(t, 2), 0
		request, tokens := must(token.NewRequest(dailyKeys()[f.latest().Token.Epoch].Public(), 8)), map[token.Token]bool{}
		for range 10 {
			f.exchange(phonewallet.Request{
				Path: token.RequestPath, Body: request.Body(),
				Header: http.Header{"Content-Type": {token.BatchRequestType}, "Authorization": {"Bearer " + f.jwt}, token.ReserveField: {"0"}},
				Accept: func(_ http.Header, reply []byte) error {
					for _, signed := range must(request.Finalize(reply)) {
						tokens[signed] = true
					}
					replies++
					return nil
				},
			})
		}
		if len(tokens) != 2 || replies != 1+maxRepeats {
			t.Errorf("%d replies had %d different tokens", replies, len(tokens))
		}
	})
}

func TestPeersThatDoNotAnswerHoldBackOnlyTheirCredit(t *testing.T) {
	simulate(t, func(f *fleet, quota int) {
		f.peersCut = true
		got := 0
		for _, issuer := range []int{1, 2} {
			n, _ := f.takeAt(issuer, 1)
			got += n
		}
		n, err := f.takeAt(0, quota)
		if got += n; got > quota || got < max(1, quota-2*(slotSize-1)) || !errors.Is(err, problem.Unavailable) {
			f.t.Errorf("%d tokens, and then: %v", got, err)
		}
		f.peersCut = false
		if n, err = f.takeAt(0, quota); got+n != quota || !errors.Is(err, problem.QuotaExceeded) {
			f.t.Errorf("%d tokens once the peers are back, and then: %v", got+n, err)
		}
	})
}

// It asks each day for all that it can get under one key, from the day on which that is first named.
func TestAnAccountThatSavesUpKeepsOnlyAFewForEachDay(t *testing.T) {
	most := map[int]int{1: 6, 10: 12, 20: 12, 30: 12, 50: 24, 100: 36, 1000: 100}
	simulate(t, func(f *fleet, quota int) {
		f.await(0, 16)
		key, saved := dailyKeys()[f.latest().Token.Epoch+manifest.MaxComingKeys].Public(), 0
		for days := range manifest.MaxComingKeys + 1 {
			for _, hour := range []time.Duration{6, 16} {
				if f.await(days, hour); bytes.Equal(f.latest().Token.Key, key.Bytes()) {
					break
				}
				for err := error(nil); !errors.Is(err, problem.QuotaExceeded); {
					request := must(token.NewRequest(key, 20))
					err = f.exchange(phonewallet.Request{
						Path: token.RequestPath, Body: request.Body(),
						Header: http.Header{"Content-Type": {token.BatchRequestType}, "Authorization": {"Bearer " + f.jwt}},
						Accept: func(_ http.Header, reply []byte) error { saved += len(must(request.Finalize(reply))); return nil },
					})
				}
			}
		}
		f.t.Logf("%d tokens were saved for one day", saved)
		if saved > most[quota] {
			f.t.Errorf("want at most %d", most[quota])
		}
	})
}
