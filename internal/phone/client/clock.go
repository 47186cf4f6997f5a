package client

import (
	"cmp"
	"sync"
	"time"

	"larchmere.example/blindlot/internal/phone/device"
)

// A view is doubted for the age of its cosignatures, so the phone must know how wrong its clock is. One view can show
// that it is behind, since no witness signs ahead of time. That it is ahead takes two servers' word, and excuses old
// views, so it is believed only until the clock may have been set right.

const (
	// leadStep is the least change of the lead that is worth a save, and the least jump that shows a clock to have been set.
	leadStep = 5 * time.Second
	// maxStoredLead is the most that outlives a client, since the clock may be set right while none is open.
	maxStoredLead = 30 * time.Second
)

// A clock knows how far the device's wall clock is ahead, which is negative if it is behind.
type clock struct {
	now func() time.Time

	mu    sync.Mutex
	ahead time.Duration
	// wall and steady are the two clocks' readings when servers last agreed on more.
	wall, steady time.Time
	stored       *time.Duration // the storage's lead, or nil until that has been read
}

// lead returns how old fresh cosignatures seem.
func (c *clock) lead() time.Duration {
	c.mu.Lock()
	defer c.mu.Unlock()
	// A device's sleep looks like a jump too, and could hide one.
	if c.ahead > maxStoredLead && (c.now().Round(0).Sub(c.wall)-time.Since(c.steady)).Abs() > leadStep {
		c.ahead = maxStoredLead
	}
	return c.ahead
}

// lower takes the age of a view's cosignatures, which the lead cannot exceed.
func (c *clock) lower(lag time.Duration) {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.ahead = min(c.ahead, lag)
}

// raise takes a lead that servers have agreed on.
func (c *clock) raise(lead time.Duration) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if lead > c.ahead {
		c.ahead, c.wall, c.steady = lead, c.now().Round(0), time.Now()
	}
}

// recall takes the stored lead, before a client's first view is judged. It needs the storage's lock.
// The storage's failures, here and in keepClock, only have the lead learnt again.
func (c *clock) recall(s device.Storage) {
	if _, read := c.unsaved(); read {
		return
	}
	lead, err := device.ClockLead(s)
	c.mu.Lock()
	defer c.mu.Unlock()
	if err == nil && c.stored == nil {
		c.stored = &lead
		c.ahead = cmp.Or(c.ahead, min(lead, maxStoredLead))
	}
}

// unsaved returns the lead to store, or nil if the storage has about that. read says that this is known.
func (c *clock) unsaved() (lead *time.Duration, read bool) {
	c.mu.Lock()
	defer c.mu.Unlock()
	kept := min(c.ahead, maxStoredLead)
	if c.stored == nil || (kept-*c.stored).Abs() < leadStep {
		return nil, c.stored != nil
	}
	return &kept, true
}

// keepClock stores the lead if it has changed.
func (r *run) keepClock() {
	c := &r.client.trust.clock
	lead, _ := c.unsaved()
	if lead == nil {
		return
	}
	ctx, cancel := r.storageContext()
	defer cancel()
	if device.SetClockLead(ctx, r.client.opts.Storage, *lead) == nil {
		c.mu.Lock()
		defer c.mu.Unlock()
		c.stored = lead
	}
}
