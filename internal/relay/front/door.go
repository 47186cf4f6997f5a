package front

import (
	"context"
	"errors"
	"hash/maphash"
	"net"
	"sync/atomic"
	"time"

	"github.com/quic-go/quic-go"
)

const (
	// maxSessions bounds the memory of QUIC connections, as the limit on descriptors does for TCP.
	maxSessions = 1 << 16
	// refusalTime is how long a refusal stands for the socket that got it.
	refusalTime = 2 * time.Second
)

var errTurnedAway = errors.New("the relay is overloaded")

// A door admits QUIC connections.
//
// quic-go asks about every datagram of a first flight until one is admitted. A phone gives up at the first refusal,
// so the rest must be refused too, or the relay would spend its few handshakes on phones that have gone.
type door struct {
	server *Server
	open   atomic.Int64 // connections, including those still in their handshakes
	// refused holds recent refusals by a hash of the address. Only quic-go's one accepting goroutine uses it.
	refused [4096]struct {
		hash uint64
		at   time.Time
	}
}

var addressSeed = maphash.MakeSeed()

// admit is a quic.Transport's ConnContext.
func (d *door) admit(ctx context.Context, client *quic.ClientInfo) (context.Context, error) {
	hash := maphash.Comparable(addressSeed, client.RemoteAddr.(*net.UDPAddr).AddrPort())
	last := &d.refused[hash%uint64(len(d.refused))]
	if last.hash == hash && time.Since(last.at) < refusalTime {
		return nil, errTurnedAway
	}
	paid, ok := d.server.Gate.Connection()
	if !ok || d.open.Load() >= maxSessions {
		last.hash = hash
		last.at = time.Now()
		return nil, errTurnedAway
	}
	d.open.Add(1)
	context.AfterFunc(ctx, func() { d.open.Add(-1) })
	n := &session{server: d.server, rationed: paid}
	n.phone.paid.Store(paid)
	return context.WithValue(ctx, sessionKey{}, n), nil
}
