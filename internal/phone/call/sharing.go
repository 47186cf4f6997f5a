package call

import (
	"maps"
	"time"

	"larchmere.example/blindlot/internal/phone/question"
	"larchmere.example/blindlot/internal/wire/refusal"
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

// sharing is what a device's calls share of their requests for views from one region.
type sharing struct {
	// flight is that of the one open request with the carrier leadsView, or nil.
	flight *flight
	// refusals holds each server's last for overload, since the last good reply.
	refusals map[string]sharedRefusal
	// general speaks for all its servers. It is the last that named a wait, once two servers have refused.
	general sharedRefusal
	viewed  time.Time // when one of them last gave a good view, by the steady clock
}

func (d *Device) sharingIn(region string) *sharing {
	if d.sharing[region] == nil {
		put(&d.sharing, region, new(sharing))
	}
	return d.sharing[region]
}

type sharedRefusal struct {
	question.Fault
	at       time.Time
	priority refusal.Priority
}

// stands reports whether the refusal still speaks for a request whose call began at the given time.
func (r sharedRefusal) stands(now Time, x *Request, began time.Time) bool {
	return x.ViewPriority <= r.priority && now.Steady.Sub(r.at) < min(r.RetryAfter/2, longestHold) && began.Sub(r.at) < newHold
}

// A flight is one request for a view.
type flight struct {
	of        *sharing
	server    string
	over      bool // the request has ended, and any view is stored
	followers []Driver
}

// shareView lets another call's request or refusal stand for the exchange x, and reports whether it does.
func (c *Call) shareView(now Time, r *request, x *Request) bool {
	s, hedge := c.device.sharingIn(c.route.viewsFrom.Name), len(c.requests.open) > 1
	switch own := s.refusals[x.Server]; {
	case c.snapshot().doubted(now.Wall):
		return false // Each server must give its own opinion.
	case s.general.stands(now, x, c.began):
		c.fail(now, r.id, s.general.Fault)
	case own.stands(now, x, c.began) && (!own.Reset || !hedge):
		// A hedge takes no other call's reset: it must see for itself how long one takes, to judge the silence before it.
		c.fail(now, r.id, own.Fault)
	case s.flight == nil:
		s.flight = &flight{of: s, server: x.Server}
		r.carrier, r.flight = leadsView, s.flight
		return false
	case hedge, c.requests.followedView && len(s.refusals) == 0:
		// A hedge waits for nobody, and nor does a call for which another's view was not enough.
		return false
	default:
		c.requests.followedView = true
		r.carrier, r.flight = followsView, s.flight
		s.flight.followers = append(s.flight.followers, c.driver)
		c.machine.Sent(r.id, s.flight.server, false)
	}
	return true
}

// land ends the flight.
func (s *sharing) land() {
	s.flight.over = true
	for _, follower := range s.flight.followers {
		follower.Wake()
	}
	s.flight = nil
}

// refused takes a server's refusal for overload.
func (s *sharing) refused(now Time, x *Request, fault question.Fault) {
	maps.DeleteFunc(s.refusals, func(_ string, r sharedRefusal) bool { return now.Steady.Sub(r.at) >= strainLasts })
	put(&s.refusals, x.Server, sharedRefusal{fault, now.Steady, x.ViewPriority})
	// A reset may be that of a dead relay's balancer, so it says nothing of other servers.
	if len(s.refusals) > 1 && !fault.Reset {
		s.general = s.refusals[x.Server]
	}
}

// forgetRefusals follows a good reply from any of the region's servers.
func (s *sharing) forgetRefusals() {
	clear(s.refusals)
	s.general = sharedRefusal{}
}
