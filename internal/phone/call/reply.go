package call

import (
	"cmp"
	"errors"
	"net/http"
	"slices"
	"time"

	"larchmere.example/blindlot/internal/phone/question"
	"larchmere.example/blindlot/internal/phone/seal"
	"larchmere.example/blindlot/internal/verify/view"
	"larchmere.example/blindlot/internal/wire/bhttp/framed"
	"larchmere.example/blindlot/internal/wire/exchange/asks"
	"larchmere.example/blindlot/internal/wire/outer"
)

// A Result is how a request ended. All that makes one shares nothing with a Call, and may run on the request's own goroutine.
type Result struct {
	Content []byte
	Fault   *question.Fault // nil for a good reply

	refused bool // the fault is a gateway's refusal, inside Oblivious HTTP
	unspent bool // no gateway tried to spend the token
	stock   bool // the relay did not understand the request for its view
}

// Broken judges a request that got no reply, or whose reply broke off. unsent says that nothing of it left the phone.
func Broken(err error, unsent bool, wall time.Time) Result {
	return Result{Fault: new(linkFault(err, unsent, wall)), unspent: unsent}
}

// Replaced judges a request whose connection proved useless. byTCP says that a TCP connection has taken its place.
func Replaced(byTCP, unsent bool) Result {
	return Result{Fault: &question.Fault{Cause: question.Outdated, Replaced: true, ByTCP: byTCP}, unspent: unsent}
}

// Refusal judges the head of a reply, less any view before its content. It returns nil if the driver should read on.
// It takes a few bytes of the body at most, and only of a refusal that may explain itself.
func (r *Request) Refusal(resp *http.Response) *Result {
	status, contentType := resp.StatusCode, resp.Header.Get("Content-Type")
	switch {
	case r.Need == question.Issuer && (status == http.StatusOK || status == http.StatusPartialContent):
		return nil
	case r.Need == question.Issuer:
		return &Result{Fault: new(issuerFault(resp))}
	case r.Ask.Guard && (status == http.StatusPreconditionFailed || status == http.StatusNotFound):
		return &Result{Fault: &question.Fault{Cause: question.Unguarded}, unspent: true, stock: status == http.StatusNotFound}
	case status != http.StatusOK || contentType != r.replyType():
		return &Result{Fault: new(relayFault(resp)), unspent: resp.Header.Get(outer.TokenField) == outer.Unspent}
	default:
		return nil
	}
}

func (r *Request) replyType() string {
	if r.Need == question.ViewOnly {
		return view.ContentType
	}
	return r.Mode.ResponseType()
}

// A Reply opens a gateway's as it arrives.
type Reply struct {
	request *Request
	stock   bool
	gateway *framed.Decoder
	open    func(dst, src []byte, end bool) ([]byte, error)
	opened  []byte       // what open gave last
	answer  *seal.Opener // nil unless the gateway has begun to pass an answer on
	content []byte       // of any other reply
}

// Open returns the Reply to a request that Refusal has passed. open takes off the outer layer, and offered says that a view came before that.
func (r *Request) Open(open func(dst, src []byte, end bool) ([]byte, error), offered bool) *Reply {
	return &Reply{request: r, stock: r.WithView && !offered, gateway: framed.NewResponseDecoder(), open: open}
}

var errDamaged = errors.New("the reply was damaged or cut short")

// Read takes the reply's next bytes, and returns the chunks of an answer that they complete. end marks its clean end.
// Once there is a result, the reply is of no further use.
func (r *Reply) Read(p []byte, end bool) (chunks []seal.Chunk, _ *Result) {
	var outerErr, err error
	r.opened, outerErr = r.open(r.opened[:0], p, end)
	r.content, err = r.gateway.Append(r.content, r.opened, end && outerErr == nil)
	err = cmp.Or(outerErr, err)
	head := &r.gateway.Response
	if r.request.Message != nil && r.gateway.HasHead() && head.Status == http.StatusOK {
		if r.answer == nil {
			r.answer = r.request.Message.Opener()
		}
		var openErr error
		chunks, openErr = r.answer.Open(r.content, end && err == nil)
		r.content, err = r.content[:0], errors.Join(err, openErr)
	}
	switch {
	// The call ends at the answer's last chunk. If it is still there for this result, the reply held another answer.
	case err != nil, len(r.content) > asks.HardwareReplySize, end && r.answer != nil:
		return chunks, &Result{Fault: new(PathFault(errDamaged)), stock: r.stock}
	case !end:
		return chunks, nil
	case head.Status == http.StatusOK && (r.request.Need == question.Part || len(r.content) > 0):
		return nil, &Result{Content: r.content, stock: r.stock}
	default:
		refusal := gatewayFault(r.request.Need, head, r.content)
		return nil, &Result{Fault: &refusal, refused: true, unspent: asks.IsUnspent(head), stock: r.stock}
	}
}

// Broken judges a reply that broke off.
func (r *Reply) Broken(err error, wall time.Time) Result {
	return Result{Fault: new(linkFault(err, false, wall)), stock: r.stock}
}

// Ended reports the end of a request.
func (c *Call) Ended(now Time, r *Request, result Result) {
	d := c.device
	if result.stock {
		put(&d.routes.stock, r.Server, now.Wall)
	}
	if r.Need == question.Opinion && (result.refused || result.Fault == nil && !c.vouches(result.Content)) {
		result.Fault = new(PathFault(errors.New("the gateway does not vouch for the view")))
	}
	if r.Need == question.Room {
		result.Fault = c.roomFault(now, r.pool, result)
	}
	if result.Fault != nil {
		if r.Need == question.ViewOnly && result.Fault.Cause == question.Overloaded && !c.machine.Surplus(r.ID, *result.Fault) {
			r.sharing.refused(now, r, *result.Fault)
		}
		c.fail(now, r.ID, c.judge(r, result))
		return
	}
	c.drop(r.ID)
	if r.Need != question.Issuer {
		c.served(now, r)
	} else {
		d.routes.issued = now.Steady
	}
	if r.Need == question.Part && c.goal == question.Prepare {
		c.prepared.work.stored = true
	}
	c.machine.Replied(now.Steady, r.ID, result.Content)
}

// roomFault judges the end of a request for room. A gateway that will not say leaves that to the nodes.
func (c *Call) roomFault(now Time, pool int, result Result) *question.Fault {
	switch {
	case result.refused && !result.Fault.Outage:
		return nil
	case result.Fault != nil || pool >= len(result.Content) || result.Content[pool] == 0:
		return result.Fault
	}
	c.device.routes.short = now.Wall
	return new(overloadFault(time.Duration(result.Content[pool]) * time.Second))
}

// vouches reports whether a gateway's reply says that it has seen no more of the log than the call.
func (c *Call) vouches(content []byte) bool {
	size, err := asks.ParseLogSize(content)
	shown := c.snapshot().drawable
	return err == nil && shown != nil && size <= shown.Checkpoint().Size
}

// served notes that a relay has given a good reply.
func (c *Call) served(now Time, r *Request) {
	c.requests.reached, c.requests.relay = true, r.Server
	c.device.routes.last, c.device.routes.lastAt = r.Server, now.Wall
	r.sharing.forgetRefusals()
}

// judge returns a request's fault as far as it is to be believed.
func (c *Call) judge(r *Request, result Result) question.Fault {
	fault, message, s := *result.Fault, r.Message, c.seat.sealed
	if message == nil {
		return fault
	}
	if message.Paying && result.unspent {
		c.attempt.unsettled = max(0, c.attempt.unsettled-1)
		s.paying = slices.DeleteFunc(s.paying, func(other *Request) bool { return other == r })
	}
	if !result.refused {
		return fault
	}
	if !s.Believes(message) {
		return question.Fault{Cause: question.Outdated}
	}
	fault.ByGateway, fault.Spent = true, message.Paying && !result.unspent
	if m := c.device.manifest; m != nil && (fault.Cause == question.Shard || fault.Cause == question.Token) {
		c.token.refusedIn, fault.Earlier = cmp.Or(c.token.refusedIn, m.Token.Epoch), c.token.Epoch < m.Token.Epoch
		fault.Superseded, fault.LastToken = fault.Earlier && c.keyHasCome(), c.driver.Stock().Empty
	}
	// A node that has sent a chunk seals its "busy". To believe a gateway's would start the question a second time.
	if fault.Cause == question.Busy && !message.Paying {
		fault.Cause = question.Path
	}
	if slices.Contains([]question.Cause{question.Busy, question.Token, question.Shard, question.NotHeld}, fault.Cause) {
		// A gateway says these only if the node has no answer. But a copy that has won the token may be about to start one.
		s.paying = slices.DeleteFunc(s.paying, func(other *Request) bool { return other == r || other.dropped || fault.Cause != question.Token })
	}
	s.useless = s.useless || s.inherited && fault.Spent && fault.Cause == question.NotHeld
	if fault.Cause == question.Shard && !c.hasOtherShards(fault.Superseded) {
		fault.Cause = question.Path
	}
	return fault
}
