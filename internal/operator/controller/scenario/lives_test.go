package scenario_test

import (
	"context"
	"errors"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"larchmere.example/blindlot/internal/base/sleep"
	"larchmere.example/blindlot/internal/deploy/topology"
	"larchmere.example/blindlot/internal/operator/controller/api"
	"larchmere.example/blindlot/internal/server/mtls"
	"larchmere.example/blindlot/internal/testkit/fleet"
	"larchmere.example/blindlot/internal/testkit/world"
)

func TestMain(m *testing.M) { world.Main(m) }

// slow is how long an answer may take without counting as late.
const slow = time.Second

// A crowd is phones that each ask every two seconds. Every question must be answered.
type crowd struct {
	f  *fleet.Fleet
	mu sync.Mutex
	// late has when each answer came that took over slow.
	late []time.Time
	// visit, unless it is zero, is how long one answer of each phone may take without counting as late, and visited has the phones that have had theirs.
	visit   time.Duration
	visited map[*fleet.Phone]bool
	// waiting has when each phone asked that has no answer yet.
	waiting map[*fleet.Phone]time.Time
	stop    func()
}

func newCrowd(f *fleet.Fleet) *crowd { return newCrowdOf(f, "") }

func newCrowdOf(f *fleet.Fleet, model string) *crowd {
	ctx, cancel := context.WithCancel(context.Background())
	var asking sync.WaitGroup
	c := &crowd{f: f, waiting: map[*fleet.Phone]time.Time{}, stop: func() { cancel(); asking.Wait() }}
	for range 6 {
		phone := f.NewPhone(fleet.PhoneOptions{})
		_, err := phone.AskNew(model)
		f.Must(err)
		asking.Go(func() {
			for sleep.For(ctx, 2*time.Second) == nil {
				began := time.Now()
				c.mu.Lock()
				c.waiting[phone] = began
				c.mu.Unlock()
				answer, err := phone.AskNew(model)
				single := err == nil && answer.Attempts == 1
				if err != nil {
					f.T.Errorf("%s, from %s for %v: %v", phone.Name, began.Format(time.TimeOnly), time.Since(began), err)
				}
				c.mu.Lock()
				delete(c.waiting, phone)
				switch took := time.Since(began); {
				case took <= slow:
				case took <= c.visit && single && !c.visited[phone]:
					c.visited[phone] = true
				default:
					c.late = append(c.late, time.Now())
				}
				c.mu.Unlock()
			}
		})
	}
	return c
}

// excuseVisits allows each phone, from now on, one answer that takes up to d, and needs only one token.
func (c *crowd) excuseVisits(d time.Duration) {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.visit, c.visited = d, map[*fleet.Phone]bool{}
}

// wantWellWithin lets time pass, and fails if an answer is still late after limit.
func (c *crowd) wantWellWithin(limit time.Duration) {
	c.f.T.Helper()
	began := time.Now()
	time.Sleep(limit + 15*time.Second)
	c.mu.Lock()
	defer c.mu.Unlock()
	for phone, since := range c.waiting {
		if time.Since(since) > slow {
			c.f.T.Errorf("%s has waited for %v, and still does", phone.Name, time.Since(since))
		}
	}
	took := slices.MaxFunc(append(c.late, began), time.Time.Compare).Sub(began)
	if c.f.T.Logf("the last late answer came after %v", took); took > limit {
		c.f.T.Errorf("the limit is %v", limit)
	}
}

func replicasOf(f *fleet.Fleet, shard string) []*fleet.Machine {
	return slices.DeleteFunc(f.Machines(mtls.Ledger), func(m *fleet.Machine) bool { return !strings.HasPrefix(m.Name, "ledger-"+shard) })
}

func each(machines []*fleet.Machine, acts ...func(*fleet.Machine)) {
	for _, act := range acts {
		for _, m := range machines {
			act(m)
		}
	}
}

func wantKeys(f *fleet.Fleet, epoch uint32, breaks int) {
	f.T.Helper()
	if s := f.Status(); s.TokenEpoch != epoch || s.Ledger.Breaks != breaks {
		f.T.Errorf("the token epoch is %d, and the ledger %+v", s.TokenEpoch, s.Ledger)
	}
}

func TestEachOfThreeBreaksInAKeysFirstHourCostsTenSeconds(t *testing.T) {
	for name, c := range map[string]struct {
		size topology.Size
		away time.Duration
	}{
		"one shard":            {},
		"two of five replicas": {size: topology.Size{Shards: 2, ShardReplicas: 5}},
		"two that stay away":   {topology.Size{Shards: 2}, 8 * time.Second},
	} {
		t.Run(name, func(t *testing.T) {
			fleet.Run(t, fleet.Options{Size: c.size}, func(f *fleet.Fleet) {
				users, all := newCrowd(f), f.Machines(mtls.Ledger)
				defer users.stop()
				for n, fault := range []func(*fleet.Machine){(*fleet.Machine).PowerOff, (*fleet.Machine).Wipe, (*fleet.Machine).Kill} {
					if n == 2 { // A shard that breaks within a minute of its return is in a crash loop, whose end the last key waits for.
						time.Sleep(40 * time.Second)
					}
					each(all, fault)
					time.Sleep(c.away)
					each(all, (*fleet.Machine).Start)
					users.wantWellWithin(10 * time.Second)
					wantKeys(f, 2+uint32(n), n+1)
				}
			})
		})
	}
}

// The key that was due in the outage waits for the ledger, so it is the one that follows the break.
func TestPhonesAreAnsweredAfterAPowerCutThatOutlastsTheirKey(t *testing.T) {
	afterALongPowerCut(t, func(f *fleet.Fleet) uint32 {
		f.Must(fleet.Await(time.Minute, func() error {
			if s := f.Status(); s.TokenEpoch != 1 || s.Ledger.RotationHeld == "" {
				return errors.New("the rotation is not held")
			}
			return nil
		}))
		return 2
	})
}

// A stolen key's successor comes before the break is known, so it is the earlier key whose tokens are lost.
func TestPhonesAreAnsweredAfterAPowerCutInWhichTheirKeyIsReplaced(t *testing.T) {
	afterALongPowerCut(t, func(f *fleet.Fleet) uint32 {
		_, err := f.Operator.RotateKey(f.Desk(time.Minute), api.TokenKey, true)
		if f.Must(err); f.Status().TokenEpoch == 1 {
			f.T.Fatal("the key has not rotated")
		}
		return f.Status().TokenEpoch
	})
}

// afterALongPowerCut calls withoutLedger while all else is back. That returns the token epoch that the story must end in.
func afterALongPowerCut(t *testing.T, withoutLedger func(*fleet.Fleet) uint32) {
	fleet.Run(t, fleet.Options{}, func(f *fleet.Fleet) {
		var phones []*fleet.Phone
		for range 6 {
			phones = append(phones, f.NewPhone(fleet.PhoneOptions{}))
			phones[len(phones)-1].MustAsk()
		}
		each(f.Machines(), (*fleet.Machine).PowerOff)
		time.Sleep(25 * time.Hour)
		each(slices.DeleteFunc(f.Machines(), func(m *fleet.Machine) bool { return m.Role == mtls.Ledger }), (*fleet.Machine).Start)
		epoch := withoutLedger(f)
		each(f.Machines(), (*fleet.Machine).Start)
		f.AwaitHealthy(time.Minute)
		time.Sleep(10 * time.Second)
		for _, phone := range phones {
			if answer := phone.MustAsk(); answer.Attempts > 1 {
				t.Errorf("%s tried %d tokens", phone.Name, answer.Attempts)
			}
		}
		wantKeys(f, epoch, 1)
	})
}

func TestAShardThatStaysStoppedCostsTwentySeconds(t *testing.T) {
	fleet.Run(t, fleet.Options{Size: topology.Size{Shards: 2}}, func(f *fleet.Fleet) {
		users, stopped := newCrowd(f), replicasOf(f, "0")[:2]
		defer users.stop()
		each(stopped, (*fleet.Machine).PowerOff)
		// A phone whose tokens were on the sound shard learns of the new key only with its next view. It has no reserve yet, so it
		// then visits an issuer, however late that is. The key must have changed by 15 s, and no other answer may be late after 20.
		time.Sleep(15 * time.Second)
		wantKeys(f, 2, 1)
		users.excuseVisits(issuerVisit)
		users.wantWellWithin(5 * time.Second)
		users.excuseVisits(0)
		// Its return is a break, which costs nothing more.
		each(stopped, (*fleet.Machine).Start)
		users.wantWellWithin(0)
		f.AwaitHealthy(time.Second)
		wantKeys(f, 2, 1)
	})
}

func TestStopsPausesAndCutsOfUnderTenSecondsCostNoKey(t *testing.T) {
	const away = 9500 * time.Millisecond
	fleet.Run(t, fleet.Options{Size: topology.Size{Shards: 2}}, func(f *fleet.Fleet) {
		users, shard := newCrowd(f), replicasOf(f, "0")
		defer users.stop()
		stop := func(m *fleet.Machine) func() { m.Stop(); return m.Start }
		for _, fault := range []func(*fleet.Machine) func(){stop, (*fleet.Machine).Pause, (*fleet.Machine).Isolate} {
			for _, besideACrash := range []bool{false, true} {
				hit := shard
				if besideACrash {
					hit = shard[:1]
				}
				var ends []func()
				each(hit, func(m *fleet.Machine) { ends = append(ends, fault(m)) })
				if besideACrash {
					each(shard[1:2], (*fleet.Machine).Kill, (*fleet.Machine).Start)
				}
				time.Sleep(away)
				for _, end := range ends {
					end()
				}
				time.Sleep(10 * time.Second)
				f.AwaitHealthy(10 * time.Second)
				wantKeys(f, 1, 0)
			}
		}
	})
}

// Neither the log nor the replica that restarts hears the second, which still makes a quorum with the third.
func TestACutThatSparesAQuorumCostsNoKey(t *testing.T) {
	fleet.Run(t, fleet.Options{}, func(f *fleet.Fleet) {
		users, shard := newCrowd(f), replicasOf(f, "0")
		defer users.stop()
		for _, m := range append(f.Machines(mtls.Log), shard[0]) {
			f.Net.Cut(shard[1].Name, m.Name)
		}
		each(shard[:1], (*fleet.Machine).Kill, (*fleet.Machine).Start)
		time.Sleep(time.Second)
		users.wantWellWithin(5 * time.Second)
		wantKeys(f, 1, 0)
	})
}

func TestALogThatIsRestoredFromBeforeABreakFoundsNothingWithoutTheWitnesses(t *testing.T) {
	fleet.Run(t, fleet.Options{}, func(f *fleet.Fleet) {
		phone, logs, replicas := f.NewPhone(fleet.PhoneOptions{}), f.Machines(mtls.Log), f.Machines(mtls.Ledger)
		f.Must(f.Archive())
		each(replicas, (*fleet.Machine).PowerOff, (*fleet.Machine).Start)
		phone.MustAsk()
		wantKeys(f, 2, 1)

		each(slices.Concat(logs, replicas), (*fleet.Machine).Wipe)
		f.Must(f.RestoreLog(logs[0]))
		each(f.Machines(mtls.Witness), (*fleet.Machine).PowerOff)
		each(slices.Concat(logs, replicas), (*fleet.Machine).Start)
		time.Sleep(30 * time.Second)
		for _, m := range replicas {
			if m.Ready() == nil {
				t.Errorf("%s votes by a manifest that nobody has cosigned", m.Name)
			}
		}
		each(f.Machines(mtls.Witness), (*fleet.Machine).Start)
		f.AwaitHealthy(time.Minute)
		phone.MustAsk()
		if wantKeys(f, 3, 2); f.Status().Ledger.Shards[0].Life != 3 {
			t.Errorf("%+v", f.Status().Ledger)
		}
	})
}
