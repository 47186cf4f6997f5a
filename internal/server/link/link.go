package link

import (
	"context"
	"crypto/tls"
	"errors"
	"math"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"larchmere.example/blindlot/internal/server/link/sock"
	"larchmere.example/blindlot/internal/server/mtls"
	"larchmere.example/blindlot/internal/wire/problem"
)

// Protocol is the ALPN name of a link, and carries its version.
const Protocol = "blindlot-link/1"

// The causes that a link itself gives to Receiver.Closed.
var (
	// ErrLost ends the streams of a link that has failed.
	ErrLost = problem.New(problem.Unavailable, "the link to the next server was lost")
	// ErrUnread stands in for ErrLost if nothing at all was heard from the peer
	// since the stream was opened, so that it probably never saw the stream.
	ErrUnread = problem.New(problem.Unavailable, "the next server is silent")

	errOverrun = problem.New(problem.Malformed, "the stream overran its window")
)

// Options say what to do with what the peer sends. Their functions run on the
// link's reading goroutine and must not block.
type Options struct {
	// Accept returns the Receiver of a stream that the peer has opened. Only the
	// side that was dialled has one.
	Accept func(Stream) Receiver
	// Notice takes a message that belongs to no stream. p is valid until it returns.
	Notice func(b *Batch, p []byte)
	// Frame, if set, takes the frames of types that the link does not know, with b.Paced as the sender set it.
	// p is valid until it returns. An error closes the link.
	Frame func(b *Batch, kind byte, stream uint32, p []byte) error
	// Watcher, if set, probes the peer.
	Watcher *Watcher
	// Echo, if set, takes the round trips of pings, the Watcher's included.
	Echo func(time.Duration)
	// Sparse says that the link is one of thousands that are mostly idle. Its kernel then waits the usual 200 ms before it sends
	// a packet again, since it learns of a queue too late, and each link would add its copies to it (journal/sittings.md).
	Sparse bool
	// Queued, if set, reports whether this peer's answers have lately waited in a queue. The Watcher then spends few packets on it.
	// It leaves the link out of roll calls, and closes it later if it has no stream. While other peers are heard, it also
	// neither repeats a late probe nor checks the route.
	Queued func() bool
	// Silence, if set, is called by the Watcher once it has found the link silent, and once it has heard the peer again.
	Silence func()
}

// A Link is one connection. Nothing is received until Run is called.
type Link struct {
	conn *tls.Conn
	sock *sock.Conn
	opts Options
	// stopRecheck is nil unless the link was dialled.
	stopRecheck func()

	reads       atomic.Uint64 // how many times the peer has been heard
	heardAt     atomic.Int64  // the watcher's count of ticks when it last was
	heardBeside atomic.Bool   // since the watcher's last tick
	routeClear  atomic.Bool   // the check under way has found no queue on the route
	suspect     atomic.Bool
	discounted  atomic.Bool
	silentAt    atomic.Uint64 // reads+1 when its unread streams were last abandoned

	mu      sync.Mutex
	streams map[uint32]*stream // nil once the link has failed
	lastID  uint32
	askedAt uint64    // reads+1 when a stream was last opened
	resting bool      // the watcher does not look at the link until wake is called, or its idle probe is due
	out     *Buffer   // frames not yet written
	batch   *Batch    // the last batch that was told to flush out
	writing bool      // a goroutine is in flush, and will write out too
	ahead   int       // the sum over the streams
	waiting []*stream // those that are congested by the link's queue
	echo    echo
}

// Names returns the ALPN names of the links that are made with config, the preferred one first: its NextProtos, or Protocol if it has none.
func Names(config *tls.Config) []string {
	if len(config.NextProtos) > 0 {
		return config.NextProtos
	}
	return []string{Protocol}
}

// Name returns the ALPN name that the link's ends agreed on.
func (l *Link) Name() string { return l.conn.ConnectionState().NegotiatedProtocol }

// Dial connects to a server that accepts links. The link ends soon after that server is removed or replaced.
func Dial(ctx context.Context, addr string, config *tls.Config, opts Options) (*Link, error) {
	c, err := sock.Connect(ctx, addr)
	if err != nil {
		return nil, err
	}
	return Over(ctx, c, config, opts)
}

// Over is Dial for a caller that has the TCP connection. It closes that if it fails.
func Over(ctx context.Context, c *sock.Conn, config *tls.Config, opts Options) (*Link, error) {
	config = config.Clone()
	config.NextProtos = Names(config)
	config.DynamicRecordSizingDisabled = true
	conn, err := sock.Handshake(ctx, c, config)
	if err != nil {
		return nil, err
	}
	if !slices.Contains(config.NextProtos, conn.ConnectionState().NegotiatedProtocol) {
		conn.Close()
		return nil, errors.New("link: the server does not speak " + config.NextProtos[0])
	}
	l := New(conn, opts)
	l.stopRecheck = mtls.Recheck(ctx, conn, config)
	return l, nil
}

// ServerConfig returns config, made to accept links beside the other protocols.
func ServerConfig(config *tls.Config, others ...string) *tls.Config {
	config = config.Clone()
	config.NextProtos = slices.Concat(Names(config), others)
	config.DynamicRecordSizingDisabled = true
	return config
}

// New makes a link of a connection from package sock.
func New(conn *tls.Conn, opts Options) *Link {
	l := &Link{conn: conn, sock: sock.Under(conn), opts: opts, streams: map[uint32]*stream{}}
	if !opts.Sparse {
		l.sock.Nearby()
	}
	l.sock.Detach(l.wakeWaiting)
	return l
}

// Run receives until the link fails or is closed, then ends its streams.
func (l *Link) Run() error {
	if l.stopRecheck != nil {
		defer l.stopRecheck()
	}
	if w := l.opts.Watcher; w != nil {
		w.add(l)
		defer w.remove(l)
	}
	var b Batch
	l.sock.BeforeRead = b.EndTurn
	err := l.sock.SetReadDeadline(time.Time{})
	if err == nil {
		err = l.receive(&b)
	}
	l.sock.Abort()
	l.suspect.Store(true)
	l.silentAt.Store(math.MaxUint64)

	l.mu.Lock()
	streams := l.streams
	l.streams = nil
	for _, s := range streams {
		s.ended = true
	}
	l.mu.Unlock()
	for _, s := range streams {
		if s.unread() {
			s.receiver.Closed(&b, ErrUnread)
		} else {
			s.receiver.Closed(&b, ErrLost)
		}
	}
	b.Flush()
	return err
}

// Close writes what was sent, and closes the link.
func (l *Link) Close() {
	l.flush()
	for l.flushing() {
		time.Sleep(time.Millisecond)
	}
	l.sock.Close()
}

// Abort closes the link now.
func (l *Link) Abort() { l.sock.Abort() }

// Suspect reports whether the link has failed, or its peer is late with the
// answer to a probe.
func (l *Link) Suspect() bool { return l.suspect.Load() }

// Silent reports whether the link has failed, or its peer is so late that a new
// stream would be abandoned at once.
func (l *Link) Silent() bool { return l.silentAt.Load() > l.reads.Load() }

// Backlog returns how many bytes wait for the peer, beyond what the kernel holds.
func (l *Link) Backlog() int { return l.sock.Backlog() }

// Notify sends a message of at most MaxFrame bytes to the peer's Options.Notice.
func (l *Link) Notify(b *Batch, p []byte) {
	l.mu.Lock()
	l.put(frameNotice, 0, p)
	l.release(b)
}

// Open starts a stream, which the peer learns of with the first Send. It
// returns nil if the link has failed.
func (l *Link) Open(r Receiver) Stream {
	l.mu.Lock()
	defer l.mu.Unlock()
	if l.streams == nil {
		return nil
	}
	for l.lastID++; l.lastID == 0 || l.streams[l.lastID] != nil; {
		l.lastID++
	}
	l.askedAt = l.reads.Load() + 1
	l.wake()
	s := &stream{link: l, id: l.lastID, receiver: r, opener: true, unannounced: true, openedAt: l.askedAt}
	l.streams[s.id] = s
	return s
}
