package hop

import (
	"errors"
	"io"
	"mime"
	"net/http"
	"sync"
	"sync/atomic"
	"time"

	"larchmere.example/blindlot/internal/server/link"
	"larchmere.example/blindlot/internal/server/respond"
	"larchmere.example/blindlot/internal/wire/outer"
	"larchmere.example/blindlot/internal/wire/problem"
)

// MaxRequest bounds an encapsulated request: the largest question, and room for each layer's framing.
const MaxRequest = outer.MaxQuestion + 1<<20

// StallTime is how long a phone may send or read nothing, with more to come,
// before its request is dropped.
const StallTime = 10 * time.Second

// After uploadGrace an upload must have averaged minUploadRate bytes a second, a
// fraction of the slowest mobile link. A byte now and then would otherwise hold a
// connection, and a node's memory, for ever.
const (
	uploadGrace   = 30 * time.Second
	minUploadRate = 2 << 10
)

// UploadPatience returns how long to wait for more of an upload that has brought so many bytes in the given time.
func UploadPatience(bytes int64, took time.Duration) time.Duration {
	return min(StallTime, uploadGrace+time.Duration(bytes/minUploadRate)*time.Second-took)
}

// DiscardTime is how long the rest of a refused upload is read. Closing with
// unread data would reset the connection, and the refusal with it.
const DiscardTime = 2 * time.Second

// The causes that more than one role gives.
var (
	ErrTooLarge = problem.New(problem.TooLarge, "a question may have at most %d MiB", outer.MaxQuestion>>20)
	ErrCutShort = problem.New(problem.Malformed, "the request was cut short")
	// ErrGone ends a request whose phone has gone, or has stopped reading.
	ErrGone = problem.New(problem.Unavailable, "the phone has gone")
	// ErrGatewayLost ends a request that a gateway may have acted on.
	ErrGatewayLost = problem.New(problem.Unavailable, "the relay lost the gateway")

	errMediaType = problem.New(problem.Malformed, "the content type must be %s or %s", outer.Plain.RequestType(), outer.Chunked.RequestType())
)

// An Acceptor takes an encapsulated request that came over HTTP, as
// link.Options.Accept takes one that came over a link. size is that of the body,
// or -1 if it is not known.
type Acceptor func(caller link.Stream, mode outer.Mode, size int64) link.Receiver

// RequestMode checks what can be told of an encapsulated request from its head.
func RequestMode(r *http.Request) (outer.Mode, *problem.Error) {
	if r.ContentLength > MaxRequest {
		return 0, ErrTooLarge
	}
	mediaType := r.Header.Get("Content-Type")
	mode, ok := outer.ModeOf(mediaType)
	if !ok {
		mediaType, _, _ = mime.ParseMediaType(mediaType) // what does not parse is refused below
		if mode, ok = outer.ModeOf(mediaType); !ok {
			return 0, errMediaType
		}
	}
	return mode, nil
}

// Refuse sends cause in the clear. Whatever goes wrong once a spend has been
// tried is sealed instead, unless the request itself breaks off.
func Refuse(w http.ResponseWriter, cause *problem.Error) {
	if cause != ErrGatewayLost && cause != ErrCutShort {
		w.Header().Set(outer.TokenField, outer.Unspent)
	}
	respond.Problem(w, cause)
}

// An Upload passes the body of a request to a Receiver.
type Upload struct {
	Body io.Reader
	To   link.Receiver
	// SetDeadline bounds the reads of Body that follow.
	SetDeadline func(time.Time) error

	total           int64
	began, extended time.Time
	whole           atomic.Bool // the body has been read to its end
}

// Next passes on what one read gives. If the sender breaks off, stalls, trickles or
// sends too much, it closes the Receiver and fails with ErrCutShort.
func (u *Upload) Next(b *link.Batch) (last bool, failure *problem.Error) {
	buf := link.GetBuffer(link.MaxFrame)
	defer buf.Free()
	var err error
	if now := time.Now(); now.Sub(u.extended) > time.Second {
		if u.began.IsZero() {
			u.began = now
		}
		u.extended, err = now, u.SetDeadline(now.Add(UploadPatience(u.total, now.Sub(u.began))))
	}
	n := 0
	if err == nil {
		n, err = u.Body.Read(buf.B[:link.MaxFrame])
	}
	last = errors.Is(err, io.EOF)
	if u.total += int64(n); u.total > MaxRequest || (err != nil && !last) {
		u.To.Closed(b, ErrGone)
		return false, ErrCutShort
	}
	u.whole.Store(last)
	u.To.Data(b, buf.B[:n], last)
	return last, nil
}

// A Gate implements the Hold and Release of a link.Stream whose source is read
// by a goroutine. The zero Gate is open.
type Gate struct {
	mu     sync.Mutex
	holds  int
	ended  bool
	opened chan struct{} // made by Wait
}

// Hold implements link.Stream.
func (g *Gate) Hold() { g.change(1, false) }

// Release implements link.Stream.
func (g *Gate) Release(*link.Batch) { g.change(-1, false) }

// End opens the gate for good.
func (g *Gate) End() { g.change(0, true) }

func (g *Gate) change(holds int, end bool) {
	g.mu.Lock()
	defer g.mu.Unlock()
	g.holds, g.ended = g.holds+holds, g.ended || end
	if g.opened != nil && (g.holds <= 0 || g.ended) {
		close(g.opened)
		g.opened = nil
	}
}

// Wait returns once the gate is open, and reports whether the stream goes on.
// It flushes b before it blocks. It is for one goroutine.
func (g *Gate) Wait(b *link.Batch) bool {
	g.mu.Lock()
	defer g.mu.Unlock()
	if g.holds > 0 && !g.ended {
		opened := make(chan struct{})
		g.opened = opened
		g.mu.Unlock()
		b.Flush()
		<-opened
		g.mu.Lock()
	}
	return !g.ended
}
