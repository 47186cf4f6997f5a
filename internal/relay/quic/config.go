package quic

import (
	"cmp"
	"context"
	"crypto/tls"
	"net/netip"
	"time"
)

// A Path is the two ends of a flow. Local is set only on a socket that has several addresses.
type Path struct {
	Local  netip.Addr
	Remote netip.AddrPort
}

// A Sender takes an endpoint's datagrams. It must not wait, and must copy what it keeps.
type Sender interface {
	Send(to Path, datagram []byte)
}

// Limits say what one end lets its peer do.
type Limits struct {
	// Window is how many bytes the peer may send beyond those consumed, on each stream and on all together.
	Window int
	// Streams and UniStreams are how many streams the peer may have open, in both directions and in one.
	Streams, UniStreams int
}

// Config is what both ends set. A field that is 0 gets the default in its comment.
type Config struct {
	Limits
	// IdleTimeout ends a connection on which nothing has come: 30 s.
	IdleTimeout time.Duration
	// HandshakeTimeout bounds a whole handshake: 10 s.
	HandshakeTimeout time.Duration
	// Silence ends a connection whose peer has owed an acknowledgement for so long, and for six round trips: no limit.
	Silence time.Duration
	// An acknowledgement waits for AckEvery packets or for AckDelay, unless a packet is missing: 10, and 10 ms.
	AckEvery int
	AckDelay time.Duration
	// AckSlack is how much later than that the peer is told to expect it: TimerSlack.
	AckSlack time.Duration
	// AckRanges is the most ranges that one holds: all that are remembered.
	AckRanges int
	// DatagramSize is the most that is sent at once: 1,232 bytes, which every IPv6 path carries.
	DatagramSize int
}

func (c Config) withDefaults() Config {
	c.IdleTimeout = cmp.Or(c.IdleTimeout, 30*time.Second)
	c.HandshakeTimeout = cmp.Or(c.HandshakeTimeout, 10*time.Second)
	c.AckEvery = cmp.Or(c.AckEvery, 10)
	c.AckDelay = cmp.Or(c.AckDelay, 10*time.Millisecond)
	c.AckSlack = cmp.Or(c.AckSlack, TimerSlack)
	c.AckRanges = cmp.Or(c.AckRanges, maxReceivedSpans)
	c.DatagramSize = min(max(cmp.Or(c.DatagramSize, 1232), minDatagram), MaxDatagram)
	return c
}

// ServerConfig sets up one server endpoint.
type ServerConfig struct {
	Config
	// TLS issues one ticket on each connection, good for early data. Its UnwrapSession must guard against replay,
	// and refuse a ticket that was issued under higher Limits. None of its hooks may wait.
	TLS *tls.Config
	// Admit judges a new connection before any key is derived, once for a first datagram and its copies. Nil accepts all.
	Admit func(Attempt) Verdict
	// Accept returns the handler of a connection that was admitted.
	Accept func(*Conn) ConnHandler

	// MaxConns is how many connections are held: 32,768. Past it a client is refused, unless it [Attempt.Outranks] the source that holds most.
	MaxConns int
	// MaxUnvalidated is how many handshakes may be under way before a new client must prove its address: 1,024.
	// Four times as many are a limit like MaxConns.
	MaxUnvalidated int
	// MaxBuffered bounds the bytes in all connections' buffers, beyond 4 KiB for each.
	// Past it, the one that holds most is closed: 256 MiB.
	MaxBuffered int

	// Secret makes stateless resets. A server that has the same after a restart can tell its old clients at once that
	// they are forgotten. No other server may have it. The default is random.
	Secret [32]byte
	// Shard tells this endpoint from others that share its address. See [IDMark].
	Shard uint8
}

// An Attempt is a client's first datagram.
type Attempt struct {
	Path Path
	held int // the places that its source has
	// Validated says that the client has come back from a Retry, so its address is its own.
	Validated bool
	// Size is that of the datagram.
	Size int
}

// An Action is what a server does with an Attempt.
type Action int

// Only Accept keeps any state or costs a key exchange.
const (
	Accept Action = iota
	Ignore
	// Retry makes the client prove its address. It accepts one that has.
	Retry
	Refuse
)

// A Verdict answers an Attempt.
type Verdict struct {
	Action Action
	// Code and Reason are those of a refusal, which anyone on the path can read or forge. The default is CONNECTION_REFUSED.
	Code   uint64
	Reason string
	// Cheap has a refusal sent once, however many copies of the first datagram come. That halves its cost.
	Cheap bool
}

// ClientConfig sets up one connection to a server.
type ClientConfig struct {
	Config
	// TLS has not been started.
	TLS TLS
	// Promised are the least limits that the server is known to have. Streams may use them before the server has
	// spoken, as early data if TLS has a ticket. Early data that the server refuses is sent again after the handshake.
	Promised Limits
}

// TLS is the part of [tls.QUICConn] that both ends use.
type TLS interface {
	SetTransportParameters([]byte)
	Start(context.Context) error
	HandleData(tls.QUICEncryptionLevel, []byte) error
	NextEvent() tls.QUICEvent
	Close() error
}

// A ConnHandler is told what happens to a connection.
type ConnHandler interface {
	// Ready says that the peer's hello has been read. What a server writes now leaves in its first flight.
	Ready()
	// Established says that the handshake is over. What came before may have been a replay.
	Established()
	// Accept returns the handler of a stream that the peer has opened.
	Accept(*Stream) StreamHandler
	// Closed is the last call, and follows the Aborted of each open stream.
	Closed(*CloseError)
}

// A StreamHandler is told what happens to a stream.
type StreamHandler interface {
	// Data gets the next bytes, which are valid until it returns. Fin says that they are the last.
	Data(p []byte, fin bool)
	// Drained follows a Write that reported a full buffer, once all has left.
	Drained()
	// Aborted says which halves the peer, or the connection's end, has cut short.
	Aborted(Half)
}

// A Half is a set of a stream's directions.
type Half uint8

// The directions of a stream.
const (
	Reading Half = 1 << iota
	Writing
)
