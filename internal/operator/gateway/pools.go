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
	down      atomic.Bool // under a quarter of its listed seats serve
}

func (s *seats) poolOf(seat attest.Seat) *poolRoom { return &s.pools.each[s.region.placeOf(seat)] }

// judgePools takes the share of the ledger that is full. It must be called in each admit.Tick.
func (s *seats) judgePools(ledgerFull float64) {
	least, short, listed, now := float64(hop.LongFull), false, false, time.Now()
	for place, c := range s.census() {
		p, full := &s.pools.each[place], max(float64(c.full)/float64(max(c.serving, 1)), ledgerFull)
		p.down.Store(c.few())
		if p.coldStart.observe(c, now) {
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

// serveRoom tells a question that has yet to draw which pools have room, and so does not learn its pool.
// Without a ledger, or a key that it takes, no pool can answer, and a question that fails before its draw raises no steering alarm.
func serveRoom(q *request, _ []byte) error {
	if err := q.loop().ledger.Spendable(); err != nil {
		return err
	}
	var waits, down [pool.Most]byte
	for place := range waits {
		p := &q.loop().seats.pools.each[place]
		if waits[place] = byte(p.Wait()); p.down.Load() {
			down[place] = 1
		}
	}
	if q.reply(replies.Room(waits[:], down[:])); waits != [pool.Most]byte{} {
		q.loop().outcomes.Refused(nodestate.ErrBusy) // It may have been turned away, so the alerts must count it.
	}
	return nil
}
