package client

import (
	"context"
	"net/url"
	"time"

	"larchmere.example/blindlot/internal/phone/call"
	"larchmere.example/blindlot/internal/phone/device"
	"larchmere.example/blindlot/internal/phone/question"
	"larchmere.example/blindlot/internal/phone/wallet"
	"larchmere.example/blindlot/internal/verify/manifest"
	"larchmere.example/blindlot/internal/verify/pool"
	"larchmere.example/blindlot/internal/verify/view"
)

// A taken token is out of the wallet.
type taken struct {
	device.Token
	need wallet.Need // what the wallet lacked afterwards
}

// A purse finds a call its tokens.
type purse struct {
	// empty and firstContact are as in call.Stock.
	empty, firstContact bool
	reviewed            pool.Tag // the region that empty speaks of

	last device.Token // the latest that the call was given
	// spare was taken in an earlier write, so that TakeToken needs none of its own.
	spare *taken
	// strays were spares for a region that the call has left.
	strays []device.Token
	// wanted says that the next update should take a spare.
	wanted bool
	newest bool // the wallet's oldest token has been refused
	// forAnswer says that the call is a question, of which the refiller has yet to be told.
	forAnswer bool
	// unrenewed says that the last try has a token of the wallet too, though all before it were refused.
	unrenewed bool

	connecting chan struct{}      // if set, closes once the early connection to an issuer is open or has failed
	endVisit   context.CancelFunc // nil unless it is waiting for the issuers
	visited    chan *taken        // gets what they brought, or nil
}

// HasToken implements call.Driver.
func (r *run) HasToken(st *device.State, m *manifest.Manifest) bool {
	return wallet.Usable(&device.Wallet{Tokens: st.Wallet.Tokens}, m, r.home()) > 0
}

// Stock implements call.Driver. What the call has or has seen for another region counts for nothing.
func (r *run) Stock() call.Stock {
	spare := r.spare != nil && wallet.HomeOf(r.spare.Token) == r.home()
	return call.Stock{Empty: r.empty || r.reviewed != r.home(), Spare: spare, FirstContact: r.firstContact}
}

// review notes what an update finds in the wallet, and takes a token if one is wanted and may be used now. v may be nil.
func (r *run) review(st *device.State, v *view.Verified, now time.Time) *taken {
	p := &r.purse
	// While the alarm is raised, a failure of the account must not be mistaken for another unanswered draw.
	p.firstContact = st.Wallet.Used == 0 && !st.Draws.Alarm.Raised()
	p.empty, p.reviewed = wallet.Empty(&st.Wallet), r.home()
	if v == nil {
		return nil
	}
	m := v.Manifest()
	p.empty = !r.HasToken(st, m)
	if !p.wanted || p.spare != nil || v.Fresh(now) != nil {
		return nil
	}
	if p.unrenewed { // the token that was refused last was not a doubted one
		wallet.Trust(&st.Wallet)
	}
	take := wallet.Take
	if p.newest {
		take = wallet.TakeNewest
	}
	token, ok := take(&st.Wallet, m, r.home())
	if !ok {
		return nil
	}
	return &taken{Token: token, need: wallet.NeedOf(&st.Wallet, m, r.home())}
}

// takeToken finds the question a token, from the wallet if it can.
func (r *run) takeToken(action call.TakeToken) {
	c, p := r.client, &r.purse
	p.newest = action.Newest
	// A visit that is still under way, or a spare, may be for a region that the call has left.
	if p.stopWaiting(); p.spare != nil && wallet.HomeOf(p.spare.Token) != r.home() {
		p.strays, p.spare = append(p.strays, p.spare.Token), nil
	}
	if p.spare == nil {
		if t, ok := r.call.Retake(); ok {
			p.spare = &taken{Token: t}
		}
	}
	refiller := c.refiller(r.home())
	if action.FromIssuer && p.spare == nil {
		ctx, cancel := r.storageContext()
		defer cancel()
		p.unrenewed = !refiller.MayRenew(ctx, p.last)
		if !p.unrenewed {
			r.visitIssuers(refiller.Renew)
			return
		}
	}
	if p.spare != nil && !call.Listed(p.spare.Token, c.manifest()) {
		p.spare = nil
	}
	if p.spare == nil {
		p.wanted = true
		if err := r.update(r.call.Load()); err != nil {
			r.with(func(now call.Time) { r.call.NoToken(now, call.Final(err)) })
			return
		}
	}
	if p.spare != nil {
		r.useToken(p.spare)
		return
	}
	p.empty = true
	seen := action.Named && !p.firstContact
	r.visitIssuers(func(ctx context.Context) (device.Token, error) { return refiller.Await(ctx, seen) })
}

func (r *run) useToken(t *taken) {
	p := &r.purse
	p.last = t.Token
	p.spare = nil
	p.wanted = false
	if p.forAnswer {
		p.forAnswer = false
		r.client.refiller(r.home()).Asked(r.ctx, t.need)
	}
	r.call.GotToken(t.Token)
}

func (r *run) visitIssuers(await func(context.Context) (device.Token, error)) {
	p := &r.purse
	ctx, cancel := context.WithTimeout(r.ctx, wallet.VisitLimit)
	visited := make(chan *taken, 1)
	p.visited = visited
	p.wanted = false
	stopped := make(chan struct{})
	p.endVisit = func() {
		close(stopped)
		cancel()
	}
	connecting, limit := p.connecting, 2*r.Trip()
	go func() {
		if connecting != nil {
			// Its handshake is further on than a new one's would be.
			select {
			case <-connecting:
			case <-time.After(limit):
			case <-ctx.Done():
			}
		}
		token, err := await(ctx)
		if err != nil {
			visited <- nil
		} else {
			visited <- &taken{Token: token}
		}
		select {
		case r.reports <- posted{deliver: func() { r.visitEnded(visited, err) }}:
		case <-stopped:
		}
	}()
}

func (r *run) visitEnded(visited chan *taken, err error) {
	if r.endVisit == nil || r.visited != visited {
		return // takeToken has ended that visit.
	}
	r.stopWaiting()
	if err == nil {
		ctx, cancel := r.storageContext()
		defer cancel()
		// The reserve for the coming days was left for the next refill.
		r.spare.need = r.client.refiller(r.home()).Need(ctx)
		r.empty = r.spare.need.Usable == 0
		r.useToken(r.spare)
		return
	}
	r.with(func(now call.Time) { r.call.NoToken(now, call.TokenFault(err)) })
}

// pursue drives a question, and tells the refiller if it fails with every token that it tried.
func (a *asking) pursue() error {
	err := a.drive()
	if err != nil && a.unrenewed && !a.call.Delivered() && a.ctx.Err() == nil {
		ctx, cancel := a.storageContext()
		defer cancel()
		a.client.refiller(a.home()).Failed(ctx)
	}
	return err
}

// stopWaiting ends any visit to the issuers, and keeps the token that it has brought.
func (p *purse) stopWaiting() {
	if p.endVisit == nil {
		return
	}
	p.endVisit()
	p.endVisit = nil
	p.spare = <-p.visited
}

// unusedTokens returns those that never left the device.
func (r *run) unusedTokens() (tokens []device.Token) {
	tokens = append(r.call.UnusedTokens(), r.strays...)
	if r.spare != nil {
		tokens = append(tokens, r.spare.Token)
	}
	return tokens
}

// askIssuers is the refiller's way to a region's issuers, with the same hedge and back-off as any other request.
func (c *Client) askIssuers(ctx context.Context, home pool.Tag, request wallet.Request) error {
	r, spec := c.newRun(ctx), question.Call{Goal: question.Issue, Size: len(request.Body) + len(request.Header.Get("Authorization"))}
	c.with(func(now call.Time) { r.call = c.device.Begin(now, r, spec) })
	r.call.Stay(home)
	r.issuerRequest = request
	if request.Body != nil && c.opts.Transport == nil {
		// Most devices need no other batch for hours, and their idle connections would fill the issuers.
		before := c.lastBatch.Swap(new(time.Now()))
		if before == nil || time.Since(*before) > call.IdleTime {
			request.Header.Set("Connection", "close")
		}
	}
	return r.call.VisitError(r.drive())
}

// connectIssuer opens a connection for a device's first tokens, which can be asked for only once a manifest names their key.
func (r *run) connectIssuer() {
	request := askDevice(r.client, func(now call.Time) *call.Request { return r.call.Aside(now, question.Issuer) })
	knows, ok := r.transport(request.Root).(connector)
	issuer, err := url.Parse(request.Server)
	if !ok || err != nil {
		return
	}
	connecting := make(chan struct{})
	r.connecting = connecting
	go func() {
		defer close(connecting)
		_ = knows.Connect(r.ctx, issuer) // The request for tokens will meet any failure again.
	}()
}
