package front

import (
	"net/http"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"larchmere.example/blindlot/internal/server/hop"
	"larchmere.example/blindlot/internal/server/link"
	"larchmere.example/blindlot/internal/wire/joint"
	"larchmere.example/blindlot/internal/wire/outer"
	"larchmere.example/blindlot/internal/wire/problem"
	"larchmere.example/blindlot/internal/wire/refusal"
	"larchmere.example/blindlot/internal/wire/timing"
)

// A response with this field is passed on at once by nginx, which by default holds it back.
const bufferingField, noBuffering = "X-Accel-Buffering", "no"

const statusOK = "HTTP/1.1 200 OK\r\n"

var (
	heartbeat = []byte("HTTP/1.1 102 Processing\r\n\r\n")
	goAhead   = []byte("HTTP/1.1 100 Continue\r\n\r\n")
)

// A reply is the link.Stream of one request. Any goroutine may write it.
//
// An answer's memory has left the processor's caches by its next chunk, and each pointer that is followed
// then costs about half a microsecond. So all that a middle chunk needs is here, and side by side.
type reply struct {
	mu        sync.Mutex
	channel   channel
	batch     *link.Batch  // that of the Send which holds the lock, if any
	writers   *writers     // nil if the channel's writes are cheap enough to need none
	later     *link.Buffer // chunks that were left to the writers, if any
	ended     atomic.Bool
	started   bool
	behind    bool // the last write left a backlog
	congested bool
	unchunked bool // the version is 1.0, where only closing ends a body of unknown length

	// The lock guards these too.
	to        link.Receiver
	heartbeat Timer         // nil unless the request wants one
	waiting   chan struct{} // made by await

	hop.Gate
	server   *Server
	mode     outer.Mode
	ask      *joint.Ask
	cors     http.Header // what a browser needs in the response's head
	closing  bool        // no request may follow
	headOnly bool        // the method is HEAD
}

// fit shapes the reply for its request's method and version.
func (r *reply) fit(req *http.Request) {
	r.headOnly = req.Method == http.MethodHead
	r.unchunked = req.ProtoMinor == 0
	r.closing = r.closing || req.Close || r.unchunked
}

// forward starts a request on its way to a gateway, and returns what takes its body. The response goes to phone, which is r or wraps it.
func (r *reply) forward(phone link.Stream, req *http.Request, v verdict) link.Receiver {
	r.mode, r.ask = v.mode, v.ask
	to := r.server.OHTTP(phone, v.mode, req.ContentLength)
	interim := !r.unchunked // HTTP/1.0 has no interim responses
	r.start(to, interim && strings.EqualFold(req.Header.Get("Expect"), "100-continue"), interim && req.Header.Get(outer.HeartbeatField) == outer.Heartbeat)
	return to
}

// start gives the reply its receiver, and sends what its request wants ahead of the response.
// Most answers begin before the first heartbeat is due, and cost only the timer.
func (r *reply) start(to link.Receiver, wantsGoAhead, wantsHeartbeat bool) {
	r.mu.Lock()
	defer r.mu.Unlock()
	if r.ended.Load() {
		return
	}
	r.to = to
	if wantsGoAhead {
		r.write(goAhead)
	}
	if wantsHeartbeat {
		r.heartbeat = r.channel.afterFunc(timing.RelayHeartbeat, r.beat)
	}
}

func (r *reply) makeLast() {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.closing = true
}

func (r *reply) beat() {
	r.mu.Lock()
	defer r.mu.Unlock()
	if r.started || r.ended.Load() {
		return
	}
	if r.channel.backlog() == 0 { // they must not pile up for a phone that does not read
		r.write(heartbeat)
	}
	r.heartbeat.Reset(timing.RelayHeartbeat)
}

// stopHeartbeat needs r.mu. A loop's timer is left to the loop, which stops it when the response's first bytes come.
func (r *reply) stopHeartbeat() {
	if t, shared := r.heartbeat.(*time.Timer); shared {
		t.Stop()
	}
}

func (r *reply) Send(b *link.Batch, p []byte, last bool) (congested bool) {
	r.mu.Lock()
	defer r.mu.Unlock()
	if r.ended.Load() {
		return false
	}
	if !r.putOff(p, last) {
		r.batch = b
		r.sendNow(p, last)
		r.batch = nil
	}
	if !last && r.behind && !r.congested && r.channel.backlog() > maxBacklog {
		r.congested = true
		return true
	}
	return false
}

func (r *reply) sendNow(p []byte, last bool) {
	buf := link.GetBuffer(0)
	defer buf.Free()
	buf.B = r.takeLater(buf.B)
	if r.started {
		r.emit(buf, p, last)
		return
	}
	buf.B = append(buf.B, statusOK...)
	if view, age, ok := r.server.viewFor(r.ask); ok {
		both := link.GetBuffer(0)
		defer both.Free()
		both.B = append(joint.AppendView(both.B, view), p...)
		p = both.B
		buf.B = appendField(buf.B, "Content-Type", joint.ContentType)
		buf.B = appendField(buf.B, joint.AgeField, age)
		if r.server.isShort() {
			buf.B = appendField(buf.B, refusal.ShortageField, "1")
		}
	} else {
		buf.B = appendField(buf.B, "Content-Type", r.mode.ResponseType())
	}
	if r.mode == outer.Chunked {
		buf.B = appendField(buf.B, outer.IncrementalField, outer.Incremental)
		buf.B = appendField(buf.B, bufferingField, noBuffering)
	}
	r.emit(buf, p, last)
}

func appendField(head []byte, name, value string) []byte {
	head = append(head, name...)
	head = append(head, ": "...)
	head = append(head, value...)
	return append(head, "\r\n"...)
}

// emit writes p as the next part of the body. Before the first part, buf holds
// the head, less the fields that frame the body.
func (r *reply) emit(buf *link.Buffer, p []byte, last bool) {
	whole := !r.started && last
	if !r.started {
		r.started = true
		r.stopHeartbeat()
		for name, values := range r.cors {
			buf.B = appendField(buf.B, name, values[0])
		}
		if r.closing {
			buf.B = appendField(buf.B, "Connection", "close")
		}
		if whole {
			buf.B = appendField(buf.B, "Content-Length", strconv.Itoa(len(p)))
		} else if !r.unchunked {
			buf.B = appendField(buf.B, "Transfer-Encoding", "chunked")
		}
		buf.B = append(buf.B, "\r\n"...)
	}
	switch {
	case r.headOnly:
	case whole:
		buf.B = append(buf.B, p...)
	default:
		buf.B = r.appendPart(buf.B, p, last)
	}
	r.write(buf.B)
	if last {
		r.end()
	}
}

// appendPart frames a part of a body of unknown length.
func (r *reply) appendPart(out, p []byte, last bool) []byte {
	if r.unchunked {
		return append(out, p...)
	}
	if len(p) > 0 {
		out = append(strconv.AppendInt(out, int64(len(p)), 16), "\r\n"...)
		out = append(append(out, p...), "\r\n"...)
	}
	if last {
		out = append(out, "0\r\n\r\n"...)
	}
	return out
}

// write needs r.mu.
func (r *reply) write(p []byte) { r.behind = r.channel.send(p) }

func (r *reply) end() {
	r.stopHeartbeat()
	r.ended.Store(true)
	r.to = nil
	r.later = nil
	r.End()
	if r.waiting != nil {
		close(r.waiting)
	}
	r.channel.replied(r)
}

// Reset refuses the request, or once the answer has begun cuts it short.
func (r *reply) Reset(_ *link.Batch, cause *problem.Error) {
	r.mu.Lock()
	defer r.mu.Unlock()
	switch {
	case r.ended.Load():
	case r.started:
		r.catchUp()
		r.end()
		r.channel.close()
	default:
		w := newResponseWriter(r)
		if cause.Code == problem.Overloaded {
			w.Header().Set("Retry-After", "1")
		}
		hop.Refuse(w, cause)
		w.emit(true)
	}
}

func (r *reply) drained() {
	r.mu.Lock()
	to, was := r.to, r.congested
	r.congested = false
	r.mu.Unlock()
	if was && to != nil {
		to.Drained(nil)
	}
}

// abandon ends a reply whose phone has gone.
func (r *reply) abandon() {
	r.mu.Lock()
	to := r.to
	if !r.ended.Load() {
		r.end()
	}
	r.mu.Unlock()
	if to != nil {
		to.Closed(nil, hop.ErrGone)
	}
}

// await returns once r has ended, or its channel has failed.
func (r *reply) await(failed func() bool) {
	r.mu.Lock()
	if r.ended.Load() {
		r.mu.Unlock()
		return
	}
	waiting := make(chan struct{})
	r.waiting = waiting
	r.mu.Unlock()
	for {
		select {
		case <-waiting:
			return
		case <-time.After(time.Second):
			// Nothing reads meanwhile, so only this finds a connection that has failed.
			if failed() {
				r.abandon()
			}
		}
	}
}

// serve lets a handler write the reply, and reports whether it returned. As in net/http, one that panics
// ends only its own channel.
func (r *reply) serve(h http.Handler, req *http.Request) (returned bool) {
	defer func() {
		if recover() != nil {
			r.channel.abort()
		}
	}()
	w := newResponseWriter(r)
	h.ServeHTTP(w, req)
	r.mu.Lock()
	defer r.mu.Unlock()
	w.emit(true)
	return true
}

// serveNow is serve for a loop. It writes a refusal, or a view that is in memory, and reports false for what may have to wait.
func (r *reply) serveNow(v verdict, req *http.Request) bool {
	w := newResponseWriter(r)
	r.server.tellShortage(w.Header())
	switch {
	case !v.other:
		v.answer.ServeHTTP(w, req)
	case req.Method != http.MethodGet || req.URL.Path != viewPath || !r.server.Views.ServeHeldView(w, req):
		return false
	}
	r.mu.Lock()
	defer r.mu.Unlock()
	w.emit(true)
	return true
}
