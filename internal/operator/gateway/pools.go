package gateway

import (
	"sync/atomic"
	"time"

	"larchmere.example/blindlot/internal/server/admit"
	"larchmere.example/blindlot/internal/server/hop"
	"larchmere.example/blindlot/internal/verify/attest"
	"larchmere.example/blindlot/internal/verify/pool"
	"larchmere.example/blindlot/internal/wire/exchange/replies"
	"larchmere.example/blindlot/internal/wire/nodestate"
	"larchmere.example/blindlot/internal/wire/problem"
)

// pools is what a gateway knows of the room in each pool, by its place in the approval. One that is full or down refuses only its own questions.
type pools struct {
	each [pool.Most]poolRoom
	// least is the hop.Fullness of the pool that has most room. Relays know no question's pool, so they may refuse only by that.
	least atomic.Uint32
	short atomic.Bool // some pool is
}

type poolRoom struct {
	admit.Pool
	coldStart coldStart
}

func (s *seats) poolOf(seat attest.Seat) *poolRoom { return &s.pools.each[s.region.placeOf(seat)] }

// judgePools takes the share of the ledger that is full. It must be called in each admit.Tick.
func (s *seats) judgePools(ledgerFull float64, coldStarts bool) {
	least, short, listed, now := float64(hop.LongFull), false, false, time.Now()
	for place, c := range s.census() {
		p, full := &s.pools.each[place], max(float64(c.full)/float64(max(c.serving, 1)), ledgerFull)
		if coldStarts && p.coldStart.observe(c, now) {
			full = hop.LongFull
		}
		if c.listed > 0 {
			p.Step(full)
			least, short, listed = min(least, full), short || p.Short(), true
		}
	}
	if !listed {
		least = ledgerFull
	}
	s.pools.least.Store(uint32(hop.FullnessOf(least)))
	s.pools.short.Store(short)
}

// serveRoom tells a question that has yet to draw whether its pool has room for it.
func serveRoom(q *request, content []byte) error {
	if len(content) != 1 || content[0] >= pool.Most {
		return problem.New(problem.Malformed, "a request for room holds a pool's place in 1 byte")
	}
	wait := q.loop().seats.pools.each[content[0]].Wait()
	if q.reply(replies.Room(wait)); wait > 0 {
		q.loop().outcomes.Refused(nodestate.ErrBusy)
	}
	return nil
}
