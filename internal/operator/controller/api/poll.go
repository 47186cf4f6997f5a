package api

import (
	"context"
	"errors"
	"math/rand/v2"
	"time"

	"larchmere.example/blindlot/internal/base/config"
	"larchmere.example/blindlot/internal/base/sleep"
	"larchmere.example/blindlot/internal/server/session"
)

// poll is tell for a replica of release 3c689641. That takes heartbeats only while it leads,
// and holds its reply to each until the orders change.
func (b *beater) poll(ctx context.Context, replica int, conn session.Conn) (answered bool) {
	var last Orders
	for conn.Err() == nil && ctx.Err() == nil {
		p := b.pulse.Load()
		if led := b.led.Load(); led == nil || led.by == replica || time.Since(led.at) > p.interval+heartbeatPatience {
			orders, err := b.ask(ctx, replica, p, last)
			switch last = orders; {
			case err == nil:
				answered = true
				b.pass(ctx, replica, orders)
				continue
			case errors.Is(err, context.Canceled):
				continue
			case errors.Is(err, context.DeadlineExceeded):
				conn.Close() // a connection that was cut off would be slow to recover
			}
			b.noteNotLeading(replica)
		}
		last = Orders{} // so that the next reply is not held
		_ = sleep.For(ctx, rand.N(p.interval))
	}
	return answered
}

// ask sends one heartbeat. It has the reply held if there are earlier orders, and then gives up as soon as there is news.
func (b *beater) ask(ctx context.Context, replica int, p *pulse, last Orders) (Orders, error) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	beat := p.Heartbeat
	if beat.Known, beat.Wait = last.Tag, last.Interval; beat.Wait != config.Duration(0) {
		go func() {
			select {
			case <-p.overtaken:
				cancel()
			case <-ctx.Done():
			}
		}()
	}
	return callAt[Orders](ctx, b.Client, b.known.all()[replica], "heartbeat", beat, p.interval+heartbeatPatience)
}
