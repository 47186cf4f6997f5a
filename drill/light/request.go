package light

import (
	"bytes"
	"encoding/binary"
	"errors"
	"io"
	"math/rand/v2"
	"net"
	"net/http"
	"slices"
	"strconv"
	"strings"
	"syscall"
	"time"

	"larchmere.example/blindlot/drill/light/lean"
	"larchmere.example/blindlot/internal/phone/client"
	"larchmere.example/blindlot/internal/phone/question"
	"larchmere.example/blindlot/internal/phone/seal"
	"larchmere.example/blindlot/internal/verify/manifest"
	"larchmere.example/blindlot/internal/wire/bhttp"
	"larchmere.example/blindlot/internal/wire/exchange"
	"larchmere.example/blindlot/internal/wire/joint"
	"larchmere.example/blindlot/internal/wire/ohttp"
	"larchmere.example/blindlot/internal/wire/outer"
	"larchmere.example/blindlot/internal/wire/stream"
)

// A request is one HTTP exchange. It is a [lean.Reader].
type request struct {
	question.Send
	call     *call
	exchange *lean.Exchange
	began    time.Time // zero once its server has been heard
	message  *seal.Message

	// refusal is a reply that is not a success, until its end.
	refusal *http.Response
	// viewToCome says that the body starts with a view, of this age, which a relay may have pushed.
	viewToCome, pushed bool
	age                int

	outer   outerOpener
	gateway *bhttp.Decoder
	answer  *seal.Opener
	content []byte
}

const heartbeatField = outer.HeartbeatField + ": " + outer.Heartbeat + "\r\n"

var modeFields = [...]string{
	ohttp.Plain:   heartbeatField + "Content-Type: " + ohttp.Plain.RequestType() + "\r\n",
	ohttp.Chunked: heartbeatField + "Content-Type: " + ohttp.Chunked.RequestType() + "\r\n" + outer.IncrementalField + ": " + outer.Incremental + "\r\n",
}

var errPutAway = &net.OpError{Op: "dial", Net: "link", Err: errors.New("the simulated phone has been put away")}

func (c *call) send(s question.Send) {
	transport, own := c.fleet.App.Transport(c.ctx)
	if !own {
		c.finish(errPutAway)
		return
	}
	r, relay := &request{Send: s, call: c, began: time.Now()}, c.chooseRelay(transport, s)
	out := lean.Request{
		Addr: addrOf(relay), Urgent: s.Urgent,
		Fresh: s.Fresh, Brief: s.Need == question.ViewOnly || s.Need == question.Bundle, AcceptPush: s.AcceptUnproven,
		Ack: s.Ack,
	}
	if s.WithView {
		out.ReplySize = c.viewSize()
	}
	ask := joint.Ask{Size: c.Size, Root: c.fleet.Root.Version, Guard: s.Guard}
	if s.Need == question.ViewOnly {
		out.Path = "/v1/view?size=" + strconv.FormatUint(ask.Size, 10) + "&root=" + strconv.Itoa(int(ask.Root))
		out.Fields = heartbeatField
	} else if err := r.encapsulate(&out, relay, ask); err != nil {
		c.fail(s.ID, fault(question.Final, client.UpdateApp, err))
		return
	}
	c.machine.Sent(s.ID, relay, false)
	c.open = append(c.open, r)
	r.exchange = transport.Start(out, r)
}

// viewSize is the client's guess at the size of the next view.
func (c *call) viewSize() int {
	const usual, room = 4000, 800
	if c.FirstContact && c.View == nil || c.fleet.viewSize == 0 {
		return usual + room
	}
	return c.fleet.viewSize + room
}

func addrOf(relay string) string { return strings.TrimPrefix(relay, "https://") }

// encapsulate makes out a request of Oblivious HTTP.
func (r *request) encapsulate(out *lean.Request, relay string, ask joint.Ask) (err error) {
	c, mode := r.call, ohttp.Chunked
	var inner []byte
	switch {
	case r.Need == question.Bundle:
		mode, inner = ohttp.Plain, exchange.BundleRequest(c.tie.seat)
	case r.Need == question.Opinion:
		mode, inner = ohttp.Plain, exchange.LogSizeRequest()
	case r.Need == question.Part:
		inner = c.makePart().Bytes()
	case r.Bare:
		r.message = c.sealed.Resume()
	default:
		r.message = c.sealed.Ask(r.Patient)
	}
	if r.outer.key, err = c.fleet.outerKey(c.newest().Manifest().Gateway.Config, mode); err != nil {
		return err
	}
	if r.message != nil {
		inner = r.message.Bytes()
	}
	out.Path, out.Fields, out.Body = ask.Path(), modeFields[mode], r.outer.key.seal(inner)
	out.ReplySize += exchange.ReplySize
	if r.WithView {
		out.Fields, out.ForRelay = out.Fields+joint.Field+": "+ask.String()+"\r\n", true
	}
	if r.message != nil {
		c.fleet.Watcher.Message(c.ctx, client.Message{Relay: relay, Envelope: r.message.Paying, Guarded: r.Guard})
		c.fleet.App.Sending(c.ctx, out)
	}
	return nil
}

// chooseRelay keeps to the relay that last served the question, or else to one that is connected.
// Otherwise it draws among those that have not failed the question.
func (c *call) chooseRelay(transport *lean.Transport, s question.Send) string {
	if s.Relay != "" {
		return s.Relay
	}
	relays := c.fleet.Root.Relays
	chosen, candidates := "", 0
	for _, relay := range relays {
		if slices.Contains(s.Avoid, relay) {
			continue
		}
		if transport.Connected(addrOf(relay)) {
			return relay
		}
		candidates++
		if rand.IntN(candidates) == 0 {
			chosen = relay
		}
	}
	if chosen == "" {
		return s.Avoid[0]
	}
	return chosen
}

// Dialed implements [lean.Reader].
func (r *request) Dialed() {
	r.began = time.Now()
	r.call.machine.Dialed(r.began, r.ID)
}

// Heard implements [lean.Reader].
func (r *request) Heard() {
	r.noteSign()
	r.call.step()
}

func (r *request) noteSign() {
	now := time.Now()
	if !r.began.IsZero() && (r.Need == question.ViewOnly || r.Need == question.Bundle || r.Ack) {
		r.call.trips.Observe(now.Sub(r.began))
	}
	r.began = time.Time{}
	r.call.machine.Heard(now, r.ID)
}

// Head implements [lean.Reader].
func (r *request) Head(head lean.Head, pushed bool) {
	r.noteSign()
	ageField := "Age"
	if string(head.Get("Content-Type")) == joint.ContentType {
		r.viewToCome, ageField = true, joint.AgeField
	}
	r.pushed = pushed
	if age := head.Get(ageField); age != nil {
		r.age, _ = strconv.Atoi(string(age)) // one that cannot be read means fresh
	}
	if head.Status != http.StatusOK {
		r.refusal = &http.Response{StatusCode: head.Status, Header: head.Header()}
	}
}

// Failed implements [lean.Reader].
func (r *request) Failed(err error, unsent bool) {
	if unsent && errors.Is(err, syscall.ECONNRESET) {
		err = &net.OpError{Op: "dial", Err: err} // which is how the client knows that nothing has left
	}
	r.call.fail(r.ID, client.LinkFault(err, time.Now()))
	r.call.step()
}

// Body implements [lean.Reader].
func (r *request) Body(p []byte, end bool) {
	c := r.call
	defer c.step()
	var offered []byte
	if r.viewToCome {
		offered, p = r.cutView(p)
	}
	if r.Need != question.ViewOnly && r.refusal == nil && !r.viewToCome {
		r.open(p, end)
	} else {
		r.content = append(r.content, p...)
		r.noteSign()
	}
	if r.Need == question.ViewOnly && r.refusal == nil && end {
		offered = r.content
	}
	if offered != nil {
		c.takeView(r.ID, offered, r.pushed, r.age)
	}
	if end && c.isOpen(r.ID) {
		r.end()
	}
}

// cutView returns the view once it is whole, and what follows it. Until then it leaves p to be added to r.content.
func (r *request) cutView(p []byte) (view, rest []byte) {
	const lengthSize = 4
	all := p
	if len(r.content) > 0 {
		all = append(r.content, p...)
	}
	if len(all) < lengthSize || len(all)-lengthSize < int(binary.BigEndian.Uint32(all)) {
		return nil, p
	}
	r.viewToCome, r.content = false, nil
	size := lengthSize + binary.BigEndian.Uint32(all)
	return all[lengthSize:size], all[size:]
}

var errDamaged = errors.New("the reply was damaged or cut short")

// open passes on the chunks of an answer as they come, and keeps any other content.
func (r *request) open(p []byte, end bool) {
	c := r.call
	if r.gateway == nil {
		r.gateway = bhttp.NewResponseDecoder()
	}
	var err error
	r.content, err = stream.Chain{&r.outer, r.gateway}.Append(r.content, p, end)
	var chunks []seal.Chunk
	if r.message != nil && r.gateway.HasHead() && r.gateway.Response.Status == http.StatusOK {
		if r.answer == nil {
			r.answer = r.message.Opener()
		}
		var openErr error
		chunks, openErr = r.answer.Open(r.content, end && err == nil)
		r.content, err = r.content[:0], errors.Join(err, openErr)
	}
	if len(chunks) == 0 {
		r.noteSign()
	}
	c.takeChunks(r.ID, chunks)
	if err != nil && c.isOpen(r.ID) {
		c.fail(r.ID, fault(question.Path, client.Unavailable, errDamaged))
	}
}

// end reports a reply that has come whole.
func (r *request) end() {
	c := r.call
	switch {
	case r.refusal != nil && r.refusal.StatusCode == http.StatusPreconditionFailed:
		c.fail(r.ID, question.Fault{Cause: question.Unguarded})
	case r.refusal != nil:
		r.refusal.Body = io.NopCloser(bytes.NewReader(r.content))
		c.fail(r.ID, client.RelayFault(r.refusal))
	case r.viewToCome || r.answer != nil: // the last chunk would have ended the call, if it were this answer's
		c.fail(r.ID, fault(question.Path, client.Unavailable, errDamaged))
	case r.Need == question.Opinion && !r.vouches():
		c.fail(r.ID, fault(question.Path, client.Unavailable, errors.New("the gateway does not vouch for the view")))
	case r.Need == question.ViewOnly || r.gateway.Response.Status == http.StatusOK:
		c.drop(r.ID)
		c.machine.Replied(time.Now(), r.ID, r.content)
	default:
		c.fail(r.ID, r.judge(&r.gateway.Response))
	}
}

// vouches reports whether a gateway has replied that it has seen no more of the log than the phone.
func (r *request) vouches() bool {
	size, err := exchange.ParseLogSize(r.content)
	return r.gateway.Response.Status == http.StatusOK && err == nil && size <= r.call.Size
}

// judge returns a gateway's refusal as far as it is to be believed.
func (r *request) judge(head *bhttp.Response) question.Fault {
	c, f := r.call, client.GatewayFault(r.Need, head, r.content)
	if r.message == nil {
		return f
	}
	if !c.sealed.Believes(r.message) {
		return question.Fault{Cause: question.Outdated}
	}
	f.Spent = r.message.Paying && !exchange.IsUnspent(head)
	m := c.newest().Manifest()
	epoch, _ := m.LedgerEpoch(manifest.Tokens, m.Token.Epoch)
	if f.Cause == question.Shard && len(epoch.Shards) <= 1 || f.Cause == question.Busy && r.message.Offset > 0 {
		f.Cause = question.Path
	}
	return f
}

func fault(cause question.Cause, code client.Code, err error) question.Fault {
	return question.Fault{Cause: cause, Err: &client.Error{Code: code, Err: err}, Lasting: code.Refusal()}
}
