package client

import (
	"time"

	"larchmere.example/blindlot/internal/phone/device"
)

// A phone whose clock is ahead doubts every view until two servers have agreed on that. What they agreed is stored,
// so that after a restart one relay is again enough. The storage's failures here only have the servers asked again.

// leadStep is the least change of the usual lag that is worth a save.
const leadStep = 5 * time.Second

// recallClock takes the usual lag from the storage, before a client's first view is judged. It needs the storage's lock.
func (r *run) recallClock() {
	t := &r.client.trust
	if t.storedLag.Load() != nil {
		return
	}
	lead, err := device.ClockLead(r.client.opts.Storage)
	if err == nil && t.storedLag.CompareAndSwap(nil, &lead) {
		t.usualLag.CompareAndSwap(0, int64(lead))
	}
}

// keepClock stores the usual lag if it has changed: servers have agreed on more, or a view has come with less.
func (r *run) keepClock() {
	t := &r.client.trust
	lead, stored := time.Duration(t.usualLag.Load()), t.storedLag.Load()
	if stored == nil || (lead-*stored).Abs() < leadStep {
		return
	}
	ctx, cancel := r.storageContext()
	defer cancel()
	if device.SetClockLead(ctx, r.client.opts.Storage, lead) == nil {
		t.storedLag.Store(&lead)
	}
}
