package api

import (
	"context"
	"errors"
	"math/rand/v2"
	"net/http"
	"sync"
	"sync/atomic"
	"time"

	"larchmere.example/blindlot/internal/base/config"
	"larchmere.example/blindlot/internal/base/sleep"
	"larchmere.example/blindlot/internal/server/mtls"
	"larchmere.example/blindlot/internal/server/serve"
	"larchmere.example/blindlot/internal/wire/problem"
)

const (
	// heartbeatPatience is how long the leader may take, beyond the time that it holds the reply.
	heartbeatPatience = 1500 * time.Millisecond
	// newsGap is the least time between two heartbeats that bring news.
	newsGap = 50 * time.Millisecond
	// A platform waits for a random part of a time that grows from firstRetry while it fails. That time
	// stops at slowRetry or at its interval, or at SlowestRetry if it does not know the fleet's size.
	firstRetry, slowRetry = 50 * time.Millisecond, 2 * time.Second
	// SlowestRetry is the longest that a platform waits between two tries to reach the leader.
	SlowestRetry = 20 * time.Second
)

// NewPlatformClient is NewClient for one of thousands of platforms.
func NewPlatformClient(logs []serve.Endpoint, id *mtls.Identity) *Client {
	c := NewClient(logs, id)
	c.http.Transport = &perReplica{id: id}
	c.platforms = id.HTTPClient(mtls.Platform)
	return c
}

// HTTP returns the client that c calls the log's replicas with.
func (c *Client) HTTP() *http.Client { return c.http }

// Beat sends a platform's heartbeats until ctx ends, and passes each reply to obey. The leader holds
// a reply until the orders change, so they arrive at once although heartbeats are rare. A value on
// news sends the next heartbeat early.
func (c *Client) Beat(ctx context.Context, health func() Heartbeat, news <-chan struct{}, obey func(Orders)) {
	var standby sync.WaitGroup
	defer standby.Wait()
	var answered atomic.Bool
	standby.Go(func() { c.keepStandby(ctx, &answered) })
	var last Orders
	var refusals int
	for spread, limit, urgent := firstRetry, SlowestRetry, true; ctx.Err() == nil; {
		beat, sent, asked := health(), time.Now(), c.leader.Load()
		if !urgent {
			beat.Known, beat.Wait = last.Tag, last.Interval
		}
		orders, interrupted, err := c.heartbeat(ctx, beat, news, max(time.Duration(beat.Wait), spread)+heartbeatPatience)
		answered.Store(err == nil)
		urgent = interrupted || err != nil
		switch {
		case interrupted:
			_ = sleep.For(ctx, newsGap-time.Since(sent))
		case errors.Is(err, problem.NotLeader) && refusals < len(c.logs)-2:
			refusals++ // the leader is one of the others
		case err != nil:
			refusals = 0
			if errors.Is(err, context.DeadlineExceeded) && last.Run != nil {
				// A connection that was cut off would be slow to recover.
				c.http.Transport.(*perReplica).to(c.known.all()[asked].Address()).CloseIdleConnections()
			}
			// A whole fleet loses its leader at once, and must not all call the next one together.
			_ = sleep.For(ctx, rand.N(spread))
			spread = min(spread+spread/2, limit)
		default:
			refusals, limit = 0, max(slowRetry, time.Duration(orders.Interval))
			last, spread = orders, max((time.Duration(orders.Interval)-LeastInterval)/4, firstRetry)
			obey(orders)
		}
	}
}

// heartbeat asks one replica, and moves on to the next if that fails. News interrupts only a reply that is being held.
func (c *Client) heartbeat(ctx context.Context, beat Heartbeat, news <-chan struct{}, patience time.Duration) (orders Orders, interrupted bool, err error) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	if beat.Wait == config.Duration(0) {
		news = nil
	}
	done := make(chan struct{})
	go func() {
		defer close(done)
		orders, err = callNext[Orders](ctx, c, "heartbeat", beat, patience)
	}()
	select {
	case <-news:
		cancel()
		<-done
		return Orders{}, true, nil
	case <-done:
		return orders, false, err
	}
}
