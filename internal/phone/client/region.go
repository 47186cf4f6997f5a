package client

import (
	"context"
	"sync"

	"larchmere.example/blindlot/internal/phone/call"
	"larchmere.example/blindlot/internal/phone/device"
	"larchmere.example/blindlot/internal/phone/wallet"
	"larchmere.example/blindlot/internal/verify/pool"
)

// refiller returns the one that keeps the device in a region's tokens.
func (c *Client) refiller(home pool.Tag) *wallet.Refiller {
	c.refillersMu.Lock()
	defer c.refillersMu.Unlock()
	if c.refillers[home] == nil {
		c.refillers[home] = wallet.NewRefiller(wallet.Config{
			Home:         home,
			Storage:      c.opts.Storage,
			AccountToken: c.opts.AccountToken,
			Exchange:     func(ctx context.Context, r wallet.Request) error { return c.askIssuers(ctx, home, r) },
			Manifest:     c.manifest,
			Now:          c.now,
		})
	}
	return c.refillers[home]
}

// nextRefiller returns that of the region in which a model's next new chat is likely to be drawn, and the state that says so.
func (c *Client) nextRefiller(ctx context.Context, model string) (_ *wallet.Refiller, state *device.State, err error) {
	var home pool.Tag
	err = c.change(ctx, nil, func(now call.Time, st *device.State) { home, state = c.device.Region(now, st, model).Home, st })
	return c.refiller(home), state, err
}

func (c *Client) closeRefillers() {
	var closing sync.WaitGroup
	defer closing.Wait()
	c.refillersMu.Lock()
	defer c.refillersMu.Unlock()
	for _, refiller := range c.refillers {
		closing.Go(refiller.Close)
	}
}

func (r *run) home() pool.Tag { return r.call.Region().Home }

func (r *run) probe(p call.Probe) {
	c := r.client
	r.client.inBackground(r.aside(p.Request, p.Limit, func(ctx context.Context, o *call.Offer) {
		toGateway := askDevice(c, func(now call.Time) *call.Request { return c.device.Probed(now, p, o) })
		if toGateway == nil {
			return
		}
		result := c.fetchAside(ctx, toGateway, func(context.Context, *call.Offer) {}).doAside(ctx)
		needsTokens, refiller := false, c.refiller(p.Region.Home)
		_ = c.change(ctx, nil, func(now call.Time, st *device.State) { needsTokens = c.device.Regain(now, st, p, toGateway, result) }) // or the next probe does it
		if needsTokens && refiller.Manifest() != nil {
			refiller.Asked(ctx, refiller.Need(ctx))
		}
	}))
}
