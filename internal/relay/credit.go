package relay

import (
	"math"
	"math/rand/v2"
	"sync/atomic"

	"larchmere.example/blindlot/internal/server/admit"
	"larchmere.example/blindlot/internal/server/hop"
	"larchmere.example/blindlot/internal/server/link"
	"larchmere.example/blindlot/internal/wire/problem"
)

// A gateway that has a queue limits each relay's open streams. What is left of that limit is the relay's credit there.
// A question that finds no credit is refused here, with its token unspent, and so costs no gateway a packet.
// The relay does not know the question's seat, so neither it nor the gateway can pick whom to refuse.

const (
	// Even a full gateway gives each relay a credit of 1 or 2. A question leaves the gateway that was picked for it only for
	// one that gives more, or every relay would come to use every gateway, and fewer chunks would share a packet.
	leastCreditAway = 3
	// Questions are counted over about demandTicks.
	demandTicks = 20
	// While questions find no credit, new ones are admitted at only drainShare of the rate, since the refused ones come back.
	drainShare = 0.9
)

var errNoCredit = problem.New(problem.Overloaded, "the gateways have all the answers that they can carry")

// takeFrame is the link.Options.Frame of g's lanes.
func (g *gateway) takeFrame(_ *link.Batch, kind byte, _ uint32, p []byte) error {
	if kind != hop.FrameLimit {
		return nil
	}
	limit, err := hop.ParseLimit(p)
	g.limit.Store(uint32(limit))
	return err
}

func (g *gateway) streams() (open int) {
	for i := range g.lanes {
		if l := g.lanes[i].Load(); l != nil {
			open += l.Streams()
		}
	}
	return open
}

func (g *gateway) credit() int {
	if limit := hop.Limit(g.limit.Load()); limit != hop.NoLimit {
		return int(limit) - g.streams()
	}
	return math.MaxInt
}

// withCredit returns the gateway that was picked if it has credit, and otherwise any of the fit ones that has some to spare.
func withCredit(picked choice, fit []choice) (choice, *problem.Error) {
	if picked.gateway.credit() > 0 {
		return picked, nil
	}
	for i, first := 0, rand.N(len(fit)); i < len(fit); i++ {
		if c := fit[(first+i)%len(fit)]; c.gateway.credit() >= leastCreditAway {
			return c, nil
		}
	}
	return choice{}, errNoCredit
}

// A demand counts the questions that have found credit, and those that have not.
type demand struct {
	taken, refused atomic.Int64 // in this tick

	// Only capacity uses these.
	rate       float64 // taken a second
	shortTicks int     // for which the last refusal still counts
}

// capacity ends a tick of the relay's admission. It returns how many questions a second the gateways take from this relay,
// or 0 if some gateway sets no limit. Admission needs that rate, and cannot find it by trial, since most of the questions
// that it lets in are still being typed.
func (gs *gateways) capacity() float64 {
	d := &gs.demand
	d.rate += (float64(d.taken.Swap(0))/admit.Tick.Seconds() - d.rate) / demandTicks
	if d.shortTicks = max(d.shortTicks-1, 0); d.refused.Swap(0) > 0 {
		d.shortTicks = demandTicks
	}
	var room [2][64]choice
	fit, _, _ := gs.survey(room[0][:0], room[1][:0], need{lane: 1, maxBacklog: math.MaxInt})
	allowed, open := 0, 0
	for _, c := range fit {
		limit := hop.Limit(c.gateway.limit.Load())
		if limit == hop.NoLimit {
			return 0
		}
		allowed, open = allowed+int(limit), open+c.gateway.streams()
	}
	switch {
	case open == 0:
		return 0
	case d.shortTicks > 0:
		return drainShare * d.rate
	}
	return d.rate * float64(allowed) / float64(open)
}
