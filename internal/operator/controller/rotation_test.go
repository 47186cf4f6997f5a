package controller

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"testing"
	"testing/synctest"
	"time"

	"larchmere.example/blindlot/internal/operator/controller/api"
	"larchmere.example/blindlot/internal/operator/keys"
	"larchmere.example/blindlot/internal/operator/log"
	"larchmere.example/blindlot/internal/server/mtls"
	"larchmere.example/blindlot/internal/server/serve"
	"larchmere.example/blindlot/internal/verify/manifest"
	"larchmere.example/blindlot/internal/verify/manifest/amend"
	"larchmere.example/blindlot/internal/verify/trustroot"
	"larchmere.example/blindlot/internal/wire/problem"
)

// memorySupply stands for a role's machines, which store new keys at once unless they are down.
type memorySupply struct {
	stored map[keys.Name]keys.Public
	made   int
	down   bool
}

func (s *memorySupply) Fresh(listed []keys.Name, count int) (fresh []keys.Public) {
	for i := 0; i < count && !s.down; i++ {
		s.made++
		key := keys.Public{Epoch: keys.Highest(listed) + 1 + uint32(i), Key: fmt.Append(nil, "key ", s.made)}
		s.stored[key.Name()] = key
		fresh = append(fresh, key)
	}
	return fresh
}

func (*memorySupply) Distrust(string, mtls.Removals) error { return nil }

func (s *memorySupply) Census(name keys.Name) keys.Census {
	key, stored := s.stored[name]
	return keys.Census{Public: key, Safe: stored && !s.down, Absent: !stored && !s.down}
}

// memoryKeys returns supplies that need no machines.
func memoryKeys() *publicKeys {
	k := &publicKeys{supplies: map[api.KeyKind]keySupply{}, absent: map[api.KeyKind]map[keys.Name]time.Time{}}
	for _, kind := range keyKinds {
		k.supplies[kind] = &memorySupply{stored: map[keys.Name]keys.Public{}}
	}
	return k
}

type trueWitnesses struct{ log.Term }

func (trueWitnesses) Witnessed() time.Time { return time.Now() }

// A calendar is a leader with default settings on a simulated clock, which checks at every step what phones rely on.
type calendar struct {
	t          *testing.T
	l          *leader
	m          *manifest.Manifest
	clockError time.Duration
	named      map[uint32]manifest.KeyTag
	// debt is that of a phone which sees every manifest.
	debt time.Time
}

func onCalendar(t *testing.T, story func(*calendar)) {
	synctest.Test(t, func(t *testing.T) {
		c := &calendar{t: t, named: map[uint32]manifest.KeyTag{}}
		env := serve.Env{Log: slog.New(slog.DiscardHandler), Now: func() time.Time { return time.Now().Add(c.clockError) }}
		c.l = &leader{controller: &controller{keys: memoryKeys(), env: env}, term: trueWitnesses{}}
		c.l.peerClocks = func(context.Context) []time.Time { return nil }
		c.l.cfg.Controller.Shards = []uint16{0}
		var err error
		if c.m, err = c.l.firstManifest(t.Context(), &trustroot.Root{}); err != nil {
			t.Fatal(err)
		}
		story(c)
	})
}

func (c *calendar) supply(kind api.KeyKind) *memorySupply {
	return c.l.keys.supplies[kind].(*memorySupply)
}

func (c *calendar) change(apply func(*draft)) {
	d := &draft{state: &state{root: &trustroot.Root{}, manifest: amend.Clone(c.m)}, now: c.l.now()}
	apply(d)
	for _, kind := range keyKinds {
		before, after := Policy{}.succession(c.m, kind), Policy{}.succession(d.manifest, kind)
		if kind == api.TokenKey {
			c.charge(after.name() != before.name())
			before.inUse, after.inUse = c.m.PromisedToken(), d.manifest.PromisedToken()
		}
		if after.name() != before.name() && time.Now().Before(before.inUse.KeepUntil) || after.inUse.KeepUntil.Before(before.inUse.KeepUntil) {
			c.t.Fatalf("the %s key's promise until %v was broken at %v", kind, before.inUse.KeepUntil, time.Now())
		}
	}
	c.m = d.manifest
	for _, name := range keys.Token.Listed(c.m) {
		if tag, named := c.named[name.Epoch]; named && tag != name.Tag {
			c.t.Fatalf("the token key of epoch %d changed", name.Epoch)
		}
		c.named[name.Epoch] = name.Tag
	}
	for _, k := range append(c.m.TokenAccepted, c.m.Token) {
		if _, open := c.m.LedgerEpoch(manifest.Tokens, k.Epoch); !open || len(c.m.Ledger) > 6 {
			c.t.Fatalf("token epoch %d is accepted, and the open epochs are %v", k.Epoch, c.m.Ledger)
		}
	}
}

func (c *calendar) charge(changed bool) {
	if !changed {
		return
	}
	if time.Until(c.debt) > manifest.KeysAhead*time.Hour {
		c.t.Fatalf("phones refuse the token key at %v, with a debt until %v", time.Now(), c.debt)
	}
	c.debt = later(c.debt, time.Now()).Add(time.Hour)
}

// pass lets time go by, in steps of a minute.
func (c *calendar) pass(d time.Duration) {
	for range d / time.Minute {
		time.Sleep(time.Minute)
		c.change(func(d *draft) { c.l.followSchedule(c.t.Context(), d) })
	}
}

func (c *calendar) order(o api.Rotation) (rotated api.Rotated, err error) {
	c.change(func(d *draft) { rotated, err = c.l.rotate(d, o) })
	return rotated, err
}

func (c *calendar) wantEpochs(gateway, token uint32) {
	c.t.Helper()
	coming := c.m.KeyPlan().Coming
	if c.m.Gateway.Epoch != gateway || c.m.Token.Epoch != token || len(coming) != manifest.MaxComingKeys {
		c.t.Fatalf("the epochs are %d and %d with %d to come, want %d and %d", c.m.Gateway.Epoch, c.m.Token.Epoch, len(coming), gateway, token)
	}
}

func TestKeysRotateDailyIntoThoseThatWereNamed(t *testing.T) {
	onCalendar(t, func(c *calendar) {
		for day := range uint32(16) {
			c.wantEpochs(day+1, day+1)
			c.pass(24 * time.Hour)
		}
	})
}

func TestTheGatewayKeyIsPromisedAnHourAheadUntilItsLastHour(t *testing.T) {
	onCalendar(t, func(c *calendar) {
		renewals := 0
		for range 24 * 60 {
			key := c.m.Gateway
			if time.Until(key.KeepUntil) < time.Hour && !key.KeepUntil.Equal(key.NotBefore.Add(24*time.Hour)) {
				c.t.Fatalf("the key is promised for only %v", time.Until(key.KeepUntil))
			}
			c.pass(time.Minute)
			if !c.m.Gateway.KeepUntil.Equal(key.KeepUntil) {
				renewals++
			}
		}
		c.wantEpochs(2, 2)
		if renewals > 144 {
			c.t.Errorf("%d renewals in a day", renewals)
		}
	})
}

func TestAnEarlyRotationWaitsForThePromise(t *testing.T) {
	onCalendar(t, func(c *calendar) {
		c.pass(3 * time.Hour)
		promised := c.m.Gateway.KeepUntil
		for range 2 { // an order that is repeated rotates once
			if rotated, err := c.order(api.Rotation{Kind: api.GatewayKey, From: 1}); err != nil || !rotated.WaitsUntil.Equal(promised) {
				c.t.Fatalf("%+v, %v", rotated, err)
			}
		}
		c.pass(time.Until(promised))
		c.wantEpochs(2, 1)
		c.pass(5 * time.Hour)
		c.wantEpochs(2, 1)
	})
}

func TestOneWrongClockEndsNothingEarly(t *testing.T) {
	for _, clockError := range []time.Duration{-24 * time.Hour, 24 * time.Hour, 400 * 24 * time.Hour} {
		for _, byOrder := range []bool{false, true} {
			onCalendar(t, func(c *calendar) {
				c.clockError = clockError
				if byOrder {
					c.pass(2 * time.Hour)
					if _, err := c.order(api.Rotation{Kind: api.TokenKey, From: 1}); err != nil {
						c.t.Fatal(err)
					}
				} else {
					c.pass(24*time.Hour - time.Minute)
					c.wantEpochs(1, 1)
					c.pass(time.Minute)
				}
				c.clockError = 0
				c.pass(24*time.Hour - time.Minute)
				_, open := c.m.LedgerEpoch(manifest.Tokens, 1)
				_, yesterday := c.m.LedgerEpoch(manifest.Quota, uint32(time.Now().Unix()/86400-1))
				if c.m.Token.Epoch != 2 || !open || !yesterday {
					c.t.Errorf("with a clock off by %v, the token epoch is %d, and the open epochs are %v", clockError, c.m.Token.Epoch, c.m.Ledger)
				}
			})
		}
	}
}

func TestNoKeyEndsWhileMostMachinesAreDown(t *testing.T) {
	onCalendar(t, func(c *calendar) {
		c.supply(api.TokenKey).down = true
		c.pass(72 * time.Hour)
		c.wantEpochs(4, 1)
		if _, err := c.order(api.Rotation{Kind: api.TokenKey, From: 1}); !errors.Is(err, problem.Unavailable) {
			c.t.Errorf("an order gets %v", err)
		}
		c.supply(api.TokenKey).down = false
		c.pass(time.Hour)
		c.wantEpochs(4, 2)
	})
}

func TestKeysThatAllMachinesHaveLostAreReplaced(t *testing.T) {
	onCalendar(t, func(c *calendar) {
		c.pass(2 * time.Hour)
		clear(c.supply(api.TokenKey).stored)
		clear(c.supply(api.GatewayKey).stored)
		c.pass(2 * time.Minute)
		c.wantEpochs(1, 2+manifest.MaxComingKeys)
		c.pass(promiseAhead + promiseStep)
		c.wantEpochs(3, 2+manifest.MaxComingKeys)
	})
}

func TestAStolenKeyTakesTheComingOnesWithIt(t *testing.T) {
	onCalendar(t, func(c *calendar) {
		if rotated, err := c.order(api.Rotation{Kind: api.TokenKey, From: 1, Stolen: true}); err != nil || rotated.WaitsUntil.IsZero() {
			c.t.Fatalf("%+v, %v", rotated, err)
		}
		c.pass(time.Hour)
		c.wantEpochs(1, 2+manifest.MaxComingKeys)
	})
}

func TestStolenKeysGoThoughTheScheduleRotatesWhileTheOrderWaits(t *testing.T) {
	for _, kind := range keyKinds {
		onCalendar(t, func(c *calendar) {
			order := api.Rotation{Kind: kind, From: 1, Stolen: true, ID: "theft"}
			c.supply(kind).down = true
			c.pass(25 * time.Hour)
			if _, err := c.order(order); !errors.Is(err, problem.Unavailable) {
				c.t.Fatalf("an order gets %v", err)
			}
			c.supply(kind).down = false
			c.pass(time.Minute)
			stolen := Policy{}.succession(c.m, kind)
			rotated, err := c.order(order)
			if err != nil || rotated.WaitsUntil.IsZero() {
				c.t.Fatalf("with a stolen %s key in use: %+v, %v", kind, rotated, err)
			}
			c.pass(time.Until(rotated.WaitsUntil) + time.Minute)
			if now := (Policy{}).succession(c.m, kind); now.inUse.Epoch <= keys.Highest(stolen.listed()) {
				c.t.Errorf("the %s key of epoch %d is in use, and the thief has %v", kind, now.inUse.Epoch, stolen.listed())
			}
		})
	}
}

func TestAManifestOfTheFirstReleaseGainsComingKeys(t *testing.T) {
	onCalendar(t, func(c *calendar) {
		c.m.Extensions, c.named = nil, map[uint32]manifest.KeyTag{}
		c.pass(time.Minute)
		c.wantEpochs(1, 1)
	})
}
