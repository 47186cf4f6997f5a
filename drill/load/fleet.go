package load

import (
	"context"
	"math/rand/v2"
	"net/http"
	"sync/atomic"
	"time"

	"larchmere.example/blindlot/drill/direct"
	"larchmere.example/blindlot/drill/timing"
	"larchmere.example/blindlot/internal/verify/manifest"
	"larchmere.example/blindlot/internal/verify/trustroot"
	"larchmere.example/blindlot/internal/verify/view"
	shared "larchmere.example/blindlot/internal/wire/timing"
)

// A fleet is the generator's own verified view, for the requests that no simulated phone makes:
// refills of the pools, and bad requests.
type fleet struct {
	root    *trustroot.Root
	latest  atomic.Pointer[view.Verified]
	rotated atomic.Pointer[rotation]
	// newKey is called after each change of the token key.
	newKey func()
}

// A rotation is the latest change of the token key that the generator has seen.
type rotation struct {
	from manifest.TokenKey
	at   time.Time
	size uint64 // of the first checkpoint that the generator saw with the new key
}

// recentRotation returns a rotation that some phone's usable view may not show yet, or nil.
func (f *fleet) recentRotation() *rotation {
	if r := f.rotated.Load(); r != nil && time.Since(r.at) < shared.GuardedAge {
		return r
	}
	return nil
}

const (
	// followEvery is how often the generator's view is refreshed.
	followEvery = 2 * time.Second
	// requestLimit bounds each of the generator's own requests.
	requestLimit = 5 * time.Second
)

func (f *fleet) view() *view.Verified { return f.latest.Load() }

func (f *fleet) memory() view.Memory {
	if v := f.view(); v != nil {
		return v.Memory()
	}
	return view.Memory{}
}

func (f *fleet) refresh(ctx context.Context, t http.RoundTripper) error {
	data, err := f.fetchView(ctx, t)
	if err != nil {
		return err
	}
	v, err := view.Verify(f.root, f.memory(), data, time.Now())
	if err != nil {
		return err
	}
	if last := f.latest.Swap(v); last != nil && last.Manifest().Token.Epoch != v.Manifest().Token.Epoch {
		f.rotated.Store(nil)
		if from := last.Manifest().Token; from.Epoch+1 == v.Manifest().Token.Epoch { // Issuers sign under no older key.
			f.rotated.Store(&rotation{from, time.Now(), v.Checkpoint().Size})
		}
		f.newKey()
	}
	return nil
}

// follow keeps the view fresh until ctx ends.
func (f *fleet) follow(ctx context.Context, t http.RoundTripper) {
	for timing.Sleep(ctx, time.Now().Add(followEvery)) == nil {
		_ = f.refresh(ctx, t) // the last view stands
	}
}

// fetchView asks any relay, and verifies nothing.
func (f *fleet) fetchView(ctx context.Context, t http.RoundTripper) ([]byte, error) {
	ctx, cancel := context.WithTimeout(ctx, requestLimit)
	defer cancel()
	return direct.Exchange(ctx, t, anyOf(f.root.Relays)+f.memory().Path(f.root), http.Header{}, nil)
}

func anyOf[T any](items []T) T { return items[rand.IntN(len(items))] }
