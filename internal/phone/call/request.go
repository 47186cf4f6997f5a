package call

import (
	"slices"
	"strconv"
	"strings"
	"time"

	"larchmere.example/blindlot/internal/phone/question"
	"larchmere.example/blindlot/internal/phone/seal"
	"larchmere.example/blindlot/internal/verify/trustroot"
	"larchmere.example/blindlot/internal/wire/exchange/asks"
	"larchmere.example/blindlot/internal/wire/joint/viewask"
	"larchmere.example/blindlot/internal/wire/ohttp/encap"
	"larchmere.example/blindlot/internal/wire/outer"
	"larchmere.example/blindlot/internal/wire/refusal"
	"larchmere.example/blindlot/internal/wire/timing"
)

// FarewellLimit bounds what a call leaves behind it: its cancel message, and the record of its end.
const FarewellLimit = 3 * time.Second

// A Request asks to start one HTTP exchange. Report Dialed for a new TCP connection, Heard for each sign of life,
// Chunk and then Offered for what its reply brings, and last Ended. Only its Meter may be changed, so any goroutine may read its fields.
type Request struct {
	ID     question.ID // zero if the call wants no report
	Need   question.Need
	Server string
	Root   *trustroot.Root // which names the server's TLS authorities
	// Stock says that the server is a relay that only forwards.
	Stock bool
	// Ack asks for a sign of life as soon as the server has the request. Brief says that it answers at once. The others are as in transport.Options.
	Ack, QUIC, Urgent, Fresh, Brief, AcceptPush bool
	ReplySize                                   int
	// Priority is that of a new connection, and ViewPriority goes into refusal.PriorityField unless it is Unstated.
	Priority, ViewPriority refusal.Priority
	// WithView has a request to a gateway carry Ask, for the relay's view beside the reply.
	WithView bool
	Ask      viewask.Ask

	// A request to a gateway is Inner, in a new outer layer of that Mode under the Gateway key.
	Gateway *encap.KeyConfig
	Mode    outer.Mode
	Inner   seal.Pieces
	Message *seal.Message // Inner, if the reply may be the answer
	Else    *Request      // for a cancel, what to send if this reaches no gateway

	// Meter may be set before the driver lets go of the Device.
	Meter Meter

	sharing *sharing // of its server's region
	pool    int      // which byte of a reply about room is the question's

	// exposure is nil unless the request is Gated. left is when Pass first let some of it go, and dropped says that no more may.
	exposure *exposure
	left     time.Time
	dropped  bool
}

// A Meter counts a request's bytes as the transport moves them. The call looks before it doubts the request,
// so bytes that are moving are not silence, and wake nobody.
type Meter interface {
	// Read returns how many have come since the last chunk, and when one last came and one of the body was last taken.
	Read() (bytes int, arrived, taken time.Time)
}

// URL returns that of a request to any server but an issuer.
func (r *Request) URL() string {
	if r.Need != question.ViewOnly {
		return trustroot.At(r.Server, r.Ask.Path())
	}
	url, separator := trustroot.At(r.Server, "/v1/view"), "?"
	if strings.Contains(url, "?") {
		separator = "&"
	}
	return url + separator + "size=" + strconv.FormatUint(r.Ask.Size, 10) + "&root=" + strconv.FormatUint(uint64(r.Ask.Root), 10)
}

// A carrier says whose exchange serves a request.
type carrier uint8

const (
	ownExchange    carrier = iota // the driver's, for this request alone
	leadsView                     // the same, and other calls may be waiting for its flight
	followsView                   // another call's request for a view, which is its flight
	followsPrepare                // the one for the same thing that its preparation has under way
)

// A request is one that the Machine has sent, and that has neither ended nor been dropped.
type request struct {
	id      question.ID
	need    question.Need
	carrier carrier
	flight  *flight      // for leadsView and followsView
	work    *preparation // for followsPrepare
	meter   *Request     // the exchange whose Meter speaks for it, or nil

	// began is when it was sent or its connection accepted, and usual the round trip when it was sent.
	// began is zero unless its next sign will measure a round trip.
	began time.Time
	usual time.Duration
	// nextSign, unless it is zero, is when to tell the Machine that the preparation is still watching the upload.
	nextSign time.Time
}

// requests are a call's dealings with servers.
type requests struct {
	open    []*request
	relay   string // the last that gave a good reply
	reached bool   // a relay has answered, so a failure is not the phone's own
	// followedView says that the call has once waited for another's request for a view.
	followedView bool
}

func (rs *requests) find(id question.ID) int {
	return slices.IndexFunc(rs.open, func(r *request) bool { return r.id == id })
}

// send serves a request of the Machine's.
func (c *Call) send(now Time, s question.Send) {
	r := &request{id: s.ID, need: s.Need}
	c.requests.open = append(c.requests.open, r)
	switch {
	case c.followPreparation(now, r, s):
	case s.Need == question.Part && s.History == 0:
		c.enqueue(Compute(func() { c.makePart() }), step(func(now Time) { c.start(now, r, s) }))
	case s.Need == question.Message && !s.Bare:
		c.verifyRecipient(now, s.ID, c.seat.recipient.Bundle(), func(now Time) { c.start(now, r, s) })
	default:
		c.start(now, r, s)
	}
}

func (c *Call) start(now Time, r *request, s question.Send) {
	x, failure := c.newRequest(now, s)
	if failure != nil {
		c.fail(now, s.ID, *failure)
		return
	}
	if s.Need == question.Bundle || s.Need == question.Part || s.Need == question.Message {
		c.fillForSeat(now, x, s)
	}
	c.machine.Sent(s.ID, x.Server, x.Stock || c.device.NoHeartbeats)
	if s.Need == question.ViewOnly && c.shareView(now, r, x) {
		return
	}
	// Only a server that answers at once shows how long a round trip takes.
	if x.Brief || s.Need == question.Message && x.Ack {
		r.began, r.usual = now.Steady, c.driver.Trip()
	}
	r.meter = x
	c.enqueue(x)
}

// newRequest chooses a request's server, and fills in all that does not name the seat.
func (c *Call) newRequest(now Time, s question.Send) (*Request, *question.Fault) {
	snap := c.snapshot()
	if len(c.device.regions.under(snap.root)) == 0 {
		return nil, new(Final(Errorf(UpdateApp, "the service no longer has any of the regions that this app allows")))
	}
	x := &Request{
		ID: s.ID, Need: s.Need, Root: snap.root, Fresh: s.Fresh, AcceptPush: s.AcceptUnproven, ReplySize: asks.ReplySize,
		Brief: s.Need == question.ViewOnly || s.Need == question.Bundle,
		Ask:   viewask.Ask{Size: snap.memory.Checkpoint().Size, Root: c.device.latest.root.Version, Guard: s.Guard},
	}
	region := c.route.region
	if s.Need == question.ViewOnly || s.Need == question.Opinion {
		region = c.route.viewsFrom
	}
	x.sharing = c.device.sharingIn(region.Name)
	if snap.root.Hardware {
		x.ReplySize = asks.HardwareReplySize
	}
	if s.WithView {
		x.ReplySize += snap.viewSize()
	}
	switch s.Need {
	case question.Issuer:
		x.Server = c.choose(now, region.Issuers, s.Relay, s.Avoid)
	case question.ViewOnly:
		if err := snap.root.CheckViews(); err != nil {
			return nil, new(Final(&Error{InvalidConfig, err}))
		}
		x.Server, x.ReplySize = c.choose(now, region.ViewSources(), s.Relay, s.Avoid), snap.viewSize()
	default:
		if failure := c.fillForGateway(now, x, s, region); failure != nil {
			return nil, failure
		}
	}
	x.Ack = s.Ack && !x.Stock
	x.QUIC = s.QUIC && !trustroot.IsWhole(x.Server)
	x.Urgent = s.Urgent && x.QUIC
	if s.Need != question.Issuer && !trustroot.IsWhole(x.Server) {
		x.Priority = s.Priority // An issuer must not learn that a question waits for its tokens.
	}
	if x.WithView || s.Need == question.ViewOnly || x.Priority == refusal.Early {
		x.ViewPriority = s.ViewPriority
	}
	return x, nil
}

// fillForGateway makes x a request inside Oblivious HTTP, under the manifest's one gateway key.
func (c *Call) fillForGateway(now Time, x *Request, s question.Send, through Region) *question.Fault {
	snap, manifest := c.snapshot(), c.device.manifest
	if snap.drawable != nil {
		manifest = snap.drawable.Manifest()
	}
	// Since the Machine looked, another process may have stored a view that this one cannot use.
	if manifest == nil || len(manifest.Gateway.Config) == 0 {
		return &question.Fault{Cause: question.OldView, Err: Errorf(Unavailable, "no manifest gives a gateway key yet")}
	}
	var err error
	if x.Gateway, err = encap.ParseKeyConfig(manifest.Gateway.Config); err != nil {
		return new(Final(Errorf(UpdateApp, "the manifest's gateway key is of an unknown kind")))
	}
	x.Server = c.choose(now, through.Relays, s.Relay, s.Avoid)
	x.Stock = c.device.routes.isStock(now, x.Server)
	x.WithView = s.WithView && !x.Stock
	switch s.Need {
	case question.Opinion:
		x.Mode, x.Inner = outer.Plain, seal.Pieces{asks.LogSizeRequest()}
	case question.Room:
		if snap.drawable == nil || c.lot(snap).from == nil {
			return &question.Fault{Cause: question.Outdated}
		}
		x.Mode, x.Inner = outer.Plain, seal.Pieces{asks.RoomRequest()}
		x.pool = snap.drawable.Pools().Index(c.lot(snap).from.Pool().Name)
	case question.Bundle:
		x.Mode = outer.Plain
	default:
		x.Mode = outer.Chunked
	}
	if e := c.seat.exposure; s.Guard && (x.Stock || e.sent && c.device.gate(now, e) >= question.Shut) {
		return &question.Fault{Cause: question.Unguarded}
	}
	return nil
}

func (c *Call) fillForSeat(now Time, x *Request, s question.Send) {
	c.seat.named, c.seat.asked = true, true
	if s.Need != question.Bundle && !s.Bare {
		x.exposure = c.seat.exposure
	}
	if s.Guard && !x.exposure.sent {
		// The relay's word lasts as long as a fetched view would, but no longer than the view may be guarded.
		x.exposure.guarded = now.Wall.Add(min(0, timing.GuardedAge-timing.SealAge-now.Wall.Sub(c.snapshot().drawable.Time())))
	}
	switch {
	case s.Need == question.Bundle:
		x.Inner = seal.Pieces{asks.BundleRequest(c.seat.number())}
		return
	case s.History > 0:
		x.Inner = c.question.Request.History.Parts[s.History-1].Pieces
		return
	case s.Need == question.Part:
		x.Inner = c.question.Request.Part.Pieces
		if p := c.prepared.work; c.goal == question.Prepare {
			p.upload, p.part, p.span = x, c.question.Request.Part, c.prepared.span
		}
		return
	case s.Bare:
		x.Message = c.seat.sealed.Resume()
	default:
		x.Message, x.exposure.sent = c.seat.sealed.Ask(s.Patient), true
	}
	x.Inner = x.Message.Pieces
	if x.Message.Paying {
		c.attempt.unsettled++
		c.attempt.token.copies, c.seat.sealed.paying = append(c.attempt.token.copies, x), append(c.seat.sealed.paying, x)
	}
	notice := Message{Relay: x.Server, Envelope: x.Message.Paying, Guarded: s.Guard}
	if c.machine.CountsOnHistory() {
		notice.Unsent = c.seat.history.size
	}
	c.notify(notice)
}

// Aside returns a request to an issuer or for a view, of which the call wants no report, or nil if there can be none.
func (c *Call) Aside(now Time, need question.Need) *Request {
	x, _ := c.newRequest(now, question.Send{Need: need})
	return x
}

// Dialed reports that a request's connection has been accepted.
func (c *Call) Dialed(now Time, x *Request) {
	// Something close to the phone may accept a connection at once, so a trip is measured from that to the handshake's end.
	if i := c.requests.find(x.ID); i >= 0 && !c.requests.open[i].began.IsZero() {
		c.requests.open[i].began = now.Steady
	}
	c.machine.Dialed(now.Steady, x.ID)
}

// Heard reports a sign of life from a request's server: a handshake, a heartbeat, or bytes that complete no chunk.
func (c *Call) Heard(now Time, x *Request) {
	if i := c.requests.find(x.ID); i >= 0 && !c.requests.open[i].began.IsZero() {
		r := c.requests.open[i]
		c.driver.ObserveTrip(now.Steady.Sub(r.began), r.usual)
		r.began = time.Time{}
	}
	c.requests.reached = true // TLS has shown who gives the sign
	c.machine.Heard(now.Steady, x.ID)
}

// readMeters tells the Machine what its open requests have had, and what their transport has taken.
func (c *Call) readMeters() {
	for _, r := range c.requests.open {
		if r.meter != nil && r.meter.Meter != nil {
			bytes, arrived, taken := r.meter.Meter.Read()
			c.machine.Receiving(r.id, bytes, arrived)
			c.machine.Sending(r.id, taken)
		}
	}
}

// followOthers takes one piece of news from the other calls that requests wait for, and reports whether there was any.
func (c *Call) followOthers(now Time) bool {
	for _, r := range c.requests.open {
		switch {
		case r.carrier == followsView && r.flight.over:
			// The call plans afresh, and finds the other's view stored, or its refusal standing.
			c.fail(now, r.id, question.Fault{Cause: question.Outdated})
			return true
		case r.carrier == followsPrepare && c.hearPreparation(now, r):
			return true
		}
	}
	return false
}

func (c *Call) drop(id question.ID) {
	i := c.requests.find(id)
	if i < 0 {
		return
	}
	r := c.requests.open[i]
	c.requests.open = slices.Delete(c.requests.open, i, i+1)
	r.release()
	c.enqueue(Drop{id})
}

// release lets the gate and other calls know that a request is over.
func (r *request) release() {
	if r.meter != nil {
		r.meter.dropped = true
	}
	switch {
	case r.carrier == leadsView:
		r.flight.of.land()
	case r.carrier == followsPrepare && r.need == question.Part:
		r.work.stop()
	}
}

// fail reports a fault of a request, or with ID 0 of the Machine's present action.
func (c *Call) fail(now Time, id question.ID, fault question.Fault) {
	c.drop(id)
	if c.machine.Surplus(id, fault) {
		c.device.routes.crowded = now.Wall
	} else if fault.Cause == question.Overloaded {
		c.device.routes.noteOverload(now, now.Wall)
	}
	// Only a device with several questions in flight asks often enough to raise the steering alarm in one burst.
	outage := fault.Outage && c.goal == question.Answer && max(c.machine.Misses(), c.machine.Attempts()) > 1
	if (outage || fault.Cause == question.Busy && c.machine.Attempts() > 1) && c.device.asking > 1 {
		c.device.routes.short = now.Wall
	}
	if outage && c.device.asking > 1 {
		c.device.routes.outage = now.Wall
	}
	if fault.Cause == question.Busy && c.seat.seating.Daily && !c.answer.delivered {
		c.enqueue(Yield{})
	}
	if fault.Cause != question.Offline && fault.Cause != question.Outdated && id != 0 {
		c.requests.reached = true
	}
	if fault.Err != nil {
		c.attempt.fault = fault.Err
	}
	c.machine.Failed(now.Steady, c.facts(now), id, fault)
}
