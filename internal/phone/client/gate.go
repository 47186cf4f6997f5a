package client

import (
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"sync"

	"larchmere.example/blindlot/internal/phone/call"
)

// maxDaily is how many unnamed chat requests one sender may have in flight for a model.
// They all go to one seat, which a batch job would otherwise close to other users.
const maxDaily = 16

// SpreadAdvice tells the author of a busy app how to reach more seats than one.
const SpreadAdvice = `a sender's unnamed chat requests all go to one node, 16 at a time: ` +
	`name each chat or item with the header Blindlot-Chat, or give each user their own "user"`

// gates queue each sender's unnamed chat requests on the device, in the order in which they came.
// A request waits here before it begins, so the wait costs it none of its patience, and it holds no token meanwhile.
type gates struct {
	mu   sync.Mutex
	open map[gateKey]*gate
}

type gateKey struct {
	sender [sha256.Size]byte
	model  string
}

type gate struct {
	inFlight chan struct{}
	users    int // requests that are in flight or waiting
}

// enter waits until a question may begin. It returns the function that ends the question's flight.
func (gs *gates) enter(ctx context.Context, q call.Question) (leave func(), _ error) {
	if !q.Content.Daily() {
		return func() {}, nil
	}
	key := gateKey{q.Content.Sender(), q.Model}
	g := gs.count(key, +1)
	select {
	case g.inFlight <- struct{}{}:
		return sync.OnceFunc(func() {
			<-g.inFlight
			gs.count(key, -1)
		}), nil
	case <-ctx.Done():
		gs.count(key, -1)
		return nil, call.Explain(call.Wrap(call.Busy, fmt.Errorf("the request's time ran out in this device's queue, since %w", errSpread)), ctx.Err())
	}
}

var errSpread = errors.New(SpreadAdvice)

// count changes the number of a gate's users, and keeps the gate for as long as it has any.
func (gs *gates) count(key gateKey, change int) *gate {
	gs.mu.Lock()
	defer gs.mu.Unlock()
	if gs.open == nil {
		gs.open = map[gateKey]*gate{}
	}
	g := gs.open[key]
	if g == nil {
		g = &gate{inFlight: make(chan struct{}, maxDaily)}
		gs.open[key] = g
	}
	if g.users += change; g.users == 0 {
		delete(gs.open, key)
	}
	return g
}
