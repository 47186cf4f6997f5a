package transport

import (
	"cmp"
	"context"
	"errors"
	"net"
	"net/http"
	"time"

	"larchmere.example/blindlot/internal/wire/refusal"
)

const (
	// minGrace is the least that QUIC's first reply may lag TCP's, which a kernel sends with no work. A relay that lags more
	// knows that, and holds TLS hellos until their phones have had time to hear over QUIC and leave.
	minGrace = 25 * time.Millisecond
	// A handshake that has begun gets lossGraces more, to make up for a lost packet.
	lossGraces = 6
	// Where UDP has worked, silence more likely means a busy relay, to which a second connection would only add work.
	// The same holds for an early copy, unless UDP has failed. TCP is then dialled after headStart, or as soon as QUIC fails.
	headStart = refusal.EarlyFor
)

// These say what became of the last QUIC handshake on the present network.
const (
	udpUntried int32 = iota
	udpWorks
	udpFails
)

var errQUICSilent = errors.New("the server did not answer over QUIC")

// overQUIC sends r over a QUIC connection. Until that has been seen to work, a TCP connection stands by to take over.
func (t *Transport) overQUIC(route route, to target, r *request) (*http.Response, error) {
	c, q := route.conn, route.conn.quic
	if q.isConfirmed() {
		return t.upload(c, to, r)
	}
	ctx, cancel := context.WithTimeout(r.ctx, connectTime)
	defer cancel()
	standby := make(chan standbyResult, 1)
	go func() { standby <- t.standBy(ctx, c, to, r) }()

	send := func(r *request) (*http.Response, error) { return t.upload(c, to, r) }
	if q.pushed && !route.kept {
		send = c.awaitPush
	}
	resp, err := send(r)
	if err == nil {
		q.confirm() // a response cannot come before the handshake is over
	}
	if q.isConfirmed() || r.ctx.Err() != nil && err != nil {
		cancel()
		if result := <-standby; result.conn != nil {
			result.conn.leave()
		}
		if !q.isConfirmed() {
			c.retire() // no later request should wait for it
		}
		return resp, err
	}
	if err == nil {
		_ = resp.Body.Close() // TCP was ready a moment sooner
	}
	refused := refusalIn(err)
	if refused != nil {
		t.udp.Store(udpWorks)
		cancel()
	}
	result := <-standby
	if result.conn == nil {
		return nil, cmp.Or(refused, result.err, err, errQUICSilent)
	}
	if r.left.Load() {
		return nil, result.conn.standIn(errQUICSilent)
	}
	return result.conn.overTCP(r)
}

// standIn leaves a TCP connection idle for the next copy of a request that has left over QUIC, and returns that request's error.
func (c *Conn) standIn(cause error) error {
	c.leave()
	return Replaced{cause, true}
}

// A standbyResult holds a TCP connection with the caller as its user, or the reason for none, which is nil if none was needed.
type standbyResult struct {
	conn *Conn
	err  error
}

// standBy dials TCP beside a new QUIC connection. Only if that is silent for half a round trip longer than TCP does it
// make the TLS handshake, so that a relay which is reached by QUIC never wakes for it. Where UDP has failed it does not wait.
// It stops the QUIC connection if TCP is ready first, or has failed with no sign of life from either.
func (t *Transport) standBy(ctx context.Context, rival *Conn, to target, r *request) standbyResult {
	q := rival.quic
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	go func() {
		select {
		case <-q.confirmed:
			cancel()
			r.heartbeat()
		case <-ctx.Done():
		}
	}()
	udp := t.udp.Load()
	if (udp == udpWorks || udp == udpUntried && to.priority == refusal.Early || t.hasIdleTCP(to.addr)) && !q.needsStandby(ctx, headStart, 0) {
		return standbyResult{}
	}
	if c := t.takeIdleTCP(to.addr); c != nil {
		q.giveUp()
		return standbyResult{conn: c}
	}
	if refusalIn(context.Cause(q.life)) != nil {
		return standbyResult{} // TCP would only cost the relay more
	}
	began := time.Now()
	socket, err := t.config.Dial(ctx, "tcp", to.addr)
	grace := max(time.Since(began)/2, minGrace)
	more := lossGraces * grace
	if udp == udpFails && err == nil {
		grace = 0
	}
	if !q.needsStandby(ctx, grace, more) || refusalIn(context.Cause(q.life)) != nil {
		if err == nil {
			reset(socket)
		}
		return standbyResult{}
	}
	if err != nil {
		q.giveUp()
		return standbyResult{err: err}
	}
	c := t.addBeside(q, to)
	if err := t.openTCP(ctx, c, to, socket, r.dialed); err != nil {
		if ctx.Err() == nil && !isDone(q.heard) {
			q.giveUp()
		}
		return standbyResult{err: err}
	}
	if q.giveUp() {
		t.udp.Store(udpFails)
		r.heartbeat()
	}
	return standbyResult{conn: c}
}

// addBeside returns a TCP connection that has yet to be opened, for a request that began on q.
func (t *Transport) addBeside(q *quicConn, to target) *Conn {
	t.mu.Lock()
	defer t.mu.Unlock()
	c := t.add(to.addr, new(tcpConn), nil)
	if q.network != t.network {
		c.owner.Store(nil) // its ticket would link the new network to a request that the old one saw
	}
	return c
}

// needsStandby waits until the connection has failed, or has had its grace, and more if the server has been heard.
// It reports false if ctx ends first.
func (q *quicConn) needsStandby(ctx context.Context, grace, more time.Duration) bool {
	timer := time.NewTimer(grace)
	defer timer.Stop()
	for extended := false; ; extended = true {
		select {
		case <-ctx.Done():
			return false
		case <-q.life.Done():
			return true
		case <-timer.C:
			if extended || !isDone(q.heard) {
				return true
			}
			timer.Reset(more)
		}
	}
}

// reset closes a socket that has sent nothing, in the way that its server's kernel handles alone.
func reset(socket net.Conn) {
	if tcp, ok := socket.(interface{ SetLinger(int) error }); ok {
		_ = tcp.SetLinger(0) // if this fails, the server merely sees the connection end
	}
	_ = socket.Close()
}
