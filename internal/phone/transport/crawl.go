package transport

import (
	"context"
	"errors"
	"net/http"
	"time"

	"github.com/quic-go/quic-go"
)

// Some networks let UDP through at a trickle and leave TCP alone. This file moves a large upload off such a network's QUIC.

const (
	// crawlSize is the size above which an upload is watched, once each crawlCheck.
	crawlSize  = 64 << 10
	crawlCheck = time.Second
	// A policer drops at least one packet in policedOneIn of a sender that is looking for its rate.
	policedOneIn = 20
)

var errCrawl = errors.New("the network throttles UDP")

// crawls reports whether an upload of size bytes is worth starting again over TCP, given the connection's counts
// at its start and now. That is so if over half of it is still to go, and packets are lost though no queue has built up.
// A link that is merely slow has a queue, and TCP would gain nothing there.
func crawls(size int64, start, now quic.ConnectionStats) bool {
	sent, lost := int64(now.BytesSent-start.BytesSent), int64(now.BytesLost)-int64(start.BytesLost)
	return sent-lost < size/2 && lost*policedOneIn > sent && now.SmoothedRTT < now.MinRTT*3/2+minGrace
}

// upload is c.request for a request of any size. If TCP takes over, QUIC goes on until that connection is ready.
func (t *Transport) upload(c *Conn, to target, r *request) (*http.Response, error) {
	if r.ContentLength <= crawlSize {
		return c.request(r.ctx, r)
	}
	watching, answered := context.WithCancel(r.ctx)
	overQUIC, leaveQUIC := context.WithCancel(r.ctx)
	spare := make(chan *Conn, 1)
	go func() {
		tcp := t.awaitCrawl(watching, c.quic, to, r.ContentLength)
		if tcp != nil {
			leaveQUIC()
		}
		spare <- tcp
	}()
	resp, err := c.request(overQUIC, r)
	answered()
	tcp := <-spare
	if tcp == nil {
		return resp, err
	}
	c.retire()
	if err == nil {
		_ = resp.Body.Close() // leaveQUIC has ended it
	}
	return nil, tcp.standIn(errCrawl)
}

// awaitCrawl returns a TCP connection with the caller as its user, once an upload over q crawls.
// It returns nil if ctx ends first, or TCP does not work.
func (t *Transport) awaitCrawl(ctx context.Context, q *quicConn, to target, size int64) *Conn {
	if q.await(ctx, q.confirmed) != nil {
		return nil
	}
	for start := q.conn.ConnectionStats(); !crawls(size, start, q.conn.ConnectionStats()); {
		select {
		case <-time.After(crawlCheck):
		case <-ctx.Done():
			return nil
		}
	}
	c := t.addBeside(q, to)
	if t.openTCP(ctx, c, to, nil, func() {}) != nil {
		return nil
	}
	return c
}
