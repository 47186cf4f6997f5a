package lean

import (
	"bytes"
	"context"
	"encoding/binary"
	"errors"
	"math/rand/v2"
	"net/http"
	"net/http/httptest"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	drilllink "larchmere.example/blindlot/drill/link"
	"larchmere.example/blindlot/internal/base/sleep"
	"larchmere.example/blindlot/internal/server/hop"
	"larchmere.example/blindlot/internal/server/link"
	"larchmere.example/blindlot/internal/server/mtls"
	"larchmere.example/blindlot/internal/server/respond"
	"larchmere.example/blindlot/internal/server/serve"
	"larchmere.example/blindlot/internal/verify/view"
	"larchmere.example/blindlot/internal/wire/joint"
	"larchmere.example/blindlot/internal/wire/ohttp"
	"larchmere.example/blindlot/internal/wire/outer"
	"larchmere.example/blindlot/internal/wire/problem"
	"larchmere.example/blindlot/internal/wire/timing"
)

// A Shortcut takes the place of the phones' links and of the relays. It puts each sealed request straight on a relay's link to a gateway,
// and serves views from memory. So a run can load everything behind the relays at a rate for which it has no relays.
// It admits every request, vouches for no view, and passes nothing on to a second gateway. The phone does that itself.
type Shortcut struct {
	// From and To are the stretch, from 0 to 1, of the gateways that it uses while they are fit, so that its streams share few links.
	From, To float64
	// View returns a whole view that is no older than a relay's.
	View func() []byte

	loop     *drilllink.Loop
	gateways []atomic.Pointer[lane]
	batch    link.Batch
	flushing bool // the batch's flush has been posted

	mu   sync.Mutex
	news []news // that the loop has yet to take
}

// A lane is the link to one gateway.
type lane struct {
	*link.Link
	fit atomic.Bool
}

// A news is one call of a stream's Receiver.
type news struct {
	to    *shortStream
	data  []byte
	last  bool
	cause *problem.Error
}

var (
	errNoGateway = problem.New(problem.Unavailable, "the shortcut reaches no gateway that is fit")
	errCut       = errors.New("the gateway cut the answer short")

	// The generator's own delays must not pass for a gateway's silence.
	shortcutPatience = link.Patience{
		Tick: 100 * time.Millisecond, Asked: 500 * time.Millisecond, Open: time.Second, Idle: 5 * time.Second,
		Suspect: time.Second, Abandon: 2 * time.Second, Dead: 4 * time.Second,
	}
)

// Connect keeps a link to each gateway, as the relay with that identity, until ctx ends.
func (s *Shortcut) Connect(ctx context.Context, loop *drilllink.Loop, relay *mtls.Identity, gateways []serve.Endpoint) {
	s.loop, s.gateways = loop, make([]atomic.Pointer[lane], len(gateways))
	watcher := link.Watch(ctx, shortcutPatience)
	for i, g := range gateways {
		go func() {
			for ok := true; ok; ok = sleep.For(ctx, 250*time.Millisecond) == nil {
				l := new(lane)
				notice := func(_ *link.Batch, p []byte) { l.fit.Store(len(p) > 0 && hop.Fitness(p[0]) != hop.Unfit) }
				dialing, cancel := context.WithTimeout(ctx, 2*time.Second)
				var err error
				l.Link, err = link.Dial(dialing, g.Address(), relay.ClientConfig(mtls.Peer{Role: mtls.Gateway, Name: g.Name}), link.Options{Notice: notice, Watcher: watcher})
				if cancel(); err == nil {
					s.gateways[i].Store(l)
					stop := context.AfterFunc(ctx, l.Abort)
					_ = l.Run() // It is dialled again.
					stop()
				}
			}
		}()
	}
}

// pick returns a link of the shortcut's own stretch, or any other if that is not fit, or nil.
func (s *Shortcut) pick() *lane {
	n := len(s.gateways)
	at := int((s.From + rand.Float64()*(s.To-s.From)) * float64(n))
	for range n + 1 {
		if l := s.gateways[at%n].Load(); l != nil && l.fit.Load() && !l.Suspect() {
			return l
		}
		at = rand.N(n)
	}
	return nil
}

// A shortStream is the conn of one exchange, and the link.Receiver of its response.
type shortStream struct {
	connection
	*Shortcut
	x         *Exchange
	stream    link.Stream
	mode      ohttp.Mode
	heartbeat *drilllink.Timer
}

func (c *shortStream) carry(x *Exchange) {
	c.x, x.left = x, true
	if x.Body == nil {
		c.loop.Post(func() { c.respond(http.StatusOK, "Content-Type: "+view.ContentType+"\r\n", c.View(), true) })
		return
	}
	if l := c.pick(); l != nil {
		c.stream = l.Open(c)
	}
	if c.stream == nil {
		c.loop.Post(func() { c.refuse(errNoGateway) })
		return
	}
	if strings.Contains(x.Fields, ohttp.Chunked.RequestType()) {
		c.mode = ohttp.Chunked
	}
	c.stream.Send(c.later(), append([]byte{byte(c.mode)}, x.Body...), true)
	c.heartbeat = c.loop.NewTimer(func() {
		c.heartbeat.Reset(timing.RelayHeartbeat)
		x.heard()
	})
	c.heartbeat.Reset(0)
}

// later returns a batch that is flushed once the loop has done what is due now.
func (s *Shortcut) later() *link.Batch {
	if !s.flushing {
		s.flushing = true
		s.loop.Post(func() {
			s.flushing = false
			s.batch.Flush()
		})
	}
	return &s.batch
}

func (c *shortStream) release(_ *Exchange, whole bool) {
	if c.stream == nil {
		return
	}
	if c.heartbeat.Stop(); !whole {
		c.stream.Reset(c.later(), errNoGateway)
	}
}

func (*shortStream) close(error) {}

func (c *shortStream) Data(_ *link.Batch, p []byte, last bool) {
	c.post(news{to: c, data: bytes.Clone(p), last: last})
}

func (c *shortStream) Closed(_ *link.Batch, cause *problem.Error) { c.post(news{to: c, cause: cause}) }
func (*shortStream) Drained(*link.Batch)                          {}

func (s *Shortcut) post(n news) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.news = append(s.news, n); len(s.news) == 1 {
		s.loop.Post(s.takeNews)
	}
}

func (s *Shortcut) takeNews() {
	s.mu.Lock()
	all := s.news
	s.news = make([]news, 0, len(all))
	s.mu.Unlock()
	for _, n := range all {
		switch c, x := n.to, n.to.x; {
		case x.over:
		case n.cause != nil && x.begun:
			x.fail(errCut)
		case n.cause != nil:
			c.refuse(n.cause)
		case x.begun:
			c.pass(n.data, n.last)
		case strings.Contains(x.Fields, joint.Field+": "):
			shown := c.View()
			body := append(append(binary.BigEndian.AppendUint32(nil, uint32(len(shown))), shown...), n.data...)
			c.respond(http.StatusOK, "Content-Type: "+joint.ContentType+"\r\n", body, n.last)
		default:
			c.respond(http.StatusOK, "Content-Type: "+c.mode.ResponseType()+"\r\n", n.data, n.last)
		}
	}
}

// refuse answers as a relay does whose gateway has reset the stream, or that has none.
func (c *shortStream) refuse(cause *problem.Error) {
	w := httptest.NewRecorder()
	if cause != link.ErrLost && cause != link.ErrUnread {
		w.Header().Set(outer.TokenField, outer.Unspent)
	}
	respond.Problem(w, cause)
	var fields strings.Builder
	_ = w.Header().Write(&fields) // A Builder does not fail.
	c.respond(w.Code, fields.String(), w.Body.Bytes(), true)
}

func (c *shortStream) respond(status int, fields string, body []byte, last bool) {
	if c.heartbeat != nil {
		c.heartbeat.Stop()
	}
	if x := c.x; !x.over {
		x.begun = true
		x.reader.Head(Head{Status: status, fields: []byte(fields)}, false)
		c.pass(body, last)
	}
}

func (c *shortStream) pass(body []byte, last bool) {
	switch x := c.x; {
	case x.over:
	case last:
		x.finish(body)
	default:
		x.reader.Body(body, false)
	}
}
