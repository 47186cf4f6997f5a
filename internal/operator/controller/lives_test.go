package controller

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"net/http/httptest"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"larchmere.example/blindlot/internal/operator/controller/api"
	"larchmere.example/blindlot/internal/operator/controller/founding"
	"larchmere.example/blindlot/internal/server/mtls"
	"larchmere.example/blindlot/internal/server/serve"
	"larchmere.example/blindlot/internal/verify/manifest"
	"larchmere.example/blindlot/internal/verify/manifest/homes"
	"larchmere.example/blindlot/internal/verify/manifest/ledgerterms"
	"larchmere.example/blindlot/internal/verify/manifest/lives"
	"larchmere.example/blindlot/internal/wire/problem"
)

// A mockShard is three replicas that act as one.
type mockShard struct {
	// down replicas say nothing. Those that are cutOff report, but gateways miss them.
	down, cutOff bool
	voting       bool
	life         uint32
	runs         lives.Vector
	seal         *founding.Seal
}

// stop ends the replicas' runs, which leave seals or not.
func (s *mockShard) stop(sealed bool) {
	if s.seal = nil; sealed {
		s.seal = &founding.Seal{Life: s.life, Vector: s.runs}
	}
	s.voting = false
	for place := range 3 {
		s.runs[place].ID = rand.Uint64() | 1
	}
}

func (s *mockShard) report(t *testing.T, l *leader, m *manifest.Manifest, id uint16) {
	life, state, sealNow := lives.Of(m, id), founding.Applying, false
	if s.voting = s.voting || life.Founders == s.runs; s.voting {
		state = founding.Voting
	}
	s.life = life.Number
	for place := 0; place < 3 && !s.down; place++ {
		answer, err := l.hearReplica(m, fmt.Sprint(id, "-", place), founding.Report{Shard: id, Place: place, Places: 3, State: state, Life: s.life, Run: s.runs[place], Seal: s.seal})
		if sealNow = sealNow || answer.Seal; err != nil {
			t.Fatal(err)
		}
	}
	if sealNow {
		s.stop(true)
	}
}

// A ledgerStory is a calendar with shards and three gateways.
type ledgerStory struct {
	*calendar
	shards []*mockShard
}

// withShards starts in the first seconds of token epoch 2, which has all the shards.
func withShards(t *testing.T, n int, story func(ledgerStory)) {
	onCalendar(t, func(c *calendar) {
		s, p := ledgerStory{calendar: c}, &c.l.cfg.Controller
		p.Shards = nil
		for id := range n {
			s.shards, p.Shards = append(s.shards, new(mockShard)), append(p.Shards, uint16(id))
			s.shards[id].stop(false)
		}
		c.pass(time.Hour)
		s.run(5 * time.Second)
		if _, err := c.order(api.Rotation{Kind: api.TokenKey, From: 1}); err != nil || !s.served() || len(s.mapped()) != n {
			t.Fatalf("%v, in %+v", err, lives.In(c.m))
		}
		story(s)
	})
}

func (s ledgerStory) run(d time.Duration) {
	for range d / founding.ReportEvery {
		time.Sleep(founding.ReportEvery)
		var said api.Report
		for id, shard := range s.shards {
			if shard.report(s.t, s.l, s.m, uint16(id)); shard.down || shard.cutOff || !shard.voting {
				said.StoppedShards = append(said.StoppedShards, uint16(id))
			} else {
				said.VotingShards = append(said.VotingShards, uint16(id))
			}
		}
		for gateway := range 3 {
			s.l.shards.noteGateway(fmt.Sprint(gateway), said)
		}
		s.change(func(d *draft) { s.l.followSchedule(s.t.Context(), d) })
	}
}

// passHeard is run for long times: the shards report, and the leader looks, only every ten minutes.
func (s ledgerStory) passHeard(d time.Duration) {
	for range d / (10 * time.Minute) {
		time.Sleep(10*time.Minute - founding.ReportEvery)
		s.run(founding.ReportEvery)
	}
}

func (s ledgerStory) mapped() []uint16 {
	e, _ := s.m.LedgerEpoch(manifest.Tokens, s.m.Token.Epoch)
	return e.Shards
}

// served reports whether every token of the key in use can be spent.
func (s ledgerStory) served() bool {
	return !slices.ContainsFunc(s.mapped(), func(id uint16) bool {
		shard := s.shards[id]
		return shard.down || shard.cutOff || !shard.voting || !lives.Of(s.m, id).Has(s.m.Token.Epoch)
	})
}

func (s ledgerStory) want(inUse, promised uint32, breaks int) {
	s.t.Helper()
	if got := lives.In(s.m).BreaksOn(dayOf(time.Now())); s.m.Token.Epoch != inUse || s.m.PromisedToken().Epoch != promised || got != breaks || !s.served() {
		s.t.Fatalf("token epoch %d is in use on shards %v, and %d promised, after %d breaks: %+v", s.m.Token.Epoch, s.mapped(), s.m.PromisedToken().Epoch, got, lives.In(s.m))
	}
}

func TestThreeBreaksInAKeysFirstHourCostSecondsAndAFourthWaits(t *testing.T) {
	withShards(t, 1, func(s ledgerStory) {
		s.supply(api.TokenKey).down = true // no fresh key is needed
		for n := 1; n <= 3; n++ {
			s.shards[0].stop(false)
			s.run(4 * time.Second)
			s.want(2+uint32(n), 2, n)
			s.run(loopLife) // Breaks that come closer are a crash loop.
		}
		s.shards[0].stop(false)
		if s.run(time.Minute); s.served() || *s.l.shards.keyWaits.Load() == "" {
			s.t.Fatal("a fourth key came at once, or the status does not say why not")
		}
		s.run(time.Hour)
		s.want(6, 6, 4)
	})
}

func TestAStandInReachesTheMainFieldWhenThePromiseEnds(t *testing.T) {
	for shards, accepted := range map[int]int{2: 0, 3: 1} {
		withShards(t, shards, func(s ledgerStory) {
			s.shards[0].stop(false)
			s.run(59 * time.Minute)
			s.want(3, 2, 1)
			s.run(time.Minute)
			if s.want(3, 3, 1); len(s.m.TokenAccepted) != accepted || time.Until(s.m.Token.KeepUntil) < 59*time.Minute {
				s.t.Fatalf("with %d shards, %+v follows %d accepted keys", shards, s.m.Token, len(s.m.TokenAccepted))
			}
			s.pass(2 * time.Hour)
			s.shards[0].stop(false)
			s.run(6 * time.Second)
			s.want(4, 4, 2)
		})
	}
}

func TestTwoShardsThatBreakInTurnCostOneKey(t *testing.T) {
	withShards(t, 2, func(s ledgerStory) {
		s.shards[0].stop(false)
		s.shards[1].stop(false)
		s.shards[1].down = true
		s.run(7 * time.Second)
		s.shards[1].down = false
		s.run(4 * time.Second)
		s.want(3, 2, 1)
	})
}

func TestARetiringShardsBreakIsCountedThoughItCostsNoKey(t *testing.T) {
	for earlier := range 2 {
		withShards(t, 3, func(s ledgerStory) {
			if earlier > 0 {
				s.shards[1].stop(false)
				s.run(5 * time.Second)
			}
			s.l.cfg.Controller.Shards = []uint16{1, 2}
			s.run(61 * time.Minute)
			if _, err := s.order(api.Rotation{Kind: api.TokenKey, From: s.m.Token.Epoch}); err != nil {
				t.Fatal(err)
			}
			s.run(time.Hour)
			inUse := uint32(3 + earlier)
			s.want(inUse, inUse, earlier)
			for range 2 { // the second break finds no token left to lose
				s.shards[0].stop(false)
				s.run(5 * time.Second)
				s.want(inUse, inUse, earlier+1)
			}
		})
	}
}

func TestStopsAndPausesOfTenSecondsCostNoKey(t *testing.T) {
	withShards(t, 2, func(s ledgerStory) {
		for _, planned := range []bool{false, true} {
			if s.shards[1].down = true; planned {
				s.shards[1].stop(true)
			}
			s.run(10 * time.Second)
			s.shards[1].down = false
			s.run(time.Minute)
			s.want(2, 2, 0)
		}
		// Nor does a long stop of all shards, though one returns before the other.
		s.shards[0].down, s.shards[1].down = true, true
		s.run(time.Minute)
		s.shards[0].down = false
		s.run(10 * time.Second)
		s.shards[1].down = false
		s.run(time.Minute)
		s.want(2, 2, 0)
	})
}

func TestAShardThatStaysStoppedIsLeftOutUntilTheNextEpoch(t *testing.T) {
	for _, onlyCutOff := range []bool{false, true} {
		withShards(t, 4, func(s ledgerStory) {
			for n, shard := range s.shards[:2] {
				shard.down, shard.cutOff = !onlyCutOff, onlyCutOff
				s.run(17 * time.Second)
				s.want(3+uint32(n), 2, n+1)
			}
			s.shards[2].down = true
			if s.run(time.Minute); s.m.Token.Epoch != 4 {
				s.t.Fatal("one shard of four was given all tokens")
			}
			for _, shard := range s.shards {
				shard.down, shard.cutOff = false, false
			}
			s.pass(time.Hour)
			s.run(time.Minute)
			if rotated, err := s.order(api.Rotation{Kind: api.TokenKey, From: 4}); err != nil {
				s.t.Fatal(rotated, err)
			}
			s.run(time.Hour)
			if s.want(5, 5, 2); len(s.mapped()) != 4 {
				s.t.Fatalf("the next epoch has shards %v", s.mapped())
			}
		})
	}
}

// Release 3c689641 leaves the next epoch mapped.
func TestAShardThatStopsJustAfterAnUpgradeCostsOneKey(t *testing.T) {
	withShards(t, 2, func(s ledgerStory) {
		open := homes.Epochs(s.m)
		ahead, _ := homes.Find(open, manifest.Tokens, 2)
		ahead.Number++
		homes.SetEpochs(s.m, append(open, ahead))
		s.shards[0].down = true
		s.run(17 * time.Second)
		s.want(4, 2, 1)
	})
}

func TestOneGatewayMapsNoShardAway(t *testing.T) {
	withShards(t, 2, func(s ledgerStory) {
		s.l.cfg.Controller.Gateways = make([]serve.Endpoint, 7) // three of which report
		s.shards[0].cutOff = true
		s.run(time.Minute)
		s.shards[0].cutOff = false
		s.want(2, 2, 0)
	})
}

func TestPhonesFollowEveryKeyWhateverBreaks(t *testing.T) {
	withShards(t, 2, func(s ledgerStory) {
		random := rand.New(rand.NewPCG(1, 2))
		for range 300 {
			switch shard := s.shards[random.IntN(2)]; random.IntN(5) {
			case 0:
				s.pass(time.Duration(random.IntN(90)) * time.Minute)
			case 1:
				_, _ = s.order(api.Rotation{Kind: api.TokenKey, From: s.m.Token.Epoch, Stolen: random.IntN(4) == 0})
			case 2:
				shard.down = !shard.down
			default:
				shard.stop(random.IntN(3) == 0 && shard.voting)
			}
			s.run(time.Duration(random.IntN(20)) * time.Second)
		}
		s.shards[0].down, s.shards[1].down = false, false
		if s.run(61 * time.Minute); !s.served() || s.m.Token.Epoch < 30 {
			s.t.Fatalf("epoch %d, in %+v", s.m.Token.Epoch, lives.In(s.m))
		}
	})
}

func TestAReplicaSpeaksForOnePlace(t *testing.T) {
	withShards(t, 1, func(s ledgerStory) {
		s.l.cfg.Controller.Members = ledgerterms.ShardMembers{1: {Quorum: 2, Names: []string{"a", "b", "c"}}}
		for name, r := range map[string]founding.Report{
			"0-0": {Place: 1, Places: 3}, "five": {Places: 5}, "a": {Shard: 1, Place: 1, Places: 3},
		} {
			r.State = founding.Voting
			if _, err := s.l.hearReplica(s.m, name, r); !errors.Is(err, problem.Conflict) {
				s.t.Errorf("%s as %+v: %v", name, r, err)
			}
		}
	})
}

func TestANewShardThatTakesARetiredNumberBeginsAboveItsLives(t *testing.T) {
	withShards(t, 2, func(s ledgerStory) {
		s.l.cfg.Controller.Shards = []uint16{0}
		s.shards[1].down = true
		s.passHeard(4 * 24 * time.Hour)
		if len(lives.In(s.m).Lives) != 1 {
			s.t.Fatalf("%+v", lives.In(s.m))
		}
		s.shards[1].down = false
		s.shards[1].stop(true)
		if s.run(2 * time.Second); !s.shards[1].voting || lives.Of(s.m, 1).Origin != lives.New || lives.Of(s.m, 1).Number != 3 {
			s.t.Fatalf("%+v", lives.In(s.m))
		}
	})
}

// An upgrading fleet has one gateway, and one shard that votes in life 0.
type upgrading struct {
	*bench
	shard   mockShard
	gateway chan map[string]bool
}

func newUpgrading(t *testing.T) *upgrading {
	u := &upgrading{bench: newBench(t, 3, time.Now), gateway: make(chan map[string]bool, 1)}
	u.follow(Config{Controller: Policy{Shards: []uint16{0}, Gateways: []serve.Endpoint{{Name: "gateway"}}}})
	u.shard.stop(false)
	u.shard.voting = true
	u.gateway <- nil
	u.askReleases = func(context.Context, map[mtls.Peer]string) map[string]bool {
		says, answer := <-u.gateway, map[string]bool{}
		if u.gateway <- says; says != nil {
			answer["gateway"] = says["gateway"]
		}
		return answer
	}
	return u
}

func (u *upgrading) run(t *testing.T, d time.Duration, gateway map[string]bool) lives.Life {
	<-u.gateway
	u.gateway <- gateway
	for range d / time.Second {
		u.shard.report(t, u.leader, u.state.Load().manifest, 0)
		time.Sleep(time.Second)
	}
	return lives.Of(u.state.Load().manifest, 0)
}

// wantStored checks the version of the state, which says whether release 3c689641 can lead.
func (u *upgrading) wantStored(t *testing.T, version int) {
	t.Helper()
	if state := u.term.State(); !bytes.HasPrefix(state, fmt.Appendf(nil, `{"version":%d,`, version)) {
		t.Fatalf("want version %d: %s", version, state)
	}
}

func TestLifeOneBeginsAnHourAfterTheLastUpgradeOrOnOrder(t *testing.T) {
	earlier, upgraded := map[string]bool{"gateway": false}, map[string]bool{"gateway": true}
	synctest.Test(t, func(t *testing.T) {
		u := newUpgrading(t)
		u.run(t, 5*time.Minute, upgraded)
		u.run(t, 20*time.Second, earlier) // it goes back
		u.run(t, 30*time.Minute, upgraded)
		u.run(t, time.Minute, nil) // it restarts
		if life := u.run(t, 28*time.Minute, upgraded); life.Origin != lives.Trusting {
			t.Fatalf("within the hour: %+v", life)
		}
		u.wantStored(t, storedVersion)
		if life := u.run(t, 2*time.Minute, upgraded); life.Origin != lives.Sealed || life.Number != 1 || !life.Has(1) {
			t.Fatalf("after the hour: %+v", life)
		}
		u.wantStored(t, storedWithLives)
	})
	synctest.Test(t, func(t *testing.T) {
		u, request := newUpgrading(t), httptest.NewRequestWithContext(t.Context(), "POST", "/", nil)
		u.run(t, time.Second, earlier)
		if _, err := u.foundLives(request, struct{}{}); !errors.Is(err, problem.Conflict) {
			t.Fatalf("beside a gateway of an earlier release: %v", err)
		}
		u.run(t, time.Second, nil)
		if silent, err := u.foundLives(request, struct{}{}); err != nil || !slices.Equal(silent, []string{"gateway"}) {
			t.Fatal(silent, err)
		}
		if life := u.run(t, 6*time.Second, nil); life.Origin != lives.Sealed || !u.shard.voting {
			t.Fatalf("after the order: %+v", life)
		}
	})
}

// Replicas that are still starting have no seals to apply with, as just after a cold upgrade.
func TestAnUpgradeDoesNotEndWhileAShardLacksVoters(t *testing.T) {
	upgraded := map[string]bool{"gateway": true}
	synctest.Test(t, func(t *testing.T) {
		u, request := newUpgrading(t), httptest.NewRequestWithContext(t.Context(), "POST", "/", nil)
		u.run(t, 5*time.Second, upgraded)
		u.shard.down = true
		u.run(t, 5*time.Second, upgraded)
		u.upgrade.mu.Lock()
		u.upgrade.since = u.upgrade.since.Add(-upgradeSettles)
		u.upgrade.mu.Unlock()
		if life := u.run(t, 5*time.Second, upgraded); life.Origin != lives.Trusting || !u.upgrade.isDue() {
			t.Fatalf("after the hour: %+v", life)
		}
		if _, err := u.foundLives(request, struct{}{}); !errors.Is(err, problem.Unavailable) {
			t.Fatalf("on order: %v", err)
		}
		u.wantStored(t, storedVersion)
		u.shard.down = false
		if life := u.run(t, 10*time.Second, upgraded); life.Origin != lives.Sealed || !life.Has(1) {
			t.Fatalf("once the shard votes: %+v", life)
		}
	})
}
