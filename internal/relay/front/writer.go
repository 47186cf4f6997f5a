package front

import (
	"bytes"
	"net/http"
	"strconv"
	"time"

	"larchmere.example/blindlot/internal/server/hop"
	"larchmere.example/blindlot/internal/server/link"
)

// A responseWriter lets an http.Handler write a reply, on the goroutine that read its request.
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
		w.body.B = append(w.body.B, rest[:n]...)
		rest = rest[n:]
		if len(w.body.B) < maxBacklog {
			continue
		}
		w.reply.mu.Lock()
		w.emit(false)
		w.reply.mu.Unlock()
		if w.reply.ended.Load() || !awaitRoom(w.reply.channel) {
			w.reply.channel.abort()
			return 0, hop.ErrGone
		}
	}
	return len(p), nil
}

var framing = map[string]bool{"Content-Length": true, "Transfer-Encoding": true, "Connection": true}

// emit needs the reply's lock.
func (w *responseWriter) emit(last bool) {
	if w.reply.ended.Load() {
		return // its phone has gone
	}
	buf := link.GetBuffer(0)
	defer buf.Free()
	w.WriteHeader(http.StatusOK)
	if !w.reply.started {
		head := bytes.NewBuffer(buf.B)
		head.WriteString("HTTP/1.1 " + strconv.Itoa(w.status) + " " + http.StatusText(w.status) + "\r\n")
		_ = w.header.WriteSubset(head, framing) // a bytes.Buffer takes everything
		buf.B = appendField(head.Bytes(), "Date", time.Now().UTC().Format(http.TimeFormat))
	}
	w.reply.emit(buf, w.body.B, last)
	w.body.B = w.body.B[:0]
	if last {
		w.body.Free()
		w.body = nil
	}
}
