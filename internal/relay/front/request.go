package front

import (
	"net/http"
	"strings"
	"time"

	"larchmere.example/blindlot/internal/relay/quic"
	"larchmere.example/blindlot/internal/server/hop"
	"larchmere.example/blindlot/internal/server/link"
	"larchmere.example/blindlot/internal/wire/problem"
)

// A stage is how far a request over QUIC has been read.
type stage uint8

const (
	inHead     stage = iota
	paused           // it waits for the handshake's end, or for the log
	inBody           // it is being forwarded
	discarding       // the rest of its stream is of no use
	stopped
)

// A request reads the one HTTP/1.1 request of a QUIC stream, as its bytes come. Only its loop uses it, and it never waits.
type request struct {
	out     stream
	session *session
	stage   stage
	fin     bool // the stream's end has come
	// held is the head so far, or while the request is paused what has come of its body.
	held     []byte
	scan     headScan
	head     *http.Request // until it has been screened
	body     bodyDecoder
	to       link.Receiver
	uploaded int64
	began    quic.Time // when the body did

	// These are set only if the request does not come in one piece.
	arrival  arrival
	deadline quic.Timer
}

func (n *session) newRequest(s *quic.Stream) *request {
	r, server := &request{session: n}, n.shard.server
	out := &r.out
	out.loop, out.quic, out.request = n.shard.loop, s, r
	out.beats.endpoint = n.conn.Endpoint()
	out.server, out.channel, out.closing = server, out, server.draining.Load()
	return r
}

// Data implements quic.StreamHandler.
func (r *request) Data(p []byte, fin bool) {
	r.fin = fin
	if r.stage == inHead {
		p = r.readHead(p)
	}
	switch r.stage {
	case paused:
		r.held = append(r.held, p...)
	case inBody:
		r.readBody(p)
	default:
	}
	switch {
	case r.stage < discarding:
		r.awaitMore()
	case fin:
		r.stop()
	}
}

// Drained implements quic.StreamHandler.
func (r *request) Drained() { r.out.caughtUp() }

// Aborted implements quic.StreamHandler.
func (r *request) Aborted(half quic.Half) {
	switch {
	case half != quic.Reading:
		r.out.drop()
	case r.stage < discarding:
		r.fin = true
		r.refuse(hop.ErrCutShort)
	default:
		r.stop()
	}
}

// awaitMore bounds the time and the memory of a request that is not whole.
func (r *request) awaitMore() {
	patience := hop.StallTime
	switch {
	case r.arrival.among == nil:
		r.arrival = r.out.server.arrivals.begin(func() { r.out.loop.Do(r.out.drop) })
	case r.stage == inBody:
		r.arrival.advance()
		patience = hop.UploadPatience(r.uploaded, r.out.loop.Endpoint().Now().Sub(r.began))
	default:
		return // a head has its time only once
	}
	r.expireIn(patience)
}

func (r *request) expireIn(d time.Duration) {
	if r.deadline.Fire == nil {
		r.deadline.Fire = r.expire
	}
	endpoint := r.out.loop.Endpoint()
	endpoint.SetTimer(&r.deadline, endpoint.Now().Add(d))
}

func (r *request) expire() {
	switch {
	case r.stage == inHead:
		r.refuse(errHead)
	case r.stage == discarding:
		r.stop()
	case r.out.holds > 0: // The relay itself has stopped the phone. The time starts again once that ends.
	default:
		r.refuse(hop.ErrCutShort)
	}
}

// firstWindow is about the largest body that a phone's first 32 packets carry, beside its hello and another request.
const firstWindow = 32 << 10

// readHead takes the next bytes of the head, and acts on that once it is whole. It returns those that follow it.
func (r *request) readHead(p []byte) (rest []byte) {
	if r.held != nil {
		p = append(r.held, p...)
	}
	size, tooLong := r.scan.next(p)
	switch {
	case tooLong || size == 0 && r.fin:
		r.refuse(errHead)
		return nil
	case size == 0:
		r.held = append(r.held, p[len(r.held):]...)
		return nil
	}
	r.held = nil
	h := r.session.shard
	req, cause := h.heads.parse(p[:size])
	if cause != nil {
		r.refuse(cause)
		return nil
	}
	r.head = req
	r.out.fit(req)
	if req.ContentLength > firstWindow {
		r.session.conn.ExpectUpload()
	}
	if n := r.session; n.conn.IsEstablished() || h.server.isHost(req.Host) {
		r.screen()
	} else {
		r.pause()
		n.untrusted = append(n.untrusted, r)
	}
	return p[size:]
}

// SetHost gives the name and port by which phones know this relay and no other. A request for another is not
// acted on before its handshake is over, since it may have been copied from a first flight to that one. That relay
// takes a ticket once, but this one does not know that it has. Whoever copied the flight cannot finish a handshake.
func (s *Server) SetHost(host string) { s.host.Store(host) }

func (s *Server) isHost(name string) bool {
	host, _ := s.host.Load().(string)
	return host == "" || strings.EqualFold(strings.TrimSuffix(name, ":443"), strings.TrimSuffix(host, ":443"))
}

// pause keeps what comes of the body, which the connection's window bounds, until resume.
func (r *request) pause() {
	r.stage = paused
	r.out.changeHolds(1)
}

// resume takes a paused request's next step, unless it has ended meanwhile.
func (r *request) resume(step func()) {
	if r.stage != paused {
		return
	}
	r.out.changeHolds(-1)
	held := r.held
	r.held = nil
	step()
	r.Data(held, r.fin)
}

// screen has the request answered or forwarded. Only what must wait for the log gets a goroutine.
func (r *request) screen() {
	server := r.out.server
	v := server.admit(r.head, &r.session.phone)
	if v.ask == nil {
		r.follow(v)
		return
	}
	if _, err := server.Views.HeldView(v.ask.Size, v.ask.Root); err == nil {
		r.follow(v)
		return
	}
	r.pause()
	go func() {
		server.fetchView(v)
		r.out.loop.Do(func() { r.resume(func() { r.follow(v) }) })
	}()
}

func (r *request) follow(v verdict) {
	req, out := r.head, &r.out
	r.head = nil
	v = out.server.guard(v, &r.session.phone)
	if v.answer == nil {
		r.stage, r.body, r.began = inBody, newBodyDecoder(req.ContentLength), out.loop.Endpoint().Now()
		r.to = out.forward(out, req, v)
		return
	}
	r.discard()
	out.closing = out.closing || v.last
	out.direct = true
	answered := out.serveNow(v, req)
	out.direct = false
	if !answered {
		go out.serve(v.answer, req.WithContext(req.Context())) // a copy, since requests share their heads
	}
}

func (r *request) readBody(p []byte) {
	for {
		data, rest, err := r.body.next(p)
		r.uploaded += int64(len(data))
		whole := r.body.ended()
		if err != nil || r.uploaded > hop.MaxRequest || r.fin && len(rest) == 0 && !whole {
			r.refuse(hop.ErrCutShort)
			return
		}
		if len(data) > 0 || whole {
			r.to.Data(&r.session.shard.batch, data, whole)
		}
		if whole {
			r.discard()
		}
		if p = rest; whole || len(p) == 0 {
			return
		}
	}
}

// refuse ends a request that is faulty.
func (r *request) refuse(cause *problem.Error) {
	if r.to != nil {
		r.to.Closed(&r.session.shard.batch, hop.ErrGone)
	} else {
		r.out.closing = true
	}
	r.discard()
	r.out.Reset(nil, cause)
}

// discard ignores the rest of the stream. Its end usually follows at once, and asking the phone to stop would cost a packet each way.
func (r *request) discard() {
	switch {
	case r.fin:
		r.stop()
	case r.stage < discarding:
		r.stage = discarding
		r.forget()
		r.expireIn(hop.DiscardTime)
	}
}

func (r *request) stop() {
	if r.stage == stopped {
		return
	}
	r.stage = stopped
	r.forget()
	r.out.loop.Endpoint().StopTimer(&r.deadline)
	if !r.fin {
		r.out.quic.StopSending(0)
	}
}

func (r *request) forget() {
	if r.arrival.among != nil {
		r.arrival.end()
	}
	r.held, r.head, r.to, r.arrival = nil, nil, nil, arrival{}
}
