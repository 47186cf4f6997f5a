package client

import (
	"context"
	"maps"
	"sync"
	"time"

	"larchmere.example/blindlot/internal/phone/question"
)

// A question that has no seat asks for a view first, and that is where overloaded relays turn it away.
// A device with many questions, such as a proxy, sends one such request at a time and shares its outcome.

const (
	// longestHold is the most that one refusal speaks for the calls that had begun when it came.
	longestHold = 4 * time.Second
	// newHold is how long it speaks for later calls. Each would have a try on a device of its own,
	// and a busy device that had one in longestHold could be shut out for minutes.
	newHold = 100 * time.Millisecond
)

// A door is what a device's calls share of their requests for views.
type door struct {
	mu sync.Mutex
	// knock is the request that is under way, if any.
	knock *knock

	// refusals holds each server's last for overload, since the last good reply.
	refusals map[string]doorRefusal
	// general speaks for all servers. It is the last that named a wait, once two servers have refused.
	general doorRefusal
}

type doorRefusal struct {
	question.Fault
	at time.Time
}

// stands reports whether the refusal still speaks for a call that began at the given time.
func (r doorRefusal) stands(began time.Time) bool {
	return time.Since(r.at) < min(r.RetryAfter/2, longestHold) && began.Sub(r.at) < newHold
}

// A knock is one request for a view.
type knock struct {
	server string
	done   chan struct{} // closes once the request has ended, and any view is stored
}

// enter returns the refusal that stands for a request to a server, by a call that began at the given time.
// Failing that, it returns the request under way, which is the caller's own to make if mine is set.
// A hedge takes no other call's reset: it must see for itself how long one takes, to judge the silence before it.
func (d *door) enter(server string, began time.Time, hedge bool) (refusal *question.Fault, k *knock, mine bool) {
	d.mu.Lock()
	defer d.mu.Unlock()
	switch own := d.refusals[server]; {
	case d.general.stands(began):
		return new(d.general.Fault), nil, false
	case own.stands(began) && (!own.Reset || !hedge):
		return &own.Fault, nil, false
	case d.knock != nil:
		return nil, d.knock, false
	}
	d.knock = &knock{server: server, done: make(chan struct{})}
	return nil, d.knock, true
}

// leave ends the request under way.
func (d *door) leave(k *knock) {
	d.mu.Lock()
	defer d.mu.Unlock()
	d.knock = nil
	close(k.done)
}

// refused takes a server's refusal for overload.
func (d *door) refused(server string, fault question.Fault) {
	d.mu.Lock()
	defer d.mu.Unlock()
	maps.DeleteFunc(d.refusals, func(_ string, r doorRefusal) bool { return time.Since(r.at) >= strainLasts })
	if d.refusals == nil {
		d.refusals = map[string]doorRefusal{}
	}
	d.refusals[server] = doorRefusal{fault, time.Now()}
	// A reset may be that of a dead relay's balancer, so it says nothing of other servers.
	if len(d.refusals) > 1 && !fault.Reset {
		d.general = d.refusals[server]
	}
}

// open forgets the refusals, since a server has given a good reply.
func (d *door) open() {
	d.mu.Lock()
	defer d.mu.Unlock()
	clear(d.refusals)
	d.general = doorRefusal{}
}

// shareView lets another call's request stand for this one, and reports whether it does.
// The call then plans afresh, and finds the other's view stored, or its refusal at the door.
func (r *run) shareView(ctx context.Context, s question.Send, server string) bool {
	if r.snapshot().doubted(r.client.now()) {
		return false // Each server must give its own opinion.
	}
	door := &r.client.door
	hedge := len(r.open) > 1
	refusal, k, mine := door.enter(server, r.began, hedge)
	switch {
	case refusal != nil:
		r.fail(s.ID, *refusal)
		return true
	case mine:
		context.AfterFunc(ctx, func() { door.leave(k) })
		return false
	case hedge, r.waitedAtDoor && door.isOpen():
		// A hedge waits for nobody, and nor does a call for which another's view was not enough.
		return false
	}
	r.waitedAtDoor = true
	r.machine.Sent(s.ID, k.server, false)
	go func() {
		select {
		case <-k.done:
			r.post(ctx, s.ID, func() { r.fail(s.ID, question.Fault{Cause: question.Outdated}) })
		case <-ctx.Done():
		}
	}()
	return true
}

// isOpen reports whether no request has been refused since the last good reply.
func (d *door) isOpen() bool {
	d.mu.Lock()
	defer d.mu.Unlock()
	return len(d.refusals) == 0
}
