package blindlot

import (
	"context"
	"errors"
	"io"
	"net/http"
	"net/http/httptrace"
	"sync/atomic"

	"larchmere.example/blindlot/internal/wire/bhttp"
	"larchmere.example/blindlot/internal/wire/exchange"
	"larchmere.example/blindlot/internal/wire/ohttp"
	"larchmere.example/blindlot/internal/wire/outer"
	"larchmere.example/blindlot/internal/wire/problem"
	"larchmere.example/blindlot/internal/wire/stream"
)

// A delivery is the way of an attempt's bytes through one relay, as far as the gateway's verdict.
//
// If its relay gives no receipt, an attempt makes a second delivery of the very same bytes through another.
// That costs no token and shows the question to no other seat. The ledger accepts one of the two at most,
// and only one's reply is read on.
type delivery struct {
	relay  server
	cancel context.CancelFunc
	reply  listener // its body is nil until a relay has answered

	// A delivery ends with one of these.
	sealed  *stream.Reader // the node's answer, since the token was accepted
	bundle  []byte         // the seat's new one
	refusal *fault
	broke   error // a failure to send, or with a reply to read it

	unspent bool
	vouched bool // the gateway sealed the verdict
}

// questionHeader asks for the relay's pulse.
func questionHeader() http.Header {
	return http.Header{
		"Content-Type": {ohttp.Chunked.RequestType()}, "Incremental": {"?1"},
		"Connection": {"keep-alive"}, outer.PulseField: {outer.Pulse},
	}
}

func (d *delivery) post(ctx context.Context, a *attempt, body io.Reader, outer *ohttp.ResponseOpener) {
	resp, err := a.question.client.do(ctx, d.relay.url+exchange.OHTTPPath, questionHeader(), body)
	if err != nil {
		d.broke, d.unspent = err, neverSent(err)
		return
	}
	d.reply.body = resp.Body
	defer func() {
		if d.sealed == nil {
			_ = resp.Body.Close() // which also stops the upload
		}
	}()
	if d.refusal = checkReply(resp, ohttp.Chunked); d.refusal != nil {
		d.unspent = resp.Header.Get(exchange.TokenField) == exchange.Unspent
		return
	}
	gateway := bhttp.NewResponseDecoder()
	sealed := stream.NewReader(&d.reply, stream.Chain{outer, gateway})
	if d.broke = sealed.Until(gateway.HasHead); d.broke != nil {
		return
	}
	head := &gateway.Response
	if d.vouched = true; head.Status == http.StatusOK {
		d.sealed = sealed
		a.replied.Store(true)
		return
	}
	d.unspent = exchange.IsUnspent(head)
	content, err := io.ReadAll(io.LimitReader(sealed, exchange.ReplySize))
	switch {
	case err != nil:
		d.broke = err
	case exchange.IsBundle(head):
		d.bundle = content
	default:
		d.refusal = refused(problem.Parse(head.Status, content))
	}
}

// beaten reports whether the token may have gone to the attempt's other delivery.
func (d *delivery) beaten() bool { return d.refusal != nil && errors.Is(d.refusal, problem.TokenSpent) }

func (d *delivery) close() {
	if d.cancel != nil {
		d.cancel()
	}
	if d.sealed != nil {
		_ = d.reply.body.Close()
	}
}

// deliver posts the sealed question, and returns the delivery that decides the attempt.
func (a *attempt) deliver(body *spool, outer *ohttp.RequestSealer) *delivery {
	c := a.question.client
	allow := c.allow(a.ctx, relaySlack)
	a.heard.touch()
	a.watchAfter(a.checkAfter())
	d := a.deliverTo(*a.relay.Load(), allow, body, outer)
	// Bytes that found no connection are as good at the next relay, which then needs no new view, seal or attempt.
	if neverSent(d.broke) && !a.copied.Load() && !a.last && len(a.relays) > 1 && a.ctx.Err() == nil && body.rewind() {
		d.close()
		c.relays.leave(d.relay)
		next := c.relays.current(a.relays)
		a.relay.Store(&next)
		a.heard.touch()
		return a.deliverTo(next, allow, body, outer)
	}
	return d
}

// deliverTo posts to one relay, and to a second if the first gives no receipt.
func (a *attempt) deliverTo(relay server, allow allowance, body *spool, outer *ohttp.RequestSealer) *delivery {
	c := a.question.client
	first, own := &delivery{relay: relay, reply: listener{heard: &a.heard}}, body.reader()
	if allow.trip == 0 || len(a.relays) < 2 || a.last || c.relays.path.justHeard(first.relay.url) {
		body.forget()
		first.post(httptrace.WithClientTrace(a.ctx, &httptrace.ClientTrace{Got1xxResponse: a.interim}), a, own, outer.Response())
		return first
	}

	var (
		watch   = newLookout(&c.relays.path)
		second  *spare // is set before the watch stops, or never
		givenUp atomic.Bool
	)
	ctx, cancel := context.WithCancel(a.ctx)
	first.cancel, watch.trace.Got1xxResponse = cancel, a.interim
	watch.alive = func() {
		if second == nil {
			body.forget()
		} else if left, _ := second.watch.progress(); !left {
			second.cancel()
		}
	}
	sendCopy := func() {
		second = a.sendSpare(pick(a.relays, c.relays.after(first.relay)), body.reader(), outer.Response(), func(d *delivery) {
			if _, alive := watch.progress(); d.sealed != nil || d.vouched && !d.beaten() && !alive {
				givenUp.Store(true)
				cancel()
			}
		})
	}
	watch.doubt(allow, a.size, sendCopy)
	first.post(watch.context(ctx), a, own, outer.Response())
	watch.stop()
	// A connection that breaks before its receipt was probably dead already, as when its relay has restarted.
	if _, alive := watch.progress(); second == nil && !alive && first.reply.body == nil && !neverSent(first.broke) && a.ctx.Err() == nil {
		sendCopy()
	}
	if second == nil {
		return first
	}
	return a.choose(first, second, &givenUp)
}

// A spare is an attempt's second delivery.
type spare struct {
	delivery
	watch *lookout
	done  chan struct{}
}

func (a *attempt) sendSpare(relay server, body io.Reader, outer *ohttp.ResponseOpener, ended func(*delivery)) *spare {
	c := a.question.client
	s := &spare{watch: newLookout(&c.relays.path), done: make(chan struct{})}
	ctx, cancel := context.WithCancel(a.ctx)
	s.watch.trace.Got1xxResponse = a.interim
	a.copied.Store(true)
	s.relay, s.cancel, s.reply.heard = relay, cancel, new(activity)
	go func() {
		defer close(s.done)
		s.post(s.watch.context(ctx), a, body, outer)
		ended(&s.delivery)
	}()
	return s
}

// choose takes one of two deliveries, once the first has ended or been given up, and closes the other.
func (a *attempt) choose(first *delivery, second *spare, givenUp *atomic.Bool) *delivery {
	if first.sealed != nil && !givenUp.Load() {
		second.cancel()
	} else {
		a.relay.Store(&second.relay) // for the watchdog
		a.heard.touch()
	}
	<-second.done
	chosen, other := first, &second.delivery
	left, _ := second.watch.progress()
	if givenUp.Load() || first.beaten() && left {
		chosen, other = other, first
		chosen.reply.heard = &a.heard
		a.question.client.relays.leave(first.relay)
	}
	other.close()
	chosen.unspent = first.unspent && (second.unspent || !left)
	a.relay.Store(&chosen.relay)
	return chosen
}
