package load

import (
	"bytes"
	"context"
	"errors"
	"math/rand/v2"
	"net/http"
	"slices"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"larchmere.example/blindlot/drill/direct"
	"larchmere.example/blindlot/drill/light"
	"larchmere.example/blindlot/drill/light/lean"
	"larchmere.example/blindlot/drill/link"
	"larchmere.example/blindlot/drill/record"
	"larchmere.example/blindlot/drill/timing"
	"larchmere.example/blindlot/drill/workload"
	"larchmere.example/blindlot/internal/operator/ifma"
	"larchmere.example/blindlot/internal/phone/device"
	"larchmere.example/blindlot/internal/phone/wallet"
	"larchmere.example/blindlot/internal/verify/manifest"
	"larchmere.example/blindlot/internal/wire/problem"
	"larchmere.example/blindlot/internal/wire/token"
)

const (
	// refillBatch is how many tokens a refill asks for. The client's batches grow from 8 to 64 with use.
	refillBatch = 16
	// tokensAtHand is how many a phone is lent at a time: one for the attempt, and one for the next.
	tokensAtHand = 2
	// overloadRest is how long refills stay away from issuers that are overloaded, and failureRest follows any other failure.
	overloadRest, failureRest = 5 * time.Second, 250 * time.Millisecond
)

// A tokenPool stands for the wallets of all phones that have tokens. It is filled through the real
// issuers, by the workload's issue_per_spend for each question, and faster only if it would run dry.
type tokenPool struct {
	g       *Generator
	reserve int // it is refilled below this, whatever is owed
	wake    chan struct{}
	key     atomic.Pointer[token.PublicKey] // the last that was used

	mu       sync.Mutex
	tokens   []device.Token // oldest first
	owed     float64        // tokens still to be issued for the questions so far
	inFlight int            // refills
	// earlier holds tokens under the key before a recent rotation, for phones whose view is older than that.
	// Such a phone cannot use the new key's, and a real one would still hold the old key's.
	earlier []device.Token
	// ahead holds tokens under coming keys. See keepAhead.
	ahead []device.Token
}

func (p *tokenPool) init(g *Generator) {
	p.g, p.reserve, p.wake = g, 2*refillBatch+int(tokensAtHand*g.rate()), make(chan struct{}, 1)
	g.fleet.newKey = p.sortAgain
}

// earn accounts for one question.
func (p *tokenPool) earn() {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.owed += p.g.Plan.Tokens.IssuePerSpend
	if p.due() {
		poke(p.wake)
	}
}

// take removes up to n of the oldest tokens of one of the pool's lists.
func (p *tokenPool) take(from *[]device.Token, n int) []device.Token {
	p.mu.Lock()
	defer p.mu.Unlock()
	n = min(n, len(*from))
	taken := slices.Clone((*from)[:n])
	*from = (*from)[n:]
	return taken
}

// under returns the list that serves a phone with a manifest, which may be nil.
func (p *tokenPool) under(m *manifest.Manifest) *[]device.Token {
	switch own := p.g.fleet.view().Manifest().Token.Epoch; {
	case m == nil || m.Token.Epoch == own:
		return &p.tokens
	case m.Token.Epoch > own:
		return &p.ahead
	default:
		return &p.earlier
	}
}

func (p *tokenPool) has(m *manifest.Manifest) bool {
	p.mu.Lock()
	defer p.mu.Unlock()
	return len(*p.under(m)) > 0
}

// pays reports whether a phone with a manifest would use tokens of an epoch.
func pays(m *manifest.Manifest, epoch uint32) bool {
	return epoch == m.Token.Epoch || !m.StandIn && slices.ContainsFunc(m.TokenAccepted, func(k manifest.TokenKey) bool { return k.Epoch == epoch })
}

func (p *tokenPool) add(tokens []device.Token) {
	p.mu.Lock()
	defer p.mu.Unlock()
	r, m := p.g.fleet.recentRotation(), p.g.fleet.view().Manifest()
	for _, t := range tokens {
		switch t.Reserved = t.Epoch > m.Token.Epoch; {
		case t.Reserved:
			p.ahead = append(p.ahead, t)
		case r != nil && t.Epoch == r.from.Epoch:
			p.earlier = append(p.earlier, t)
		case pays(m, t.Epoch):
			p.tokens = append(p.tokens, t)
		}
	}
}

// sortAgain follows a change of the key. The new one's reserve comes into use, and the last one's tokens may have ended.
func (p *tokenPool) sortAgain() {
	m := p.g.fleet.view().Manifest()
	p.mu.Lock()
	moved := p.ahead
	p.ahead, p.earlier = nil, nil
	p.tokens = slices.DeleteFunc(p.tokens, func(t device.Token) bool {
		if !pays(m, t.Epoch) {
			moved = append(moved, t)
		}
		return !pays(m, t.Epoch)
	})
	p.mu.Unlock()
	p.add(moved)
	poke(p.wake)
}

// takeFor is take for a phone whose checkpoint has that size.
func (p *tokenPool) takeFor(size uint64, n int) []device.Token {
	var taken []device.Token
	if r := p.g.fleet.recentRotation(); r != nil && size < r.size {
		// If the phone's next view ends those tokens, it goes on with the reserve that it would have had.
		if taken = p.take(&p.earlier, n); len(taken) == n && pays(p.g.fleet.view().Manifest(), r.from.Epoch) {
			return taken
		}
	}
	return append(taken, p.take(&p.tokens, n)...)
}

// keyToRefill returns the key whose tokens the pool has fewer of.
func (p *tokenPool) keyToRefill() manifest.TokenKey {
	p.mu.Lock()
	defer p.mu.Unlock()
	m := p.g.fleet.view().Manifest()
	if r := p.g.fleet.recentRotation(); r != nil && pays(m, r.from.Epoch) && len(p.earlier) < min(len(p.tokens), p.reserve) {
		return r.from
	}
	return m.Token
}

// peek returns the newest token, and leaves it in the pool.
func (p *tokenPool) peek() (token.Token, bool) {
	p.mu.Lock()
	defer p.mu.Unlock()
	if len(p.tokens) == 0 {
		return token.Token{}, false
	}
	t, err := token.Parse(p.tokens[len(p.tokens)-1].Bytes)
	return t, err == nil
}

// lend puts up to n tokens into a phone's stored wallet, and one under the next key if it has none.
func (p *tokenPool) lend(to *phone, n int) {
	_ = device.Update(context.Background(), &to.storage, func(st *device.State) error { // memory does not fail
		wallet.Put(&st.Wallet, p.takeFor(st.Trust.Size, n)...)
		inUse := p.g.fleet.view().Manifest().Token.Epoch
		if !slices.ContainsFunc(st.Wallet.Tokens, func(t device.Token) bool { return t.Epoch > inUse }) {
			wallet.Put(&st.Wallet, p.take(&p.ahead, 1)...)
		}
		return nil
	})
}

// takeBack moves a phone's unused tokens to the pool, but for those that its other questions may need.
func (p *tokenPool) takeBack(from *phone) {
	var unused []device.Token
	_ = device.Update(context.Background(), &from.storage, func(st *device.State) error { // memory does not fail
		inUse, asking := p.g.fleet.view().Manifest().Token.Epoch, int(from.asking.Load())
		keep := tokensAtHand * asking
		st.Wallet.Tokens = slices.DeleteFunc(st.Wallet.Tokens, func(t device.Token) bool {
			if t.Epoch > inUse && asking > 0 {
				return false
			}
			if keep--; keep < 0 && t.Epoch <= inUse+1 { // A purchase that was cut short leaves blanks, of the highest epoch.
				unused = append(unused, device.Token{Epoch: t.Epoch, Bytes: slices.Clone(t.Bytes)})
			}
			return keep < 0
		})
		return nil
	})
	p.add(unused)
}

// noteIssued accounts for a batch, whoever fetched it.
func (p *tokenPool) noteIssued(tokens int) {
	now := p.g.now()
	p.g.History.Add(&record.Issued{At: now, Tokens: tokens})
	p.mu.Lock()
	defer p.mu.Unlock()
	p.owed -= float64(tokens)
	if now < 0 { // what went into the reserve during warm-up is not set against the scored questions
		p.owed = max(p.owed, -refillBatch)
	}
}

// due reports whether another refill should start.
func (p *tokenPool) due() bool {
	coming := p.inFlight * refillBatch
	owing := p.owed-float64(coming) >= refillBatch
	return owing && coming < p.reserve || len(p.tokens)+coming < p.reserve && coming < max(p.reserve/8, 2*refillBatch)
}

// refill plays all phones' background refills until ctx ends.
func (p *tokenPool) refill(ctx context.Context, shared http.RoundTripper) {
	for {
		p.mu.Lock()
		for ; p.due(); p.inFlight++ {
			go p.refillOnce(ctx, shared)
		}
		p.mu.Unlock()
		select {
		case <-p.wake:
		case <-ctx.Done():
			return
		}
	}
}

func (p *tokenPool) refillOnce(ctx context.Context, via http.RoundTripper) {
	if rand.Float64() < p.g.Plan.Devices.NewConnectionShare {
		own, hangUp := p.g.toIssuers(p.g.loop.NewLink(workload.Link{}))
		defer hangUp()
		via = own
	}
	switch err := p.fetchUnder(ctx, via, p.keyToRefill(), refillBatch); {
	case errors.Is(err, problem.Overloaded), errors.Is(err, syscall.ECONNRESET): // A wallet takes both for an overload.
		_ = timing.Sleep(ctx, time.Now().Add(overloadRest))
	case err != nil:
		_ = timing.Sleep(ctx, time.Now().Add(failureRest))
	}
	p.mu.Lock()
	defer p.mu.Unlock()
	p.inFlight--
	poke(p.wake)
}

// toIssuers returns a transport that has no connection yet, of the share's kind.
func (g *Generator) toIssuers(l *link.Link) (_ http.RoundTripper, hangUp func()) {
	if g.Share.Light() {
		t := lean.New(g.loop)
		t.Use(l)
		return t, t.HangUp
	}
	t := g.newTransport(l)
	return t, t.Close
}

func (p *tokenPool) parseKey(encoded []byte) (*token.PublicKey, error) {
	if key := p.key.Load(); key != nil && bytes.Equal(key.Bytes(), encoded) {
		return key, nil
	}
	key, err := token.ParsePublicKey(encoded)
	if err != nil {
		return nil, err
	}
	key = ifma.TokenKey(key)
	p.key.Store(key)
	return key, nil
}

// A tokenRequest is a batch that awaits its signatures.
type tokenRequest interface {
	Body() []byte
	Finalize(response []byte) ([]token.Token, error)
}

func (p *tokenPool) newRequest(key *token.PublicKey, count int) (tokenRequest, error) {
	if !p.g.Share.Light() {
		return token.NewRequest(key, count)
	}
	return light.NewTokenRequest(key, count), nil
}

func (p *tokenPool) fetchUnder(ctx context.Context, via http.RoundTripper, current manifest.TokenKey, count int) error {
	tokens, err := p.buy(current, count, func(header http.Header, body []byte) ([]byte, error) {
		ctx, cancel := context.WithTimeout(ctx, requestLimit)
		defer cancel()
		return direct.Exchange(ctx, via, anyOf(p.g.Root.Issuers)+token.RequestPath, header, body)
	})
	p.add(tokens)
	return err
}

// buy gets a batch through post, which takes a request to the issuers.
func (p *tokenPool) buy(current manifest.TokenKey, count int, post func(http.Header, []byte) ([]byte, error)) ([]device.Token, error) {
	key, keyErr := p.parseKey(current.Key)
	account, accountErr := p.g.newAccount()
	if err := errors.Join(keyErr, accountErr); err != nil {
		return nil, err
	}
	request, err := p.newRequest(key, count)
	if err != nil {
		return nil, err
	}
	header := http.Header{"Content-Type": {token.BatchRequestType}, "Authorization": {"Bearer " + account}}
	reply, err := post(header, request.Body())
	if err != nil {
		return nil, err
	}
	signed, err := request.Finalize(reply)
	if err != nil {
		return nil, err
	}
	tokens := make([]device.Token, len(signed))
	for i, t := range signed {
		tokens[i] = device.Token{Epoch: current.Epoch, Bytes: t.Marshal()}
	}
	if current.Epoch <= p.g.fleet.view().Manifest().Token.Epoch { // A reserve stands for earlier days' purchases.
		p.noteIssued(len(tokens))
	}
	return tokens, nil
}
