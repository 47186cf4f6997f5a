package relay

import (
	"context"
	"math/rand/v2"
	"slices"
	"time"

	"larchmere.example/blindlot/internal/server/hop"
	"larchmere.example/blindlot/internal/server/link"
	"larchmere.example/blindlot/internal/wire/problem"
)

var (
	errNoGateway  = problem.New(problem.Unavailable, "the relay can reach no gateway that is in order")
	errOverloaded = problem.New(problem.Overloaded, "every gateway is behind with its requests")
)

// A Place is a relay's position among the relays of its zone. Each takes its own
// slice of the zone's gateways, so that its streams share few links, and their
// chunks share packets. Without a Place a relay spreads over them all.
type Place struct {
	// Index counts from 0.
	Index int `json:"index"`
	Of    int `json:"of"`
}

// home returns a part's position among n, which is in p's slice of them.
func (p Place) home(part, n int) int { return (p.Index*parts + part) * n / (p.Of * parts) }

// A standing ranks gateways. Only those with the best are used.
type standing int

const (
	unusable standing = iota
	suspect
	stalled
	fewNodes
	unfit    // for a resume only
	newcomer // likewise
	fewShards
	behind
	good
)

// standing is that of g's lane l for a question.
func (g *gateway) standing(l *lane) standing { return g.standingFor(l, false) }

// standingFor is that of g's lane l. The first text lane is the busiest, and so the first to find g silent.
// A resume or a cancel spends no token, so any gateway that can be heard is worth a try for it.
func (g *gateway) standingFor(l *lane, resume bool) standing {
	if l == nil {
		return unusable
	}
	switch fitness, busiest := hop.Fitness(l.fitness.Load()), g.lanes[1].Load(); {
	case fitness == hop.Unfit && !resume || l.Silent() || busiest != nil && busiest.Silent():
		return unusable
	case l.Suspect() || busiest != nil && busiest.Suspect():
		return suspect
	case fitness == hop.Stalled && !resume:
		return stalled
	case l.has(hop.FewNodes):
		return fewNodes
	case fitness == hop.Unfit || fitness == hop.Stalled:
		return unfit
	case resume && l.has(hop.Newcomer):
		return newcomer
	case l.has(hop.FewShards):
		return fewShards
	case fitness == hop.Behind:
		return behind
	}
	return good
}

func (l *lane) has(flag hop.Reach) bool { return hop.Reach(l.reach.Load())&flag != 0 }

// A need says what a request asks of its gateway.
type need struct {
	lane       int
	maxBacklog int
	// resume says that the request has the size of a resume or a cancel.
	resume bool
	// credit says that it may be a new question.
	credit bool
	avoid  *gateway
}

type choice struct {
	gateway *gateway
	lane    *lane
}

// pick returns the gateway for a part drawn at random: its home, unless it has spilled to another that is fit.
func (gs *gateways) pick(n need) (choice, *problem.Error) {
	var room [2][64]choice
	fit, homes, refusal := gs.survey(room[0][:0], room[1][:0], n)
	if refusal != nil {
		return choice{}, refusal
	}
	part := rand.N(parts)
	picked := homes[gs.place.home(part, len(homes))]
	if away := gs.spill.away[part].Load(); away != nil {
		if i := slices.IndexFunc(fit, func(c choice) bool { return c.gateway == away }); i >= 0 {
			picked = fit[i]
		}
	}
	if n.credit {
		return withCredit(picked, fit)
	}
	return picked, nil
}

// survey appends to all the gateways that stand best, which are the fit ones. Those of the relay's
// own zone are the homes while at least half of the gateways there are fit, and otherwise all are.
func (gs *gateways) survey(all, local []choice, n need) (fit, homes []choice, _ *problem.Error) {
	best, refusal := suspect, errNoGateway
	abroad := false // a gateway in another zone can be heard
	for _, g := range gs.all {
		l := g.lanes[n.lane].Load()
		standing := g.standingFor(l, n.resume)
		abroad = abroad || !g.local && standing > suspect
		switch {
		case standing < best || g == n.avoid:
			continue
		case l.Backlog() > n.maxBacklog:
			refusal = errOverloaded
			continue
		case standing > best:
			best, all, local = standing, all[:0], local[:0]
		}
		all = append(all, choice{g, l})
		if g.local {
			local = append(local, choice{g, l})
		}
	}
	switch {
	case len(all) == 0:
		return nil, nil, refusal
	case best == stalled && !abroad && gs.local < len(gs.all):
		// This zone is cut off. The phone does better at another relay, and with its token.
		return nil, nil, errNoGateway
	case gs.enoughLocal(len(local)):
		return all, local, nil
	}
	return all, all, nil
}

// enoughLocal reports whether so many fit gateways of the relay's own zone are enough to be the homes.
func (gs *gateways) enoughLocal(n int) bool { return n > 0 && 2*n >= gs.local }

// open starts a stream to a gateway that meets n, whose lane and backlog it sets itself.
func (gs *gateways) open(r link.Receiver, bulk bool, n need) (choice, link.Stream, *problem.Error) {
	index := 0
	if n.maxBacklog = maxBulkBacklog; !bulk {
		index, n.maxBacklog = 1+int(gs.turn.Add(1)%(1+gs.moreLanes.Load())), maxTextBacklog
	}
	// Another lane will do while this one is being dialled again.
	for i := range 1 + textLanes {
		n.lane = (index + i) % (1 + textLanes)
		switch c, refusal := gs.pick(n); refusal {
		case errNoCredit:
			gs.demand.refused.Add(1)
			return choice{}, nil, refusal
		case errOverloaded:
			return choice{}, nil, refusal
		case nil:
			if s := c.lane.Open(r); s != nil {
				if n.credit {
					gs.demand.taken.Add(1)
				}
				return c, s, nil
			}
		}
	}
	return choice{}, nil, errNoGateway
}

// health says why the relay cannot forward.
func (gs *gateways) health() error {
	if _, refusal := gs.pick(need{lane: 1, maxBacklog: maxBulkBacklog}); refusal != nil {
		return refusal
	}
	return nil
}

// await gives the links a moment to come up, so that a starting relay does not
// refuse its first phones.
func (gs *gateways) await(ctx context.Context, patience time.Duration) {
	for deadline := time.Now().Add(patience); gs.health() != nil && ctx.Err() == nil && time.Now().Before(deadline); {
		time.Sleep(2 * time.Millisecond)
	}
}
