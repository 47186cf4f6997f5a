package controller

import (
	"slices"
	"testing"
	"time"

	"larchmere.example/blindlot/internal/operator/controller/api"
	"larchmere.example/blindlot/internal/server/serve"
)

func TestACrashLoopLeavesAKeyForItsEnd(t *testing.T) {
	for _, gap := range []time.Duration{4 * time.Second, 8 * time.Second, 30 * time.Second, 55 * time.Second} {
		withShards(t, 1, func(s ledgerStory) {
			for range 12 {
				s.shards[0].stop(false)
				s.run(gap)
			}
			if s.m.Token.Epoch != 4 || *s.l.shards.keyWaits.Load() == "" {
				s.t.Fatalf("with a break every %v, token epoch %d is in use, and the status says %q", gap, s.m.Token.Epoch, *s.l.shards.keyWaits.Load())
			}
			s.run(gap/4 + 2*time.Second)
			s.want(5, 2, 3)
		})
	}
}

func TestTheLastKeyLeavesOutAShardInACrashLoopIfOthersCanStandIn(t *testing.T) {
	withShards(t, 2, func(s ledgerStory) {
		for range 12 {
			s.shards[0].stop(false)
			if s.run(8 * time.Second); !s.served() {
				s.t.Fatalf("epoch %d is on shards %v", s.m.Token.Epoch, s.mapped())
			}
		}
		if s.want(5, 2, 3); !slices.Equal(s.mapped(), []uint16{1}) {
			s.t.Fatalf("the last key is on shards %v", s.mapped())
		}
	})
}

func TestAShardThatSomeSpenderDoesNotKnowIsNoSpare(t *testing.T) {
	withShards(t, 1, func(s ledgerStory) {
		p := &s.l.cfg.Controller
		p.Shards, p.Issuers = []uint16{0, 1}, []serve.Endpoint{{Name: "an issuer that is down"}}
		s.shards = append(s.shards, new(mockShard))
		s.shards[1].stop(false)
		s.run(5 * time.Second)
		s.shards[0].down = true
		s.run(time.Minute)
		s.shards[0].down = false
		s.run(2 * time.Second)
		s.want(2, 2, 0)
	})
}

func TestAKeyThatNoShardCouldTakeNeverComesUnlessThePresentOneIsStolen(t *testing.T) {
	withShards(t, 1, func(s ledgerStory) {
		if s.pass(3 * 24 * time.Hour); s.m.Token.Epoch != 2 || *s.l.rotationHeld.Load() == "" {
			s.t.Fatalf("with no shard heard, token epoch %d is in use", s.m.Token.Epoch)
		}
		s.run(time.Second)
		s.want(3, 3, 0)

		// The order comes in the key's first hour, so the schedule must carry it out.
		if _, err := s.order(api.Rotation{Kind: api.TokenKey, Stolen: true, ID: "theft"}); err != nil {
			s.t.Fatal(err)
		}
		_, _ = s.order(api.Rotation{Kind: api.TokenKey, From: 3}) // A plain order takes nothing back.
		if s.pass(61 * time.Minute); s.m.Token.Epoch == 3 {
			s.t.Fatal("the stolen key waits for the ledger")
		}
	})
}

func TestARegionThatIsNotHeardHoldsUpOneRotationForADay(t *testing.T) {
	withShards(t, 2, func(s ledgerStory) {
		s.l.cfg.Controller.Regions = []Region{{Name: "eu", Zones: []string{"a"}, Shards: []uint16{0}}, {Name: "us", Zones: []string{"b"}, Shards: []uint16{1}}}
		s.passHeard(24*time.Hour + 10*time.Minute)
		s.shards[1].down = true
		for _, step := range []struct {
			after time.Duration
			epoch uint32
		}{{47 * time.Hour, 3}, {2 * time.Hour, 4}, {24 * time.Hour, 5}} {
			if s.passHeard(step.after); s.m.Token.Epoch != step.epoch {
				s.t.Fatalf("token epoch %d is in use, and not %d", s.m.Token.Epoch, step.epoch)
			}
		}
	})
}

func TestAShardThatIsLeftOutStaysOutThoughTheOthersPauseAsTheKeyChanges(t *testing.T) {
	withShards(t, 2, func(s ledgerStory) {
		s.shards[1].down = true
		s.passHeard(time.Hour)
		s.run(time.Minute)
		s.passHeard(2 * time.Hour)
		s.shards[0].down = true
		s.run(5 * time.Second)
		before := s.m.Token.Epoch
		_, err := s.order(api.Rotation{Kind: api.TokenKey, Stolen: true, ID: "theft"})
		if err != nil || s.m.Token.Epoch == before || !slices.Equal(s.mapped(), []uint16{0}) {
			s.t.Fatalf("epoch %d is on shards %v: %v", s.m.Token.Epoch, s.mapped(), err)
		}
	})
}
