package light

import (
	"bytes"
	"encoding/binary"
	"errors"
	"io"
	"net"
	"net/http"
	"strings"
	"time"

	"larchmere.example/blindlot/drill/light/lean"
	"larchmere.example/blindlot/internal/phone/call"
	"larchmere.example/blindlot/internal/phone/question"
	"larchmere.example/blindlot/internal/wire/joint"
	"larchmere.example/blindlot/internal/wire/ohttp"
	"larchmere.example/blindlot/internal/wire/outer"
	"larchmere.example/blindlot/internal/wire/refusal"
)

// A request is one HTTP exchange. It is a [lean.Reader].
type request struct {
	*call.Request
	run      *run
	exchange *lean.Exchange
	dropped  bool
	ackDue   bool
	// answered counts the pieces of the answer that it has brought.
	answered int

	// refusal is a reply that is not a success, until its end.
	refusal *http.Response
	// viewToCome says that the body starts with a view. offer has all else that is known of any view.
	viewToCome bool
	offer      call.Offer

	outer   outerOpener
	reply   *call.Reply // nil unless a gateway's is to come
	content []byte      // of a view or a refusal
}

const heartbeatField = outer.HeartbeatField + ": " + outer.Heartbeat + "\r\n"

var modeFields = [...]string{
	ohttp.Plain:   heartbeatField + "Content-Type: " + ohttp.Plain.RequestType() + "\r\n",
	ohttp.Chunked: heartbeatField + "Content-Type: " + ohttp.Chunked.RequestType() + "\r\n" + outer.IncrementalField + ": " + outer.Incremental + "\r\n",
}

var errPutAway = &net.OpError{Op: "dial", Net: "link", Err: errors.New("the simulated phone has been put away")}

func (r *run) send(asked *call.Request) {
	x := &request{Request: asked, run: r, ackDue: asked.Ack}
	out, err := x.encode()
	if err != nil {
		r.call.Abort(err)
		return
	}
	if x.Gated() && !r.device.Pass(r.now(), asked) {
		r.call.Ended(r.now(), asked, call.Held())
		return
	}
	if x.Message != nil {
		r.fleet.App.Sending(r.ctx, &out)
	}
	r.open = append(r.open, x)
	x.exchange = r.transport.Start(out, x)
}

// sendAside makes a request that the call wants no report of.
func (r *run) sendAside(asked *call.Request) {
	if out, err := (&request{Request: asked, run: r}).encode(); err == nil {
		r.fleet.Loop.NewTimer(r.transport.Start(out, deaf{}).Cancel).Reset(call.FarewellLimit)
	}
}

// deaf is a lean.Reader that ignores what comes.
type deaf struct{}

func (deaf) Dialed()              {}
func (deaf) Heard()               {}
func (deaf) Head(lean.Head, bool) {}
func (deaf) Body([]byte, bool)    {}
func (deaf) Failed(error, bool)   {}

func splitURL(url string) (addr, path string) {
	addr = strings.TrimPrefix(url, "https://")
	if i := strings.IndexByte(addr, '/'); i >= 0 {
		return addr[:i], addr[i:]
	}
	return addr, ""
}

func (x *request) encode() (out lean.Request, err error) {
	fleet := x.run.fleet
	if _, own := fleet.App.Transport(x.run.ctx); !own {
		return out, errPutAway
	}
	if x.Need == question.Issuer {
		out = x.run.batch
		out.Addr, _ = splitURL(x.Server)
		out.Fresh, out.Ack = x.Fresh, x.Ack
		return out, nil
	}
	out = lean.Request{
		Fields: heartbeatField, QUIC: x.QUIC, Urgent: x.Urgent, Fresh: x.Fresh, Brief: x.Brief, AcceptPush: x.AcceptPush, Ack: x.Ack, ReplySize: x.ReplySize,
		Priority: x.Priority,
	}
	var priority string
	if x.ViewPriority != refusal.Unstated {
		priority = refusal.PriorityField + ": " + x.ViewPriority.String() + "\r\n"
	}
	out.Addr, out.Path = splitURL(x.URL())
	if x.Need == question.ViewOnly {
		out.Fields += priority
		return out, nil
	}
	if x.outer.key, err = fleet.outerKey(x.Gateway.Bytes(), x.Mode); err != nil {
		return out, err
	}
	fleet.inner.Reset()
	for _, piece := range x.Inner {
		fleet.inner.Write(piece)
	}
	out.Fields, out.Body = modeFields[x.Mode], x.outer.key.seal(fleet.inner.Bytes())
	if out.Fields += priority; x.WithView {
		out.Fields, out.ForRelay = out.Fields+joint.Field+": "+x.Ask.String()+"\r\n", true
	}
	return out, nil
}

func (x *request) cancel() {
	x.dropped = true
	x.exchange.Cancel()
}

// Dialed implements [lean.Reader].
func (x *request) Dialed() { x.run.call.Dialed(x.run.now(), x.Request) }

// Heard implements [lean.Reader].
func (x *request) Heard() {
	x.ackDue = false
	x.run.call.Heard(x.run.now(), x.Request)
	x.run.step()
}

// Head implements [lean.Reader].
func (x *request) Head(head lean.Head, pushed bool) {
	now, ageField := x.run.now(), "Age"
	x.run.call.Heard(now, x.Request)
	if string(head.Get("Content-Type")) == joint.ContentType {
		x.viewToCome, ageField = true, joint.AgeField
	}
	x.offer = call.Offer{Pushed: pushed, Age: call.ParseAge(string(head.Get(ageField))), Short: len(head.Get(refusal.ShortageField)) > 0}
	if head.Status != http.StatusOK {
		x.refusal = &http.Response{StatusCode: head.Status, Header: head.Header()}
		return
	}
	if x.ackDue {
		x.run.device.MissedAck(now)
	}
	if x.Need != question.ViewOnly && x.Need != question.Issuer {
		x.reply = x.Open(x.outer.Append, x.viewToCome)
	}
}

// Failed implements [lean.Reader].
func (x *request) Failed(err error, unsent bool) {
	x.run.settle()
	if x.reply != nil {
		x.end(x.reply.Broken(err, time.Now()))
	} else {
		x.end(call.Broken(err, unsent, time.Now()))
	}
}

func (x *request) end(result call.Result) {
	if !x.dropped {
		x.run.call.Ended(x.run.now(), x.Request, result)
		x.run.step()
	}
}

// Body implements [lean.Reader].
func (x *request) Body(p []byte, end bool) {
	if !end && x.run.putOff(x, p) {
		return
	}
	if x.run.settle(); x.dropped {
		return
	}
	var (
		offered []byte
		result  *call.Result
	)
	if x.viewToCome {
		offered, p = x.cutView(p)
	}
	if x.reply != nil && !x.viewToCome {
		result = x.read(x.run.now(), p, end)
	} else {
		x.content = append(x.content, p...)
		x.run.call.Heard(x.run.now(), x.Request)
	}
	switch {
	case !end || result != nil:
	case x.viewToCome:
		result = new(call.Broken(io.ErrUnexpectedEOF, false, time.Now()))
	case x.refusal != nil:
		x.refusal.Body = io.NopCloser(bytes.NewReader(x.content))
		result = x.Refusal(x.refusal)
	case x.Need == question.Issuer:
		x.run.signed, result = x.content, new(call.Result)
	default:
		offered, result = x.content, new(call.Result)
	}
	if offered != nil {
		x.offer.Data = offered
		x.run.call.Offered(x.Request, x.offer)
	}
	x.run.step()
	if result != nil {
		x.end(*result)
	}
}

// cutView returns the view once it is whole, and what follows it. Until then it leaves p to be added to x.content.
func (x *request) cutView(p []byte) (view, rest []byte) {
	const lengthSize = 4
	all := p
	if len(x.content) > 0 {
		all = append(x.content, p...)
	}
	if len(all) < lengthSize || len(all)-lengthSize < int(binary.BigEndian.Uint32(all)) {
		return nil, p
	}
	x.viewToCome, x.content = false, nil
	size := lengthSize + binary.BigEndian.Uint32(all)
	return all[lengthSize:size], all[size:]
}

// read passes on the chunks of an answer as they come.
func (x *request) read(now call.Time, p []byte, end bool) *call.Result {
	r := x.run
	chunks, result := x.reply.Read(p, end)
	if len(chunks) == 0 {
		r.call.Heard(now, x.Request)
	}
	for _, chunk := range chunks {
		content, more := r.call.Chunk(now, x.Request, chunk)
		if len(content) > 0 {
			r.waitingSince, r.refused = now.Steady, r.deliver(content)
			x.noteAnswer()
		}
		if r.refused != nil {
			r.call.Abort(r.refused)
		}
		if !more || r.refused != nil {
			break
		}
	}
	return result
}

// hurriedPieces is how many of an answer's first pieces a relay may want acknowledged at once.
const hurriedPieces = 2

func (x *request) noteAnswer() {
	if x.answered++; x.answered == hurriedPieces {
		x.exchange.Unhurried()
	}
}
