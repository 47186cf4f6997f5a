package relay

import (
	"testing"

	"larchmere.example/blindlot/internal/server/hop"
)

func TestRelaysLoadGatewaysEvenlyAndEachUsesFew(t *testing.T) {
	for _, c := range []struct{ relays, gateways int }{{1, 1}, {1, 5}, {20, 14}, {20, 13}, {3, 10}} {
		load := make([]int, c.gateways)
		for index := range c.relays {
			used := map[int]bool{}
			for part := range parts {
				g := Place{index, c.relays}.home(part, c.gateways)
				load[g]++
				used[g] = true
			}
			if len(used) > c.gateways/c.relays+2 {
				t.Errorf("%v: relay %d uses %d gateways", c, index, len(used))
			}
		}
		for _, n := range load {
			if fair := parts * c.relays / c.gateways; n < fair*9/10 || n > fair*11/10 {
				t.Errorf("%v: the gateways' loads are %v", c, load)
			}
		}
	}
}

func TestOnlyARelayThatIsCutOffRefusesForAStalledGateway(t *testing.T) {
	near, far := refusingGateway(t), refusingGateway(t)
	near.local = true
	gs := &gateways{all: []*gateway{near, far}, local: 1, place: Place{Of: 1}}
	want := func(when string, g *gateway) {
		t.Helper()
		if c, refusal := gs.pick(need{lane: 1, maxBacklog: maxTextBacklog}); c.gateway != g || (refusal == nil) != (g != nil) {
			t.Errorf("%s: picked the wrong gateway, or refused with %v", when, refusal)
		}
	}
	want("all is well", near)
	near.lanes[1].Load().fitness.Store(uint32(hop.Stalled))
	want("the near one is stalled", far)
	far.lanes[1].Load().fitness.Store(uint32(hop.Stalled))
	want("the ledger is slow for all", near)
	far.lanes[1].Store(nil)
	want("the zone is cut off", nil)
	gs.all = gs.all[:1]
	want("there is only one zone", near)
}

func TestGatewaysThatMayLackANodeAreUsedLast(t *testing.T) {
	near, far := refusingGateway(t), refusingGateway(t)
	near.local = true
	gs := &gateways{all: []*gateway{near, far}, local: 1, place: Place{Of: 1}}
	for name, c := range map[string]struct {
		fitness          hop.Fitness
		near, far        hop.Reach
		question, resume *gateway
	}{
		"the near one has just started":          {hop.Fit, hop.Newcomer, 0, near, far},
		"the same while the log is down":         {hop.Behind, hop.Newcomer, 0, near, far},
		"both have":                              {hop.Fit, hop.Newcomer, hop.Newcomer, near, near},
		"it has lost the nodes, with the log":    {hop.Behind, hop.FewNodes | hop.Newcomer, hop.Newcomer, far, far},
		"both do, and it has just started":       {hop.Behind, hop.FewShards | hop.Newcomer, hop.FewShards, near, far},
		"it lacks a shard, and the other is new": {hop.Behind, hop.FewShards, hop.Newcomer, far, near},
		"neither has the ledger":                 {hop.Unfit, 0, 0, nil, near},
		"nor has it the nodes":                   {hop.Unfit, hop.FewNodes, 0, nil, far},
		"the ledger is slow, and it lacks nodes": {hop.Stalled, hop.FewNodes, 0, near, far},
		"it lacks a shard, and both the log":     {hop.Behind, hop.FewShards, 0, far, far},
		"both lack a shard":                      {hop.Behind, hop.FewShards, hop.FewShards, near, near},
		"both have lost the nodes":               {hop.Behind, hop.FewNodes, hop.FewNodes, near, near},
	} {
		for g, reach := range map[*gateway]hop.Reach{near: c.near, far: c.far} {
			g.lanes[1].Load().fitness.Store(uint32(c.fitness))
			g.lanes[1].Load().reach.Store(uint32(reach))
		}
		for resume, want := range map[bool]*gateway{false: c.question, true: c.resume} {
			if got, _ := gs.pick(need{lane: 1, maxBacklog: maxTextBacklog, resume: resume}); got.gateway != want {
				t.Errorf("%s: picked the wrong gateway (resume: %v)", name, resume)
			}
		}
	}
}

func TestARelayGoesByTheLeastLoadOfTheGatewaysThatItWouldUse(t *testing.T) {
	gs := &gateways{all: []*gateway{refusingGateway(t), refusingGateway(t), refusingGateway(t)}}
	for i, load := range []float64{0, 3, 2} {
		gs.all[i].lanes[1].Load().load.Store(uint32(hop.LoadOf(load)))
	}
	if load := gs.load(); load != 0 {
		t.Errorf("one gateway has room, and the load is %v", load)
	}
	gs.all[0].lanes[1].Load().fitness.Store(uint32(hop.Behind))
	if load := gs.load(); load != 2 {
		t.Errorf("the idle gateway is not in use, and the load is %v", load)
	}
}
