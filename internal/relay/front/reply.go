package front

import (
	"bytes"
	"crypto/tls"
	"net/http"
	"strconv"
	"sync"
	"sync/atomic"
	"time"

	"larchmere.example/blindlot/internal/server/hop"
	"larchmere.example/blindlot/internal/server/link"
	"larchmere.example/blindlot/internal/server/link/sock"
	"larchmere.example/blindlot/internal/wire/outer"
	"larchmere.example/blindlot/internal/wire/problem"
)

// maxBacklog is how much may wait for a phone, beyond what the kernel holds,
// before its stream is congested.
const maxBacklog = 32 << 10

// A reply is the link.Stream of one request. Any goroutine may write it.
//
// An answer's memory has left the processor's caches by its next chunk, and each pointer that is followed
// then costs about half a microsecond. So all that a middle chunk needs is here, and side by side.
type reply struct {
	mu        sync.Mutex
	tls       *tls.Conn // these three are the conn's
	sock      *sock.Conn
	writers   *writers
	later     *link.Buffer // chunks that were left to the writers, if any
	ended     atomic.Bool
	started   bool
	behind    bool // the last write left a backlog
	congested bool

	// The lock guards these too.
	to      link.Receiver
	pulse   *time.Timer   // until the reply begins
	waiting chan struct{} // made by await

	hop.Gate
	conn      *conn
	mode      outer.Mode
	closing   bool // no request may follow
	headOnly  bool // the method is HEAD
	unchunked bool // the version is 1.0, where only closing ends a body of unknown length
}

func newReply(c *conn) *reply {
	return &reply{conn: c, tls: c.tls, sock: c.sock, writers: &c.server.writers}
}

func (r *reply) setReceiver(to link.Receiver) {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.to = to
}

func (r *reply) Send(_ *link.Batch, p []byte, last bool) (congested bool) {
	r.mu.Lock()
	defer r.mu.Unlock()
	if r.ended.Load() {
		return false
	}
	if !r.putOff(p, last) {
		r.sendNow(p, last)
	}
	if !last && r.behind && !r.congested && r.sock.Backlog() > maxBacklog {
		r.congested, congested = true, true
	}
	return congested
}

func (r *reply) sendNow(p []byte, last bool) {
	buf := link.GetBuffer(0)
	defer buf.Free()
	if buf.B = r.takeLater(buf.B); !r.started {
		buf.B = append(append(buf.B, "HTTP/1.1 200 OK\r\nContent-Type: "...), r.mode.ResponseType()...)
		if buf.B = append(buf.B, "\r\n"...); r.mode == outer.Chunked {
			buf.B = append(buf.B, outer.IncrementalField+": "+outer.Incremental+"\r\n"...)
		}
	}
	r.emit(buf, p, last)
}

// emit writes p as the next part of the body. Before the first part, buf holds
// the head, less the fields that frame the body.
func (r *reply) emit(buf *link.Buffer, p []byte, last bool) {
	out, whole := buf.B, !r.started && last
	if !r.started {
		if r.stopPulse(); r.closing {
			out = append(out, "Connection: close\r\n"...)
		}
		if whole {
			out = append(strconv.AppendInt(append(out, "Content-Length: "...), int64(len(p)), 10), "\r\n"...)
		} else if !r.unchunked {
			out = append(out, "Transfer-Encoding: chunked\r\n"...)
		}
		out, r.started = append(out, "\r\n"...), true
	}
	switch {
	case r.headOnly:
	case whole || r.unchunked:
		out = append(out, p...)
	default:
		out = appendChunk(out, p, last)
	}
	buf.B = out
	r.write(out)
	if last {
		r.end()
	}
}

func appendChunk(out, p []byte, last bool) []byte {
	if len(p) > 0 {
		out = append(strconv.AppendInt(out, int64(len(p)), 16), "\r\n"...)
		out = append(append(out, p...), "\r\n"...)
	}
	if last {
		out = append(out, "0\r\n\r\n"...)
	}
	return out
}

// write needs r.mu, once another goroutine knows of r.
func (r *reply) write(p []byte) {
	if _, err := r.tls.Write(p); err != nil {
		r.sock.Abort() // the connection's goroutine then abandons r
	}
	r.behind = r.sock.Backlog() > 0
}

func (r *reply) end() {
	r.stopPulse()
	r.conn.rest()
	r.ended.Store(true)
	r.to, r.later = nil, nil
	r.End()
	if r.waiting != nil {
		close(r.waiting)
	}
	if r.closing && !r.conn.reading.Load() {
		r.conn.close()
	}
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
		r.sock.Close()
	default:
		w := newResponseWriter(r)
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

// await returns once r has ended.
func (r *reply) await() {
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
			if r.sock.SetReadDeadline(time.Time{}) != nil {
				r.abandon()
			}
		}
	}
}

// A responseWriter lets an http.Handler write a reply, on the connection's goroutine.
type responseWriter struct {
	reply  *reply
	header http.Header
	status int
	body   *link.Buffer // until the last emit
}

func newResponseWriter(r *reply) *responseWriter {
	return &responseWriter{reply: r, header: http.Header{}, body: link.GetBuffer(0)}
}

func (w *responseWriter) Header() http.Header { return w.header }

func (w *responseWriter) WriteHeader(status int) {
	if w.status == 0 {
		w.status = status
	}
}

func (w *responseWriter) Write(p []byte) (int, error) {
	w.WriteHeader(http.StatusOK)
	for rest := p; len(rest) > 0; {
		n := min(len(rest), maxBacklog)
		if w.body.B, rest = append(w.body.B, rest[:n]...), rest[n:]; len(w.body.B) < maxBacklog {
			continue
		}
		w.reply.mu.Lock()
		w.emit(false)
		w.reply.mu.Unlock()
		if !w.reply.conn.awaitRoom() {
			w.reply.sock.Abort()
			return 0, hop.ErrGone
		}
	}
	return len(p), nil
}

func (w *responseWriter) finish() {
	w.reply.mu.Lock()
	defer w.reply.mu.Unlock()
	w.emit(true)
}

var framing = map[string]bool{"Content-Length": true, "Transfer-Encoding": true, "Connection": true}

// emit needs the reply's lock.
func (w *responseWriter) emit(last bool) {
	buf := link.GetBuffer(0)
	defer buf.Free()
	if w.WriteHeader(http.StatusOK); !w.reply.started {
		head := bytes.NewBuffer(buf.B)
		head.WriteString("HTTP/1.1 " + strconv.Itoa(w.status) + " " + http.StatusText(w.status) + "\r\n")
		_ = w.header.WriteSubset(head, framing) // a bytes.Buffer takes everything
		buf.B = head.Bytes()
		if w.header["Date"] == nil {
			buf.B = append(time.Now().UTC().AppendFormat(append(buf.B, "Date: "...), http.TimeFormat), "\r\n"...)
		}
	}
	w.reply.emit(buf, w.body.B, last)
	if w.body.B = w.body.B[:0]; last {
		w.body.Free()
		w.body = nil
	}
}
