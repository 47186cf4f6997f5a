package front

import (
	"io"
	"net/http"
	"time"

	"larchmere.example/blindlot/internal/server/hop"
)

// maxBacklog is how much may wait for a phone, beyond what its transport holds, before its stream is congested.
const maxBacklog = 32 << 10

// A channel carries replies in HTTP/1.1. It is a TCP connection, or a QUIC stream.
type channel interface {
	// send never blocks. What the transport will not take joins a backlog. It reports whether there is one.
	send(p []byte) (behind bool)
	backlog() int
	// close ends the channel once its backlog is written, and abort at once.
	close()
	abort()
	// replied is called when a reply has ended. Until then the channel calls its drained and abandon methods.
	replied(*reply)
	// afterFunc starts the timer of a reply's heartbeats.
	afterFunc(time.Duration, func()) Timer
}

// handle reads one request, and reports whether it was read whole and another may follow.
func (c *conn) handle() bool {
	arriving := c.server.arrivals.begin(c.abort)
	defer arriving.end()
	req, cause := c.readHead()
	r := &reply{server: c.server, channel: c, writers: &c.server.writers}
	r.closing = cause != nil || c.server.draining.Load()
	if cause == nil {
		r.fit(req)
		r.cors = c.server.Origins.Fields(req)
	}
	c.reply.Store(r)
	if cause != nil {
		r.Reset(nil, cause)
		c.discard(c.in)
		return false
	}
	if req.Body == http.NoBody {
		arriving.end()
	} else {
		req.Body = arrivingBody{req.Body, arriving}
	}
	v := c.server.screen(req, &c.from)
	if v.answer != nil {
		// A client that waits to be asked for its body will not send it, and its next request would be taken for that.
		if v.last || req.Header.Get("Expect") != "" {
			r.makeLast()
		}
		return r.serve(v.answer, req) && c.discard(req.Body) && !r.closing
	}
	return c.forward(r, req, v)
}

func (c *conn) forward(r *reply, req *http.Request, v verdict) bool {
	to := r.forward(r, req, v)
	// Waiting here takes no buffer, which a head alone has not earned.
	if req.Body != http.NoBody {
		if _, err := c.in.Peek(1); err != nil {
			r.Reset(nil, hop.ErrCutShort)
			return false
		}
	}
	upload := hop.Upload{Body: req.Body, To: to, SetDeadline: c.SetReadDeadline}
	for r.Wait(&c.batch) {
		last, failure := upload.Next(&c.batch)
		if failure != nil {
			r.Reset(nil, failure)
			c.discard(req.Body)
			return false
		}
		if last {
			return true
		}
	}
	return c.discard(req.Body) && !r.closing
}

// discard reports whether it reached the end of body.
func (c *conn) discard(body io.Reader) bool {
	if body == http.NoBody {
		return true
	}
	err := c.SetReadDeadline(time.Now().Add(hop.DiscardTime))
	if err == nil {
		_, err = io.Copy(io.Discard, body)
	}
	return err == nil
}

// awaitRoom reports whether the phone has caught up with what was written to it.
func awaitRoom(ch channel) bool {
	const poll = 5 * time.Millisecond
	for waited := time.Duration(0); ch.backlog() > maxBacklog; waited += poll {
		if waited > hop.StallTime {
			return false
		}
		time.Sleep(poll)
	}
	return true
}
