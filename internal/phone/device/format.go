package device

import (
	"maps"
	"slices"

	"larchmere.example/blindlot/internal/phone/draw"
)

// The state record has the fields of coder.state. A page of the shelf has a list of ties in their place.
const version = 8

// Marshal returns the state record.
func (s *State) Marshal() []byte { return s.appendTo(nil) }

// appendTo writes the state record into an empty buffer, or a new one if that is too small.
func (s *State) appendTo(buf []byte) []byte { return frame(buf, func(c *coder) { c.state(s) }) }

// Parse reads a state record of any released version. The result shares memory with data.
func Parse(data []byte) (*State, error) {
	s := new(State)
	if err := unframe(data, func(c *coder) { c.state(s) }); err != nil {
		return nil, err
	}
	return s, nil
}

func (c *coder) state(s *State) {
	if c.version < version {
		(&earlier{coder: c, State: s}).read()
		return
	}
	c.opening(s)
	c.draws(&s.Draws)
	c.tokens(&s.Wallet)
	number(c, 4, &s.Wallet.Batches)
	number(c, 8, &s.Stamp)
	list(c, &s.Lost, c.loss)
}

// opening codes the fields with which every record since version 2 begins.
func (c *coder) opening(s *State) {
	d := &s.Draws
	c.trust(&s.Trust)
	c.times(&s.Trust.Fetched, &s.Overloaded)
	c.fixed(d.Key[:])
	budget := int16(d.Budget)
	number(c, 2, &budget)
	set(c, &d.Budget, int(budget))
	number(c, 1, &d.Aside)
	c.need(d.Budget >= draw.MinBudget && d.Funds() <= draw.MaxBudget)
	c.time(&d.Clock)
}

func (c *coder) trust(t *Trust) {
	blob(c, 4, &t.Fleet)
	number(c, 8, &t.Size)
	blob(c, 4, &t.Memory)
}

func (c *coder) tokens(w *Wallet) {
	number(c, 2, &w.Used)
	list(c, &w.Tokens, func(t *Token) {
		number(c, 4, &t.Epoch)
		if blob(c, 4, &t.Bytes); c.version > 1 { // The first release held only tokens of keys that had been in force.
			c.flags(&t.Reserved, &t.Doubted)
		}
	})
}

func (c *coder) loss(l *Loss) {
	blob(c, 1, &l.Region)
	c.time(&l.Tried)
}

func (c *coder) draws(d *draw.State) {
	number(c, 8, &d.LastTie)
	c.flags(&d.Shelved)
	list(c, &d.Ties, c.tie)
	list(c, &d.Waits, c.time)
	var pools []draw.PoolID
	if !c.reading {
		pools = usedPools(d)
	}
	list(c, &pools, func(id *draw.PoolID) {
		p := c.pool(d, id)
		if number(c, 2, &p.Debt); p.Held != nil {
			c.time(&p.Held.Rostered)
		}
	})
	c.need(!c.reading || slices.Equal(pools, usedPools(d)))
}

// usedPools returns the first pool, and then in order the others whose state is worth storing.
func usedPools(d *draw.State) []draw.PoolID {
	unused := func(id draw.PoolID) bool { return *d.Others[id] == draw.PoolState{} }
	return append([]draw.PoolID{0}, slices.DeleteFunc(slices.Sorted(maps.Keys(d.Others)), unused)...)
}

func (c *coder) pool(d *draw.State, id *draw.PoolID) *draw.PoolState {
	number(c, 8, id)
	p := d.In(*id)
	if c.held(p); p.Held != nil {
		set(c, &p.Held.Pool, *id)
	}
	c.excess(p)
	c.alarm(&p.Alarm)
	return p
}

func (c *coder) held(p *draw.PoolState) {
	present := p.Held != nil
	if c.flags(&present); present {
		set(c, &p.Held, new(draw.Held))
		c.pick(&p.Held.Pick)
		c.time(&p.Held.At)
		c.flags(&p.Held.Pinned)
	}
}

func (c *coder) excess(p *draw.PoolState) {
	number(c, 4, &p.Excess.Sum)
	if c.times(&p.Excess.Draws, &p.Excess.Follows); p.Held != nil {
		number(c, 4, &p.Held.Toll)
	}
}

func (c *coder) alarm(a *draw.Alarm) {
	number(c, 1, &a.Run)
	number(c, 1, &a.Score)
	number(c, 1, &a.Doublings)
	c.time(&a.LastDraw)
}

func (c *coder) pick(p *draw.Pick) {
	number(c, 4, &p.Seat)
	if number(c, 4, &p.Live); c.version > 1 {
		c.fixed(p.Release[:])
	}
}

func (c *coder) tie(tie **draw.Tie) {
	if c.reading {
		*tie = new(draw.Tie)
	}
	t := *tie
	number(c, 8, &t.ID)
	number(c, 1, &t.Of)
	c.need(t.Of <= draw.OfSender)
	set(c, &t.Daily, t.Of == draw.OfSender)
	c.fixed(t.Key[:])
	c.fixed(t.Sender[:])
	c.pick(&t.Pick)
	number(c, 8, &t.Pool)
	number(c, 1, &t.Moves)
	last := &t.Expiry
	if t.Of == draw.OfSender {
		last = &t.Rostered
	}
	c.times(&t.Drawn, &t.Used, &t.Started, &t.BarredSince, &t.FailingSince, last)
	if c.flags(&t.Counted, &t.Shelved, &t.Failed, &t.Claimed, &t.Owed, &t.Continued, &t.Displaced); t.Of == draw.OfChat {
		number(c, 8, &t.Request)
		c.fixed(t.Asked[:])
	}
}
