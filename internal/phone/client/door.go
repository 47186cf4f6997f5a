package client

import (
	"context"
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

	// refusal is the last for overload, from refuser. Once another server has refused too, with no good reply
	// between the two, each refusal speaks for all servers.
	refusal   question.Fault
	refusedAt time.Time
	refuser   string
	general   bool
}

// A knock is one request for a view.
type knock struct {
	server string
	done   chan struct{} // closes once the request has ended, and any view is stored
}

// enter returns the refusal that stands for a request to a server, by a call that began at the given time.
// Failing that, it returns the request under way, which is the caller's own to make if mine is set.
func (d *door) enter(server string, began time.Time) (refusal *question.Fault, k *knock, mine bool) {
	d.mu.Lock()
	defer d.mu.Unlock()
	recent := time.Since(d.refusedAt) < min(d.refusal.RetryAfter/2, longestHold) && began.Sub(d.refusedAt) < newHold
	switch {
	case recent && (d.general || server == d.refuser):
		return new(d.refusal), nil, false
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
	follows := d.refuser != "" && time.Since(d.refusedAt) < strainLasts
	d.general = follows && (d.general || d.refuser != server)
	d.refusal = fault
	d.refusedAt = time.Now()
	d.refuser = server
}

// open forgets the refusals, since a server has given a good reply.
func (d *door) open() {
	d.mu.Lock()
	defer d.mu.Unlock()
	d.refusal = question.Fault{}
	d.refuser = ""
}

// shareView lets another call's request stand for this one, and reports whether it does.
// The call then plans afresh, and finds the other's view stored, or its refusal at the door.
func (r *run) shareView(ctx context.Context, s question.Send, server string) bool {
	if r.snapshot().doubted(r.client.now()) {
		return false // Each server must give its own opinion.
	}
	door := &r.client.door
	refusal, k, mine := door.enter(server, r.began)
	switch {
	case refusal != nil:
		r.fail(s.ID, *refusal)
		return true
	case mine:
		context.AfterFunc(ctx, func() { door.leave(k) })
		return false
	case len(r.open) > 1, r.waitedAtDoor && door.isOpen():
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
	return d.refuser == ""
}
