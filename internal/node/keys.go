package node

import (
	"context"
	"sync"
	"time"

	"larchmere.example/blindlot/internal/verify/nodeid"
	"larchmere.example/blindlot/internal/wire/envelope"
)

const (
	// maxSeen is the number of requests after which a key is rotated early, which
	// bounds the memory that refusing replays takes.
	maxSeen = 1 << 19
	// maxQuoteAge keeps a bundle well short of its expiry, for phones that cache it.
	maxQuoteAge = 5 * time.Minute
	quoteRetry  = 200 * time.Millisecond
)

// A key remembers every request that it has opened, for as long as it can open any.
type key struct {
	*envelope.PrivateKey
	worn chan struct{} // closed at maxSeen

	mu   sync.Mutex
	seen map[envelope.RequestID]struct{}
}

func newKey() (*key, error) {
	private, err := envelope.GenerateKey()
	if err != nil {
		return nil, err
	}
	return &key{PrivateKey: private, worn: make(chan struct{}), seen: map[envelope.RequestID]struct{}{}}, nil
}

// firstSight records a request, and reports whether it is new.
func (k *key) firstSight(id envelope.RequestID) bool {
	k.mu.Lock()
	defer k.mu.Unlock()
	if _, ok := k.seen[id]; ok {
		return false
	}
	k.seen[id] = struct{}{}
	if len(k.seen) == maxSeen {
		close(k.worn)
	}
	return true
}

// A keyring is the keys in use at one moment. It never changes.
type keyring struct {
	keys   []*key // the quoted one, then the one before
	bundle []byte
}

func (r *keyring) find(id nodeid.KeyID) *key {
	for _, k := range r.keys {
		if k.ID() == id {
			return k
		}
	}
	return nil
}

// A Quoter is the platform, as launch.Host describes it.
type Quoter interface {
	Quote(ctx context.Context, publicKey []byte) (bundle []byte, err error)
	Requote() <-chan struct{}
}

// keepKeys publishes a keyring each time that it makes a key or renews its
// quote, until ctx ends. A key is used only once it is quoted, so the keys at
// hand stay in use while the platform gives no quote.
func keepKeys(ctx context.Context, rotation time.Duration, quote Quoter, publish func(*keyring)) error {
	var previous []*key
	for ctx.Err() == nil {
		current, err := newKey()
		if err != nil {
			return err
		}
		var rotate <-chan time.Time
		var worn <-chan struct{}
		for due := false; !due; {
			wait := quoteRetry
			if bundle, err := quote.Quote(ctx, current.Public()); err == nil {
				publish(&keyring{append([]*key{current}, previous...), bundle})
				wait = maxQuoteAge
				if rotate == nil {
					rotate, worn = time.After(rotation), current.worn
				}
			}
			select {
			case <-time.After(wait):
			case <-quote.Requote():
			case <-rotate:
				due = true
			case <-worn:
				due = true
			case <-ctx.Done():
				due = true
			}
		}
		previous = []*key{current}
	}
	return nil
}
